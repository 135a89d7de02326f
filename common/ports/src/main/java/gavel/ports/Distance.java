package gavel.ports;

/**
 * What a link is allowed beyond the {@link Deadlines}, for being long. See journal/distance.md.
 *
 * @param millis its usual round trip, or 0 if it is allowed nothing
 */
public record Distance(long millis) {
  public static final Distance NONE = new Distance(0);

  /** The least that Linux adds to a round trip before it sends a lost packet again. */
  private static final long RESEND_MILLIS = 200;

  public boolean isFar() {
    return millis > 0;
  }

  /** For a silence: one lost packet, which on a long link is no sign of sickness. */
  public long silence() {
    return isFar() ? millis + RESEND_MILLIS : 0;
  }

  /** For a round trip: the usual one, and a lost packet. */
  public long lag() {
    return millis + silence();
  }

  /** For a dial: the handshakes of TCP, TLS and the link. */
  public long dial() {
    return 3 * millis;
  }
}
