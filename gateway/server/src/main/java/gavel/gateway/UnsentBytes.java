package gavel.gateway;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;

/** What a socket has yet to take of an answer. A promise would not say, beneath TLS. */
final class UnsentBytes {
  /** Less than this between two looks is a dribble, and no progress. */
  static final int PROGRESS_BYTES = 16 << 10;

  private final Channel channel;
  private long before;

  UnsentBytes(Channel channel) {
    this.channel = channel;
  }

  /** Whether the client has taken a fair part since the last call, and has more to take. */
  boolean isShrinking() {
    ChannelOutboundBuffer waiting = channel.unsafe().outboundBuffer();
    long now = waiting == null ? 0 : waiting.totalPendingWriteBytes() - waiting.currentProgress();
    boolean shrinking = now > 0 && before - now >= PROGRESS_BYTES;
    before = now;
    return shrinking;
  }

  /** Starts to follow an answer that has just been written. */
  void mark() {
    isShrinking();
  }
}
