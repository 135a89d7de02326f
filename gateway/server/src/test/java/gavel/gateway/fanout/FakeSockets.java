package gavel.gateway.fanout;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A lane's sockets, which hand each write to a test. */
final class FakeSockets implements WriteBuffer {
  private final List<byte[]> inHand = new ArrayList<>();
  private int size;

  @Override
  public void add(byte[] frame) {
    inHand.add(frame);
    size += frame.length;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public void flush() {}

  final class Socket implements Outlet {
    /** What it has left of the last write. It is blocked while that is anything. */
    int unsentBytes;

    int address;

    private final Consumer<List<byte[]>> written;
    private final List<byte[]> queued = new ArrayList<>();
    private int writes;

    Socket(Consumer<List<byte[]>> written) {
      this.written = written;
    }

    int queuedBytes() {
      return queued.stream().mapToInt(frame -> frame.length).sum();
    }

    int writes() {
      return writes;
    }

    @Override
    public int addressHash() {
      return address;
    }

    @Override
    public void queue(byte[] frame) {
      queued.add(frame);
    }

    @Override
    public int heldBytes() {
      return unsentBytes + queuedBytes();
    }

    @Override
    public boolean isBlocked() {
      return unsentBytes > 0;
    }

    @Override
    public boolean begin() {
      if (isBlocked()) {
        return false;
      }
      inHand.clear();
      size = 0;
      queued.forEach(FakeSockets.this::add);
      queued.clear();
      return true;
    }

    @Override
    public boolean end() {
      if (size > 0) {
        writes++;
        written.accept(List.copyOf(inHand));
      }
      return size > 0;
    }
  }
}
