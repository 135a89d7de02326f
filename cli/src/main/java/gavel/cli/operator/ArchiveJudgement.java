package gavel.cli.operator;

import gavel.auction.AuctionMachine;
import gavel.cli.CommandFailure;
import gavel.directory.Shards;
import gavel.ledger.archive.Holdings;
import gavel.ledger.archive.ShardLoader;
import gavel.ledger.archive.ShardLoader.PackSources;
import gavel.ledger.replication.ShardState;
import gavel.ports.ObjectStore;
import gavel.protocol.archive.RestorePlan;
import gavel.protocol.directory.SalePlacement;
import gavel.storage.ArchiveLoader;
import gavel.storage.ScratchDatabase;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Whether what an archive holds may be restored as asked. A check and a restore both come here. */
final class ArchiveJudgement {
  /**
   * What loading every shard showed.
   *
   * @param settledLots by sale, of every sale
   */
  record Trial(int shards, Map<String, Long> settledLots, long lastStamp, PackSources packs) {}

  private final RestoreCommand options;
  private final ObjectStore store;
  private final String edition;
  private final Holdings holdings;
  private final List<String> gaps;
  private final List<String> unarchived;
  private final String unasked;
  private final boolean allBooksGivenUp;
  private final PhotographCheck photographs = new PhotographCheck();
  private @Nullable Trial trial;

  /** The receiver must have been asked before the archive was read, since both may be growing. */
  ArchiveJudgement(
      RestoreCommand options,
      ObjectStore store,
      String edition,
      Holdings holdings,
      ReceiversWord word)
      throws IOException {
    this.options = options;
    this.store = store;
    this.edition = edition;
    this.holdings = holdings;
    gaps = holdings.gaps();
    unarchived = holdings.unarchived(word.latest());
    List<String> houses =
        holdings.facts().stream()
            .filter(it -> it.getHouseChange().hasAccounts())
            .map(it -> it.getHouseChange().getHouse())
            .toList();
    boolean housesBook = !houses.isEmpty() || word.ownReceivers() > 0;
    List<String> givenUp = options.shortfall.acceptedHouses;
    allBooksGivenUp =
        options.shortfall.accepted
            && givenUp.containsAll(houses)
            && givenUp.size() >= word.ownReceivers();
    unasked =
        housesBook ? "a house's own receiver cannot say how far it has booked" : word.unasked();
  }

  boolean needsBookings() {
    return holdings.needsBookings() || !unarchived.isEmpty();
  }

  List<SalePlacement> sales() {
    return holdings.facts().stream().map(it -> it.getSale()).toList();
  }

  /** Refuses whatever loss the operator has not accepted in so many words. */
  void requireAccepted() {
    if (!gaps.isEmpty() && !options.acceptGaps) {
      throw new CommandFailure(
          "%s; choose another time, or give --accept-gaps to go on without that"
              .formatted(String.join("; ", gaps)));
    }
    if (options.bookings == null && !holdings.missing().isEmpty()) {
      throw new CommandFailure(
          "%s; restore a backup, or give --bookings to go on with those lost"
              .formatted(missing().getFirst()));
    }
    if (!unarchived.isEmpty()) {
      throw new CommandFailure(
          ("%s. Put its newest objects back from a copy, or give"
                  + " --bookings to go on with only the booked closes of that time")
              .formatted(String.join("; ", unarchived)));
    }
  }

  /** An archive that has lost its end looks like a whole one of an earlier moment. */
  void requireKnownEnd() {
    if (!options.houses.sources.isEmpty() && !needsBookings() && options.bookings == null) {
      throw new CommandFailure(
          "--house-bookings needs --bookings. If the cluster's books are lost, give an empty file and --incomplete-bookings");
    }
    if (isUncompared() && !options.wholeArchive && !allBooksGivenUp) {
      throw new CommandFailure(
          ("the archive may lack settled lots, since %s. If it is the store that the ledgers wrote"
                  + " to, and has lost nothing, give --whole-archive. Otherwise give --bookings")
              .formatted(unasked));
    }
  }

  private boolean isUncompared() {
    return !unasked.isEmpty() && !needsBookings() && options.bookings == null;
  }

  private List<String> missing() {
    return holdings.missing().isEmpty()
        ? List.of()
        : List.of(
            "the archive has no snapshot of shards %s, which had sales %s"
                .formatted(holdings.missing(), abridged(holdings.missingSales())));
  }

  static String abridged(List<String> names) {
    int most = 20;
    return names.size() <= most
        ? names.toString()
        : "%s and %d more".formatted(names.subList(0, most), names.size() - most);
  }

  /** A line for each accepted loss, and for what could not be compared. */
  List<String> remarks() throws IOException {
    List<String> lines = new ArrayList<>();
    Stream.of(gaps, missing(), unarchived)
        .flatMap(List::stream)
        .forEach(it -> lines.add("Lost: " + it + "."));
    PackSources packs = trial().packs();
    if (!packs.lostSales().isEmpty()) {
      lines.add(
          ("Lost: the past sales %s. Their bookings are passed over. Mend them with 'gavel archive"
                  + " --mend-from' and then 'gavel vouch --bookings', or give them up.")
              .formatted(abridged(List.copyOf(packs.lostSales()))));
    }
    if (isUncompared() && options.check) {
      lines.add(
          "The archive was not compared with the books, since %s. A restore from it needs --whole-archive or --bookings."
              .formatted(unasked));
    }
    return lines;
  }

  /** For a check: which folders of the archive must stay, besides that of the running cluster. */
  String remarkOnFolders(String cluster, boolean sealed) throws IOException {
    var folders = new TreeSet<>(trial().packs().otherFolders());
    // A restored shard with no snapshot of its own is read from the lost cluster's folder.
    holdings.sources().values().stream()
        .map(RestorePlan.Source::getCluster)
        .filter(it -> sealed || !it.equals(cluster))
        .forEach(it -> folders.add(it + "/"));
    return folders.isEmpty()
        ? "No past sale needs the folder of another cluster or secret."
        : "Keep the folders %s, which have the only sound copy of some sales.".formatted(folders);
  }

  /** For a check: the sales of which the archive lacks a whole copy of some photograph. */
  List<String> salesThatLackPhotographs(ObjectStore plain) throws IOException {
    trial();
    return photographs.salesThatLackSome(plain);
  }

  /** Loads every shard as a restore would, and keeps none. */
  Trial trial() throws IOException {
    if (trial == null) {
      List<Trial> each = loadEach();
      Map<String, Long> settled = new TreeMap<>();
      each.forEach(it -> settled.putAll(it.settledLots()));
      long last = each.stream().mapToLong(Trial::lastStamp).max().orElse(0);
      var packs = new PackSources(new TreeSet<>(), new TreeSet<>());
      for (Trial shard : each) {
        packs.otherFolders().addAll(shard.packs().otherFolders());
        packs.lostSales().addAll(shard.packs().lostSales());
      }
      if (!packs.lostSales().isEmpty() && !options.acceptGaps) {
        throw new CommandFailure(
            ("the store lacks a sound copy of the past sales %s; put their objects back from a copy,"
                    + " or give --accept-gaps to go on without them")
                .formatted(abridged(List.copyOf(packs.lostSales()))));
      }
      trial = new Trial(each.size(), settled, last, packs);
    }
    return trial;
  }

  private List<Trial> loadEach() throws IOException {
    List<RestorePlan.Shard> shards = new ArrayList<>();
    holdings
        .sources()
        .tailMap(Shards.DIRECTORY, false)
        .forEach(
            (shard, source) ->
                shards.add(
                    RestorePlan.Shard.newBuilder().setShard(shard).setSource(source).build()));
    try (var scratch = new ScratchDatabase()) {
      return ArchiveLoader.forEach(
          shards,
          scratch.workspaces(),
          Runtime.getRuntime().availableProcessors(),
          (shard, workspace) -> {
            var loader = new ShardLoader(store, workspace);
            ShardState state = loader.load(shard.getShard(), shard.getSource());
            // A plain restore leaves the past sales for later, so that running ones need not wait.
            PackSources packs =
                options.check || options.bookings != null || needsBookings()
                    ? loader.loadPacks(shard.getShard(), shard.getSource(), state, edition)
                    : PackSources.NONE;
            var auction = (AuctionMachine) state.machine();
            Map<String, Long> settled = auction.listings().settledLots();
            if (options.check) {
              auction.listings().forEachImage(photographs::add);
            }
            workspace.await(workspace.keyspaces()::makeDurable);
            workspace.keyspaces().discard(state.keyspace());
            workspace.keyspaces().discardPacks(shard.getShard());
            return new Trial(1, settled, state.stamp(), packs);
          });
    }
  }
}
