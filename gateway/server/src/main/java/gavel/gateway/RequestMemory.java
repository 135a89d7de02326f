package gavel.gateway;

import gavel.gateway.admission.ClientMemory;
import gavel.gateway.admission.Places;
import gavel.transport.HttpHeads;
import io.netty.handler.codec.http.HttpRequest;
import org.jspecify.annotations.Nullable;

/** Charges what one connection's requests hold to the {@link ClientMemory}. */
final class RequestMemory {
  /** A header of five bytes takes a hundred once it is decoded. */
  private static final int MOST_GROWTH = 20;

  private static final int MOST_LINES_BYTES = 100 * HttpHeads.MAX_LINES;

  private final ClientMemory.Buffers buffers;

  /** The most that the codec can hold of a head that is not yet whole. */
  private int undecoded;

  /** The codec keeps a buffer as long as the longest line that it has read. */
  private int longestLine;

  RequestMemory(ClientMemory memory) {
    buffers = memory.new Buffers();
  }

  /** Call for each part that the codec passes on. */
  void decoded(Object part) {
    undecoded = 0;
    if (part instanceof HttpRequest head) {
      for (var lines = head.headers().iteratorCharSequence(); lines.hasNext(); ) {
        var line = lines.next();
        longestLine = Math.max(longestLine, line.getKey().length() + line.getValue().length());
      }
    }
  }

  /** Call once the codec has been given input. */
  void passed(int bytes, boolean endedRequest) {
    undecoded = endedRequest ? 0 : undecoded + bytes;
  }

  /** Returns false if they have grown without room. */
  boolean weigh(@Nullable HttpRequest current, int otherBytes, Places.@Nullable Place signedIn) {
    long partHead = undecoded + Math.min((long) MOST_GROWTH * undecoded, MOST_LINES_BYTES);
    long head = current == null ? 0 : EarlyRequests.bytes(current);
    return buffers.resize(longestLine + partHead + head + otherBytes, signedIn);
  }

  void release() {
    buffers.release();
  }
}
