package gavel.ports;

import gavel.protocol.cluster.Affiliation;
import gavel.protocol.wire.Message;

/** An authenticated connection to another node. Used only on its {@link Loop}. */
public interface Link {
  /** What kind of process is at one end of a link. */
  enum Role {
    LEDGER,
    GATEWAY,
    TOOL
  }

  /** The other end's node name. Known once the link is open. */
  String peer();

  /** The other end's role. Known once the link is open. */
  Role peerRole();

  /** The host:port on which a ledger at the other end listens. Known once the link is open. */
  String peerAddress();

  /** The newest format that the other end's release knows. Known once the link is open. */
  default int peerFormat() {
    return Release.FORMAT;
  }

  /**
   * Queues a message. All that a short turn of the loop queues leaves in one write. A link that is
   * not open drops it, and a link whose backlog passes its ceiling closes.
   */
  void send(Message message);

  /** Writes what is queued now, without waiting for the end of the turn. */
  void flush();

  /** Says that the turn has no more to send. What is queued may leave now, if the pace allows. */
  default void endTurn() {}

  /**
   * Asks for at least this long between writes, so that each carries more. It only delays messages,
   * so a link may ignore it.
   */
  default void pace(int gapMicros) {}

  /** Whether the link is open and the other end is keeping up. */
  boolean isWritable();

  /**
   * Whether the other end's machine has taken the connection, though the link may not be open yet.
   * Such a link closes by itself if it gets no further.
   */
  default boolean isConnected() {
    return false;
  }

  void close();

  /** Hears of links. It is never called from inside a {@link Link} or {@link Network} method. */
  interface Listener {
    /** The other end has proved the secret and named its cluster. The link may yet be refused. */
    default void greeted(Link link, Affiliation theirs) {}

    void opened(Link link);

    void received(Link link, Message message);

    /** Called exactly once for each link that opened, and for each dial that failed. */
    void closed(Link link);

    /** Whether a process whose release knows this format may open a link to this one. */
    default boolean admitsRelease(Role role, int format) {
      return true;
    }
  }
}
