package gavel.gateway.broadcaster;

import gavel.gateway.json.Problem;
import gavel.transport.HttpHeads;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;

/** Parses whole request heads with one of Netty's decoders, which is dear to make for each. */
final class RequestReader {
  /** The decoder refuses any that is so long. */
  private static final int TOO_LONG = 2 * HttpHeads.MAX_BYTES;

  private EmbeddedChannel decoder = newDecoder();

  /** Where the head ends, or has gone on too long; or 0 if more is needed. */
  static int endOfHead(byte[] input) {
    for (int i = 2; i < input.length; i++) {
      boolean endsLine = input[i] == '\n';
      if (endsLine && (input[i - 1] == '\n' || (input[i - 1] == '\r' && input[i - 2] == '\n'))) {
        return i + 1;
      }
    }
    return input.length < TOO_LONG ? 0 : input.length;
  }

  /** Returns a valid request, or throws a {@link Problem}. */
  HttpRequest read(byte[] input, int end) {
    decoder.writeInbound(Unpooled.wrappedBuffer(input, 0, end));
    Object first = decoder.readInbound();
    boolean isWhole =
        first instanceof HttpRequest request
            && request.decoderResult().isSuccess()
            && decoder.readInbound() instanceof LastHttpContent;
    if (!isWhole) {
      // Nothing of one client's may be left for the next.
      decoder.finishAndReleaseAll();
      decoder = newDecoder();
    }
    if (!(first instanceof HttpRequest request)) {
      throw Problem.invalid("this is not valid HTTP: it has no request line");
    }
    if (request.decoderResult().isFailure()) {
      throw Problem.invalid(
          "this is not valid HTTP: " + request.decoderResult().cause().getMessage());
    }
    return request;
  }

  private static EmbeddedChannel newDecoder() {
    return new EmbeddedChannel(new HttpRequestDecoder(HttpHeads.limits()));
  }
}
