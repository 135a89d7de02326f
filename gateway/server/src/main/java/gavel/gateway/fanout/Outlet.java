package gavel.gateway.fanout;

/**
 * One client's socket, as the fan-out writes to it. When it is no longer blocked, its owner must
 * call {@link Screen#resume}.
 */
public interface Outlet {
  /** The same for all sockets that lead to one address. A lap writes those in runs. */
  default int addressHash() {
    return 0;
  }

  /** Keeps a frame for the next write. */
  void queue(byte[] frame);

  /** The memory that its frames take, with the part of a write that the socket left. */
  int heldBytes();

  /** Whether the socket has yet to take the last write. */
  boolean isBlocked();

  /**
   * Starts a write in the lane's {@link WriteBuffer} with what was queued, unless it is blocked.
   */
  boolean begin();

  /** Takes what the buffer holds, and returns whether that was anything. */
  boolean end();
}
