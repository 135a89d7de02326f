package gavel.directory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingLong;

import com.google.protobuf.ByteString;
import gavel.ports.Store;
import gavel.protocol.directory.Fact;
import gavel.protocol.house.Endpoint;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.HousePage;
import gavel.protocol.house.ReadHouse;
import gavel.protocol.house.Webhook;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The houses' changes among the directory's facts, and which shards have each house's sales.
 * Changes are never replaced and reach every copy in order, so the last one written is the newest.
 */
public final class HouseRecords {
  private static final int PAGE = 1000;

  /** As stored. A page has the change that reaches this, and none after. */
  private static final int PAGE_BYTES = 512 << 10;

  // The first byte of each key, after those of DirectoryRecords.
  private static final byte BY_KEY = 20;
  private static final byte BY_REVISION = 21;
  private static final byte LAST_OF_HOUSE = 22;
  private static final byte LAST_OF_SUBJECT = 23;

  private static final String ACCOUNTS = "accounts";
  private static final String BIDDER = "bidder";
  private static final String WEBHOOK = "webhook";
  private static final String RETENTION = "retention";

  private final Store store;
  private final LongSupplier restoredAt;
  private final BiConsumer<String, Consumer<Fact>> salesOf;
  private final SortedMap<String, Long> revisions = new TreeMap<>();

  /** The first sale in each shard, for the houses that have been asked about. */
  private final Map<String, SortedMap<Integer, Fact>> shards = new HashMap<>();

  /** Likewise, the shards in which it has more than deleted drafts. */
  private final Map<String, Set<Integer>> occupied = new HashMap<>();

  /** Likewise. They lie among all of a house's changes, which may be many. */
  private final Map<String, List<HouseChange>> accountsChanges = new HashMap<>();

  HouseRecords(Store store, BiConsumer<String, Consumer<Fact>> salesOf, LongSupplier restoredAt) {
    this.restoredAt = restoredAt;
    this.store = store;
    this.salesOf = salesOf;
    store.scan(
        new byte[] {LAST_OF_HOUSE},
        new byte[] {LAST_OF_SUBJECT},
        (_, value) -> {
          remember(change(value));
          return true;
        });
  }

  /** Of each house's last change. A house that has made none is absent. */
  public SortedMap<String, Long> revisions() {
    return Collections.unmodifiableSortedMap(revisions);
  }

  public boolean hasSaleIn(String house, int shard) {
    return shardsOf(house).containsKey(shard);
  }

  /** Whether a restore has brought back a webhook of the house, and none of its sales. */
  public boolean hasOnlyRestoredWebhooks(String house) {
    return shardsOf(house).isEmpty()
        && webhooks(house).stream().anyMatch(it -> isRestored(it.getWebhook()));
  }

  public boolean isRestored(Webhook webhook) {
    return webhook.hasEndpoint() && webhook.getEndpoint().getSince() < restoredAt.getAsLong();
  }

  Set<Integer> shardsWithSales(String house) {
    return shardsOf(house).keySet();
  }

  Set<Integer> shardsOccupiedBy(String house) {
    return occupied.computeIfAbsent(
        house,
        _ -> {
          Set<Integer> found = new TreeSet<>();
          salesOf.accept(
              house,
              fact -> {
                if (!fact.getSale().getDiscarded()) {
                  found.add(fact.getSale().getShard());
                }
              });
          return found;
        });
  }

  /** Whether a change was recorded before any sale of its house was placed in a shard. */
  public boolean precedesSalesIn(HouseChange change, int shard) {
    Fact first = shardsOf(change.getHouse()).get(shard);
    Fact recorded = factUnderKeyOf(change);
    return first != null && recorded != null && recorded.getRevision() < SaleLists.position(first);
  }

  /** Up to {@code max} of a house's changes after a revision, oldest first. */
  public List<HouseChange> since(String house, long revision, int max) {
    return scan(after(house, revision), revisionKey(house, Long.MAX_VALUE), max);
  }

  /** By house, the accounts systems of those that have their own. */
  public SortedMap<String, Endpoint> accounts() {
    SortedMap<String, Endpoint> all = new TreeMap<>();
    for (String house : revisions.keySet()) {
      HouseChange last = find(subjectKey(house, ACCOUNTS, ""));
      if (last != null) {
        all.put(house, last.getAccounts());
      }
    }
    return all;
  }

  /** Those that gave an address of the house's accounts system, oldest first. */
  public List<HouseChange> accountsChanges(String house) {
    return accountsChanges.computeIfAbsent(
        house,
        _ -> {
          List<HouseChange> found = new ArrayList<>();
          store.scan(
              after(house, 0),
              revisionKey(house, Long.MAX_VALUE),
              (_, value) -> {
                HouseChange change = change(value);
                return !change.hasAccounts() || found.add(change);
              });
          return List.copyOf(found);
        });
  }

  /** Whether the house's accounts system was last changed in this revision, or a later one. */
  public boolean hasAccountsSince(String house, long revision) {
    HouseChange last = find(subjectKey(house, ACCOUNTS, ""));
    return last != null && last.getRevision() >= revision;
  }

  public HousePage read(ReadHouse read) {
    String house = read.getHouse();
    ReadHouse.Page asked = read.hasBidders() ? read.getBidders() : read.getHistory();
    int limit = asked.getLimit() <= 0 ? PAGE : Math.min(asked.getLimit(), PAGE);
    var answer =
        switch (read.getWhatCase()) {
          case SUBJECT ->
              page(
                  house,
                  Stream.ofNullable(last(read.getSubject().toBuilder().setHouse(house).build()))
                      .toList());
          case BIDDERS ->
              page(house, after(house, BIDDER, asked.getAfter()), end(house, BIDDER), limit);
          case HISTORY ->
              page(
                  house, after(house, asked.getSince()), revisionKey(house, Long.MAX_VALUE), limit);
          case WEBHOOKS -> page(house, webhooks(house));
          case WHAT_NOT_SET -> page(house, List.of());
        };
    return answer.build();
  }

  private HousePage.Builder page(String house, byte[] from, byte[] to, int limit) {
    HousePage.Builder page = page(house, List.of());
    int[] bytes = {0};
    store.scan(
        from,
        to,
        (_, value) -> {
          if (page.getChangesCount() == limit || bytes[0] >= PAGE_BYTES) {
            page.setMore(true);
            return false;
          }
          bytes[0] += value.length;
          page.addChanges(change(value));
          return true;
        });
    return page;
  }

  HousePage.Builder page(String house, List<HouseChange> changes) {
    var page = HousePage.newBuilder().addAllChanges(changes).setRevision(revision(house));
    shardsOf(house)
        .forEach(
            (shard, sale) ->
                page.addShardsBuilder().setShard(shard).setSale(sale.getSale().getSale()));
    return page;
  }

  long revision(String house) {
    return revisions.getOrDefault(house, 0L);
  }

  /** What is recorded under a change's key, which may be another request's. */
  @Nullable HouseChange underKeyOf(HouseChange change) {
    return find(key(change));
  }

  @Nullable Fact factUnderKeyOf(HouseChange change) {
    byte[] recorded = store.get(key(change));
    return recorded == null ? null : fact(recorded);
  }

  /** The last change to the same subject, unless that deleted it. */
  @Nullable HouseChange last(HouseChange change) {
    HouseChange last = find(subjectKey(change));
    return last == null || last.getWebhook().getDeleted() ? null : last;
  }

  public List<HouseChange> webhooks(String house) {
    return scan(after(house, WEBHOOK, ""), end(house, WEBHOOK), Integer.MAX_VALUE).stream()
        .filter(last -> !last.getWebhook().getDeleted())
        .toList();
  }

  private static byte[] after(String house, long revision) {
    return revisionKey(house, Math.clamp(revision, 0, Long.MAX_VALUE - 1) + 1);
  }

  private static byte[] after(String house, String kind, String id) {
    return subjectKey(house, kind, id + "\0");
  }

  private static byte[] end(String house, String kind) {
    return subjectKey(house, kind + "\1", "");
  }

  private SortedMap<Integer, Fact> shardsOf(String house) {
    return shards.computeIfAbsent(
        house,
        _ -> {
          SortedMap<Integer, Fact> found = new TreeMap<>();
          salesOf.accept(house, sale -> note(found, sale));
          return found;
        });
  }

  void remember(HouseChange change) {
    revisions.merge(change.getHouse(), change.getRevision(), Math::max);
    if (change.hasAccounts()) {
      accountsChanges.remove(change.getHouse());
    }
  }

  void remember(String house, Fact sale) {
    if (sale.getSale().getDiscarded()) {
      occupied.remove(house);
    } else if (occupied.containsKey(house)) {
      occupied.get(house).add(sale.getSale().getShard());
    }
    SortedMap<Integer, Fact> known = shards.get(house);
    if (known != null) {
      note(known, sale);
    }
  }

  private static void note(SortedMap<Integer, Fact> firsts, Fact sale) {
    firsts.merge(
        sale.getSale().getShard(), sale, BinaryOperator.minBy(comparingLong(SaleLists::position)));
  }

  void forgetAll() {
    revisions.clear();
    shards.clear();
    occupied.clear();
    accountsChanges.clear();
  }

  static byte[] key(HouseChange change) {
    return DirectoryRecords.key(
        BY_KEY, List.of(change.getHouse(), change.getBy(), change.getKey()), 0);
  }

  static Stream<byte[]> listings(HouseChange change) {
    return Stream.of(
        revisionKey(change.getHouse(), change.getRevision()),
        DirectoryRecords.key(LAST_OF_HOUSE, List.of(change.getHouse()), 0),
        subjectKey(change));
  }

  private static byte[] revisionKey(String house, long revision) {
    return DirectoryRecords.key(BY_REVISION, List.of(house), revision);
  }

  private static byte[] subjectKey(HouseChange change) {
    return switch (change.getSubjectCase()) {
      case BIDDER -> subjectKey(change.getHouse(), BIDDER, change.getBidder().getBidder());
      case WEBHOOK -> subjectKey(change.getHouse(), WEBHOOK, change.getWebhook().getId());
      case RETENTION -> subjectKey(change.getHouse(), RETENTION, "");
      case ACCOUNTS, SUBJECT_NOT_SET -> subjectKey(change.getHouse(), ACCOUNTS, "");
    };
  }

  /** They sort by id. No house or id has a control character. */
  private static byte[] subjectKey(String house, String kind, String id) {
    return ((char) LAST_OF_SUBJECT + String.join("\0", house, kind, id)).getBytes(UTF_8);
  }

  private @Nullable HouseChange find(byte[] key) {
    byte[] value = store.get(key);
    return value == null ? null : change(value);
  }

  private List<HouseChange> scan(byte[] from, byte[] to, int max) {
    List<HouseChange> found = new ArrayList<>();
    store.scan(from, to, (_, value) -> found.add(change(value)) && found.size() < max);
    return found;
  }

  private static HouseChange change(byte[] value) {
    return fact(value).getHouseChange();
  }

  private static Fact fact(byte[] value) {
    return DirectoryRecords.parse(Fact.parser(), ByteString.copyFrom(value));
  }
}
