package gavel.gateway.fanout;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The frames that wait for a socket's next write. A superclass spares each write a cache miss. */
public abstract class QueuedOutlet implements Outlet {
  /** The heap that a frame takes beside its bytes. */
  private static final int FRAME_BYTES = 24;

  private @Nullable List<byte[]> queued;
  private int queuedBytes;
  private int writes;

  /** What the socket has left of the last write. */
  protected abstract int unsentBytes();

  @Override
  public final void queue(byte[] frame) {
    if (queued == null) {
      queued = new ArrayList<>();
    }
    queued.add(frame);
    queuedBytes += frame.length;
  }

  @Override
  public final int heldBytes() {
    return unsentBytes() + queuedBytes + (queued == null ? 0 : queued.size() * FRAME_BYTES);
  }

  public final int queuedBytes() {
    return queuedBytes;
  }

  /** Changes with every write. */
  public final int writes() {
    return writes;
  }

  protected final void countWrite() {
    writes++;
  }

  protected final void moveQueuedTo(WriteBuffer buffer) {
    if (queued != null) {
      queued.forEach(buffer::add);
      dropQueued();
    }
  }

  protected final void dropQueued() {
    queued = null;
    queuedBytes = 0;
  }
}
