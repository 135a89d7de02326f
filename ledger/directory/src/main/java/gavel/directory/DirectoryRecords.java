package gavel.directory;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import gavel.ports.Store;
import gavel.protocol.Epoch;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.HouseHome;
import gavel.protocol.directory.HouseIds;
import gavel.protocol.directory.ListSales;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.Policy;
import gavel.protocol.directory.Pull;
import gavel.protocol.directory.SalePlacement;
import gavel.protocol.directory.ShardRecord;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directory's facts in a store: the original under {@link DirectoryMachine}, or a node's copy.
 * Nodes and shards are also kept in memory. Sales, which only grow in number, are not.
 */
final class DirectoryRecords {
  private static final int PAGE = 1000;

  /** A page has the fact that reaches this, and none after. */
  private static final int PAGE_BYTES = 4 << 20;

  /** Over 100,000 sales, and well within what a link carries in one message. */
  private static final int RECALL_BYTES = 8 << 20;

  // The first byte of each key. Longer keys that begin with 1 are other classes'.
  private static final byte REVISION = 1;
  private static final byte POLICY = 2;
  private static final byte NODE = 3;
  private static final byte SHARD = 4;
  private static final byte SALE = 5;
  private static final byte BY_REVISION = 6;

  private static final byte IDS = 8;
  private static final byte HOME = 12;
  private static final byte SALT = 13;

  /** Present from a copy's first fact of an epoch until its last page. */
  private static final byte[] PARTIAL = {1, 3};

  private final Store rows;
  private final EpochStore store;
  private final HouseRecords houses;
  private final RevocationRecords revocations;
  private final SaleLists lists;
  private final NavigableMap<String, NodeRecord> nodes = new TreeMap<>();
  private final NavigableMap<Integer, ShardRecord> shards = new TreeMap<>();
  private final Map<String, SortedSet<Integer>> shardsByHolder = new HashMap<>();
  private @Nullable Policy policy;
  private long revision;
  private long layoutChanges;

  DirectoryRecords(Store rows) {
    this.rows = rows;
    store = new EpochStore(rows, this::revision);
    lists = new SaleLists(store);
    revocations = new RevocationRecords(store);
    houses =
        new HouseRecords(store, lists::forEach, () -> policy == null ? 0 : policy.getRestoredAt());
    byte[] saved = rows.get(new byte[] {REVISION});
    revision = saved == null ? 0 : ByteBuffer.wrap(saved).getLong();
    store.scan(
        new byte[] {POLICY},
        new byte[] {SALE},
        (key, value) -> {
          remember(fact(value));
          return true;
        });
  }

  /** Every change up to this revision is here, or has been overtaken by a later one. */
  long revision() {
    return revision;
  }

  @Nullable Policy policy() {
    return policy;
  }

  /** Zero if none is recorded. */
  int agreedFormat() {
    return policy == null ? 0 : policy.getFormat();
  }

  DirectoryRules rules() {
    return new DirectoryRules(agreedFormat());
  }

  /**
   * Whether the directory's own last recovery may have lost sales that bookings will bring back.
   */
  boolean mayLackSales() {
    return Epoch.of(revision) > (policy == null ? 0 : policy.getReconciledIn());
  }

  /** Rises whenever the nodes or the shards change. */
  long layoutChanges() {
    return layoutChanges;
  }

  Collection<NodeRecord> nodes() {
    return nodes.values();
  }

  Collection<ShardRecord> shards() {
    return shards.values();
  }

  @Nullable NodeRecord node(String name) {
    return nodes.get(name);
  }

  @Nullable ShardRecord shard(int shard) {
    return shards.get(shard);
  }

  /** The shards that a node holds or is about to. */
  List<ShardRecord> shardsOn(String node) {
    return idsOn(node).stream().map(shards::get).toList();
  }

  @Nullable SalePlacement sale(String sale) {
    Fact fact = saleFact(sale);
    return fact == null ? null : fact.getSale();
  }

  @Nullable Fact saleFact(String sale) {
    byte[] value = store.get(key(SALE, sale));
    return value == null ? null : fact(value);
  }

  /** The cell of the first sale in a house's list, or null if that is empty. */
  @Nullable String cellOfHouse(String house) {
    SalePlacement first = lists.first(house, revision);
    ShardRecord shard = first == null ? null : shard(first.getShard());
    return shard == null ? null : shard.getCell();
  }

  /** Empty if the node has none, or is not known. */
  String cellOfNode(String name) {
    return nodes.getOrDefault(name, NodeRecord.getDefaultInstance()).getCell();
  }

  HouseRecords houses() {
    return houses;
  }

  HouseIds ids(String house) {
    byte[] value = store.get(key(IDS, house));
    return value == null ? HouseIds.newBuilder().setHouse(house).build() : fact(value).getIds();
  }

  HouseHome home(String house) {
    byte[] value = store.get(key(HOME, house));
    return value == null ? HouseHome.newBuilder().setHouse(house).build() : fact(value).getHome();
  }

  /** Empty if the house has none. */
  String salt(String house) {
    byte[] value = store.get(key(SALT, house));
    return value == null ? "" : fact(value).getSalt().getSalt();
  }

  RevocationRecords revocations() {
    return revocations;
  }

  static boolean isListed(SalePlacement sale, String house) {
    return houses(sale).anyMatch(house::equals);
  }

  private static Stream<String> houses(SalePlacement sale) {
    return Stream.concat(Stream.of(sale.getHouse()), sale.getClaimantsList().stream());
  }

  /** Adds a fact to the original, under the next revision. */
  void write(Fact.Builder fact) {
    put(fact.setRevision(revision + 1).build());
    advance(revision + 1);
  }

  /** Adds facts to a copy. They may come late, twice, and from any other copy. */
  void merge(Facts facts) {
    for (Fact fact : facts.getFactsList()) {
      enterEpoch(Epoch.of(fact.getRevision()));
      if (Epoch.of(fact.getRevision()) == Epoch.of(revision)) {
        put(fact);
      }
    }
    if (facts.getThrough() > revision) {
      advance(facts.getThrough());
    }
  }

  /** Merges a page or a route into a copy, and notes whether that leaves it partial. */
  void receive(Facts facts) {
    long before = revision;
    merge(facts);
    if (!facts.getMore() && !facts.getPartial() && facts.getThrough() == revision) {
      if (isPartial()) {
        rows.delete(PARTIAL);
      }
    } else if (Epoch.of(revision) > Epoch.of(before)) {
      rows.put(PARTIAL, new byte[] {1});
    }
  }

  /**
   * One page of what a copy has and a replica at this revision lacks. A later epoch replaces all
   * that the replica holds, so it is offered only if it is whole, and in as few entries as hold it.
   */
  Facts surplusOver(long replica) {
    if (!replaces(replica)) {
      return since(replica);
    }
    return isPartial() ? Facts.getDefaultInstance() : pages(0, RECALL_BYTES);
  }

  /** Whether a replica at this revision would forget all that it has for this copy's first fact. */
  boolean replaces(long replica) {
    return replica != 0 && Epoch.of(replica) < Epoch.of(revision);
  }

  /** The pages after a revision as one, until that has so many bytes. */
  Facts pages(long after, int enough) {
    Facts.Builder all = Facts.newBuilder().setThrough(after).setMore(true);
    for (long bytes = 0; all.getMore() && bytes < enough; ) {
      Facts page = since(all.getThrough());
      all.mergeFrom(page).setMore(page.getMore());
      bytes += page.getSerializedSize();
    }
    return all.build();
  }

  /** A copy's answer to another's pull. */
  Facts page(long after) {
    return since(after).toBuilder().setPartial(isPartial()).build();
  }

  boolean isPartial() {
    return rows.get(PARTIAL) != null;
  }

  /** Forgets everything from before a restore, which may have lost any of it. */
  void enterEpoch(long epoch) {
    if (epoch <= Epoch.of(revision)) {
      return;
    }
    store.hideEarlierEpochs();
    layoutChanges++;
    nodes.clear();
    shards.clear();
    shardsByHolder.clear();
    houses.forgetAll();
    lists.forgetAll();
    revocations.forgetCounts();
    policy = null;
    advance(Epoch.start(epoch));
  }

  /** Frees the space of some of what was forgotten. */
  void sweep(int rows) {
    store.sweep(rows);
  }

  /**
   * Rewrites every fact in a later epoch, in the same order. Format 4 has {@link Renewal} instead.
   */
  void renew(long epoch) {
    if (epoch <= Epoch.of(revision)) {
      return;
    }
    List<Fact> facts = new ArrayList<>();
    store.scan(
        new byte[] {BY_REVISION},
        new byte[] {SaleLists.UNFINISHED},
        (_, value) -> facts.add(fact(value)));
    enterEpoch(epoch);
    SaleLists.afresh(facts).forEach(fact -> write(fact.toBuilder()));
  }

  /** Asks for what this copy lacks. */
  Pull request() {
    return Pull.newBuilder().setSince(revision).setReadsIds(true).build();
  }

  /** One page of the facts that changed after a revision. */
  Facts since(long since) {
    return since(BY_REVISION, since);
  }

  /** Likewise for revocations alone. The time that it takes depends only on those returned. */
  Facts revocationsSince(long since) {
    return since(RevocationRecords.BY_REVISION, since);
  }

  private Facts since(byte index, long since) {
    Facts.Builder page = Facts.newBuilder();
    if (since < 0) {
      return page.build();
    }
    if (since >= revision) {
      return page.setThrough(revision).build();
    }
    int[] bytes = {0};
    store.scan(
        key(index, Math.max(since, Epoch.start(Epoch.of(revision))) + 1),
        key(index, revision + 1),
        (_, value) -> {
          bytes[0] += value.length;
          page.addFacts(fact(value))
              .setMore(page.getFactsCount() == PAGE || bytes[0] >= PAGE_BYTES);
          return !page.getMore();
        });
    return page.setThrough(page.getMore() ? page.getFactsList().getLast().getRevision() : revision)
        .build();
  }

  /** All that a node needs to route a sale: nothing, if there is no such sale. */
  Facts route(String sale) {
    Facts.Builder facts = Facts.newBuilder();
    SalePlacement record = sale(sale);
    ShardRecord shard = record == null ? null : shards.get(record.getShard());
    if (shard != null) {
      Shards.holders(shard).forEach(name -> collect(key(NODE, name), facts));
      collect(key(SHARD, shard.getShard()), facts);
      collect(key(SALE, sale), facts);
    }
    return facts.build();
  }

  Answer.Sales list(ListSales request) {
    Answer.Sales.Builder page = lists.page(request, revision);
    if (request.getHouse().isEmpty()) {
      List<String> sole =
          shards.values().stream()
              .filter(it -> it.getSales() > 0)
              .map(ShardRecord::getSoleHouse)
              .distinct()
              .toList();
      page.setSoleHouse(sole.size() == 1 ? sole.getFirst() : "");
    }
    return page.build();
  }

  private void collect(byte[] key, Facts.Builder facts) {
    byte[] value = store.get(key);
    if (value != null) {
      facts.addFacts(fact(value));
    }
  }

  private void put(Fact fact) {
    byte[] key =
        switch (fact.getBodyCase()) {
          case POLICY -> new byte[] {POLICY};
          case NODE -> key(NODE, fact.getNode().getName());
          case SHARD -> key(SHARD, fact.getShard().getShard());
          case SALE -> key(SALE, fact.getSale().getSale());
          case IDS -> key(IDS, fact.getIds().getHouse());
          case HOME -> key(HOME, fact.getHome().getHouse());
          case SALT -> key(SALT, fact.getSalt().getHouse());
          case REVOCATION -> RevocationRecords.key(fact.getRevocation());
          case HOUSE_CHANGE -> HouseRecords.key(fact.getHouseChange());
          case BODY_NOT_SET -> throw new IllegalStateException("a fact from a newer version");
        };
    byte[] old = store.get(key);
    if ((old != null && fact(old).getRevision() >= fact.getRevision())
        || (fact.hasRevocation() && revocations.isSuperseded(fact.getRevocation()))) {
      return;
    }
    if (old != null) {
      unlist(fact(old));
    }
    if (fact.hasRevocation()) {
      revocations.adding(fact.getRevocation(), this::unlist);
    }
    byte[] value = fact.toByteArray();
    store.put(key(BY_REVISION, fact.getRevision()), value);
    listings(fact).forEach(listing -> store.put(listing, value));
    store.put(key, value);
    listsChanged(fact);
    remember(fact);
  }

  private void unlist(Fact fact) {
    store.delete(key(BY_REVISION, fact.getRevision()));
    listings(fact).forEach(store::delete);
    listsChanged(fact);
  }

  private void listsChanged(Fact fact) {
    if (fact.hasSale()) {
      houses(fact.getSale()).forEach(house -> lists.changed(house, fact));
    }
  }

  /** These follow from the newest fact alone, because a copy may never see the earlier ones. */
  private static Stream<byte[]> listings(Fact fact) {
    if (fact.hasHouseChange()) {
      return HouseRecords.listings(fact.getHouseChange());
    }
    if (fact.hasRevocation()) {
      return RevocationRecords.listings(fact);
    }
    return fact.hasSale()
        ? houses(fact.getSale()).map(house -> SaleLists.key(house, fact))
        : Stream.empty();
  }

  private void remember(Fact fact) {
    layoutChanges += fact.hasNode() || fact.hasShard() ? 1 : 0;
    switch (fact.getBodyCase()) {
      case POLICY -> policy = fact.getPolicy();
      case NODE -> nodes.put(fact.getNode().getName(), fact.getNode());
      case SHARD -> remember(fact.getShard());
      case SALE -> houses(fact.getSale()).forEach(house -> houses.remember(house, fact));
      case HOUSE_CHANGE -> houses.remember(fact.getHouseChange());
      case IDS, HOME, SALT, REVOCATION, BODY_NOT_SET -> {}
    }
  }

  private void remember(ShardRecord shard) {
    ShardRecord old = shards.put(shard.getShard(), shard);
    if (old != null) {
      Shards.holders(old).forEach(name -> idsOn(name).remove(shard.getShard()));
    }
    Shards.holders(shard).forEach(name -> idsOn(name).add(shard.getShard()));
  }

  private SortedSet<Integer> idsOn(String node) {
    return shardsByHolder.computeIfAbsent(node, name -> new TreeSet<>());
  }

  private void advance(long to) {
    revision = to;
    store.put(new byte[] {REVISION}, ByteBuffer.allocate(8).putLong(to).array());
  }

  private static byte[] key(byte kind, long number) {
    return ByteBuffer.allocate(9).put(kind).putLong(number).array();
  }

  private static byte[] key(byte kind, String name) {
    byte[] text = name.getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.allocate(1 + text.length).put(kind).put(text).array();
  }

  static byte[] key(byte kind, List<String> names, long number) {
    List<byte[]> texts = names.stream().map(name -> name.getBytes(StandardCharsets.UTF_8)).toList();
    var key = ByteBuffer.allocate(9 + texts.stream().mapToInt(text -> 4 + text.length).sum());
    key.put(kind);
    texts.forEach(text -> key.putInt(text.length).put(text));
    return key.putLong(number).array();
  }

  static Fact fact(byte[] value) {
    return parse(Fact.parser(), ByteString.copyFrom(value));
  }

  /** Parses bytes that this code wrote. */
  static <T> T parse(Parser<T> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the directory's data is damaged", e);
    }
  }
}
