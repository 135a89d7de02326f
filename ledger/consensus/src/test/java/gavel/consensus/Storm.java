package gavel.consensus;

import com.google.protobuf.ByteString;
import gavel.consensus.Group.Packet;
import gavel.protocol.raft.Absence;
import gavel.protocol.raft.Membership;
import gavel.protocol.raft.Waiver;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * One seeded run: a random schedule of work and faults under {@link History}'s eye, then a calm in
 * which the group must recover. Each seed also draws how common each fault is, and some not at all.
 */
final class Storm {
  private static final int STEPS = 20_000;
  private static final int MAX_PACKETS = 400;

  private record Action(int weight, Consumer<Machine> act) {}

  private final SplittableRandom random;
  private final int size;
  private final List<String> names;
  private final List<String> founders;
  private final Group group;
  private final List<Action> actions = new ArrayList<>();
  // Packets that turn up much later.
  private final List<Packet> strays = new ArrayList<>();
  // Links, as two letters, whose packets all wait among the strays.
  private final Set<String> jammed = new TreeSet<>();
  // Disks that have lost data and not yet made up for it: never more than a minority.
  private final Set<String> damaged = new TreeSet<>();
  // Those of them that an operator names as lost. They stay down until the storm is over.
  private final Set<String> lost = new TreeSet<>();
  // Machines whose packets are lost for long, so that a leader can log their absence.
  private final Set<String> exiles = new TreeSet<>();
  private final List<Runnable> storeReplies = new ArrayList<>();
  final Store store = new Store();
  private int steps = STEPS;
  private int commands;
  private int disksDamaged;

  /** What a run got to exercise. */
  record Tally(
      long commits, long elections, long reads, long snapshots, long changes, long disksDamaged) {
    Tally plus(Tally other) {
      return new Tally(
          commits + other.commits,
          elections + other.elections,
          reads + other.reads,
          snapshots + other.snapshots,
          changes + other.changes,
          disksDamaged + other.disksDamaged);
    }
  }

  Storm(long seed, int size) {
    this(seed, size, size);
  }

  /**
   * With fewer founders than {@code size}, the group first grows, and old disks go back that far.
   */
  Storm(long seed, int size, int founderCount) {
    this.size = size;
    random = new SplittableRandom(seed);
    names = Group.names("ABCDEFG".substring(0, size + 2));
    founders = names.subList(0, founderCount);
    group = new Group(String.join("", founders), random);
    group.coalescing = seed % 4 != 0;
    group.minority = size / 2;
    if (founderCount < size) {
      group.await(group::isLevel);
      names.subList(founderCount, size).forEach(group::join);
    }
    names.subList(size, names.size()).forEach(group::add);

    always(3000, _ -> deliver());
    always(1200, Machine::poll);
    always(200 << random.nextInt(3), this::sync);
    always(100 << random.nextInt(3), Machine::tick);
    always(100, this::propose);
    always(40, machine -> group.read(machine.name));
    always(8, _ -> group.heal());
    always(20, machine -> machine.raft().setStalled(false));
    sometimes(40, _ -> takePacket(_ -> {}));
    sometimes(40, _ -> takePacket(packet -> group.network.addAll(List.of(packet, packet))));
    sometimes(40, _ -> takePacket(strays::add));
    sometimes(20, _ -> releaseStray());
    sometimes(8, machine -> jammed.add(machine.name + anyName()));
    always(100, machine -> unjam(machine.name + anyName()));
    sometimes(10, machine -> group.cutOneWay(machine.name, anyName()));
    sometimes(3, machine -> group.cut(machine.name, String.join("", names)));
    sometimes(3, Machine::crash);
    sometimes(2, Machine::powerOff);
    sometimes(10, this::damage);
    sometimes(10, machine -> machine.raft().peerLost(anyName()));
    sometimes(2, machine -> machine.raft().setStalled(true));
    sometimes(20, machine -> machine.raft().transfer(anyName()));
    sometimes(100, this::changeMembers);
    sometimes(20, machine -> machine.raft().compact(machine.raft().appliedIndex()));
    sometimes(10, Machine::checkpoint);
    if (founderCount < size) {
      sometimes(2, machine -> machine.raft().distrust());
    }
  }

  /** Adds machines that are destroyed, and an operator who vouches at any moment after that. */
  Storm withVouching() {
    always(2, this::destroy);
    always(60, this::vouch);
    return this;
  }

  /** Adds long absences, which leaders log, and a store whose replies are late or lost. */
  Storm withAbsences() {
    steps = 3 * STEPS;
    always(4, this::exile);
    always(1, _ -> exiles.clear());
    always(8, machine -> ifConfirmed(machine, this::damage));
    sometimes(4, machine -> ifConfirmed(machine, Machine::powerOff));
    always(400, Machine::tick);
    always(6000, _ -> deliver());
    always(2400, Machine::poll);
    always(800, this::sync);
    always(400, this::logAbsence);
    always(200, machine -> storeReplies.add(store.list(machine)));
    sometimes(3, machine -> storeReplies.add(store.release(machine)));
    always(220, _ -> takeStoreReply(Runnable::run));
    sometimes(10, _ -> takeStoreReply(_ -> {}));
    return this;
  }

  private static void ifConfirmed(Machine machine, Consumer<Machine> fault) {
    if (machine.raft().proven() && machine.raft().membership().getAbsence().getConfirmed()) {
      fault.accept(machine);
    }
  }

  private void exile(Machine machine) {
    if (exiles.size() >= size / 2) {
      exiles.remove(anyName());
    }
    if (exiles.size() < size / 2) {
      exiles.add(machine.name);
    }
  }

  /** Often leaves the log as it is, so that an absence outlasts the exile. */
  private void logAbsence(Machine machine) {
    Absence logged = machine.raft().membership().getAbsence();
    if (Absentees.isFullyConfirmed(logged) && random.nextInt(20) != 0) {
      return;
    }
    Absence wanted = Store.absenceOf(exiles);
    if (!exiles.isEmpty() && (logged.hasLeaver() || random.nextInt(8) == 0)) {
      boolean stays = logged.hasLeaver() && !logged.getConfirmed();
      wanted = wanted.toBuilder().setLeaver(stays ? logged.getLeaver() : anyName()).build();
    }
    machine.raft().setAbsence(wanted, random.nextInt(4) != 0);
  }

  private void takeStoreReply(Consumer<Runnable> use) {
    if (!storeReplies.isEmpty()) {
      use.accept(storeReplies.remove(random.nextInt(storeReplies.size())));
    }
  }

  private void always(int weight, Consumer<Machine> act) {
    actions.add(new Action(weight, act));
  }

  private void sometimes(int weight, Consumer<Machine> act) {
    always(weight * random.nextInt(4), act);
  }

  Tally run() {
    int total = actions.stream().mapToInt(Action::weight).sum();
    for (int step = 0; step < steps; step++) {
      Machine machine = group.machine(anyName());
      if (machine.isUp()) {
        draw(random.nextInt(total)).accept(machine);
      } else if (random.nextInt(20) == 0 && !lost.contains(machine.name)) {
        start(machine);
      }
    }
    calm();
    History history = group.history;
    return new Tally(
        history.highestCommit(),
        history.elections(),
        history.answeredReads().size(),
        group.snapshotsInstalled,
        history.memberships().size() - 1,
        disksDamaged);
  }

  private Consumer<Machine> draw(int ticket) {
    int passed = 0;
    for (Action action : actions) {
      passed += action.weight();
      if (ticket < passed) {
        return action.act();
      }
    }
    throw new AssertionError("the ticket is below the total weight");
  }

  private void calm() {
    group.heal();
    if (!lost.isEmpty()) {
      recoverWithoutTheLost();
    }
    names.stream().map(group::machine).forEach(this::mend);
    group.run(4 * Machine.ELECTION_TICKS);
    group.await(this::endAbsence);
    group.await(group::isLevel);
    group.propose(group.leaders(), "after the storm");
    group.await(() -> group.isLevel() && group.history.commands().contains("after the storm"));
  }

  /** A voter whose disk has gone back to a tombstone is as good as down until there is a leader. */
  private boolean lacksAVoter(Machine machine) {
    return machine.raft().membership().getVotersList().stream()
        .anyMatch(voter -> group.machine(voter).isUp() && group.raft(voter).removed());
  }

  /** With every member back, that takes no store. */
  private boolean endAbsence() {
    // Otherwise it takes a release: the store's, or for a leaver that is still running, a vouch's.
    group.running().stream()
        .filter(this::lacksAVoter)
        .map(Machine::raft)
        .forEach(raft -> raft.release(raft.membership().getAbsence()));
    group
        .running()
        .forEach(machine -> machine.raft().setAbsence(Absence.getDefaultInstance(), true));
    return group.isLevel() && !group.raft(group.leaders()).membership().hasAbsence();
  }

  private void recoverWithoutTheLost() {
    names.stream().filter(name -> !lost.contains(name)).map(group::machine).forEach(this::mend);
    group.await(
        () -> {
          group.running().forEach(this::vouch);
          return group.isLevel();
        });
  }

  private void mend(Machine machine) {
    if (!machine.isUp()) {
      start(machine);
    }
    machine.raft().setStalled(false);
    foundIfNew(machine);
  }

  private void start(Machine machine) {
    machine.start();
    if (random.nextBoolean()) {
      foundIfNew(machine);
    }
  }

  /**
   * A founder may be told to found the group again at any start, however old the group is. A sole
   * founder has nobody to ask, so its host must see to it that it is not.
   */
  private void foundIfNew(Machine machine) {
    if (founders.size() > 1 && founders.contains(machine.name)) {
      machine.raft().found(founders);
    }
  }

  private String anyName() {
    return names.get(random.nextInt(names.size()));
  }

  private void deliver() {
    while (group.network.size() > MAX_PACKETS) {
      takePacket(_ -> {});
    }
    takePacket(
        packet -> {
          if (jammed.contains(packet.link())) {
            strays.add(packet);
          } else if (!exiles.contains(packet.from()) && !exiles.contains(packet.to())) {
            group.deliver(packet);
          }
        });
  }

  private void unjam(String link) {
    if (jammed.remove(link)) {
      strays.stream().filter(packet -> packet.link().equals(link)).forEach(group::deliver);
      strays.removeIf(packet -> packet.link().equals(link));
    }
  }

  private void takePacket(Consumer<Packet> use) {
    if (!group.network.isEmpty()) {
      int window = random.nextInt(8) == 0 ? group.network.size() : 1;
      use.accept(group.network.remove(random.nextInt(window)));
    }
  }

  private void releaseStray() {
    if (!strays.isEmpty()) {
      group.deliver(strays.remove(random.nextInt(strays.size())));
    }
  }

  private void sync(Machine machine) {
    machine.sync(random.nextInt(machine.savesUnsynced() + 1));
  }

  private void propose(Machine machine) {
    machine.raft().propose(ByteString.copyFromUtf8("command " + commands++));
  }

  private void damage(Machine machine) {
    if (admitDamage(machine)) {
      int saves = machine.savesOnDisk();
      machine.rollBack(
          switch (random.nextInt(3)) {
            case 0 -> 0;
            case 1 -> random.nextInt(saves + 1);
            default -> Math.max(0, saves - random.nextInt(4));
          });
    }
  }

  private void destroy(Machine machine) {
    if (admitDamage(machine)) {
      machine.wipe();
      lost.add(machine.name);
    }
  }

  private boolean admitDamage(Machine machine) {
    damaged.removeIf(name -> group.machine(name).isProvenOnDisk());
    if (!damaged.contains(machine.name) && damaged.size() >= size / 2) {
      return false;
    }
    damaged.add(machine.name);
    disksDamaged++;
    return true;
  }

  private void vouch(Machine machine) {
    if (!lost.isEmpty()) {
      machine
          .raft()
          .vouch(Waiver.newBuilder().addAllLost(lost).setTerm(1000L * lost.size()).build());
    }
  }

  /** Keeps at least the founding number of voters, so that the damaged stay a minority. */
  private void changeMembers(Machine machine) {
    Raft raft = machine.raft();
    Membership members = raft.membership();
    String name = anyName();
    if (!Members.includes(members, name)) {
      raft.addLearner(name);
    } else if (!Members.isVoter(members, name) && random.nextInt(8) != 0) {
      raft.promote(name, anyName());
    } else if (!Members.isVoter(members, name) || members.getVotersCount() > size) {
      raft.remove(name);
    }
  }
}
