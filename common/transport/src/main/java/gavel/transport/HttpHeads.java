package gavel.transport;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import java.util.regex.Pattern;

/** How every port reads a request's head, and bounds the memory that it takes. */
public final class HttpHeads {
  public static final int MAX_BYTES = 16 << 10;

  /** Each line takes several objects, however short it is. */
  public static final int MAX_LINES = 100;

  private static final int HEAP_A_HEAD = 1 << 10;
  private static final int HEAP_A_LINE = 150;

  private static final Pattern ORIGIN = Pattern.compile("(?i)^https?://[^/?]*/?");

  private static final HttpHeadersFactory COUNTED =
      new HttpHeadersFactory() {
        @Override
        public HttpHeaders newHeaders() {
          return new Counted();
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
          return new Counted();
        }
      };

  private HttpHeads() {}

  public static HttpDecoderConfig limits() {
    return new HttpDecoderConfig()
        .setMaxHeaderSize(MAX_BYTES)
        .setHeadersFactory(COUNTED)
        .setTrailersFactory(COUNTED);
  }

  /** About how much heap a request takes while it waits, beside its body. */
  public static int heapBytes(String target, HttpHeaders headers) {
    int bytes = HEAP_A_HEAD + target.length();
    for (var lines = headers.iteratorCharSequence(); lines.hasNext(); ) {
      var line = lines.next();
      bytes += HEAP_A_LINE + line.getKey().length() + line.getValue().length();
    }
    return bytes;
  }

  /** A target's path and query, also if it is in absolute form (RFC 9112, section 3.2.2). */
  public static String withoutOrigin(String target) {
    return target.startsWith("/") ? target : ORIGIN.matcher(target).replaceFirst("/");
  }

  private static final class Counted extends DefaultHttpHeaders {
    @Override
    public HttpHeaders add(CharSequence name, Object value) {
      if (size() >= MAX_LINES) {
        throw new TooLongHttpHeaderException("a request may have " + MAX_LINES + " headers");
      }
      return super.add(name, value);
    }
  }
}
