package gavel.cli.operator;

import gavel.accounts.ServedCluster;
import gavel.cli.CommandFailure;
import gavel.cli.Secrets;
import gavel.cli.operator.BackupReader.Contents;
import gavel.directory.Recoveries;
import gavel.ledger.disk.Workspace;
import gavel.ledger.houses.RehearsalGuard;
import gavel.ledger.restore.Restore;
import gavel.ports.Affiliations;
import gavel.protocol.auction.BooksGiven;
import gavel.protocol.auction.Settlement;
import gavel.protocol.directory.Fact;
import gavel.storage.RestoredFolder;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A restore from a backup, onto one node. */
final class FileRestore {
  static final String SECOND_EXPORT =
      "Sales are held at first. Once the status says that the lost owners are shut out, export"
          + " the bookings once more, and give them to 'gavel vouch --bookings'.";

  private static final String TOKENS_VOID =
      "Every token and sign-in link so far is void, since a backup lacks later revocations. Give"
          + " each house a new token with 'gavel token NAME --role admin --house HOUSE', from which"
          + " it issues the rest. An identity provider's users just sign in again.";

  private final Path file;
  private final TargetCluster target;
  private final BackupReader reader;
  private final Shortfall shortfall;
  private final HouseBookings houses;
  private final Set<String> localLedgers;
  private final RestoreCommand options;
  private final long afterEpoch;
  private final @Nullable Integer replicas;
  private final PrintWriter out;

  /** {@code localLedgers} are the addresses of the local cluster that it restores into, if any. */
  FileRestore(RestoreCommand options, Path file, Set<String> localLedgers) {
    this.localLedgers = localLedgers;
    this.options = options;
    this.file = file;
    target = options.target;
    reader = new BackupReader(file, target, options.digest);
    shortfall = options.shortfall;
    houses = options.houses;
    afterEpoch = options.afterEpoch;
    replicas = options.replicas;
    out = options.out();
  }

  private Fact withReplicas(Fact fact) {
    return replicas == null || !fact.hasPolicy()
        ? fact
        : fact.toBuilder().setPolicy(fact.getPolicy().toBuilder().setReplicas(replicas)).build();
  }

  void restore(Path into, String node, Path bookedAt) throws IOException {
    ExportedBooks books = houses.readWith(bookedAt);
    shortfall.checkHouses(books);
    List<Settlement> booked = books.bookings();
    long known = Math.max(afterEpoch, Math.max(books.lastEpoch(), notedEpoch()));
    try (var disk = new RestoredFolder(into, node)) {
      Workspace workspace = disk.workspaces().open();
      String clusterId = Affiliations.drawId(new SecureRandom());
      var restore = new Restore(node, clusterId, workspace.keyspaces());
      Contents backup = load(restore, workspace);
      long last = digest(() -> restore.lastEpoch(backup.facts()));
      long epoch = Recoveries.forRestoreOfBackup(Math.max(known, last), Instant.now());
      EpochLimit.check(epoch);
      BooksGiven toConfirm = shortfall.toConfirm(books);
      boolean byMark = toConfirm.getByMark();
      backup.facts().replaceAll(fact -> restoredByMark(fact, byMark ? epoch : 0));
      backup.facts().replaceAll(this::withReplicas);
      boolean inPlace = isInPlace(backup.facts());
      boolean copy = !options.takeOver && !inPlace;
      if (copy) {
        backup.facts().replaceAll(RehearsalGuard::ofACopy);
      }
      boolean calls = options.takeOver || options.callHouses || (inPlace && backup.signed());
      backup
          .facts()
          .replaceAll(
              fact ->
                  RehearsalGuard.callingAs(calls ? clusterId : "", options.spareAccounts, fact));
      backup.facts().add(Recoveries.revocationOfAll(Instant.now()));
      digest(() -> restore.begin(epoch, Instant.now(), backup.facts(), workspace::breathe));
      int unknown = 0;
      Set<String> said = new HashSet<>();
      for (Settlement booking : books.toRestore()) {
        Optional<String> remark = restore.reconcile(booking);
        remark.filter(said::add).ifPresent(out::println);
        if (remark.filter(it -> it.startsWith(Restore.NOT_RESTORED)).isPresent()) {
          unknown++;
        }
        workspace.breathe();
      }
      Map<String, Long> settled = new TreeMap<>();
      digest(() -> settled.putAll(restore.settledLots()));
      shortfall.check(books, settled, backup.facts().stream().map(Fact::getSale).toList());
      digest(() -> restore.releaseFinishedSales(workspace::breathe));
      restore.booksRead(Optional.of(toConfirm));
      note(epoch);
      workspace.await(workspace.keyspaces()::makeDurable);
      disk.finish(restore.finish(0));
      if (!copy) {
        ServedCluster.handOver(bookedAt, clusterId);
      }
      out.println(BackupDigest.describe(backup.digest()));
      out.printf(
          "Restored the backup of %s into %s as epoch %d. Bookings reconciled: %d.%n"
              + "Start the nodes and the receiver, wait until 'gavel status' says healthy, then resume each paused sale.%n",
          backup.takenAt(), node, epoch, booked.size() - unknown);
      out.println(TOKENS_VOID);
      sayHomes(backup.facts());
      out.printf(
          "It is a new cluster, %s, so restart any gateway that is running. Empty ledgers wait for it if given: --join %s%n%s%n",
          clusterId, clusterId, Secrets.howToPin(clusterId));
      if (!calls) {
        options.sayHowToCallHouses(clusterId);
      }
      if (byMark || houses.needMarks(toConfirm)) {
        out.println(SECOND_EXPORT);
      }
      restorePhotographs(backup);
    }
  }

  private void sayHomes(List<Fact> facts) {
    Recoveries.shards(facts).stream()
        .map(shard -> String.join(",", shard.getHomeList()))
        .filter(home -> !home.isEmpty())
        .distinct()
        .forEach(
            home ->
                out.printf(
                    "Some sales have the home %s. They go from this folder only to ledgers there, so start enough of those.%n",
                    home));
  }

  /** A local cluster that is put back on its own addresses cannot run beside the original. */
  private boolean isInPlace(List<Fact> facts) {
    return facts.stream().anyMatch(it -> localLedgers.contains(it.getNode().getAddress()));
  }

  /**
   * Beside the backup. A restored cluster that books nothing leaves no other trace of its epoch.
   */
  private Path notePath() {
    return file.resolveSibling(file.getFileName() + ".epoch");
  }

  private long notedEpoch() throws IOException {
    try {
      return Files.exists(notePath()) ? Long.parseLong(Files.readString(notePath()).strip()) : 0;
    } catch (NumberFormatException e) {
      throw new CommandFailure(
          notePath() + " should hold the epoch of this backup's last restore", e);
    }
  }

  private void note(long epoch) {
    try {
      Files.writeString(notePath(), epoch + "\n");
    } catch (IOException e) {
      out.printf(
          "Could not write %s. To restore again within an hour, give --after-epoch %d.%n",
          notePath(), epoch);
    }
  }

  private static Fact restoredByMark(Fact fact, long epoch) {
    return fact.hasPolicy()
        ? fact.toBuilder().setPolicy(fact.getPolicy().toBuilder().setRestoredByMark(epoch)).build()
        : fact;
  }

  private Contents load(Restore restore, Workspace workspace) throws IOException {
    return reader.read(
        part -> {
          if (part.hasPairs()) {
            digest(() -> restore.load(part.getPairs()));
            workspace.breathe();
          }
        });
  }

  private void restorePhotographs(Contents backup) throws IOException {
    if (backup.photographs() > 0 && options.isLocal()) {
      BackedUpPhotographs.restore(reader, target.folder.photographsDir().toString(), out);
    } else if (backup.photographs() > 0) {
      out.printf(
          "If the store of photographs is lost too, run: gavel restore %s --photographs URL%n",
          file);
    }
  }

  /** A ledger takes a broken invariant for a bug of its own. Here the file is the likely cause. */
  private void digest(Runnable step) {
    digest(
        () -> {
          step.run();
          return 0;
        });
  }

  private long digest(LongSupplier step) {
    try {
      return step.getAsLong();
    } catch (UncheckedIOException diskFault) {
      throw diskFault;
    } catch (RuntimeException e) {
      throw reader.damaged(e);
    }
  }
}
