package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.ports.MemoryStore;
import gavel.ports.Store;
import gavel.protocol.Epoch;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.ListSales;
import gavel.protocol.directory.Policy;
import gavel.protocol.directory.Relist;
import gavel.protocol.directory.SalePlacement;
import gavel.protocol.directory.ShardRecord;
import gavel.protocol.house.HouseChange;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A directory of several pages is taken into later epochs. */
class RenewalTest {
  private static final int SALES = 2500;

  /** Counts its writes. */
  private static final class Rows implements Store {
    final MemoryStore rows = new MemoryStore();
    int writes;

    @Override
    public byte @Nullable [] get(byte[] key) {
      return rows.get(key);
    }

    @Override
    public void put(byte[] key, byte[] value) {
      writes++;
      rows.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
      writes++;
      rows.delete(key);
    }

    @Override
    public void scan(byte[] from, byte[] to, Store.Visitor visitor) {
      rows.scan(from, to, visitor);
    }

    List<ByteString> keys() {
      List<ByteString> keys = new ArrayList<>();
      scan(new byte[] {0}, new byte[] {-1}, (key, _) -> keys.add(ByteString.copyFrom(key)));
      return keys;
    }
  }

  private final Rows original = founded();
  private final Rows copy = new Rows();

  private static Rows founded() {
    var rows = new Rows();
    List<Fact> shards =
        IntStream.of(0, 1)
            .mapToObj(
                id -> Fact.newBuilder().setShard(ShardRecord.newBuilder().setShard(id)).build())
            .toList();
    Recoveries.rebuild(1, Instant.EPOCH, shards, Recoveries.NewCluster.on("n", "id"))
        .forEach(change -> apply(rows, change.toBuilder()));
    IntStream.range(0, SALES).forEach(n -> place(rows, "s" + n));
    return rows;
  }

  /** Each call opens the store afresh, as a restart would. */
  private static void apply(Rows rows, Change.Builder change) {
    new DirectoryMachine(rows).apply(1, 0, List.of(change.build().toByteString()));
  }

  private static void place(Rows rows, String sale) {
    apply(rows, Change.newBuilder().setPlace(SalePlacement.newBuilder().setSale(sale).setShard(1)));
  }

  private static void lift(Rows rows, long epoch) {
    apply(rows, Change.newBuilder().setLift(epoch));
  }

  private static boolean pullPage(Rows from, Rows to) {
    var records = new DirectoryRecords(to);
    ByteString answer = new DirectoryMachine(from).query(records.request().toByteString());
    Facts page = DirectoryRecords.parse(Facts.parser(), answer);
    records.receive(page);
    return page.getMore();
  }

  private static DirectoryRecords pull(Rows from, Rows to) {
    return pullPage(from, to) ? pull(from, to) : new DirectoryRecords(to);
  }

  private Change.Builder finishing(String sale) {
    long revision = Objects.requireNonNull(pull(original, copy).saleFact(sale)).getRevision();
    var word = Relist.Sale.newBuilder().setSale(sale).setRevision(revision).setFinished(true);
    return Change.newBuilder().setRelist(Relist.newBuilder().addSales(word));
  }

  private static List<String> listed(DirectoryRecords records, ListSales.Builder list) {
    return records.list(list.setLimit(3).build()).getSalesList().stream()
        .map(SalePlacement::getSale)
        .toList();
  }

  private static List<String> unfinished(DirectoryRecords records) {
    return listed(records, ListSales.newBuilder().setOnlyUnfinished(true));
  }

  @Test
  void noStepWritesMoreThanAPageAndNoOldRowIsLeft() {
    pull(original, copy)
        .write(Fact.newBuilder().setSale(SalePlacement.newBuilder().setSale("lost")));
    original.writes = 0;
    copy.writes = 0;

    lift(original, 7);
    pullPage(original, copy);

    assertThat(original.writes).isEqualTo(1);
    assertThat(copy.writes).as("three rows for each of 1,000 facts").isLessThan(3010);
    assertThat(new DirectoryRecords(copy).sale("lost")).isNull();
    new DirectoryRecords(copy).sweep(2000);
    assertThat(listed(pull(original, copy), ListSales.newBuilder()))
        .containsExactly("s0", "s1", "s2");
    IntStream.range(0, 10).forEach(_ -> new DirectoryRecords(copy).sweep(2000));
    var fresh = new Rows();
    pull(original, fresh).sweep(Integer.MAX_VALUE);
    assertThat(copy.keys()).isEqualTo(fresh.keys());
  }

  @Test
  void salesKeepTheirOrderAndMustBeSaidAnewToHaveFinished() {
    apply(original, finishing("s0"));
    Change.Builder late = finishing("s1");
    lift(original, 7);
    apply(original, late);
    place(original, "new");
    assertThat(unfinished(pull(original, copy))).containsExactly("s0", "s1", "s2");

    apply(original, finishing("s1"));
    assertThat(unfinished(pull(original, copy))).containsExactly("s0", "s2", "s3");

    lift(original, 9);
    assertThat(unfinished(pull(original, copy))).containsExactly("s0", "s1", "s2");
    assertThat(listed(pull(original, copy), ListSales.newBuilder().setNewestFirst(true)))
        .containsExactly("new", "s2499", "s2498");
  }

  @Test
  void aCopyThatHasCaughtUpWithAPartialOneIsWholeOnlyOnceItHasTheRest() {
    long replica = pull(founded(), copy).revision();
    lift(original, 7);
    pullPage(original, copy);
    // A fact that is copied twice leaves the first copy with a short last page.
    var claim = SalePlacement.newBuilder().setSale("s0").setHouse("south");
    apply(original, Change.newBuilder().setClaim(claim));
    IntStream.range(0, SALES).forEach(n -> place(original, "later" + n));
    pullPage(original, copy);
    assertThat(pullPage(original, copy)).isTrue();
    var second = new Rows();
    Facts page;
    do {
      var records = new DirectoryRecords(second);
      page = new DirectoryRecords(copy).page(records.revision());
      records.receive(page);
    } while (page.getMore());

    assertThat(new DirectoryRecords(second).surplusOver(replica).getFactsCount()).isZero();
    assertThat(pull(original, second).surplusOver(replica).getFactsCount()).isPositive();
  }

  @Test
  void anOwnerThatFallsAfterItsFirstRecallOfALaterEpochLeavesAWholeReplica() {
    Rows survivor = founded();
    long replica = pull(survivor, new Rows()).revision();
    lift(original, 7);

    apply(survivor, Change.newBuilder().setRecall(pull(original, copy).surplusOver(replica)));
    lift(survivor, 9);

    DirectoryRecords renewed = pull(survivor, new Rows());
    assertThat(IntStream.range(0, SALES).filter(n -> renewed.sale("s" + n) == null).count())
        .isZero();
  }

  @Test
  void whereverAnOwnerFallsInALongRecallASuccessorWithNoCopyLosesNothing() {
    apply(original, Change.newBuilder().setPolicy(Policy.newBuilder().setFormat(5)));
    lift(original, 7);
    for (int n = 0; n < 4000; n++) {
      var bar =
          HouseChange.newBuilder().setHouse("north").setKey("k" + n).setReason("x".repeat(2500));
      apply(original, Change.newBuilder().setChangeHouse(bar));
    }
    IntStream.range(0, SALES).forEach(n -> apply(original, relisting("s" + n)));
    DirectoryRecords whole = pull(original, copy);

    boolean finished = false;
    for (int entries = 1; !finished; entries++) {
      Rows survivor = founded();
      finished = recall(whole, survivor, entries);
      assertThat(recall(new DirectoryRecords(new Rows()), survivor, 100)).isTrue();

      DirectoryRecords renewed = pull(survivor, new Rows());
      assertThat(IntStream.range(0, SALES).filter(n -> renewed.sale("s" + n) == null)).isEmpty();
      assertThat(renewed.houses().since("north", 0, 5000).size()).isIn(finished ? 4000 : 0, 4000);
      assertThat(new StagedCopy(survivor).isWhole()).isFalse();
    }
  }

  /** It moves the sale's fact to the end of the directory. */
  private Change.Builder relisting(String sale) {
    return Change.newBuilder().setClaim(SalePlacement.newBuilder().setSale(sale).setHouse("south"));
  }

  /** Logs at most so many of a new owner's entries, and says whether it began its epoch. */
  private static boolean recall(DirectoryRecords ownersCopy, Rows replica, int entries) {
    var recall = new Recall(ownersCopy);
    for (int entry = 0; entry < entries; entry++) {
      ByteString news = new DirectoryMachine(replica).query(ownersCopy.request().toByteString());
      Change next = recall.next(DirectoryRecords.parse(Facts.parser(), news), 9);
      apply(replica, next.toBuilder());
      if (next.hasLift() || next.hasRenew()) {
        return true;
      }
    }
    return false;
  }

  @Test
  void aCopyWhoseLastPageWasFullIsWhole() {
    long replica = pull(founded(), new Rows()).revision();
    DirectoryRecords whole = pull(original, new Rows());
    Facts last = whole.since(whole.since(whole.since(0).getThrough()).getThrough());
    IntStream.range(last.getFactsCount(), 1000).forEach(n -> place(original, "later" + n));
    lift(original, 7);

    assertThat(pull(original, copy).surplusOver(replica).getFactsCount()).isPositive();
  }

  @Test
  void anotherHousesClaimDoesNotBringBackAnEarlierEpochsWordThatASaleHasFinished() {
    apply(original, finishing("s0"));
    lift(original, 7);

    var claim = SalePlacement.newBuilder().setSale("s0").setHouse("south");
    apply(original, Change.newBuilder().setClaim(claim));

    assertThat(unfinished(pull(original, copy))).containsExactly("s0", "s1", "s2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCopyThatHasOnlyBegunALaterEpochDoesNotReplaceAWholeReplica(boolean byALookUp) {
    Rows survivor = founded();
    long through = pull(survivor, copy).revision();
    lift(original, 7);
    if (byALookUp) {
      new DirectoryRecords(copy).receive(pull(original, new Rows()).route("s9"));
    }
    pullPage(original, copy);

    apply(survivor, Change.newBuilder().setRecall(new DirectoryRecords(copy).surplusOver(through)));
    lift(survivor, 9);

    DirectoryRecords renewed = pull(survivor, copy);
    assertThat(IntStream.range(0, SALES).filter(n -> renewed.sale("s" + n) == null).count())
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReplicaRecallsWhatItLostFromARenewedCopy(boolean sawTheRenewal) {
    Rows survivor = founded();
    lift(original, 7);
    place(original, "new");
    DirectoryRecords ahead = pull(original, copy);
    if (sawTheRenewal) {
      lift(survivor, 7);
    }

    for (int page = 0; page < 3; page++) {
      long through = pull(survivor, new Rows()).revision();
      apply(survivor, Change.newBuilder().setRecall(ahead.surplusOver(through)));
    }
    assertThat(pull(survivor, new Rows()).revision()).isEqualTo(ahead.revision());
    lift(survivor, 9);

    DirectoryRecords renewed = pull(survivor, copy);
    assertThat(Epoch.of(renewed.revision())).isEqualTo(9);
    assertThat(renewed.sale("new")).isNotNull();
    assertThat(IntStream.range(0, SALES)).allMatch(n -> renewed.sale("s" + n) != null);
  }
}
