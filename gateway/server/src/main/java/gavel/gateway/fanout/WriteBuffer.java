package gavel.gateway.fanout;

/** Gathers the frames of the write in hand. All of a lane's {@link Outlet}s share one. */
public interface WriteBuffer {
  void add(byte[] frame);

  /** The bytes of the write in hand. */
  int size();

  /** Offers the writes that have ended to their sockets, if that has been put off. */
  void flush();

  default Bursts bursts() {
    return Bursts.GATEWAY;
  }
}
