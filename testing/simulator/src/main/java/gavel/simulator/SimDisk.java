package gavel.simulator;

import gavel.ledger.disk.Database;
import gavel.ledger.disk.Disk;
import gavel.ledger.disk.Witness;
import java.util.ArrayDeque;
import java.util.Queue;

/** A machine's data folder and its witness, and the speed at which they work. */
final class SimDisk implements Witness {
  /** The data folder as a power cut at some moment would have left it. */
  record Image(SimWal.Contents log, SimDatabase.Contents state) {}

  /** Whether a snapshot's chunk may finish a file before the last does. */
  boolean chunksFillFiles = true;

  /** Runs, once, when a chunk has done so. */
  Runnable onHalfLoaded = () -> {};

  private final World world;
  private final long slowestNanos;
  private final Queue<Runnable> stalledWork = new ArrayDeque<>();
  private SimWal.Contents log = new SimWal.Contents();
  private SimDatabase.Contents state = new SimDatabase.Contents();
  private long mark = NONE;
  private long ranAt = NONE;
  private int stalls;
  private int throttles;
  private long delayNanos;

  /** What it reports. It never fills. */
  Database.Space space = new Database.Space(1L << 40, 1L << 40);

  SimDisk(World world, long slowestNanos) {
    this.world = world;
    this.slowestNanos = slowestNanos;
  }

  /** Opens the folder for a process. What that process has not finished dies with it. */
  Disk open(SimProcess process) {
    return new Disk(
        new SimWal(this, log, process), new SimDatabase(world, this, state, process), this);
  }

  /** Runs the end of a write, once the disk has got round to it, unless the process has died. */
  void later(SimProcess process, Runnable work) {
    Runnable ifAlive =
        () -> {
          if (process.isAlive()) {
            work.run();
          }
        };
    world.afterNanos(
        delayNanos
            + (throttles > 0
                ? world.between(400, 950) * World.MILLI
                : world.spread(50_000, slowestNanos)),
        () -> {
          if (stalls > 0) {
            stalledWork.add(ifAlive);
          } else {
            ifAlive.run();
          }
        });
  }

  /** Makes each write take most of a second, as on a volume that has used up its operations. */
  void throttle() {
    throttles++;
  }

  void unthrottle() {
    throttles--;
  }

  /** Makes each write take this much longer. */
  void delay(int millis) {
    delayNanos = millis * World.MILLI;
  }

  void stall() {
    stalls++;
  }

  void unstall() {
    stalls--;
    while (stalls == 0 && !stalledWork.isEmpty()) {
      stalledWork.remove().run();
    }
  }

  /** Loses any part of what was not synced. Call it when the process dies, or the machine. */
  void interrupt(boolean machineLives) {
    log.interrupt(world);
    state.interrupt(world);
    if (!machineLives) {
      mark = NONE;
    }
  }

  /** Settles what the next {@link #interrupt} would leave to chance in the database. */
  void keepUndurableState(boolean all) {
    state.keep(all ? Integer.MAX_VALUE : 0);
  }

  Image backUp() {
    Image image = new Image(log.copy(), state.copy());
    image.log().interrupt(world);
    image.state().interrupt(world);
    return image;
  }

  void restore(Image image) {
    log = image.log().copy();
    state = image.state().copy();
  }

  void wipe() {
    restore(new Image(new SimWal.Contents(), new SimDatabase.Contents()));
  }

  @Override
  public long read() {
    return mark;
  }

  @Override
  public void write(long newMark) {
    mark = newMark;
  }

  @Override
  public long ranAt() {
    return ranAt;
  }

  @Override
  public void setRanAt(long wallMillis) {
    ranAt = wallMillis;
  }
}
