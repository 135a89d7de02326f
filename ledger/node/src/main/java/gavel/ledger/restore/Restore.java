package gavel.ledger.restore;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.OwnerCommands;
import gavel.auction.house.HouseDesk;
import gavel.auction.state.Cache;
import gavel.auction.state.Listings;
import gavel.auction.state.Work;
import gavel.consensus.SavedState;
import gavel.directory.DirectoryMachine;
import gavel.directory.LostSalePlaces;
import gavel.directory.Recoveries;
import gavel.directory.Shards;
import gavel.ledger.disk.Keyspace;
import gavel.ledger.disk.Keyspaces;
import gavel.ledger.disk.Recovered;
import gavel.ledger.disk.ShardPacks;
import gavel.ledger.owning.Applications;
import gavel.ledger.replication.ShardState;
import gavel.ledger.settlement.HandOver;
import gavel.ledger.settlement.Marks;
import gavel.ledger.settlement.PresumedAddress;
import gavel.ports.Release;
import gavel.protocol.Epoch;
import gavel.protocol.LostAddress;
import gavel.protocol.auction.BooksGiven;
import gavel.protocol.auction.Settlement;
import gavel.protocol.cluster.Affiliation;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.Pairs;
import gavel.protocol.directory.ShardRecord;
import gavel.protocol.disk.Applied;
import gavel.protocol.disk.Batch;
import gavel.protocol.disk.Checkpoint;
import gavel.protocol.disk.ShardSave;
import gavel.protocol.disk.WalBatch;
import gavel.protocol.house.HouseCommand;
import gavel.protocol.raft.Entry;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Turns the states of a lost cluster's shards into the disk of one node of a new cluster. From a
 * backup, that node is the only voter of every shard, so no two replicas can start from different
 * files. Call the methods in order.
 */
public final class Restore {
  /** Begins each remark about a booking that could not be applied. */
  public static final String NOT_RESTORED = "Booked but not restored: ";

  private final String node;
  private final Recoveries.NewCluster cluster;
  private final Keyspaces keyspaces;
  private final Cache cache = new Cache(Cache.DEFAULT_BYTES);
  private final Map<Integer, Keyspace> loaded = new HashMap<>();
  private final Map<Integer, ShardState> states = new TreeMap<>();
  private final Map<String, Integer> bySale = new HashMap<>();

  /** Those that can take a sale. */
  private final Set<Integer> shards = new TreeSet<>();

  /** The hand-overs in the houses' own exports, which come first. */
  private final List<Settlement> houseMarks = new ArrayList<>();

  private Runnable breathe = () -> {};
  private LostSalePlaces places = new LostSalePlaces(List.of());
  private long epoch;
  private boolean namesHouses;

  /** {@code clusterId} must be newly drawn: the restored cluster is not the one that was lost. */
  public Restore(String node, String clusterId, Keyspaces keyspaces) {
    this(node, Recoveries.NewCluster.on(node, clusterId), keyspaces);
  }

  /** For a node that votes in only some of the shards. */
  Restore(String node, Recoveries.NewCluster cluster, Keyspaces keyspaces) {
    this.node = node;
    this.cluster = cluster;
    this.keyspaces = keyspaces;
  }

  /** Takes a piece of a shard's state. */
  public void load(Pairs pairs) {
    Keyspace keyspace = keyspace(pairs.getShard());
    for (int i = 0; i < pairs.getKeysCount(); i++) {
      byte[] key = pairs.getKeys(i).toByteArray();
      byte[] value = pairs.getValues(i).toByteArray();
      if (ShardPacks.isPack(key)) {
        keyspaces.packs(pairs.getShard()).put(ShardPacks.idIn(key), value);
      } else {
        keyspace.put(key, value);
      }
    }
  }

  /** Instead of the other steps: gives each image of a loaded shard's lots, with its sale. */
  public void readImagesAndDiscard(int shard, BiConsumer<String, String> each) {
    Keyspace keyspace = Objects.requireNonNull(loaded.remove(shard));
    listings(Applications.offline(shard, keyspace, cache)).forEachImage(each);
    keyspaces.discard(keyspace);
    keyspaces.discardPacks(shard);
  }

  /** Takes a shard's whole state, which is in the database already. */
  void take(int shard, long keyspace) {
    loaded.put(shard, keyspaces.open(keyspace));
  }

  /** The latest epoch in what was loaded. A vouch may have taken one shard beyond the others. */
  public long lastEpoch(List<Fact> facts) {
    long last = Epoch.of(facts.getLast().getRevision());
    for (Keyspace keyspace : loaded.values()) {
      last = Math.max(last, new AuctionMachine(keyspace, AuctionMachine.Listener.NONE).epoch());
    }
    return last;
  }

  /** Rebuilds the directory and pauses every sale. {@code breathe} lets the disk keep up. */
  public void begin(long newEpoch, Instant now, List<Fact> facts, Runnable breathe) {
    epoch = newEpoch;
    this.breathe = breathe;
    ShardState directory = open(Shards.DIRECTORY);
    for (Change change : Recoveries.rebuild(epoch, now, facts, cluster)) {
      apply(directory, change.toByteString());
      breathe.run();
    }
    for (ShardRecord shard : Recoveries.shards(facts)) {
      if (shard.getShard() != Shards.DIRECTORY && shard.getState() != ShardRecord.State.ABANDONED) {
        shards.add(shard.getShard());
        if (!votesIn(shard.getShard())) {
          continue;
        }
        ShardState state = open(shard.getShard());
        // In one entry, since the first makes every end before the backup's stamp final.
        apply(
            state,
            OwnerCommands.upgrade(),
            OwnerCommands.restored(epoch),
            OwnerCommands.overruleFully(),
            HouseDesk.command(HouseCommand.newBuilder().setRestoredAt(now.toEpochMilli())));
      }
    }
    places = new LostSalePlaces(facts);
    for (Fact fact : facts) {
      if (fact.hasSale() && shards.contains(fact.getSale().getShard())) {
        bySale.put(fact.getSale().getSale(), fact.getSale().getShard());
      }
    }
  }

  private boolean votesIn(int shard) {
    return cluster.voters().apply(shard).contains(node);
  }

  private List<ShardState> ownShards() {
    return shards.stream().filter(this::votesIn).map(this::state).toList();
  }

  private static Listings listings(ShardState state) {
    return ((AuctionMachine) state.machine()).listings();
  }

  /**
   * Closes a lot as the accounts system booked it, or takes the mark of a {@link HandOver}. Returns
   * a remark for the operator, if any.
   */
  public Optional<String> reconcile(Settlement booked) {
    if (Marks.isMark(booked) && booked.getAddressGivenAt() != 0) {
      houseMarks.add(booked);
      return Optional.empty();
    }
    if (Marks.isMark(booked)) {
      return HandOver.in(booked).flatMap(this::reconcile);
    }
    Optional<String> abroad =
        bySale.containsKey(booked.getSale()) ? Optional.empty() : place(booked);
    Optional<String> remark =
        reconcile(Objects.requireNonNull(bySale.get(booked.getSale())), booked);
    return Stream.concat(remark.stream(), abroad.stream()).reduce((a, b) -> a + " " + b);
  }

  private Optional<String> reconcile(int shard, Settlement booked) {
    if (!votesIn(shard)) {
      return Optional.empty();
    }
    ShardState state = state(shard);
    var auction = (AuctionMachine) state.machine();
    while (auction.needsRevival(booked)) {
      List<ByteString> steps = auction.past().revival(booked.getSale(), Work.STEP_BYTES);
      if (steps.isEmpty()) {
        throw new IllegalStateException("the store lacks the past sale " + booked.getSale());
      }
      apply(state, steps.toArray(ByteString[]::new));
      breathe.run();
    }
    while (auction.hasStepsLeft(booked.getSale())) {
      apply(state, OwnerCommands.carryOn(booked.getSale()));
      breathe.run();
    }
    return BookingRemarks.of(booked, apply(state, auction.commandFor(booked)));
  }

  private Optional<String> reconcile(HandOver handOver) {
    namesHouses = true;
    ShardState directory = state(Shards.DIRECTORY);
    if (((DirectoryMachine) directory.machine())
        .houses()
        .hasAccountsSince(handOver.house(), handOver.revision())) {
      return Optional.empty();
    }
    apply(
        directory,
        Change.newBuilder()
            .setChangeHouse(handOver.asLostAddress(houseMarks))
            .build()
            .toByteString());
    return Optional.of("House %s: %s.".formatted(handOver.house(), LostAddress.ADVICE));
  }

  /**
   * Gives a sale that the backup lacks the shard in which staff will find its bookings. Returns a
   * remark if that is outside its house's home.
   */
  private Optional<String> place(Settlement booked) {
    LostSalePlaces.Place place = places.place(booked.getSale(), booked.getHouse());
    place.changes().forEach(change -> apply(state(Shards.DIRECTORY), change.toByteString()));
    bySale.put(booked.getSale(), place.shard());
    return place.isAtHome()
        ? Optional.empty()
        : Optional.of(
            "Every shard in the backup has another home than house %s, so its sale %s lies outside its own."
                .formatted(booked.getHouse(), booked.getSale()));
  }

  private ShardState state(int shard) {
    return Objects.requireNonNull(states.get(shard));
  }

  /**
   * Once every booking is reconciled, ends the pause of each sale that has nothing left to sell.
   */
  public void releaseFinishedSales(Runnable breathe) {
    for (ShardState state : ownShards()) {
      for (String sale : listings(state).unretired()) {
        apply(state, OwnerCommands.reconciled(sale));
        breathe.run();
      }
    }
  }

  /** With books to confirm, every shard is held until they are known to be whole. */
  public void booksRead(Optional<BooksGiven> toConfirm) {
    toConfirm.ifPresent(this::setLostAddressesAside);
    ByteString[] commands =
        toConfirm
            .map(this::hold)
            .orElse(List.of(OwnerCommands.booksRead(epoch)))
            .toArray(ByteString[]::new);
    ownShards().forEach(state -> apply(state, commands));
  }

  private void setLostAddressesAside(BooksGiven given) {
    ShardState directory = state(Shards.DIRECTORY);
    for (String house : given.getIncompleteHousesList()) {
      var changes = ((DirectoryMachine) directory.machine()).houses().accountsChanges(house);
      PresumedAddress.setAside(changes, given.getAt())
          .map(it -> Change.newBuilder().setChangeHouse(it).build())
          .ifPresent(it -> apply(directory, it.toByteString()));
    }
  }

  private List<ByteString> hold(BooksGiven given) {
    Set<String> houses =
        new TreeSet<>(
            ((DirectoryMachine) state(Shards.DIRECTORY).machine()).houses().accounts().keySet());
    given.getIncompleteHousesList().forEach(houses::remove);
    BooksGiven restore =
        given.toBuilder()
            .setEpoch(epoch)
            .setRestored(true)
            .setNamesHouses(namesHouses && !houses.isEmpty())
            .addAllHouses(houses)
            .build();
    ByteString held = OwnerCommands.restoreHeld(restore);
    return given.getIncomplete()
        ? List.of(held, OwnerCommands.booksRead(restore, houses, Release.FORMAT))
        : List.of(held);
  }

  /** How many lots of each sale are known to have been booked. */
  public Map<String, Long> settledLots() {
    Map<String, Long> counts = new TreeMap<>();
    ownShards().forEach(state -> counts.putAll(listings(state).settledLots()));
    return counts;
  }

  /**
   * The log's first batch. Write it once the keyspaces are durable: until then the disk is empty.
   */
  public WalBatch finish(long mark) {
    var checkpoint = Checkpoint.newBuilder().setFormat(Recovered.FORMAT).setNode(node);
    if (!votesIn(Shards.DIRECTORY)) {
      keyspaces.discard(state(Shards.DIRECTORY).keyspace());
      states.remove(Shards.DIRECTORY);
    }
    states.forEach(
        (shard, state) ->
            checkpoint.addReplicas(
                ShardSave.newBuilder()
                    .setShard(shard)
                    .setKeyspace(state.keyspace().id())
                    .setSave(
                        SavedState.restoring(
                            state.index(), Epoch.start(epoch), cluster.voters().apply(shard)))));
    return WalBatch.newBuilder()
        .setMark(mark)
        .setCheckpoint(checkpoint)
        .setAffiliation(
            Affiliation.newBuilder().setStage(Affiliation.Stage.HELD).setId(cluster.id()))
        .build();
  }

  private Keyspace keyspace(int shard) {
    return loaded.computeIfAbsent(shard, _ -> keyspaces.open(keyspaces.newId()));
  }

  /** The index jumps too, so that no log of the lost cluster can outrank this one. */
  private ShardState open(int shard) {
    Keyspace keyspace = keyspace(shard);
    long stamp = Applications.offline(shard, keyspace, cache).stamp();
    Applied applied = Applied.newBuilder().setIndex(Epoch.start(epoch)).setStamp(stamp).build();
    keyspace.put(ShardState.APPLIED, applied.toByteArray());
    var state = Applications.offline(shard, keyspace, cache);
    states.put(shard, state);
    return state;
  }

  private ByteString apply(ShardState state, ByteString... commands) {
    Batch batch =
        Batch.newBuilder().setStamp(state.stamp()).addAllCommands(List.of(commands)).build();
    // It has no term, or the machine would enter the epoch without pausing its sales.
    Entry.Builder entry = Entry.newBuilder().setIndex(state.index() + 1);
    return state.apply(entry.setCommand(batch.toByteString()).build()).getFirst();
  }
}
