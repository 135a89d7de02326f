package gavel.simulator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How well sales kept time while a gateway was sick. Times are in milliseconds. */
final class Punctuality {
  /** What must hold, however long one gateway stays sick. */
  enum Aim {
    /** Every lot closes, and 99% are seen closed within {@link #MAX_WAIT_MILLIS} of their end. */
    CLOSES,
    /** 99% of hammers are answered within {@link #MAX_WAIT_MILLIS}. */
    HAMMERS,
    /** No end moves by more than {@link #MAX_MOVE_MILLIS}. */
    ENDS,
    /** No lot ends closer to the one before it than was planned. */
    SPACING
  }

  /** The cluster has this long to notice a sickness. Waits that end sooner are not counted. */
  static final long NOTICE_MILLIS = 15_000;

  static final long MAX_WAIT_MILLIS = 300;

  /** Three gaps, each of 1.5 s of silence and the 2 s that are then given back. */
  static final long MAX_MOVE_MILLIS = 3 * 3500;

  static final String CLOSE_HEADINGS = "Closed | Late p50 / p99 | Ends moved | Furthest | Squeezed";
  static final String HEADINGS = CLOSE_HEADINGS + " | Hammers | Hammer p50 / p99 | Misses";

  private final long from;
  private final long until;
  private final List<Long> closeWaits = new ArrayList<>();
  private final List<Long> hammerWaits = new ArrayList<>();
  private final List<Long> moves = new ArrayList<>();
  private final Map<String, Long> lastMoves = new HashMap<>();
  private int unclosed;
  private int squeezed;
  private int hammered;

  /** For a sickness that lasts between these times. */
  Punctuality(long from, long until) {
    this.from = from;
    this.until = until;
  }

  /**
   * Takes each sale's lots in their planned order.
   *
   * @param needed how long the close had to wait for the sale's bidders on a sick gateway
   */
  void addLot(String sale, long plannedEnd, long end, long needed, long seenClosedAt) {
    long move = end - plannedEnd;
    moves.add(move);
    squeezed += move < lastMoves.getOrDefault(sale, 0L) ? 1 : 0;
    lastMoves.put(sale, move);
    unclosed += seenClosedAt > until ? 1 : 0;
    addWait(closeWaits, end + needed, seenClosedAt);
  }

  void addHammer(long sentAt, long answeredAt) {
    hammered += answeredAt <= until ? 1 : 0;
    addWait(hammerWaits, sentAt, answeredAt);
  }

  /** A wait that is not over counts for as long as it has lasted. */
  private void addWait(List<Long> waits, long began, long ended) {
    if (began < until && ended > from + NOTICE_MILLIS) {
      waits.add(Math.min(ended, until) - began);
    }
  }

  long furthestMove() {
    return Percentiles.of(moves, 100);
  }

  List<Aim> misses() {
    return Arrays.stream(Aim.values()).filter(aim -> !meets(aim)).toList();
  }

  private boolean meets(Aim aim) {
    return switch (aim) {
      case CLOSES -> unclosed == 0 && arePrompt(closeWaits);
      case HAMMERS -> arePrompt(hammerWaits);
      case ENDS -> furthestMove() <= MAX_MOVE_MILLIS;
      case SPACING -> squeezed == 0;
    };
  }

  private static boolean arePrompt(List<Long> waits) {
    return !waits.isEmpty() && Percentiles.of(waits, 99) <= MAX_WAIT_MILLIS;
  }

  /** The cells of a table's row, under {@link #HEADINGS}. */
  @Override
  public String toString() {
    return "%s | %d | %s | %s"
        .formatted(describeCloses(), hammered, Percentiles.medianAnd(hammerWaits, 99), misses());
  }

  /** Those under {@link #CLOSE_HEADINGS}. */
  String describeCloses() {
    return "%d of %d | %s | %d | %d | %d"
        .formatted(
            moves.size() - unclosed,
            moves.size(),
            Percentiles.medianAnd(closeWaits, 99),
            moves.stream().filter(move -> move > 0).count(),
            furthestMove(),
            squeezed);
  }
}
