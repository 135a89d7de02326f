package gavel.cli.operator;

import gavel.cli.CommandFailure;
import gavel.cli.Poll;
import gavel.directory.Vouching;
import gavel.ledger.archive.VouchEnd;
import gavel.ledger.peers.Absences;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.ReplicaStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "vouch",
    description = {
      "Lets shards that wait for a lost node or disk go on from the disks that are left. Their"
          + " unfinished sales are paused, unless those disks are shown to be current.",
      "It waits for every node that is not named. What only the lost disks held is gone, except"
          + " closes that the accounts system booked. If it is interrupted, run it again."
    })
public final class VouchCommand implements Callable<Integer> {
  private static final String NO_OLD_DISKS = "--no-old-disks";

  /** For owners to find that the archive has left the books nothing to add. */
  private static final Duration RELEASE_WAIT = Duration.ofSeconds(15);

  /**
   * Each waits 3 s for a node that is silent, and not at all for one that refuses the connection.
   */
  private static final int SURVEYS = 10;

  /** Of {@link Ledgers#OWNER_WAIT} each, for shards that are loaded whole from the archive. */
  private static final int LOADING_ROUNDS = 40;

  @Spec CommandSpec spec;
  @Mixin TargetCluster target;
  @Mixin Shortfall shortfall;
  @Mixin HouseBookings houses;

  @Option(
      names = "--lost",
      paramLabel = "NODE",
      split = ",",
      description =
          "The ledger nodes whose data will never come back, if any. Empty their old folders before those run again.")
  List<String> lost = new ArrayList<>();

  @Option(
      names = "--lost-cell",
      paramLabel = "CELL",
      split = ",",
      description =
          "Names all of a cell's ledger nodes as lost, and restores its shards from the archive while the other cells go on."
              + " First start replacements under their old names and --cell, on empty folders.")
  List<String> lostCells = new ArrayList<>();

  @Option(
      names = "--bookings",
      paramLabel = "PATH",
      description = ExportedBooks.HELP + " Required with --ledger, unless the archive is used.")
  @Nullable Path bookings;

  @Option(
      names = "--without-archive",
      description = "Go on although the archive cannot be read, and give up what only it has.")
  boolean withoutArchive;

  @Option(
      names = "--whole-archive",
      description =
          "Your word that the archive has its newest objects, if no receiver can show that. A lot that it lacks can be sold again.")
  boolean wholeArchive;

  @Option(
      names = "--receiver-drained",
      description =
          "After a restore: your word that the lost cluster was off, and the receiver had none of its calls in hand, when the bookings were exported."
              + " The charges of new sales then stop waiting for proof of that.")
  boolean receiverDrained;

  @Option(
      names = NO_OLD_DISKS,
      description =
          "Instead of all that: your word that no ledger node is running on an old copy of its disk, or on one that was named as lost."
              + " Shards whose own replicas are all back then stop waiting for other nodes and seeds. Nothing is paused or given up.")
  boolean noOldDisks;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (noOldDisks) {
      return vouchForDisks();
    }
    PrintWriter out = spec.commandLine().getOut();
    try (Ledgers ledgers = target.connect()) {
      nameLostCells(ledgers);
      Survey survey = patientSurvey(ledgers);
      Map<String, NodeStatus> statuses = survey.statuses();
      boolean fromArchive = !withoutArchive && Vouching.hasArchive(statuses);
      if (!lostCells.isEmpty() && !fromArchive) {
        throw new CommandFailure(
            "a lost cell comes back only from the archive; without one, restore a backup");
      }
      boolean needsBooks = !fromArchive || bookings != null || receiverDrained;
      long lastEpoch = needsBooks ? houses.readWith(source()).lastEpoch() : 0;
      var vouching =
          new Vouching(
              lost, statuses, survey.shards(), lastEpoch, fromArchive, needsBooks, Instant.now());
      Set<Integer> recovering = new TreeSet<>(vouching.shards());
      recovering.addAll(Vouching.awaitingBooks(statuses));
      if (recovering.isEmpty() && (!lost.isEmpty() || !survey.serving())) {
        throw new CommandFailure(
            "no shard on the nodes that answer is waiting to be vouched for"
                + (survey.serving()
                    ? ""
                    : "; if most of a shard's replicas are lost, first start them on empty folders"));
      }
      Optional<String> obstacle =
          Vouching.outdated(statuses).or(() -> vouching.absentees(statuses));
      if (obstacle.isPresent()) {
        throw new CommandFailure(obstacle.get());
      }
      if (!vouching.shards().isEmpty()) {
        vouch(vouching, ledgers, out);
        if (vouching.paused().isEmpty()
            && !needsBooks
            && Vouching.awaitingBooks(ledgers.survey().statuses()).isEmpty()) {
          out.println("The disks that are left were shown to be current, so no sale was paused.");
          return 0;
        }
      }
      // An interrupted run may have left a lost cell's shards with owners, and still comparing.
      if ((!vouching.shards().isEmpty() || wholeArchive || !lostCells.isEmpty())
          && !needsBooks
          && releaseOnTheArchive(recovering, ledgers, out)) {
        out.println(
            "They have all that the archive has, so no bookings are needed. Now resume each paused sale.");
      } else {
        if (!needsBooks) {
          printArchivesTroubles(ledgers, out);
        }
        reconcile(source(), recovering, ledgers, out);
      }
      return 0;
    }
  }

  private void nameLostCells(Ledgers ledgers) {
    for (String cell : lostCells) {
      Survey survey = ledgers.survey();
      List<String> nodes = survey.nodesIn(cell);
      if (nodes.isEmpty()) {
        throw new CommandFailure(
            "no node that answers knows of a cell named '%s'; name a ledger of another cell with --ledger"
                .formatted(cell));
      }
      Stream.concat(nodes.stream(), survey.formerMembersIn(cell).stream())
          .filter(node -> !lost.contains(node))
          .forEach(lost::add);
    }
  }

  /** Returns whether no shard is held any longer. */
  private boolean releaseOnTheArchive(Set<Integer> recovering, Ledgers ledgers, PrintWriter out)
      throws InterruptedException {
    Poll.until(
        RELEASE_WAIT,
        () -> {
          Survey now = ledgers.survey();
          return recovering.stream().allMatch(now::hasOwner)
              && uncompared(now.statuses()).containsAll(now.holds().keySet());
        });
    Survey survey = ledgers.survey();
    List<Integer> silent = recovering.stream().filter(it -> !survey.hasOwner(it)).toList();
    if (!silent.isEmpty()) {
      throw unfinished(
          new CommandFailure("shards %s have no owner that answers".formatted(silent)));
    }
    Map<String, NodeStatus> statuses = survey.statuses();
    Set<Integer> released = wholeArchive ? uncompared(statuses) : Set.of();
    if (!released.isEmpty()) {
      new Reconciling(ledgers, out, shortfall, houses, receiverDrained)
          .release(released, Vouching.lastEpoch(statuses));
    }
    return released.containsAll(Vouching.awaitingBooks(statuses));
  }

  private static Set<Integer> uncompared(Map<String, NodeStatus> statuses) {
    return statuses.values().stream()
        .flatMap(node -> node.getReplicasList().stream())
        .filter(replica -> replica.getArchive().getTrouble().equals(VouchEnd.UNCOMPARED))
        .map(ReplicaStatus::getShard)
        .collect(Collectors.toSet());
  }

  private static void printArchivesTroubles(Ledgers ledgers, PrintWriter out) {
    ledgers.survey().statuses().values().stream()
        .flatMap(node -> node.getReplicasList().stream())
        .map(replica -> replica.getArchive().getTrouble())
        .filter(trouble -> !trouble.isEmpty())
        .distinct()
        .forEach(trouble -> out.printf("The archive is not enough: %s.%n", trouble));
  }

  private Path source() throws IOException {
    if (bookings == null && !target.ledgers.isEmpty()) {
      throw new CommandFailure(
          "give --bookings, so that no lot that the accounts system has booked is sold again");
    }
    return bookings == null ? ExportedBooks.in(target.folder) : bookings;
  }

  /** A node that is only slow must not be offered for {@code --lost}, which gives up its disk. */
  private Survey patientSurvey(Ledgers ledgers) throws InterruptedException {
    Survey survey = withLostNodesBack(ledgers);
    for (int i = 1; i < SURVEYS && lacksANode(survey); i++) {
      survey = withLostNodesBack(ledgers);
    }
    return survey;
  }

  private boolean lacksANode(Survey survey) {
    var vouching =
        new Vouching(lost, survey.statuses(), survey.shards(), 0, false, true, Instant.now());
    return survey.statuses().isEmpty() || vouching.absentees(survey.statuses()).isPresent();
  }

  /** An emptied node cannot find its cluster by itself if all of its seeds were emptied too. */
  private Survey withLostNodesBack(Ledgers ledgers) throws InterruptedException {
    Survey first = ledgers.survey();
    List<NodeRecord> empty =
        first.statuses().values().stream()
            .filter(status -> status.getRevision() == 0 && !status.getHeld())
            .map(NodeStatus::getNode)
            .filter(node -> lost.contains(node.getName()))
            .toList();
    if (empty.isEmpty() || first.shards().isEmpty()) {
      return first;
    }
    Ask invite = Ask.newBuilder().setInvite(Ask.Empty.getDefaultInstance()).build();
    empty.forEach(node -> ledgers.ask(node.getAddress(), invite).join());
    Poll.until(
        Ledgers.OWNER_WAIT,
        () ->
            ledgers.survey().statuses().values().stream()
                .filter(status -> empty.contains(status.getNode()))
                .allMatch(status -> status.getRevision() > 0));
    return ledgers.survey();
  }

  private int vouchForDisks() throws IOException {
    if (!lost.isEmpty() || !lostCells.isEmpty() || bookings != null) {
      throw new CommandFailure(
          "--no-old-disks is no recovery, and takes neither --lost nor --bookings");
    }
    Ask word = Ask.newBuilder().setNoOldDisks(Ask.Empty.getDefaultInstance()).build();
    try (Ledgers ledgers = target.connect()) {
      Survey survey = ledgers.survey();
      // A founder and a sole node wait too, but their advice is another.
      if (survey.statuses().values().stream()
          .noneMatch(status -> status.getWaiting().contains(NO_OLD_DISKS))) {
        throw new CommandFailure(
            "no node that answers is waiting for that word; see 'gavel status'");
      }
      survey.statuses().values().stream()
          .filter(status -> status.getReplicasCount() > 0)
          .map(status -> ledgers.ask(status.getNode().getAddress(), word))
          .toList()
          .forEach(answer -> Ledgers.accepted(answer.join()));
    }
    spec.commandLine()
        .getOut()
        .println(
            "Shards whose replicas are all back go on. 'gavel status' shows any that still wait.");
    return 0;
  }

  private void vouch(Vouching vouching, Ledgers ledgers, PrintWriter out)
      throws InterruptedException {
    if (!vouching.restored().isEmpty()) {
      watchArchive(vouching, ledgers, out);
    }
    // That watch has outlasted this wait.
    if (!vouching.outvoted().isEmpty() && vouching.archiveEnds().isEmpty()) {
      out.println(
          "Waiting until the lost nodes could not go on by themselves if they were started.");
      Thread.sleep(Absences.LONG_MILLIS);
    }
    long epoch = vouching.begin(ledgers.survey().statuses());
    EpochLimit.check(epoch);
    out.printf("Vouching for shards %s as epoch %d.%n", vouching.shards(), epoch);
    out.flush();
    int rounds = vouching.restored().isEmpty() ? 1 : LOADING_ROUNDS;
    while (!Poll.until(Ledgers.OWNER_WAIT, () -> repeat(vouching, ledgers))) {
      String obstacle = vouching.obstacle(ledgers.survey().statuses());
      if (--rounds == 0 || !obstacle.equals(Vouching.CATCHING_UP)) {
        throw new CommandFailure(
            "a shard still has no owner: %s. Then vouch again".formatted(obstacle));
      }
      out.println("The shards are still loading.");
      out.flush();
    }
    out.println("They have owners again.");
    if (!vouching.restored().isEmpty()) {
      LossReport.printSales(
          vouching.restored(), new Owners(ledgers, ledgers.survey()).sales(), out);
    }
    if (!vouching.outvoted().isEmpty()) {
      out.printf(
          "Shards %s lost their quorum of disks, and perhaps receipts and closes.%n",
          vouching.outvoted());
    }
    if (!lost.isEmpty()) {
      out.printf(
          "Never run %s on an old data folder, which may contradict what these shards decide from now on. Leave any replacements as they are.%n",
          String.join(" or ", lost));
    }
  }

  private static void watchArchive(Vouching vouching, Ledgers ledgers, PrintWriter out)
      throws InterruptedException {
    out.printf(
        "Shards %s have no disk left. Making sure that nothing still archives them.%n",
        vouching.restored());
    out.flush();
    Poll.Condition still =
        () -> {
          Map<String, NodeStatus> statuses = ledgers.survey().statuses();
          boolean watching = vouching.isWatching(statuses);
          if (watching) {
            tell(vouching, ledgers, statuses);
          }
          return !watching;
        };
    if (!Poll.until(Ledgers.OWNER_WAIT, still)) {
      throw new CommandFailure(
          "nothing was given up: %s. Then vouch again"
              .formatted(vouching.obstacle(ledgers.survey().statuses())));
    }
    LossReport.printEnds(vouching.archiveEnds(), out);
  }

  private void reconcile(Path source, Set<Integer> recovering, Ledgers ledgers, PrintWriter out)
      throws IOException, InterruptedException {
    ExportedBooks books;
    try {
      books =
          new Reconciling(ledgers, out, shortfall, houses, receiverDrained)
              .finish(source, recovering);
    } catch (CommandFailure failure) {
      throw unfinished(failure);
    }
    HeldCharges.print(
        ledgers.survey().cluster().getShardsList().stream()
            .flatMap(shard -> shard.getDisputesList().stream().map(HeldCharges::of))
            .toList(),
        out);
    out.printf("Bookings read: %d. Now resume each paused sale.%n", books.bookings().size());
  }

  private static CommandFailure unfinished(CommandFailure why) {
    return new CommandFailure(
        "the vouch is not finished: %s. Then run it again, with no --lost"
            .formatted(why.getMessage()),
        why);
  }

  /** Tells the nodes again, unless it is done. One that fails to answer may yet come back. */
  private static boolean repeat(Vouching vouching, Ledgers ledgers) {
    Map<String, NodeStatus> statuses = ledgers.survey().statuses();
    tell(vouching, ledgers, statuses);
    return vouching.isDone(statuses);
  }

  private static void tell(Vouching vouching, Ledgers ledgers, Map<String, NodeStatus> statuses) {
    Optional<Ask> request =
        vouching.request(statuses).map(vouch -> Ask.newBuilder().setVouch(vouch).build());
    if (request.isPresent()) {
      statuses.values().stream()
          .map(status -> ledgers.ask(status.getNode().getAddress(), request.get()))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }
}
