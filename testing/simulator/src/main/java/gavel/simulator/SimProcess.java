package gavel.simulator;

import gavel.ledger.disk.DamagedDiskException;
import gavel.ports.Deadlines;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.ports.Network;
import gavel.ports.OwnCluster;
import gavel.ports.Release;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One run of a program, from its start until it is killed. A node's name is its address. */
final class SimProcess implements Loop, Network {
  final String name;
  final Link.Role role;
  final List<SimLink> links = new ArrayList<>();

  /** The dialling ends of the connections that its kernel has lately taken while it was paused. */
  final List<SimLink> backlog = new ArrayList<>();

  /** The addresses that it has tried, and so knows of, and when it first did. */
  final Map<String, Long> dialled = new HashMap<>();

  /** What it calls itself on a link. Only a second process under a node's name changes it. */
  String claimedName;

  /** When its first link opened. Until then it knows no node but its seeds. */
  long firstLinkedAt = Long.MAX_VALUE;

  /** The newest format that its release knows. */
  int format = Release.FORMAT;

  Link.@Nullable Listener acceptor;

  OwnCluster cluster = new OwnCluster("");

  /** By default it fails the run. */
  Consumer<DamagedDiskException> onDamage =
      damage -> {
        throw damage;
      };

  /** Hears each change of {@link #isRunning}. */
  Consumer<Boolean> onRunning = _ -> {};

  private final World world;
  private final SimNetwork network;
  private final LongSupplier clockError;

  /** Of its monotonic clock. */
  long origin;

  private final Queue<Runnable> postponed = new ArrayDeque<>();
  private boolean alive = true;
  private boolean paused;
  private int pauses;
  private int wakings;

  /** All the processor time that it has been charged. Other work is free. */
  LongSupplier workNanos = () -> 0;

  private long workPaid;
  private long busyUntil;

  SimProcess(
      World world, SimNetwork network, String name, Link.Role role, LongSupplier clockError) {
    this.world = world;
    this.network = network;
    this.name = name;
    claimedName = name;
    this.role = role;
    this.clockError = clockError;
    this.origin = world.between(-1_000_000_000, 1_000_000_000) * World.MILLI;
    network.add(this);
    every(Deadlines.LINK_TICK, () -> List.copyOf(links).forEach(SimLink::tick));
  }

  @Override
  public long nanos() {
    return origin + Math.max(world.nanos(), busyUntil) + workNanos.getAsLong() - workPaid;
  }

  @Override
  public long wallMillis() {
    return world.time() + clockError.getAsLong();
  }

  @Override
  public void execute(Runnable task) {
    world.afterNanos(0, () -> run(task));
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    world.afterNanos(Math.max(delayNanos, 0) + world.between(1_000, 100_000), () -> run(task));
  }

  @Override
  public Link dial(String address, Link.Listener listener) {
    dialled.putIfAbsent(address, world.time());
    return network.dial(this, address, listener);
  }

  /** Runs a task now, or when the pause ends, or never if the process has died. */
  void run(Runnable task) {
    if (alive && (paused || isBusy())) {
      postponed.add(task);
    } else if (alive) {
      runAndPay(task);
    }
  }

  private boolean isBusy() {
    return busyUntil > 0;
  }

  private void runAndPay(Runnable task) {
    try {
      task.run();
    } catch (DamagedDiskException e) {
      onDamage.accept(e);
    }
    long owed = workNanos.getAsLong() - workPaid;
    if (owed > 0) {
      workPaid += owed;
      busyUntil = world.nanos() + owed;
      world.afterNanos(
          owed,
          () -> {
            busyUntil = 0;
            runPostponed();
          });
    }
  }

  private void runPostponed() {
    while (isRunning() && !isBusy() && !postponed.isEmpty()) {
      runAndPay(postponed.remove());
    }
  }

  boolean isAlive() {
    return alive;
  }

  boolean isRunning() {
    return alive && !paused;
  }

  /** How many times it has been paused. */
  int pauses() {
    return pauses;
  }

  void pause() {
    become(alive, true);
    pauses++;
  }

  /** A pause in which the monotonic clock stands still. */
  void suspend(long millis, Runnable onWaking) {
    pause();
    long stoppedAt = nanos();
    world.after(
        millis,
        () -> {
          origin -= nanos() - stoppedAt;
          onWaking.run();
          resume();
        });
  }

  /** How many pauses have ended. */
  int wakings() {
    return wakings;
  }

  void resume() {
    wakings += paused ? 1 : 0;
    become(alive, false);
    runPostponed();
  }

  /** Ends the process. If the machine lives on, its kernel tells the peers. */
  void kill(boolean machineLives) {
    become(false, paused);
    postponed.clear();
    List.copyOf(links).forEach(link -> link.die(machineLives));
    if (machineLives) {
      backlog.forEach(SimLink::endUnlessOpen);
    }
  }

  private void become(boolean nowAlive, boolean nowPaused) {
    network.beforeChange();
    boolean wasRunning = isRunning();
    alive = nowAlive;
    paused = nowPaused;
    if (isRunning() != wasRunning) {
      world.note(() -> name + (wasRunning ? " stops running" : " runs again"));
      onRunning.accept(!wasRunning);
    }
  }
}
