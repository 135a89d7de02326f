package gavel.load.plan;

import java.util.Locale;

/** The kinds of traffic, each with the sizes used when no option says otherwise. */
public enum Scenario {
  HOT_LOT(20_000, 3, 1, 0),
  HARD_CLOSE(20_000, 3, 1, 0),
  ALL_ACCEPTED(20_000, 3, 1, 0),
  FIRST_BIDS(15_000, 3, 1, 0),
  BURSTS(20_000, 8, 1, 0),
  LOT_TO_LOT(60_000, 15, 1, 0),
  WARM_LOTS(20_000, 5, 1, 0),
  EVENING(20_000, 30, 40, 0),
  STEADY(100_000, 5, 40, 0),
  MASS_CLOSE(2_000, 3, 1, 20_000);

  public final int bids;
  public final int seconds;
  public final int sales;
  public final int closing;

  Scenario(int bids, int seconds, int sales, int closing) {
    this.bids = bids;
    this.seconds = seconds;
    this.sales = sales;
    this.closing = closing;
  }

  /** The name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
