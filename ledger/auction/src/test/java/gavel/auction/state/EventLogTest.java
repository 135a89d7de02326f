package gavel.auction.state;

import static gavel.auction.Saleroom.SALE;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.LateStore;
import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.ports.MemoryStore;
import gavel.ports.Packs;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.EventPage;
import gavel.protocol.auction.PutLots;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Resume;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.store.LoggedEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventLogTest {
  private static final List<String> SALES = List.of(SALE, "morning");
  private static final List<String> LOTS = List.of("1", "2", "3");

  /** The twin keeps a row for each key and for each entry's events, as earlier releases did. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void answersAndHistoriesAreThoseOfATwinWithoutALog(int seed) {
    var random = new Random(seed);
    Saleroom twin = Saleroom.inFormat(4);
    var store = new LateStore(((MemoryStore) twin.store).copy());
    var room = new Saleroom(store, new Cache(40_000));
    int upgradeAt = seed == 0 ? 0 : random.nextInt(100);
    List<ByteString> sent = new ArrayList<>();
    for (int n = 0; n < 300; n++) {
      List<ByteString> entry = n == 0 ? opening(twin) : bids(twin, random, sent, n);
      if (n % 120 == 119) {
        entry.add(OwnerCommands.restored(n));
        SALES.forEach(
            id ->
                entry.add(
                    twin.staff()
                        .setSale(id)
                        .setResume(Resume.getDefaultInstance())
                        .build()
                        .toByteString()));
      }
      int middle = n == 0 ? 0 : entry.size() / 2;
      entry.add(middle, OwnerCommands.closeDue(0));
      List<ByteString> expected = twin.machine.apply(1, twin.now + n, entry);
      if (n == upgradeAt) {
        entry.set(middle, OwnerCommands.upgrade());
      }
      assertThat(room.machine.apply(1, twin.now + n, entry)).isEqualTo(expected);
      if (random.nextInt(40) == 0) {
        store = new LateStore(store.save());
        room = new Saleroom(store, new Cache(40_000));
      }
    }
    for (String sale : SALES) {
      assertThat(list(room, Query.Kind.HISTORY, sale, ""))
          .isEqualTo(list(twin, Query.Kind.HISTORY, sale, ""));
      for (String lot : LOTS) {
        for (var kind : List.of(Query.Kind.HISTORY, Query.Kind.BIDS)) {
          assertThat(list(room, kind, sale, lot))
              .isNotEmpty()
              .isEqualTo(list(twin, kind, sale, lot));
        }
      }
    }
    assertThat(open(store.save()).history.end("north")).isGreaterThan(1_000);
    assertThat(open((MemoryStore) twin.store).history.end("north")).isZero();
  }

  @Test
  void aHousesLogAndEachSalesFeedHoldTheEventsOfTheHistoriesInOrder() {
    var random = new Random(1);
    var room = new Saleroom();
    room.machine.apply(1, room.now, opening(room));
    List<ByteString> sent = new ArrayList<>();
    for (int n = 1; n < 100; n++) {
      room.machine.apply(1, room.now, bids(room, random, sent, n));
    }
    WorkingSet state = open((MemoryStore) room.store);
    var log = new TreeMap<Long, LoggedEvent>();

    state.history.readHouse("north", 0, (position, event) -> log.put(position, event) == null);

    assertThat(log.lastKey()).isEqualTo(log.size()).isEqualTo(state.history.end("north"));
    assertThat(state.history.at("north", log.size() + 1L)).isNull();
    for (String id : SALES) {
      Sale sale = Objects.requireNonNull(state.findSale(id));
      for (long after : List.of(0L, 127L, 500L, log.lastKey() - 5, log.lastKey())) {
        List<Map.Entry<Long, LoggedEvent>> feed = new ArrayList<>();
        state.history.readSale(sale, after, (position, it) -> feed.add(Map.entry(position, it)));
        assertThat(feed)
            .isEqualTo(
                log.tailMap(after, false).entrySet().stream()
                    .filter(it -> it.getValue().getSale().equals(id))
                    .toList());
      }
      for (String lot : List.of("", "1", "2", "3")) {
        var events =
            log.values().stream()
                .filter(it -> it.getSale().equals(id) && it.getLot().equals(lot))
                .toList();
        assertThat(events)
            .map(LoggedEvent::getEvent)
            .isEqualTo(list(room, Query.Kind.HISTORY, id, lot));
        String leader = "";
        for (LoggedEvent logged : events) {
          Event event = logged.getEvent();
          boolean accepted = event.getType() == Event.Type.BID_ACCEPTED;
          assertThat(logged.getPreviousLeader()).isEqualTo(accepted ? leader : "");
          leader = event.getLeading() ? event.getBidder() : leader;
        }
      }
    }
  }

  private static WorkingSet open(MemoryStore store) {
    return new WorkingSet(store, Packs.NONE, new Cache(Cache.DEFAULT_BYTES));
  }

  /** One sale is on the ladder, and one takes any amount. */
  private static List<ByteString> opening(Saleroom room) {
    List<ByteString> entry = new ArrayList<>();
    var lots = PutLots.newBuilder();
    LOTS.forEach(id -> lots.addLots(lot(id)));
    var terms = terms().setVisibility(SaleTerms.Visibility.PUBLIC);
    for (String sale : SALES) {
      entry.add(room.staff().setSale(sale).setPutSale(terms).build().toByteString());
      entry.add(room.staff().setSale(sale).setPutLots(lots).build().toByteString());
      terms.addIncrements(SaleTerms.Increment.newBuilder().setStep(1));
    }
    return entry;
  }

  /** Uneven among bidders and lots, with retries, reused keys and bids that are given up. */
  private static List<ByteString> bids(Saleroom room, Random random, List<ByteString> sent, int n) {
    List<ByteString> entry = new ArrayList<>();
    for (int i = random.nextInt(40); i > 0; i--) {
      if (!sent.isEmpty() && random.nextInt(4) == 0) {
        entry.add(sent.get(random.nextInt(sent.size())));
        continue;
      }
      String lot = LOTS.get(random.nextInt(1 + random.nextInt(3)));
      long amount = 1_000L * (5 + n + random.nextInt(20));
      var bid =
          room.bid(
              "b" + random.nextInt(1 + random.nextInt(30)),
              lot,
              amount,
              random.nextBoolean() ? BidKind.MAX : BidKind.EXACT);
      bid.setSale(SALES.get(random.nextInt(2))).setKey("key-" + random.nextInt(5_000));
      bid.getBidBuilder().setAbandon(random.nextInt(50) == 0);
      entry.add(bid.build().toByteString());
      sent.add(entry.getLast());
    }
    return entry;
  }

  private static List<Event> list(Saleroom room, Query.Kind kind, String sale, String lot) {
    List<Event> events = new ArrayList<>();
    String after = "";
    do {
      EventPage page =
          room.ask(query(kind).setSale(sale).setLot(lot).setAfter(after).setLimit(37)).getHistory();
      events.addAll(page.getEventsList());
      after = page.getNext();
    } while (!after.isEmpty());
    return events;
  }
}
