package gavel.gateway.input;

/** What a lane's input asks of it, by which the sweep sets its own share. */
public interface Pressure {
  /** All the time so far taken by the ranks below bidders. */
  long lowerRanksNanos();

  /** True from when very many newcomers wait until none does. */
  boolean isCrowdArriving();
}
