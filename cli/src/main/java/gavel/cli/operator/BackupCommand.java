package gavel.cli.operator;

import gavel.cli.CommandFailure;
import gavel.directory.Shards;
import gavel.files.Draft;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.BackupPart;
import gavel.protocol.directory.ClusterStatus.ShardView;
import gavel.protocol.directory.Export;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.Pairs;
import gavel.protocol.directory.Pull;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.ShardRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "backup", description = "Copies a running cluster into one encrypted file.")
public final class BackupCommand implements Callable<Integer> {
  static final int FORMAT = 3;

  /** At reading one shard from any of its replicas. */
  private static final int ATTEMPTS = 10;

  private static final Duration REST = Duration.ofMillis(500);

  @Spec CommandSpec spec;
  @Mixin TargetCluster target;

  @Parameters(paramLabel = "FILE", description = "The file to create, with mode 0600.")
  Path file;

  @Option(
      names = "--photographs",
      paramLabel = "URL",
      description = "The gateways' --photographs, to copy too. A local cluster's are by default.")
  @Nullable String photographs;

  private record Written(long sales, List<String> photographs, BackupPart digest) {}

  /** These are asked last. */
  private final Set<String> brokeOff = new HashSet<>();

  private String lastRefusal = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (Files.exists(file)) {
      throw new CommandFailure(file + " already exists");
    }
    if (photographs == null
        && target.ledgers.isEmpty()
        && Files.isDirectory(target.folder.photographsDir())) {
      photographs = target.folder.photographsDir().toString();
    }
    Written written;
    try (var draft = new Draft(file)) {
      try (Ledgers ledgers = target.connect();
          var out = new BackupFile(draft.path())) {
        written = write(ledgers, out);
      }
      draft.create();
    }
    spec.commandLine()
        .getOut()
        .printf(
            "Backed up. Sales: %d, bytes: %,d.%n%s%n"
                + "Only the cluster secret or this digest opens the file, so keep both apart from it.%n%s%n",
            written.sales,
            Files.size(file),
            photographs == null
                ? "It has no photographs. To copy them too, give --photographs."
                : "Files of photographs: " + written.photographs.size() + ".",
            BackupDigest.describe(written.digest));
    return photographs == null ? 0 : checkPhotographs(written.photographs);
  }

  /**
   * Only an empty store changes the exit status. Staff can type the address of a photograph that
   * never was, and one house must not fail everybody's backups.
   */
  private int checkPhotographs(List<String> files) throws IOException {
    List<String> sales =
        BackedUpPhotographs.salesThatLackSome(new BackupReader(file, target, null), files);
    if (sales.isEmpty()) {
      return 0;
    }
    spec.commandLine()
        .getErr()
        .printf(
            "The backup lacks photographs of the sales %s, since %s does. Restart a gateway, which refills it from the archive, and back up again.%n",
            ArchiveJudgement.abridged(sales), photographs);
    return files.isEmpty() ? PhotographCheck.LACKS_SOME : 0;
  }

  /** The directory comes last, so that it names every sale that a shard's copy holds. */
  private Written write(Ledgers ledgers, BackupFile out) throws IOException, InterruptedException {
    var header =
        BackupPart.Header.newBuilder().setFormat(FORMAT).setTakenAt(System.currentTimeMillis());
    out.write(BackupPart.newBuilder().setHeader(header).build());
    Survey survey = surveyWithOwners(ledgers);
    if (survey.cluster().getShardsCount() == 0) {
      throw new CommandFailure("no ledger node of a running cluster answered");
    }
    for (ShardView shard : survey.cluster().getShardsList()) {
      ShardRecord record = shard.getRecord();
      if (record.getShard() != Shards.DIRECTORY && record.getState() == ShardRecord.State.FORMED) {
        survey = insistOn(record.getShard(), ledgers, survey, out);
      }
    }
    List<String> copies =
        photographs == null ? List.of() : BackedUpPhotographs.write(photographs, out);
    long sales = copyDirectory(ledgers, out);
    return new Written(sales, copies, out.finish(target.secrets().cluster().getFirst()));
  }

  /** Returns the survey by which the shard was found. It may have moved, or changed its owner. */
  private Survey insistOn(int id, Ledgers ledgers, Survey first, BackupFile out)
      throws IOException, InterruptedException {
    Survey survey = first;
    for (int attempt = 1; ; attempt++) {
      ShardView shard =
          survey.cluster().getShardsList().stream()
              .filter(it -> it.getRecord().getShard() == id)
              .findFirst()
              .orElseThrow(() -> new CommandFailure("the ledger nodes have stopped answering"));
      if (copyShard(ledgers, survey, shard, out)) {
        return survey;
      }
      if (attempt == ATTEMPTS) {
        throw new CommandFailure(
            shard.getLackingPacksList().containsAll(shard.getRecord().getVotersList())
                ? "shard " + id + " has yet to copy its past sales; try again once it has"
                : "shard %d could not be read to its end (%s); try again"
                    .formatted(id, lastRefusal));
      }
      Thread.sleep(REST);
      survey = surveyWithOwners(ledgers);
    }
  }

  /** Reads a follower, to spare the owner, if it has all that the owner had committed. */
  private boolean copyShard(Ledgers ledgers, Survey survey, ShardView shard, BackupFile out)
      throws IOException {
    int id = shard.getRecord().getShard();
    long committed =
        owner(survey, shard).getReplicasList().stream()
            .filter(replica -> replica.getShard() == id)
            .mapToLong(ReplicaStatus::getCommit)
            .max()
            .orElseThrow();
    List<String> sources = new ArrayList<>(shard.getRecord().getVotersList());
    sources.removeAll(shard.getBehindList());
    sources.remove(shard.getOwner());
    sources.add(shard.getOwner());
    sources.sort(Comparator.comparing(brokeOff::contains));

    Export.Builder export = Export.newBuilder().setShard(id).setMinIndex(committed);
    Ask first = Ask.newBuilder().setExport(export.setFirst(true)).build();
    Ask next = Ask.newBuilder().setExport(export.setFirst(false)).build();
    for (String source : sources) {
      String address = Objects.requireNonNull(survey.statuses().get(source)).getNode().getAddress();
      Answer answer = ledgers.ask(address, first).join();
      boolean begun = answer.hasPairs();
      out.mark();
      while (answer.hasPairs()) {
        Pairs pairs = answer.getPairs();
        // The ledger reads the next piece while this one is compressed.
        CompletableFuture<Answer> coming = pairs.getLast() ? null : ledgers.ask(address, next);
        out.write(BackupPart.newBuilder().setPairs(pairs).build());
        if (coming == null) {
          return true;
        }
        answer = coming.join();
      }
      brokeOff.add(source);
      lastRefusal = answer.getDetail();
      if (begun) {
        // Two replicas' pieces do not fit together.
        out.reset();
        spec.commandLine().getOut().printf("%s broke off. Reading shard %d again.%n", source, id);
      }
    }
    return false;
  }

  private static long copyDirectory(Ledgers ledgers, BackupFile out)
      throws IOException, InterruptedException {
    Survey survey = surveyWithOwners(ledgers);
    if (survey.cluster().getShardsCount() == 0) {
      throw new CommandFailure("the ledger nodes have stopped answering");
    }
    NodeStatus owner = owner(survey, survey.cluster().getShards(Shards.DIRECTORY));
    long sales = 0;
    Facts page = Facts.getDefaultInstance();
    do {
      Ask pull = Ask.newBuilder().setPull(Pull.newBuilder().setSince(page.getThrough())).build();
      page = Ledgers.accepted(ledgers.ask(owner.getNode().getAddress(), pull).join()).getFacts();
      out.write(BackupPart.newBuilder().setFacts(page).build());
      sales += page.getFactsList().stream().filter(fact -> fact.hasSale()).count();
    } while (page.getMore());
    return sales;
  }

  /** An election is soon over, and is no reason to go without a backup. */
  private static Survey surveyWithOwners(Ledgers ledgers) throws InterruptedException {
    long deadline = System.nanoTime() + Ledgers.OWNER_WAIT.toNanos();
    Survey survey = ledgers.survey();
    while (survey.cluster().getShardsList().stream().anyMatch(BackupCommand::isBetweenOwners)
        && System.nanoTime() - deadline < 0) {
      Thread.sleep(100);
      survey = ledgers.survey();
    }
    return survey;
  }

  private static boolean isBetweenOwners(ShardView shard) {
    return shard.getRecord().getState() == ShardRecord.State.FORMED && shard.getOwner().isEmpty();
  }

  private static NodeStatus owner(Survey survey, ShardView shard) {
    NodeStatus owner = survey.statuses().get(shard.getOwner());
    if (owner == null) {
      throw new CommandFailure(
          "shard %d has no owner, so no replica is known to be current"
              .formatted(shard.getRecord().getShard()));
    }
    return owner;
  }
}
