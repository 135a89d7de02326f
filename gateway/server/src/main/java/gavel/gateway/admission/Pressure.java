package gavel.gateway.admission;

/** What a lane's input asks of it, by which the sweep sets its own share. */
public interface Pressure {
  /** All the time so far taken by the ranks below bidders and onlookers. */
  long lowerRanksNanos();

  /** Whether very many newcomers are waiting, or have only just been. */
  boolean isCrowdArriving();
}
