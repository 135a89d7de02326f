package gavel.ports;

/**
 * Where on Earth a ledger node is.
 *
 * @param name empty if it is not stated
 * @param ceilingMillis the longest usual round trip that is put down to distance
 */
public record Region(String name, long ceilingMillis) {
  public static final Region NONE = new Region("", 0);

  /** No two cities with a saleroom are further apart. */
  public static final long DEFAULT_CEILING_MILLIS = 350;

  /** One lost packet must not make a link silent for {@link Deadlines#SILENCE}. */
  public static final long MAX_CEILING_MILLIS = 500;

  /** The first format in which nodes have regions, and houses homes. */
  public static final int FORMAT = 6;

  /** With the default ceiling. */
  public static Region named(String name) {
    return name.isEmpty() ? NONE : new Region(name, DEFAULT_CEILING_MILLIS);
  }

  public boolean allowsDistance() {
    return ceilingMillis > 0;
  }
}
