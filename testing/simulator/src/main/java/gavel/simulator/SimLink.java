package gavel.simulator;

import com.google.protobuf.TextFormat;
import gavel.ports.Affiliations;
import gavel.ports.Deadlines;
import gavel.ports.Link;
import gavel.protocol.cluster.Affiliation;
import gavel.protocol.wire.Message;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection. Requests and replies travel as on TCP: in order, held up by a cut, and
 * lost only along with all that follows. Updates, and all that ledger nodes tell each other, may
 * also come late or twice, and the latter may vanish singly.
 */
final class SimLink implements Link {
  private static final int KEEP_ALIVE_TICKS = 2;
  private static final int SILENT_TICKS = Deadlines.DEAD_LINK / Deadlines.LINK_TICK;
  private static final int WRITABLE_MESSAGES = 64;

  private final SimNetwork network;
  private final World world;
  private final SimProcess process;
  private final Listener listener;

  /** A greeting is written when the dial begins. */
  private final boolean wasMember;

  /** Arrivals at the other end that have not happened yet. */
  private final Queue<Runnable> inFlight = new ArrayDeque<>();

  private @Nullable SimLink other;
  private boolean taken;
  private boolean open;
  private boolean closed;
  private boolean severed;
  private boolean arrivalDue;
  private int silentTicks;
  private int peerWakings;

  /** What is written in one instant is one packet. */
  private long packetAt = -1;

  /** A packet that is held up holds up all that follow it. */
  private long heldUntil = -1;

  private long departedAt;

  SimLink(SimNetwork network, SimProcess process, Listener listener) {
    this.network = network;
    this.world = network.world;
    this.process = process;
    this.listener = listener;
    wasMember = process.cluster.isMember();
  }

  /** A paused process's kernel takes the connection, whose handshake is then given long. */
  void takenBy(SimProcess paused) {
    if (!taken) {
      taken = true;
      paused.backlog.add(this);
      world.after(
          Deadlines.HANDSHAKE,
          () -> {
            paused.backlog.remove(this);
            endUnlessOpen();
          });
    }
  }

  boolean isGateways() {
    return process.role == Role.GATEWAY;
  }

  void endUnlessOpen() {
    if (!open) {
      close();
    }
  }

  @Override
  public boolean isConnected() {
    return open || (taken && !closed);
  }

  /** The handshake. A command with no cluster of its own names one node, and takes that one's. */
  void join(SimLink accepted) {
    if (closed) {
      return;
    }
    Affiliation ledger = accepted.process.cluster.get();
    Affiliation dialer = process.role == Role.TOOL && !wasMember ? ledger : process.cluster.get();
    greet(accepted, ledger);
    accepted.greet(this, dialer);
    if (Affiliations.mayLink(process.role, dialer, ledger)
        && (process.role == Role.TOOL || wasMember)) {
      open();
      accepted.open();
    } else {
      close();
    }
  }

  private void greet(SimLink peer, Affiliation theirs) {
    other = peer;
    process.execute(() -> listener.greeted(this, theirs));
  }

  @Override
  public String peer() {
    return other == null ? "" : other.process.claimedName;
  }

  private String farEnd() {
    return other == null ? "" : other.process.name;
  }

  @Override
  public Role peerRole() {
    return other().process.role;
  }

  @Override
  public String peerAddress() {
    return peerRole() == Role.LEDGER ? farEnd() : "";
  }

  @Override
  public int peerFormat() {
    return other().process.format;
  }

  @Override
  public void send(Message message) {
    if (!open
        || severed
        || (message.getPacksGiven().getRequest() != 0 && network.losesPacks)
        || (message.hasRequest() && process.name.equals(network.requestsLostFrom))
        || (message.hasPeerHeartbeat() && process.name.equals(network.peerHeartbeatsLostFrom))) {
      return;
    }
    SimNetwork.Weather weather = network.weather;
    boolean betweenLedgers = process.role == Role.LEDGER && peerRole() == Role.LEDGER;
    if (weather.loss() > 0 && world.chance(betweenLedgers ? weather.loss() : weather.loss() / 20)) {
      severed = !betweenLedgers;
      return;
    }
    Runnable arrival = () -> other().receive(message);
    if (weather.disorder() > 0 && (betweenLedgers || message.hasUpdate())) {
      if (world.chance(weather.disorder())) {
        arriveLate(arrival);
      }
      if (world.chance(weather.disorder())) {
        arriveLate(arrival);
        return;
      }
    }
    long slowed =
        network.slowedNanos(process.name, farEnd())
            + (betweenLedgers ? network.queuedNanos(process.name, farEnd(), message) : 0);
    if (slowed > 0) {
      world.afterNanos(slowed, () -> transmit(arrival));
    } else {
      transmit(arrival);
    }
  }

  @Override
  public void flush() {}

  @Override
  public boolean isWritable() {
    return open && inFlight.size() < WRITABLE_MESSAGES;
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    if (open && !severed) {
      transmit(() -> other().close());
    }
    open = false;
    closed = true;
    process.links.remove(this);
    process.execute(() -> listener.closed(this));
  }

  void sever() {
    severed = true;
    other().severed = true;
  }

  void die(boolean machineLives) {
    // What the process had queued, but not yet written, dies with it.
    if (!machineLives || world.chance(0.5)) {
      inFlight.clear();
    }
    severed |= !machineLives;
    close();
  }

  /** Closes after the same silence as a real link does. */
  void tick() {
    SimLink peer = other();
    boolean carries =
        peer.open && !peer.severed && !peer.isStuck() && network.passes(farEnd(), process.name);
    if (network.hearsBetweenPauses && carries && peerWakings != peer.process.wakings()) {
      silentTicks = 0;
    }
    peerWakings = peer.process.wakings();
    silentTicks = carries && peer.process.isRunning() ? 0 : silentTicks + 1;
    // A machine that has rebooted answers an old connection's next keep-alive with a reset.
    boolean reset = silentTicks >= KEEP_ALIVE_TICKS && network.hasRestarted(peer.process, process);
    if (reset || silentTicks >= SILENT_TICKS) {
      close();
    }
    peer.retransmit();
  }

  void retransmit() {
    if (!arrivalDue && !inFlight.isEmpty()) {
      arrivalDue = true;
      int count = inFlight.size();
      world.afterNanos(network.delayNanos(), () -> arrive(count));
    }
  }

  private void open() {
    process.firstLinkedAt = Math.min(process.firstLinkedAt, world.time());
    open = true;
    process.links.add(this);
    process.execute(() -> listener.opened(this));
  }

  private void transmit(Runnable arrival) {
    long now = world.nanos();
    long held = packetAt == now ? 0 : network.heldNanos(process.name, farEnd());
    packetAt = now;
    heldUntil = held > 0 ? Math.max(heldUntil, now + held) : heldUntil;
    if (heldUntil >= now) {
      world.afterNanos(heldUntil - now, () -> depart(arrival));
    } else {
      depart(arrival);
    }
  }

  /** Keep-alives too wait behind a packet that is held up. */
  private boolean isStuck() {
    long now = world.nanos();
    return heldUntil > now && now - departedAt > Deadlines.LINK_TICK * World.MILLI;
  }

  private void depart(Runnable arrival) {
    departedAt = world.nanos();
    inFlight.add(arrival);
    retransmit();
  }

  private void arrive(int atLeast) {
    arrivalDue = false;
    if (!network.passes(process.name, farEnd())) {
      return;
    }
    // Later messages may have caught up, and be read in the same turn.
    int count = world.chance(0.8) ? inFlight.size() : atLeast;
    for (int i = 0; i < count && !inFlight.isEmpty(); i++) {
      other().process.run(inFlight.remove());
    }
    retransmit();
  }

  private void arriveLate(Runnable arrival) {
    world.after(
        world.spread(1, 2000),
        () -> {
          if (network.passes(process.name, farEnd())) {
            other().process.run(arrival);
          } else if (peerRole() == Role.GATEWAY && open && !severed) {
            transmit(arrival);
          }
        });
  }

  private void receive(Message message) {
    if (open) {
      world.note(
          () ->
              "  %s > %s %s"
                  .formatted(
                      farEnd(),
                      process.name,
                      TextFormat.printer().emittingSingleLine(true).printToString(message)));
      network.tap.delivered(farEnd(), process.name, message);
      listener.received(this, message);
    }
  }

  private SimLink other() {
    return Objects.requireNonNull(other);
  }
}
