package gavel.gateway.broadcaster;

import gavel.gateway.fanout.Bursts;
import gavel.gateway.fanout.WriteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The buffers that all sockets share, so that one which keeps up has none. Several writes are made,
 * then all sealed and then all sent, which is quicker than alternating.
 */
final class Buffers implements WriteBuffer {
  private static final int MOST_WRITES = 256;
  private static final int MOST_BYTES = 128 << 10;

  /** What a socket has just received, and the same decrypted. */
  final Bytes received = new Bytes();

  final Bytes opened = new Bytes();

  /** Records on their way to a socket. Whoever adds some sends them and clears it. */
  final Bytes sealed = new Bytes();

  /** The frames of the writes that have ended, and then of the one in hand. */
  private final Bytes frames = new Bytes();

  private final @Nullable ClientSocket[] sockets = new ClientSocket[MOST_WRITES];

  /** Where each write's frames begin, and its records. */
  private final int[] framesAt = new int[MOST_WRITES + 1];

  private final int[] recordsAt = new int[MOST_WRITES + 1];
  private int writes;

  void begin() {
    frames.truncate(framesAt[writes]);
  }

  @Override
  public void add(byte[] frame) {
    frames.add(frame);
  }

  @Override
  public int size() {
    return frames.size() - framesAt[writes];
  }

  /** Ends the write in hand, which is for this socket. */
  void end(ClientSocket socket) {
    sockets[writes] = socket;
    framesAt[++writes] = frames.size();
    if (writes == MOST_WRITES || frames.size() > MOST_BYTES) {
      flush();
    }
  }

  @Override
  public void flush() {
    for (int i = 0; i < writes; i++) {
      socket(i).prefetch();
    }
    for (int i = 0; i < writes; i++) {
      socket(i).seal(frames, framesAt[i], framesAt[i + 1]);
      recordsAt[i + 1] = sealed.size();
    }
    for (int i = 0; i < writes; i++) {
      socket(i).transmit(sealed, recordsAt[i], recordsAt[i + 1]);
    }
    writes = 0;
    frames.clear();
    sealed.clear();
  }

  @Override
  public Bursts bursts() {
    return Bursts.LONG;
  }

  private ClientSocket socket(int write) {
    return Objects.requireNonNull(sockets[write]);
  }
}
