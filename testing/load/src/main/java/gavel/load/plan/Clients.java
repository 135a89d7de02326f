package gavel.load.plan;

/** How a run's watchers and bidders behave. */
public enum Clients {
  /** As the bundled bidder's page does. */
  PAGES("pages"),
  /** The same, but watchers have no token. */
  GUESTS("guests"),
  /** Watchers say nothing but which lots they want, and most bidders bid on a stream. */
  SILENT("silent");

  private final String option;

  Clients(String option) {
    this.option = option;
  }

  public boolean arePages() {
    return this != SILENT;
  }

  /** The name on the command line. */
  @Override
  public String toString() {
    return option;
  }
}
