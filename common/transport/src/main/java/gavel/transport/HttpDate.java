package gavel.transport;

import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.util.Date;

/** The Date header that RFC 9110 asks of an answer. It is formatted once a second. */
public final class HttpDate {
  private record Formatted(long second, AsciiString text) {}

  private static volatile Formatted last = format(0);

  private HttpDate() {}

  public static void stamp(HttpResponse response) {
    response.headers().set(HttpHeaderNames.DATE, now());
  }

  /** The header's value. Any thread may call it. */
  public static AsciiString now() {
    long second = System.currentTimeMillis() / 1000;
    Formatted known = last;
    if (known.second() != second) {
      known = format(second);
      last = known;
    }
    return known.text();
  }

  private static Formatted format(long second) {
    Date date = Date.from(Instant.ofEpochSecond(second));
    return new Formatted(second, new AsciiString(DateFormatter.format(date)));
  }
}
