package gavel.load.wire;

import gavel.load.trace.State;
import gavel.load.wire.Messages.Message;

/** The program through which a simulated person follows some of a run's lots. */
public interface Client {
  /** What that person sees. */
  interface Listener {
    /** The client is ready for the run to begin. Called once. */
    default void joined() {}

    /** A state of one of the run's lots. */
    default void shown(State state, Message message) {}

    /** The gateway has lost touch with one of the run's lots. */
    default void stale() {}

    /** The person is {@code leading}, {@code outbid} or has {@code won} at this version. */
    default void told(String standing, int lot, long version) {}

    /** The client has had no working connection since this time. */
    default void lost(long since) {}

    /** It holds a state of every lot that it asked for. */
    default void current() {}
  }

  void connect();

  /** The server of its latest stream. The broadcasters are numbered after the gateways. */
  int gateway();

  /** The run's lots now exist. */
  void begin();

  /** Stops or resumes reading, so that the gateway meets a full socket. */
  void setReading(boolean reading);

  /** Drops the connection, as a lost signal would. */
  void drop();
}
