package gavel.load.wire;

import gavel.load.plan.Target;
import gavel.load.trace.Trace.Dials;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * One thread's sockets and timers.
 *
 * <p>It polls and naps instead of blocking: on loopback the sender pays for waking a blocked
 * reader, which would charge the load tool's work to the server.
 */
public final class Reactor {
  static final int READ_SIZE = 64 * 1024;

  /** With fewer sockets ready than this, a nap lets more gather. */
  private static final int BUSY = 64;

  /** A poll that reports fewer sockets than this has reported all that are ready. */
  private static final int FULL_POLL = 1024;

  /** Leaves room for a process's other files, under a limit of 20,000. */
  private static final int MOST_SOCKETS = 19_500;

  private record Timer(long due, long order, Runnable task) {}

  final Selector selector = Selector.open();
  final ByteBuffer direct = ByteBuffer.allocateDirect(READ_SIZE);
  final byte[] scratch = new byte[2 * READ_SIZE];
  final ArrayDeque<Connection> unflushed = new ArrayDeque<>();

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::due).thenComparingLong(Timer::order));
  private final ArrayDeque<Runnable> awaitingInput = new ArrayDeque<>();
  private final ArrayDeque<Runnable> awaitingRoom = new ArrayDeque<>();
  private final int mostSockets;
  private final RunClock clock;
  private final long napMicros;
  private final Handshakes handshakes;
  private long timersMade;
  private long longestPass;
  private long readThrough;
  private boolean ownAddresses;
  private int dials;
  private int delayedDials;

  public Reactor(RunClock clock, long napMicros, Target target) throws IOException {
    this(clock, napMicros, target, MOST_SOCKETS);
  }

  Reactor(RunClock clock, long napMicros, Target target, int mostSockets) throws IOException {
    this.mostSockets = mostSockets;
    handshakes = new Handshakes(target);
    this.clock = clock;
    this.napMicros = napMicros;
  }

  public Handshakes handshakes() {
    return handshakes;
  }

  /**
   * Gives each later connection over loopback an address of its own, as a device has. With one
   * address, Linux searches thousands of ports for each dial once a gateway has 14,000 connections.
   * Other systems have only one loopback address.
   */
  public void useOwnAddresses() {
    ownAddresses = System.getProperty("os.name").equals("Linux");
  }

  void bind(SocketChannel channel, InetSocketAddress peer) throws IOException {
    if (ownAddresses && peer.getAddress() instanceof Inet4Address to && to.isLoopbackAddress()) {
      int number = ThreadLocalRandom.current().nextInt(0x7F01_0000, 0x7FFF_0000);
      byte[] own = ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
      channel.bind(new InetSocketAddress(InetAddress.getByAddress(own), 0));
    }
  }

  /** Runs a task that opens a socket, once the process can afford another. */
  void whenRoom(Runnable dial) {
    dials++;
    if (awaitingRoom.isEmpty() && hasRoom()) {
      dial.run();
    } else {
      delayedDials++;
      awaitingRoom.add(dial);
    }
  }

  /** A closed socket keeps its file, and its key, until the next poll. */
  private boolean hasRoom() {
    return selector.keys().size() < mostSockets;
  }

  /** The connections asked for since the last call. */
  public Dials takeDials() {
    Dials taken = new Dials(dials, delayedDials);
    dials = 0;
    delayedDials = 0;
    return taken;
  }

  public long now() {
    return clock.now();
  }

  /** Runs a task at a time by the run's clock. Tasks with equal times keep their order. */
  public void at(long due, Runnable task) {
    timers.add(new Timer(due, timersMade++, task));
  }

  /**
   * Runs a task once every socket that has input by now has been read. A pass reads only as many as
   * one poll reports, so a busy worker could otherwise take its own delay for a gateway's silence.
   */
  public void afterInput(Runnable task) {
    awaitingInput.add(task);
  }

  /** All input that had come by this time has been read. */
  public long readThrough() {
    return readThrough;
  }

  /** The longest time that input went unpolled since the last call. */
  public long takeLongestPass() {
    long longest = longestPass;
    longestPass = 0;
    return longest;
  }

  /** Runs the timers that are due, and sends what they wrote. Not to be called from a timer. */
  public void runDue() {
    for (long now = now(); !timers.isEmpty() && timers.element().due() <= now; ) {
      timers.remove().task().run();
    }
    while (!awaitingRoom.isEmpty() && hasRoom()) {
      awaitingRoom.remove().run();
    }
    while (!unflushed.isEmpty()) {
      unflushed.remove().flush();
    }
  }

  public void runUntil(BooleanSupplier done) throws IOException {
    for (long began = now(); !done.getAsBoolean(); ) {
      runDue();
      if (!awaitingInput.isEmpty()) {
        Runnable task = awaitingInput.remove();
        serveAll();
        task.run();
      } else if (serveSome() < BUSY && unflushed.isEmpty()) {
        long untilTimer = timers.isEmpty() ? napMicros : timers.element().due() - now();
        LockSupport.parkNanos(1000 * Math.min(napMicros, untilTimer));
      }
      long ended = now();
      longestPass = Math.max(longestPass, ended - began);
      began = ended;
    }
  }

  private int serveSome() throws IOException {
    long polledAt = now();
    int served = selector.selectNow(Reactor::serve);
    if (served < FULL_POLL) {
      readThrough = polledAt;
    }
    return served;
  }

  private void serveAll() throws IOException {
    long polledAt = now();
    // Polls report ready sockets in rotation, so one that adds none has been all the way round.
    while (selector.selectNow() > 0) {}
    List<SelectionKey> ready = List.copyOf(selector.selectedKeys());
    selector.selectedKeys().clear();
    ready.forEach(Reactor::serve);
    readThrough = polledAt;
  }

  private static void serve(SelectionKey key) {
    ((Connection) key.attachment()).serve();
  }
}
