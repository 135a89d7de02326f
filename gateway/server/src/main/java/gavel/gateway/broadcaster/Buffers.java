package gavel.gateway.broadcaster;

import gavel.gateway.fanout.WriteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The buffers that all sockets share, so that one which keeps up has none. Several writes are
 * sealed and then all sent, which is quicker than alternating.
 */
final class Buffers implements WriteBuffer {
  private static final int MOST_WRITES = 64;
  private static final int MOST_BYTES = 32 << 10;

  /** What a socket has just received, and the same decrypted. */
  final Bytes received = new Bytes();

  final Bytes opened = new Bytes();

  /** The frames of the write in hand, and the records of those that have ended. */
  final Bytes frames = new Bytes();

  final Bytes sealed = new Bytes();

  private final @Nullable ClientSocket[] sockets = new ClientSocket[MOST_WRITES];
  private final int[] ends = new int[MOST_WRITES];
  private int writes;

  @Override
  public void add(byte[] frame) {
    frames.add(frame);
  }

  @Override
  public int size() {
    return frames.size();
  }

  /** Notes that what has been sealed since the last call is for this socket. */
  void sealedFor(ClientSocket socket) {
    sockets[writes] = socket;
    ends[writes++] = sealed.size();
    if (writes == MOST_WRITES || sealed.size() > MOST_BYTES) {
      flush();
    }
  }

  @Override
  public void flush() {
    for (int i = 0; i < writes; i++) {
      Objects.requireNonNull(sockets[i]).transmit(sealed, i == 0 ? 0 : ends[i - 1], ends[i]);
    }
    writes = 0;
    sealed.clear();
  }
}
