package gavel.gateway.broadcaster;

import gavel.gateway.fanout.Bursts;
import gavel.gateway.fanout.WriteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The buffers that all sockets share, so that one which keeps up has none. Several writes are made,
 * then all sealed and then all sent, which is quicker than alternating.
 */
final class Buffers implements WriteBuffer {
  /** No input is read during a batch, and a slice of the sweep is at least one. */
  private static final int MOST_WRITES = 64;

  private static final int MOST_BYTES = 128 << 10;

  /** What a socket has just received, and the same decrypted. */
  final Bytes received = new Bytes();

  final Bytes opened = new Bytes();

  /** Records on their way to a socket. Whoever adds some sends them and clears it. */
  final Bytes sealed = new Bytes();

  /**
   * The frames of the writes that have ended, and then of the one in hand. They gather on the heap,
   * since under the quick compiler each copy out of it is a call into the JVM.
   */
  private byte[] frames = new byte[MOST_BYTES];

  private int end;

  /** The same, where native code can read them. */
  private final Bytes plain = new Bytes();

  private final @Nullable ClientSocket[] sockets = new ClientSocket[MOST_WRITES];

  /** Where each write's frames begin, and its records. */
  private final int[] framesAt = new int[MOST_WRITES + 1];

  private final int[] recordsAt = new int[MOST_WRITES + 1];
  private int writes;

  void begin() {
    end = framesAt[writes];
  }

  @Override
  public void add(byte[] frame) {
    if (end + frame.length > frames.length) {
      frames = Arrays.copyOf(frames, 2 * (end + frame.length));
    }
    System.arraycopy(frame, 0, frames, end, frame.length);
    end += frame.length;
  }

  @Override
  public int size() {
    return end - framesAt[writes];
  }

  /** Ends the write in hand, which is for this socket. */
  void end(ClientSocket socket) {
    sockets[writes] = socket;
    framesAt[++writes] = end;
    if (writes == MOST_WRITES || end > MOST_BYTES) {
      flush();
    }
  }

  @Override
  public void flush() {
    plain.add(frames, framesAt[writes]);
    for (int i = 0; i < writes; i++) {
      socket(i).prefetch();
    }
    for (int i = 0; i < writes; i++) {
      socket(i).seal(plain, framesAt[i], framesAt[i + 1]);
      recordsAt[i + 1] = sealed.size();
    }
    for (int i = 0; i < writes; i++) {
      socket(i).transmit(sealed, recordsAt[i], recordsAt[i + 1]);
    }
    writes = 0;
    end = 0;
    plain.clear();
    sealed.clear();
  }

  @Override
  public Bursts bursts() {
    return Bursts.BROADCASTER;
  }

  private ClientSocket socket(int write) {
    return Objects.requireNonNull(sockets[write]);
  }
}
