package gavel.auction.state;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.CountingStore;
import gavel.auction.Saleroom;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Query;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Shards that share a budget of 1 MB. */
class CacheTest {
  private static final int BUDGET = 1 << 20;

  private final Cache cache = new Cache(BUDGET);

  private record Held(CountingStore store, Saleroom room) {
    boolean holds(Query.Builder query) {
      store.reset();
      accepted(room.ask(query));
      return store.reads == 0;
    }
  }

  private Held shard() {
    var store = new CountingStore();
    return new Held(store, new Saleroom(store, cache).upgrade().open(terms(), lot("hot")));
  }

  private static void register(Held shard, int bidders) {
    for (int n = 0; n < bidders; n++) {
      accepted(shard.room.put(BidderSpec.newBuilder().setBidder("b" + n).setName("é".repeat(999))));
    }
  }

  @Test
  void allTogetherKeepNoMoreThanFits() {
    List<Held> shards = Stream.generate(this::shard).limit(8).toList();
    shards.forEach(shard -> register(shard, 200));

    int held = 0;
    for (Held shard : shards.reversed()) {
      for (int n = 199; n >= 0; n--) {
        held += shard.holds(query(Query.Kind.REGISTRATION).setBidder("b" + n)) ? 1 : 0;
      }
    }
    assertThat(held).isBetween(100, BUDGET / 2_000);
    assertThat(cache.bytes()).isLessThanOrEqualTo(BUDGET);
  }

  @Test
  void recordsAreWeighedAgainAsTheyGrow() {
    Saleroom room = shard().room;
    room.max("A", "hot", 200);
    long small = cache.bytes();

    accepted(
        room.send(
            room.staff().setSameGoods(true).setPutLot(lot("hot").setTitle("x".repeat(1_000)))));
    long titled = cache.bytes();
    IntStream.range(0, 1_000).forEach(_ -> room.max("A", "hot", 200));

    assertThat(titled - small).isGreaterThan(1_000);
    assertThat(cache.bytes() - titled).isGreaterThan(1_000 * Integer.BYTES);
  }

  @Test
  void anotherShardsImportPushesNothingOutThatIsInUse() {
    Held busy = shard();
    Held importing = shard();
    busy.room.max("A", "hot", 200);
    busy.store.reset();

    for (int n = 0; n < 2_000; n++) {
      var lot = lot("" + n).setTitle("x".repeat(1_000));
      accepted(importing.room.send(importing.room.staff().setPutLot(lot)));
      if (n % 50 == 0) {
        busy.room.max("A", "hot", 200);
      }
    }

    assertThat(busy.store.reads).isZero();
  }
}
