package gavel.cli.operator;

import gavel.accounts.ServedCluster;
import gavel.cli.CommandFailure;
import gavel.cli.Secrets;
import gavel.ledger.archive.ClusterLineage;
import gavel.ledger.archive.ClusterLineage.Claim;
import gavel.ledger.archive.Holdings;
import gavel.ports.Canvass;
import gavel.ports.Deadlines;
import gavel.ports.ObjectStore;
import gavel.ports.Release;
import gavel.protocol.archive.RestorePlan;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.NodeRecord;
import gavel.storage.ScratchDatabase;
import gavel.storage.archive.PatientStore;
import gavel.storage.archive.Stores;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A restore from the archive, or its rehearsal: what to restore, the seal and the claim. */
final class ArchiveRestore {
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** The nodes of the new cluster. */
  interface Destination extends AutoCloseable {
    /** The same each time that the command is given for these nodes. */
    String describe();

    /** Whether some of them have begun to load this plan. */
    boolean hasBegun(Claim claim) throws IOException;

    /** Fails unless all are empty. */
    List<NodeRecord> emptyNodes() throws IOException, InterruptedException;

    /** Returns once all have loaded their shards. */
    void load(Claim claim, ObjectStore store) throws IOException, InterruptedException;

    @Override
    void close();
  }

  private final RestoreCommand options;
  private final String url;
  private final Secrets secrets;
  private final ObjectStore store;
  private final ClusterLineage lineage;
  private final long until;
  private final PrintWriter out;

  ArchiveRestore(RestoreCommand options, String url) throws IOException {
    this.options = options;
    this.url = Stores.canonical(url);
    out = options.out();
    secrets = options.target.secrets();
    ObjectStore plain = Stores.open(url, secrets.archive());
    // A mistyped name should not take the whole patience to show.
    store =
        new PatientStore(
            plain,
            url.startsWith("s3://") || Files.exists(Path.of(this.url)) ? TIMEOUT : Duration.ZERO);
    lineage = new ClusterLineage(store);
    until = options.until == null ? 0 : Math.max(1, options.until.toInstant().toEpochMilli());
  }

  /** Returns the exit status. */
  int run() throws IOException, InterruptedException {
    try {
      if (options.check) {
        return check(latest());
      }
      restore(latest());
      return 0;
    } catch (ObjectStore.DamagedException e) {
      throw new CommandFailure(
          "the archive cannot be restored: %s. Put that object back from a copy, or restore to a time before it with --until"
              .formatted(e.getMessage()),
          e);
    } catch (ClusterLineage.Refusal e) {
      throw new CommandFailure(url + ": " + e.getMessage(), e);
    }
  }

  private String latest() throws IOException {
    return options.cluster == null
        ? lineage.latest(secrets.pinnedCluster())
        : lineage.named(options.cluster);
  }

  private String edition() {
    return Stores.cold(url, secrets.archive(), false).edition();
  }

  private Holdings holdings(String cluster) throws IOException {
    try (var scratch = new ScratchDatabase()) {
      return new Holdings(store, scratch.workspaces().open(), cluster, until);
    }
  }

  private ReceiversWord askReceiver() throws IOException {
    return options.bookings != null || until != 0
        ? ReceiversWord.NOT_NEEDED
        : ReceiversWord.ask(options, secrets);
  }

  private int check(String cluster) throws IOException {
    ReceiversWord word = askReceiver();
    var judgement = new ArchiveJudgement(options, store, edition(), holdings(cluster), word);
    judgement.requireAccepted();
    if (options.bookings != null) {
      books(judgement);
    }
    ArchiveJudgement.Trial trial = judgement.trial();
    judgement.remarks().forEach(out::println);
    out.println(judgement.remarkOnFolders(cluster, lineage.isSealed(cluster)));
    List<String> lacking = judgement.salesThatLackPhotographs(Stores.openPlain(url));
    out.println(
        lacking.isEmpty()
            ? "The archive has every photograph that a lot names."
            : ("The archive lacks a whole copy of some photographs of the sales %s. Delete any broken"
                    + " file under photographs/ there, and restart the gateways with this --archive.")
                .formatted(ArchiveJudgement.abridged(lacking)));
    out.printf(
        "Cluster %s can be restored, %s%s. Shards: %d, sales: %d, last entry: %s.%n",
        cluster,
        judgement.needsBookings() ? "with the bookings" : "with no bookings",
        lacking.isEmpty() ? "" : ", but without those photographs",
        trial.shards(),
        trial.settledLots().size(),
        Instant.ofEpochMilli(trial.lastStamp()));
    return lacking.isEmpty() ? 0 : PhotographCheck.LACKS_SOME;
  }

  private void restore(String cluster) throws IOException, InterruptedException {
    Stores.requireLedgersUser(url, cluster);
    Claim claim;
    try (Destination nodes =
        options.target.ledgers.isEmpty()
            ? new RestoredFolders(options, url)
            : new RestoredNodes(options.target.ledgers, secrets)) {
      Optional<Claim> last = lineage.lastClaim(cluster);
      boolean ours = last.filter(it -> it.plan().getTarget().equals(nodes.describe())).isPresent();
      if (last.isPresent() && !ours && !options.takeOver) {
        throw ClusterLineage.rival(last.get());
      }
      if (ours && isUnfinished(last.get(), nodes)) {
        claim = last.get();
        out.printf("Going on with the restore as cluster %s.%n", claim.plan().getClusterId());
      } else {
        claim = claim(cluster, last, nodes);
        out.printf("Sealed cluster %s. Loading its shards.%n", cluster);
      }
      out.flush();
      nodes.load(claim, store);
    }
    if (options.isLocal()) {
      ServedCluster.handOver(ExportedBooks.in(options.target.folder), claim.plan().getClusterId());
    }
    lineage.remarks(claim.plan()).forEach(out::println);
    report(claim.plan());
  }

  private boolean isUnfinished(Claim claim, Destination nodes) throws IOException {
    return claim.plan().getUntil() == until
        && claim.plan().getFormat() == Release.FORMAT
        && !lineage.isSealed(claim.plan().getClusterId())
        && nodes.hasBegun(claim);
  }

  /** Everything that can refuse comes before the seal, which cannot be undone. */
  private Claim claim(String cluster, Optional<Claim> last, Destination destination)
      throws IOException, InterruptedException {
    List<NodeRecord> nodes = destination.emptyNodes();
    ReceiversWord word = askReceiver();
    // Nodes that are out of reach, or have another secret, can answer only through the store.
    boolean mayRun = !options.takeOver && !lineage.isSealed(cluster);
    String call = mayRun ? lineage.call(cluster, new SecureRandom()) : "";
    long answeredBy = System.nanoTime() + Duration.ofMillis(2 * Deadlines.ARCHIVE_WAIT).toNanos();
    Holdings before = holdings(cluster);
    if (mayRun) {
      Thread.sleep(Duration.ofNanos(answeredBy - System.nanoTime()));
      requireSilent(cluster, call, before);
    }
    var judgement = new ArchiveJudgement(options, store, edition(), before, word);
    judgement.requireAccepted();
    judgement.requireKnownEnd();
    ExportedBooks books =
        judgement.needsBookings() || options.bookings != null ? books(judgement) : null;
    long lastEpoch =
        Collections.max(
            List.of(
                options.afterEpoch,
                word.lastEpoch(),
                lineage.lastEpoch(),
                last.map(it -> it.plan().getEpoch()).orElse(0L)));
    EpochLimit.check(plan(before, books, nodes, lastEpoch).getEpoch());
    judgement.trial();
    lineage.seal(cluster, last);
    Holdings sealed;
    try (var scratch = new ScratchDatabase()) {
      sealed = before.again(scratch.workspaces().open());
    }
    if (books == null && sealed.needsBookings()) {
      throw new CommandFailure("the cluster changed its archive as it was sealed; restore again");
    }
    judgement.remarks().forEach(out::println);
    out.printf(
        "The last entry%s is of %s. Whatever the lost cluster confirmed later may be gone.%n",
        until == 0 ? "" : " up to that time", Instant.ofEpochMilli(judgement.trial().lastStamp()));
    RestorePlan.Builder plan = plan(sealed, books, nodes, lastEpoch);
    Set<String> lost = judgement.trial().packs().lostSales();
    var bookings =
        plan.getBookingsList().stream().filter(it -> !lost.contains(it.getSale())).toList();
    plan.clearBookings().addAllBookings(bookings).setTarget(destination.describe());
    return lineage.claim(plan.build(), last);
  }

  private void requireSilent(String cluster, String call, Holdings holdings)
      throws IOException, InterruptedException {
    if (lineage.isAnswered(cluster, call)) {
      throw new CommandFailure(
          "cluster %s still runs with this archive, and a restore would shut it out for good; stop its nodes, or to rehearse, use a copy of the archive"
              .formatted(cluster));
    }
    // Those that have lost the store answer only on their addresses.
    List<String> addresses =
        holdings.facts().stream()
            .filter(Fact::hasNode)
            .map(it -> it.getNode().getAddress())
            .toList();
    try (Ledgers ledgers = Ledgers.ofNoCluster(addresses, secrets.cluster())) {
      List<String> running =
          ledgers.canvass().replies().stream()
              .filter(reply -> reply.affiliation().getId().equals(cluster))
              .map(Canvass.Reply::name)
              .sorted()
              .toList();
      if (!running.isEmpty()) {
        throw new CommandFailure(
            ("cluster %s still runs on %s, and a restore would shut it out for good; stop those"
                    + " nodes, or to rehearse, use --check")
                .formatted(cluster, String.join(", ", running)));
      }
    }
  }

  private RestorePlan.Builder plan(
      Holdings holdings, @Nullable ExportedBooks books, List<NodeRecord> nodes, long lastEpoch) {
    long known = Math.max(lastEpoch, books == null ? 0 : books.lastEpoch());
    int replicas = Objects.requireNonNullElse(options.replicas, 0);
    RestorePlan.Builder plan =
        holdings
            .plan(nodes, replicas, known, Instant.now(), new SecureRandom())
            .setCallsHouses(options.callHouses)
            .setSpareAccounts(options.spareAccounts);
    if (books != null) {
      plan.addAllBookings(books.toRestore());
      plan.setToConfirm(options.shortfall.toConfirm(books));
    }
    return plan;
  }

  private ExportedBooks books(ArchiveJudgement judgement) throws IOException {
    ExportedBooks books = options.houses.readWith(bookings());
    options.shortfall.checkHouses(books);
    options.shortfall.check(books, judgement.trial().settledLots(), judgement.sales());
    return books;
  }

  private Path bookings() throws IOException {
    if (options.bookings != null) {
      return options.bookings;
    }
    if (!options.isLocal()) {
      throw new CommandFailure(
          "give --bookings, since lots may have been settled after what %s"
              .formatted(until == 0 ? "the archive has of some shards" : "--until leaves in"));
    }
    return ExportedBooks.in(options.target.folder);
  }

  private void report(RestorePlan plan) {
    out.printf(
        "Restored %d shards onto %s as epoch %d.%n",
        plan.getShardsList().stream().filter(it -> it.getVotersCount() > 0).count(),
        plan.getNodesList().stream().map(NodeRecord::getName).collect(Collectors.joining(", ")),
        plan.getEpoch());
    out.printf(
        "It is a new cluster, %s, so restart any gateway that is running.%n%s%n",
        plan.getClusterId(), Secrets.howToPin(plan.getClusterId()));
    int lacking = plan.getReplicas() - plan.getNodesCount();
    if (lacking > 0 && !options.target.ledgers.isEmpty()) {
      out.printf(
          "Each shard should have %d replicas, and its sales are held until it has most of them. Start more ledger nodes on empty folders: %d at least.%n",
          plan.getReplicas(), lacking);
    }
    String start =
        !options.target.ledgers.isEmpty()
            ? "Wait"
            : options.data != null
                ? "Start this node, and then the others on empty folders. Wait"
                : "Run '" + options.target.folder.command("up") + "', wait";
    out.printf("%s until 'gavel status' says healthy, then resume each paused sale.%n", start);
    out.println("That need not wait for replicas that are only copying past sales.");
    if (!plan.getCallsHouses()) {
      options.sayHowToCallHouses(plan.getClusterId());
    }
    if (plan.getToConfirm().getByMark()
        || (plan.hasToConfirm() && options.houses.needMarks(plan.getToConfirm()))) {
      out.println(FileRestore.SECOND_EXPORT);
    }
  }
}
