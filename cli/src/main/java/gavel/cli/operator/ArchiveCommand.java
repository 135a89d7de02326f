package gavel.cli.operator;

import gavel.cli.CommandFailure;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.FindLostSales;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "archive",
    description = "Renews the cluster's archive, or deals with past sales that are missing.")
public final class ArchiveCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin TargetCluster target;

  @ArgGroup(multiplicity = "1")
  Action action = new Action();

  static final class Action {
    @Option(
        names = "--renew",
        description =
            "Give the archive up, when it is gone, damaged or no longer wanted. The cluster begins"
                + " a new one wherever its ledgers' --archive points, or goes on with none.")
    boolean renew;

    @Option(
        names = "--mend-from",
        paramLabel = "BACKUP",
        description = "Put a backup's past sales into the store that --archive names.")
    @Nullable Path backup;

    @Option(
        names = "--lost-sales",
        description = "List the past sales that neither a ledger nor the store has whole.")
    boolean lostSales;

    @Option(
        names = "--give-up-lost-sales",
        paramLabel = "N",
        description = "Delete those sales for good, if they are so many.")
    @Nullable Integer giveUp;
  }

  @Option(names = "--archive", paramLabel = "URL", description = "As the ledgers have it.")
  @Nullable String archive;

  @Option(
      names = "--digest",
      paramLabel = "HEX",
      description = "What 'gavel backup' printed, if the cluster secret has been replaced since.")
  @Nullable String digest;

  @Option(
      names = "--despite-missing-sales",
      description = "Renew even though no ledger can read some past sales.")
  boolean despiteMissingSales;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if ((action.backup == null) != (archive == null)) {
      throw new CommandFailure("--mend-from and --archive go together");
    }
    PrintWriter out = spec.commandLine().getOut();
    try (Ledgers ledgers = target.connect()) {
      Survey survey = ledgers.survey();
      var owners = new Owners(ledgers, survey);
      if (action.renew) {
        requireThePast(owners);
        owners.askDirectory(
            Ask.newBuilder().setRenewArchive(Ask.Empty.getDefaultInstance()).build());
        out.println(
            "The archive is given up. Restore from a copy of it only with --until and the bookings.\n"
                + "'gavel status' shows when a new one is complete.");
      } else if (survey.cluster().getShardsCount() == 0) {
        throw new CommandFailure("no ledger node of a running cluster answered");
      } else if (action.backup != null && archive != null) {
        String cluster =
            survey.clusterId().orElseThrow(() -> new CommandFailure("the cluster has no archive"));
        var reader = new BackupReader(action.backup, target, digest);
        long packs =
            new BackedUpPacks(archive, target.secrets(), cluster).shelve(action.backup, reader);
        out.printf(
            "The store has the backup's packs: %d. 'gavel status' shows when none is missing.%n",
            packs);
      } else {
        listOrGiveUp(owners, out);
      }
    }
    return 0;
  }

  /** Whoever renews an archive may next delete the old store. */
  private void requireThePast(Owners owners) throws InterruptedException {
    if (despiteMissingSales) {
      return;
    }
    String advice =
        "so the old store may have the only copy. Bring them over first, or if that store is gone,"
            + " add --despite-missing-sales";
    List<Integer> lacking;
    try {
      lacking = readStore(owners);
    } catch (CommandFailure e) {
      throw new CommandFailure(
          "the past sales could not be read (%s), %s".formatted(e.getMessage(), advice), e);
    }
    if (!lacking.isEmpty()) {
      throw new CommandFailure(
          "some past sales of shards %s are missing or damaged, %s".formatted(lacking, advice));
    }
  }

  /** Has each owner read all its cold packs, and returns the shards that lack some. */
  private static List<Integer> readStore(Owners owners) throws InterruptedException {
    List<Integer> lacking = new ArrayList<>();
    for (int shard : owners.shardsForSales()) {
      var read = FindLostSales.newBuilder().setShard(shard).setReadStore(true);
      boolean lacks = false;
      do {
        Answer page = owners.ask(shard, Ask.newBuilder().setFindLostSales(read));
        lacks |= page.getLacksPacks();
        read.setAfter(page.getNext());
      } while (!read.getAfter().isEmpty());
      if (lacks) {
        lacking.add(shard);
      }
    }
    return lacking;
  }

  private void listOrGiveUp(Owners owners, PrintWriter out) throws InterruptedException {
    var _ = readStore(owners);
    List<FindLostSales> pages = findLostSales(owners);
    Set<String> lost = new TreeSet<>();
    pages.forEach(page -> lost.addAll(page.getCountedList()));
    lost.forEach(out::println);
    if (lost.isEmpty()) {
      out.println("No past sale is lost.");
    } else if (action.giveUp == null) {
      out.printf(
          "Lost sales: %d. Check the ledgers' --archive and their 'archive' secrets, and try"
              + " --mend-from. To delete these sales for good, give --give-up-lost-sales %1$d.%n",
          lost.size());
    } else if (action.giveUp != lost.size()) {
      throw new CommandFailure(
          "the number of lost sales is %d, so none was given up".formatted(lost.size()));
    } else {
      for (FindLostSales page : pages) {
        owners
            .ask(page.getShard(), Ask.newBuilder().setFindLostSales(page))
            .getRemarksList()
            .forEach(lost::remove);
      }
      if (!lost.isEmpty()) {
        throw new CommandFailure(
            "what is lost changed meanwhile, so %s may not have been given up. Run --lost-sales again"
                .formatted(lost));
      }
      out.println("These sales are deleted, and their ids stay taken.");
    }
  }

  /** For each page of lost sales, the request that gives up those and no others. */
  private static List<FindLostSales> findLostSales(Owners owners) throws InterruptedException {
    List<FindLostSales> pages = new ArrayList<>();
    for (int shard : owners.shardsForSales()) {
      var find = FindLostSales.newBuilder().setShard(shard);
      do {
        Answer page = owners.ask(shard, Ask.newBuilder().setFindLostSales(find));
        pages.add(find.clone().setGiveUp(true).addAllCounted(page.getRemarksList()).build());
        find.setAfter(page.getNext());
      } while (!find.getAfter().isEmpty());
    }
    return pages;
  }
}
