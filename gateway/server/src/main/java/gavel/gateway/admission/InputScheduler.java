package gavel.gateway.admission;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.routing.Intake;
import gavel.transport.SocketTimes;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Bounds the time that clients' input takes in each turn of a lane. Between turns the lane reads
 * the ledgers' answers and writes to its watchers, so no amount of input can keep it from those.
 * Input beyond the bound waits in its {@link Inlet}, and the inlets take turns in a {@link Line}.
 */
public final class InputScheduler implements Pressure {
  /** Each rank has its own time in every turn, so none can starve another. */
  public enum Rank {
    /** Signed-in streams within their rates, and HTTP connections that have shown a token. */
    BIDDERS(8),
    /** Long reads of joined streams that have yet to bid. Nearly all are joins. */
    ONLOOKERS(4),

    /** Quiet anonymous streams and other HTTP connections, any of which may yet bring a bid. */
    ARRIVALS(4),
    /** The parts of TLS hellos that the {@link Door} did not see. No close waits for these. */
    HELLOS(2),
    /** Uploads, and streams that are ahead of their rate. No close waits for these. */
    BACKGROUND(2);

    private final long nanosATurn;

    Rank(long millisATurn) {
      nanosATurn = millisATurn * 1_000_000;
    }

    boolean holdsCloses() {
      return this == BIDDERS || this == ONLOOKERS || this == ARRIVALS;
    }
  }

  /** One poll reports at least 4,096 sockets, and each that is full doubles the next. */
  private static final int TURNS_TO_READ_ALL = 3;

  /** Pings rank below all else. No close waits for them, and the sweep gets as long again. */
  private static final long CHATTER_NANOS_A_TURN = 1_000_000;

  private static final long ERRANDS_NANOS_A_TURN = 8_000_000;

  private static final long SHUT_TURN_NANOS = 5_000_000;

  /** Those of a full gateway are mostly refused, so its own clients get the turns between. */
  private static final int TURNS_AN_ENTRY_WHEN_FULL = 16;

  /** So many take about half a second to let in. A tenth as many keep a crowd going. */
  private static final int CROWD = 400;

  /** Time for the last of them, and for those who had given up and dial again. */
  private static final long CROWDS_TAIL_MILLIS = 2_000;

  private record Reminder(long turn, Runnable task) {}

  final Loop loop;
  final Intake intake;
  final Door door;
  final Function<Channel, SocketTimes> socketTimes;

  private final Map<Rank, Line<Inlet>> lines = new EnumMap<>(Rank.class);
  private final Line<Runnable> errands = new Line<>(Runnable::run);
  private final Queue<Reminder> reminders = new ArrayDeque<>();
  private final Queue<Inlet> chatter = new ArrayDeque<>();
  private final Runnable endOfTurn = this::endTurn;
  private BooleanSupplier shut = () -> false;
  private BooleanSupplier full = () -> false;
  private long turns;
  private long lowerRanksNanos;
  private long chatterNanos;
  private long errandsSince;
  private long crowdUntil = Long.MIN_VALUE;
  private boolean planned;

  public InputScheduler(Loop loop, Intake intake, Function<Channel, SocketTimes> socketTimes) {
    this.socketTimes = socketTimes;
    this.loop = loop;
    this.intake = intake;
    door = new Door(loop);
  }

  /** Makes all input wait while the condition holds, which it must not do for long. */
  public void shutWhile(BooleanSupplier condition) {
    shut = condition;
  }

  /** Sets how to tell that the gateway is turning newcomers away. */
  public void fullWhile(BooleanSupplier condition) {
    full = condition;
  }

  @Override
  public long lowerRanksNanos() {
    return lowerRanksNanos;
  }

  @Override
  public boolean isCrowdArriving() {
    return loop.millis() < crowdUntil && !full.getAsBoolean();
  }

  void whenThereIsTimeFor(Door.Guest newcomer, boolean mayBringABid) {
    door.add(newcomer, mayBringABid);
    plan();
  }

  /** Whether a request that moves no end should be {@linkplain #putOffErrand put off}. */
  public boolean errandsMustWait() {
    return !errands.isEmpty() || holdsCloses();
  }

  /** Returns the date of the input in hand, for which no close waits. */
  public Intake.Deferral putOffErrand(Inlet from, Runnable errand) {
    errandsSince = errands.isEmpty() ? loop.millis() : errandsSince;
    errands.add(errand, from.share(), loop.millis());
    plan();
    Intake.Connection outer = intake.swapConnection(from);
    Intake.Deferral date = intake.defer(null);
    intake.swapConnection(outer);
    date.release();
    return date;
  }

  private boolean holdsCloses() {
    return !line(Rank.BIDDERS).isEmpty() || !line(Rank.ARRIVALS).isEmpty();
  }

  /** Whether input of this rank may be handled as it is read. */
  boolean isOpen(Rank rank) {
    Line<Inlet> line = line(rank);
    return line.spentNanos < rank.nanosATurn && line.isEmpty() && !shut.getAsBoolean();
  }

  void spend(Rank rank, long nanos) {
    line(rank).spentNanos += nanos;
    count(rank, nanos);
    plan();
  }

  boolean hasTimeForChatter() {
    return chatterNanos < CHATTER_NANOS_A_TURN && chatter.isEmpty() && !shut.getAsBoolean();
  }

  void spendOnChatter(long nanos) {
    chatterNanos += nanos;
    lowerRanksNanos += nanos;
    plan();
  }

  void awaitChatter(Inlet inlet) {
    chatter.add(inlet);
    plan();
  }

  /** Puts an inlet in its rank's line, as if it had joined at that time. */
  void await(Inlet inlet, long since) {
    line(inlet.rank()).add(inlet, inlet.share(), since);
    plan();
  }

  /** Runs a task once every socket that now has input, and is not paused, has been read. */
  public void afterReading(Runnable task) {
    reminders.add(new Reminder(turns + TURNS_TO_READ_ALL, task));
    plan();
  }

  private Line<Inlet> line(Rank rank) {
    return lines.computeIfAbsent(rank, _ -> new Line<>(Inlet::visit));
  }

  private void plan() {
    if (!planned) {
      planned = true;
      loop.execute(endOfTurn);
    }
  }

  private void endTurn() {
    turns++;
    while (!reminders.isEmpty() && reminders.element().turn() <= turns) {
      reminders.remove().task().run();
    }
    intake.waitedAtDoor(door.longestWait());
    door.turnAwayTheLate();
    boolean isShut = shut.getAsBoolean();
    if (!isShut) {
      lines.forEach(this::serve);
      lowerRanksNanos += errands.serve(loop, errandsNanos());
      serveChatter();
      admitNewcomers();
    }
    planned = !reminders.isEmpty() || !chatter.isEmpty() || door.waiting() > 0;
    planned |= !errands.isEmpty();
    for (Line<Inlet> line : lines.values()) {
      planned |= !line.isEmpty();
    }
    if (planned) {
      loop.schedule(isShut ? SHUT_TURN_NANOS : 0, endOfTurn);
    }
  }

  private void serve(Rank rank, Line<Inlet> line) {
    count(rank, line.serve(loop, rank.nanosATurn));
  }

  /** A flood's first requests are all glanced at before many are served, but none starves. */
  private long errandsNanos() {
    if (!holdsCloses()) {
      return ERRANDS_NANOS_A_TURN;
    }
    return ERRANDS_NANOS_A_TURN / (loop.millis() - errandsSince < Deadlines.TURN ? 16 : 2);
  }

  private void serveChatter() {
    chatterNanos = 0;
    while (!chatter.isEmpty() && chatterNanos < CHATTER_NANOS_A_TURN) {
      chatter.remove().visitChatter();
    }
    chatterNanos = 0;
  }

  private void admitNewcomers() {
    if (line(Rank.HELLOS).isEmpty()
        && (!full.getAsBoolean() || turns % TURNS_AN_ENTRY_WHEN_FULL == 0)) {
      long start = loop.nanos();
      door.letIn(!line(Rank.ARRIVALS).isEmpty() || !errands.isEmpty());
      lowerRanksNanos += loop.nanos() - start;
    }
    if (door.waiting() >= (isCrowdArriving() ? CROWD / 10 : CROWD)) {
      crowdUntil = loop.millis() + CROWDS_TAIL_MILLIS;
    }
  }

  private void count(Rank rank, long nanos) {
    lowerRanksNanos += rank == Rank.BIDDERS || rank == Rank.ONLOOKERS ? 0 : nanos;
  }
}
