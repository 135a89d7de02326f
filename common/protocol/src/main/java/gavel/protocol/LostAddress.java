package gavel.protocol;

import gavel.protocol.house.Endpoint;
import java.time.Instant;

/** A house is known to have its own accounts system, but a recovery has lost where that is. */
public final class LostAddress {
  public static final String ADVICE =
      "a recovery has lost the address of the house's accounts system; its admin must give that"
          + " again, with PUT /v1/house";

  /** The obstacle at a former system. */
  public static final String OF_FORMER = "a recovery has lost its URL";

  private LostAddress() {}

  /** Stands for the URL of a former system. */
  public static String name(long givenAt) {
    return "lost-" + Instant.ofEpochMilli(givenAt);
  }

  public static boolean is(Endpoint accounts) {
    return accounts.getUrl().isEmpty() && accounts.getSince() != 0;
  }
}
