package gavel.consensus;

import com.google.protobuf.ByteString;
import gavel.protocol.raft.RaftMessage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Machines named by single letters and the network between them, all moved by hand. */
final class Group {
  record Packet(String from, String to, RaftMessage message) {
    String link() {
      return from + to;
    }

    boolean isCoalesced() {
      return message.getBodyCase() == RaftMessage.BodyCase.BODY_NOT_SET;
    }

    boolean between(String senders, String receivers) {
      return senders.contains(from) && receivers.contains(to);
    }
  }

  final History history = new History();
  final List<Packet> network = new ArrayList<>();

  /** Matching packets stay in the network during {@link #settle}. */
  Predicate<Packet> delayed = _ -> false;

  /** These machines' saves stay unsynced during {@link #settle}. */
  String slowDisks = "";

  /** Whether machines send coalesced heartbeats. One travels as a message with no body. */
  boolean coalescing;

  /** How many disks a host says may be old together. */
  int minority;

  int packetsSent;
  int snapshotsInstalled;

  private final Map<String, Machine> machines = new TreeMap<>();
  private final Set<String> cuts = new HashSet<>();
  private final RandomGenerator random;

  Group(String founders, RandomGenerator random) {
    this.random = random;
    for (String name : names(founders)) {
      add(name).raft().found(names(founders));
    }
  }

  /** A settled group in which every founder is proven and A leads. */
  static Group of(String founders) {
    Group group = new Group(founders, new SplittableRandom(1));
    group.await(() -> group.leaders().equals("A") && group.isLevel());
    return group;
  }

  static List<String> names(String letters) {
    return letters.chars().mapToObj(Character::toString).toList();
  }

  Machine add(String name) {
    Machine machine = new Machine(name, this, random);
    machines.put(name, machine);
    machine.start();
    return machine;
  }

  Machine machine(String name) {
    return Objects.requireNonNull(machines.get(name));
  }

  Raft raft(String name) {
    return machine(name).raft();
  }

  List<Machine> running() {
    return machines.values().stream().filter(Machine::isUp).toList();
  }

  /** The names of the replicas that think they lead. */
  String leaders() {
    return String.join(
        "",
        running().stream()
            .filter(m -> m.raft().role() == RaftRole.LEADER)
            .map(m -> m.name)
            .toList());
  }

  /** Whether one replica leads, and every member is proven and has applied its whole log. */
  boolean isLevel() {
    if (leaders().length() != 1) {
      return false;
    }
    Raft leader = raft(leaders());
    return Members.all(leader.membership()).stream()
        .map(this::machine)
        .filter(Machine::isUp)
        .allMatch(m -> m.raft().proven() && m.raft().appliedIndex() == leader.lastIndex());
  }

  void reboot(String names) {
    for (String name : names(names)) {
      machine(name).powerOff();
      machine(name).start();
    }
  }

  void cutOneWay(String senders, String receivers) {
    names(senders).forEach(from -> names(receivers).forEach(to -> cuts.add(from + to)));
  }

  void cut(String side, String otherSide) {
    cutOneWay(side, otherSide);
    cutOneWay(otherSide, side);
  }

  void heal() {
    cuts.clear();
  }

  void post(String from, String to, RaftMessage message) {
    packetsSent++;
    network.add(new Packet(from, to, message));
  }

  void deliver(Packet packet) {
    Machine target = machines.get(packet.to());
    if (target == null || !target.isUp() || cuts.contains(packet.link())) {
      return;
    }
    if (packet.isCoalesced()) {
      RaftMessage heartbeat = packet.message();
      target.raft().takeCoalesced(packet.from(), heartbeat.getTerm(), heartbeat.getIncarnation());
    } else if (!packet.message().hasSnapshot()) {
      target.raft().step(packet.from(), packet.message());
    } else if (target.raft().install(packet.from(), packet.message())) {
      snapshotsInstalled++;
    }
  }

  /** Polls, syncs and delivers until nothing moves. No time passes. */
  void settle() {
    for (int rounds = 0; rounds < 10_000; rounds++) {
      boolean moved = false;
      for (Machine machine : running()) {
        moved |= machine.poll();
        if (!slowDisks.contains(machine.name) && machine.savesUnsynced() > 0) {
          machine.sync(machine.savesUnsynced());
          moved = true;
        }
      }
      List<Packet> due = network.stream().filter(delayed.negate()).toList();
      network.removeIf(delayed.negate());
      due.forEach(this::deliver);
      if (!moved && due.isEmpty()) {
        return;
      }
    }
    throw new AssertionError("messages circle for ever, with " + this);
  }

  void run(int ticks) {
    run(ticks, String.join("", machines.keySet()));
  }

  /** Lets time pass for some machines only; the others still answer. */
  void run(int ticks, String names) {
    settle();
    for (int i = 0; i < ticks; i++) {
      running().stream().filter(m -> names.contains(m.name)).forEach(Machine::tick);
      settle();
    }
  }

  /** Runs until the condition holds, and returns how many ticks that took. */
  int await(BooleanSupplier condition) {
    settle();
    for (int ticks = 0; ticks < 40 * Machine.ELECTION_TICKS; ticks++) {
      if (condition.getAsBoolean()) {
        return ticks;
      }
      run(1);
    }
    throw new AssertionError("still waiting, with " + this);
  }

  long propose(String leader, String command) {
    long index = raft(leader).propose(ByteString.copyFromUtf8(command));
    settle();
    return index;
  }

  /** Makes a new machine a voter. */
  void join(String name) {
    Raft leader = raft(leaders());
    add(name);
    await(() -> leader.addLearner(name) == ChangeStatus.STARTED);
    await(() -> leader.promote(name) == ChangeStatus.STARTED);
    await(this::isLevel);
  }

  /** Moves a voter's place to a new machine. */
  void replace(String old, String name) {
    Raft leader = raft(leaders());
    join(name);
    await(() -> leader.remove(old) == ChangeStatus.STARTED);
    await(this::isLevel);
  }

  long read(String leader) {
    long id = history.readAsked();
    raft(leader).readIndex(id);
    return id;
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    for (Machine machine : running()) {
      Raft raft = machine.raft();
      text.append(
          "%n%s %s term=%d proven=%b base=%d applied=%d commit=%d last=%d voters=%s learners=%s"
              .formatted(
                  machine.name,
                  raft.role(),
                  raft.term(),
                  raft.proven(),
                  raft.baseIndex(),
                  raft.appliedIndex(),
                  raft.commitIndex(),
                  raft.lastIndex(),
                  raft.membership().getVotersList(),
                  raft.membership().getLearnersList()));
    }
    return text.toString();
  }
}
