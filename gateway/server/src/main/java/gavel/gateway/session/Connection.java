package gavel.gateway.session;

import gavel.gateway.admission.Places;
import gavel.gateway.json.Problem;

/** What a {@link Session} needs of its client's socket. */
public interface Connection {
  /** Sends a frame ahead of the sweep, unless the socket is closing. */
  void send(byte[] frame);

  /** Whether so much more may wait for the client to read it. */
  boolean hasRoomFor(int bytes);

  /** Stops reading for at least this long, from the end of the present read. */
  void throttle(long nanos);

  /** Call when an answer has been sent, since it may now read on, or close. */
  void pace();

  /** Whether its share of the lane's time has room for another bid. */
  boolean admitsBid();

  /** Counts a bid against that share. */
  void countBid();

  Places.Place place();

  /** Notes that a bidder has come by this way. */
  void bidderSignedIn();

  /** Sends the client to another gateway. */
  void shed();

  /** Tells the client that it has broken the protocol, and closes. */
  void expel(Problem problem);
}
