package gavel.auction;

import static gavel.auction.Saleroom.SECOND;
import static gavel.auction.Saleroom.parse;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toCollection;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.house.HouseDesk;
import gavel.auction.state.Cache;
import gavel.auction.state.Deletions;
import gavel.auction.state.PastSales;
import gavel.auction.state.RetiredSale;
import gavel.ports.MemoryStore;
import gavel.ports.Packs;
import gavel.ports.Results;
import gavel.ports.Store;
import gavel.protocol.NamedValue;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.Bid;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.EndEitherOr;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.FeedEvent;
import gavel.protocol.auction.OtherPlatform;
import gavel.protocol.auction.OwnerCommand;
import gavel.protocol.auction.PastUnit;
import gavel.protocol.auction.PlatformResults;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.WatchLot;
import gavel.protocol.disk.Batch;
import gavel.protocol.house.FeedPosition;
import gavel.protocol.house.HouseBidder;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.HouseCommand;
import gavel.protocol.house.Retention;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import net.jqwik.api.EdgeCasesMode;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.jspecify.annotations.Nullable;

/**
 * A shard that retires and revives sales at random gives the answers of a twin that retires none. A
 * third machine has the same log as the first, but never a pack. The first one's packs turn cold at
 * random.
 */
class RetirementPropertyTest {
  private static final List<String> SALES = List.of("n1", "n2", "n3", "n4", "s1");
  private static final List<String> BIDDERS = List.of("A", "B", "C", "D");

  private static final List<String> MATERIALS =
      List.of(new NamedValue("Wood", "Oak").line(), new NamedValue("Wood", "Ash").line());

  @Property(tries = 12, edgeCases = EdgeCasesMode.NONE, shrinking = ShrinkingMode.OFF)
  void retiringChangesNoAnswer(@ForAll Random random) {
    new Years(random).run();
  }

  private static final class HeldPacks implements Packs {
    final Map<ByteString, byte[]> byId = new HashMap<>();

    /** These must be asked for and fetched first. */
    final Set<ByteString> cold = new HashSet<>();

    final Set<ByteString> asked = new HashSet<>();
    int fetches;

    @Override
    public byte @Nullable [] get(ByteString id) {
      expect(id);
      return cold.contains(id) ? null : byId.get(id);
    }

    @Override
    public void expect(ByteString id) {
      asked.add(id);
    }

    /** Returns whether any was cold. */
    boolean fetch() {
      boolean any = cold.removeAll(asked);
      asked.clear();
      fetches += any ? 1 : 0;
      return any;
    }

    /** Repeats a read for as long as it asks for cold packs. */
    <T> T insist(Supplier<T> read) {
      while (true) {
        asked.clear();
        T found = read.get();
        if (!fetch()) {
          return found;
        }
      }
    }

    @Override
    public void put(ByteString id, byte[] pack) {
      byId.put(id, pack);
    }

    @Override
    public void delete(ByteString id) {
      byId.remove(id);
    }
  }

  private static final class LostPacks implements Packs {
    @Override
    public byte @Nullable [] get(ByteString id) {
      return null;
    }

    @Override
    public void put(ByteString id, byte[] pack) {}

    @Override
    public void delete(ByteString id) {}
  }

  private static final class Years {
    private final Random random;
    private final MemoryStore twinStore = new MemoryStore();
    private final MemoryStore ownerStore = new MemoryStore();
    private final LateStore blankStore = new LateStore();
    private final HeldPacks packs = new HeldPacks();
    private final AuctionMachine twin = new AuctionMachine(twinStore, AuctionMachine.Listener.NONE);
    private final AuctionMachine blank =
        new AuctionMachine(
            blankStore, new LostPacks(), AuctionMachine.Listener.NONE, new Cache(30_000));
    private final List<ByteString> sent = new ArrayList<>();
    private final List<Settlement> booked = new ArrayList<>();
    private final List<FeedPosition> cursors = new ArrayList<>();
    private final Map<String, Integer> lots = new HashMap<>();
    private AuctionMachine owner;
    private long now = Saleroom.at("09:00:00");
    private int keys;
    private long epoch;
    private int revivals;
    private int packedBlocks;
    private int missed;
    private int filtered;

    Years(Random random) {
      this.random = random;
      owner = restarted();
    }

    private AuctionMachine restarted() {
      return new AuctionMachine(
          ownerStore, packs, AuctionMachine.Listener.NONE, new Cache(random.nextInt(2) << 20));
    }

    void run() {
      send(OwnerCommands.upgrade());
      for (String sale : SALES) {
        send(
            staff(sale)
                .setPutSale(
                    Saleroom.terms()
                        .setSoftCloseMs(0)
                        .addPlatforms(
                            OtherPlatform.newBuilder()
                                .setCode("mart")
                                .setTitle("Mart")
                                .setFirstPaddle(50)
                                .setLastPaddle(59))));
      }
      SALES.forEach(sale -> sell(sale, 600));
      deliver();
      for (int step = 0; step < 120; step++) {
        String sale = pick(SALES);
        if (random.nextInt(3) == 0) {
          packs.cold.addAll(packs.byId.keySet());
        }
        switch (random.nextInt(16)) {
          case 0 -> sell(sale, random.nextInt(40));
          case 1 -> send(pick(sent));
          case 2 -> bid(sale, lotOf(sale));
          case 3 -> adjust(sale);
          case 4 -> erase(sale);
          case 5 -> register(sale);
          case 6 -> send(OwnerCommands.resend(sale, ""));
          case 7 -> book(pick(booked));
          case 8 -> restore();
          case 9 -> owner = restarted();
          case 10 -> reviveSome(sale);
          case 11 -> retire(1 + random.nextInt(3));
          case 12, 13 -> retire(Integer.MAX_VALUE);
          default -> compare(sale);
        }
      }
      deliver();
      retire(Integer.MAX_VALUE);
      SALES.forEach(this::compare);
      assertThat(packs.insist(() -> imagesIn(owner))).isNotEmpty().isEqualTo(imagesIn(twin));
      assertThat(Replicas.contents(blankStore.save())).isEqualTo(Replicas.contents(ownerStore));
      assertThat(owner.packsAfter(ByteString.EMPTY, Integer.MAX_VALUE))
          .containsExactlyInAnyOrderElementsOf(packs.byId.keySet());
      assertThat(List.of(revivals, packedBlocks, missed, filtered, packs.fetches))
          .allMatch(count -> count > 0);

      SALES.forEach(this::revive);
      assertThat(packs.byId).isEmpty();
      SALES.forEach(this::compare);
      // A restore shifts the twin's sales, and so the timers in lots that are added later.
      String clocks = epoch == 0 ? "AsC" : "AsCL";
      assertThat(rowsBesides(clocks, ownerStore)).isEqualTo(rowsBesides(clocks, twinStore));

      retire(Integer.MAX_VALUE);
      expire();
    }

    /**
     * Erases every sale's details, and then deletes the sales one at a time. A disputed one must be
     * given up.
     */
    private void expire() {
      now += 3 * Deletions.GRACE_MILLIS;
      keep(Retention.newBuilder().setDetailsMs(1));
      for (String sale : SALES.subList(0, 4)) {
        do {
          revive(sale);
          applyToBoth(List.of(HouseDesk.command(HouseCommand.newBuilder().setExpire(sale))));
        } while (owner.past().isPartlyErased(sale));
      }
      retire(Integer.MAX_VALUE);
      assertThat(packs.byId.values())
          .filteredOn(pack -> new String(pack, UTF_8).contains("@example.com"))
          .allMatch(pack -> new String(pack, UTF_8).contains("s1\0"));
      for (String id : BIDDERS) {
        var change = HouseChange.newBuilder().setHouse("north").setRevision(++keys);
        change.setBidder(HouseBidder.newBuilder().setBidder(id).setErases(true));
        var all = HouseDesk.command(HouseCommand.newBuilder().setEraseStep(1_000_000));
        twin.apply(1, now, List.of(copy(change), all));
      }
      compare("s1");

      keep(Retention.newBuilder().setSalesMs(1));
      List<FeedEvent> all = feed(twin);
      List<String> left = new ArrayList<>(SALES);
      List<String> turns = new ArrayList<>(SALES.subList(0, 4));
      Collections.shuffle(turns, random);
      for (String sale : turns) {
        left.remove(sale);
        applyToBoth(List.of(HouseDesk.command(HouseCommand.newBuilder().setExpire(sale))));
        retire(Integer.MAX_VALUE);
        var hold = Query.newBuilder().setActor(actor(sale, "alice", Actor.Role.ADMIN));
        hold.setSale(sale).setKind(Query.Kind.HOLD);
        if (parse(twin.query(hold.build().toByteString())).getHold().getDisputesCount() > 0) {
          compare(hold.build());
          var lost = OwnerCommand.newBuilder().setGiveUp(PastUnit.newBuilder().setSale(sale));
          applyToBoth(List.of(OwnerCommands.command(lost)));
          retire(Integer.MAX_VALUE);
        }
        List<FeedEvent> read = feed(owner);
        assertThat(read.stream().filter(it -> left.contains(it.getSale())))
            .containsExactlyElementsOf(
                all.stream().filter(it -> left.contains(it.getSale())).toList());
        assertThat(read.stream().filter(it -> it.getSale().equals(sale)))
            .singleElement()
            .matches(it -> it.getEvent().getType() == Event.Type.SALE_DELETED);
        var kept = read.stream().map(FeedEvent::getPosition).collect(toCollection(TreeSet::new));
        var notices =
            read.stream().filter(FeedEvent::hasDeletedIn).map(FeedEvent::getPosition).toList();
        assertThat(all.stream().filter(it -> !left.contains(it.getSale())))
            .allMatch(it -> notices.contains(kept.ceiling(it.getPosition())));
        for (String other : left) {
          var results = Query.newBuilder().setActor(actor(other, "alice", Actor.Role.ADMIN));
          results.setSale(other).setLot(lotOf(other));
          compare(results.setKind(Query.Kind.RESULTS).build());
          compare(results.setKind(Query.Kind.HISTORY).build());
          compare(results.setKind(Query.Kind.REGISTRATIONS).build());
        }
      }
      assertThat(Replicas.contents(blankStore.save())).isEqualTo(Replicas.contents(ownerStore));
      assertThat(packs.byId.values())
          .as("only the other house has packs")
          .allMatch(pack -> new String(pack, UTF_8).contains("s1"));
    }

    private void keep(Retention.Builder periods) {
      var change = HouseChange.newBuilder().setHouse("north").setRevision(++keys);
      send(copy(change.setRetention(periods)));
    }

    private static ByteString copy(HouseChange.Builder change) {
      return HouseDesk.command(
          HouseCommand.newBuilder().setCopy(HouseCommand.Copy.newBuilder().addChanges(change)));
    }

    private List<FeedEvent> feed(AuctionMachine machine) {
      List<FeedEvent> events = new ArrayList<>();
      var query = Query.newBuilder().setActor(actor("n1", "alice", Actor.Role.ADMIN));
      query.setKind(Query.Kind.HOUSE_EVENTS).setLimit(1 + random.nextInt(1000));
      for (boolean more = true; more; ) {
        var page = parse(packs.insist(() -> machine.query(query.build().toByteString()))).getFeed();
        events.addAll(page.getEventsList());
        query.setPosition(page.getNext());
        more = page.getMore();
      }
      return events;
    }

    /** Saving a sale also saves the gaps that it has folded, which the twin may do later. */
    private static List<ByteString> rowsBesides(String tables, Store store) {
      List<ByteString> rows = new ArrayList<>();
      store.scan(
          new byte[] {0},
          new byte[] {(byte) 0xff},
          (key, value) ->
              tables.indexOf(key[0]) >= 0
                  || rows.add(ByteString.copyFrom(key).concat(ByteString.copyFrom(value))));
      return rows;
    }

    /** Adds lots, has them bid for, and closes them. */
    private void sell(String sale, int bids) {
      int first = lots.getOrDefault(sale, 0) + 1;
      int last = lots.merge(sale, 1 + random.nextInt(4), Integer::sum);
      for (int lot = first; lot <= last; lot++) {
        var spec = Saleroom.lot("" + lot).setEndsAt(now + SECOND).addImages(lot + ".jpg");
        spec.addAttributes(pick(MATERIALS)).setNotice(pick(List.of("", "Chipped")));
        send(staff(sale).setPutLot(spec));
      }
      register(sale);
      send(
          bidder(sale, pick(BIDDERS))
              .setWatch(WatchLot.newBuilder().setLot("" + first).setWatching(true)));
      for (int i = 0; i < bids; i++) {
        bid(sale, "" + random.nextInt(first, last + 1));
      }
      var left =
          ClientBid.newBuilder()
              .setLot("" + last)
              .setKind(BidKind.MAX)
              .setAmount(Saleroom.pounds(5_000));
      send(
          staff(sale)
              .setClientBid(
                  random.nextBoolean()
                      ? left.setPaddle(50).setKind(BidKind.EXACT)
                      : left.setBidder("A").setEitherOr("g")));
      now += SECOND;
      log(List.of(), List.of());
      send(OwnerCommands.closeDue(100));
      if (random.nextInt(4) > 0) {
        deliver();
      }
    }

    private void bid(String sale, String lot) {
      var bid = Bid.newBuilder().setLot(lot).setKind(pick(List.of(BidKind.MAX, BidKind.EXACT)));
      // Nobody but A and B is known to every sale.
      String who = sale.equals("n2") ? pick(BIDDERS) : pick(BIDDERS.subList(0, 2));
      send(bidder(sale, who).setBid(bid.setAmount(Saleroom.pounds(100L * random.nextInt(1, 11)))));
    }

    private void register(String sale) {
      var spec = BidderSpec.newBuilder().setBidder(pick(BIDDERS)).setName("Name " + keys);
      send(staff(sale).setPutBidder(spec.setEmail("b" + keys + "@example.com")));
    }

    private void adjust(String sale) {
      var adjust = Adjust.newBuilder().setLot(lotOf(sale));
      if (random.nextBoolean()) {
        adjust.setCancel(true);
      } else {
        adjust.setBidder("A").setHammer(1 + random.nextInt(90_000));
      }
      send(staff(sale).setAdjust(adjust));
      var results = PlatformResults.newBuilder().setPlatform("mart");
      results.addRowsBuilder().setLot(lotOf(sale)).setBuyer("x").setHammer(Saleroom.pounds(5_000));
      send(staff(sale).setPlatformResults(results));
      send(staff(sale).setEndEitherOr(EndEitherOr.newBuilder().setBidder("A").setName("g")));
    }

    private void deliver() {
      List<Settlement> pending = twin.pendingSettlements(0, Integer.MAX_VALUE);
      assertThat(blank.pendingSettlements(0, Integer.MAX_VALUE)).isEqualTo(pending);
      pending.forEach(
          it ->
              assertThat(blank.deliveryHolds().mustWait(it))
                  .isEqualTo(twin.deliveryHolds().mustWait(it)));
      booked.addAll(pending);
      send(OwnerCommands.settled(pending.stream().map(Settlement::getSequence).toList()));
    }

    /** The books have it as it was sent, or else with another amount. */
    private void book(Settlement sent) {
      var booking = sent.toBuilder().clearPublicSequence().setBookedByHouse(random.nextBoolean());
      booking.setSequence(sent.getPublicSequence());
      if (random.nextInt(3) == 0) {
        booking.setHammer(sent.getHammer() + 1).setTotal(sent.getTotal() + 1);
      }
      ByteString plain = OwnerCommands.booked(booking.build());
      var _ = packs.insist(() -> owner.lacksPackFor(booking.build()));
      ByteString chosen = owner.commandFor(booking.build());
      // An earlier booking may have overruled what was sent.
      var query =
          Query.newBuilder()
              .setActor(actor(sent.getSale(), "alice", Actor.Role.ADMIN))
              .setSale(sent.getSale());
      query.setKind(Query.Kind.SETTLEMENT).setLot(sent.getLot());
      Settlement close =
          parse(twin.query(query.build().toByteString())).getSettlement().getSettlement();
      boolean spared =
          booking.getHammer() == (sent.getAdjusts().isEmpty() ? close : sent).getHammer()
              && owner.past().isRetired(sent.getSale());
      assertThat(!chosen.equals(plain)).isEqualTo(spared);
      if (spared) {
        assertThat(applyToBoth(List.of(chosen))).isEqualTo(twin.apply(1, now, List.of(plain)));
      } else {
        send(plain);
      }
    }

    private void restore() {
      if (random.nextInt(3) == 0) {
        var restored = List.of(OwnerCommands.restored(++epoch));
        log(restored, restored);
        for (String sale : SALES) {
          var reconciled = List.of(OwnerCommands.reconciled(sale));
          log(owner.past().isRetired(sale) ? List.of() : reconciled, reconciled);
        }
      }
    }

    private void erase(String sale) {
      var bidder = HouseBidder.newBuilder().setBidder(pick(BIDDERS)).setErases(true);
      var change = HouseChange.newBuilder().setHouse(houseOf(sale)).setRevision(++keys);
      send(copy(change.setBidder(bidder.setErasedAt(now))));
      var whole = HouseDesk.command(HouseCommand.newBuilder().setEraseStep(1_000_000));
      while (owner.houses().isErasing()) {
        List<String> wanted = new ArrayList<>();
        var step = owner.houses().eraseStep(1 + random.nextInt(20), wanted::add);
        // Such a sale may have been read as running, or be half erased.
        if (random.nextInt(4) == 0) {
          log(
              List.of(
                  PastSales.retire(PastUnit.newBuilder().setSale(pick(SALES)).build(), 1 << 20)),
              List.of());
        }
        step.ifPresent(it -> log(List.of(HouseDesk.command(it)), List.of(whole)));
        wanted.forEach(this::revive);
        packs.fetch();
      }
    }

    /** Takes so many steps, each of which may share its entry with a command. */
    private void retire(int steps) {
      if (random.nextBoolean()) {
        deliver();
      }
      int left = steps;
      for (PastSales.Walk walk = owner.past().walk(); !walk.isOver() && left > 0; ) {
        for (PastUnit unit : walk.step(now, now)) {
          for (int before = -1; owner.past().progress(unit) > before && left-- > 0; ) {
            before = owner.past().progress(unit);
            log(List.of(PastSales.retire(unit, 1 << random.nextInt(9, 17))), List.of());
            packedBlocks += unit.getSale().isEmpty() && owner.past().progress(unit) < 0 ? 1 : 0;
          }
        }
      }
    }

    private void reviveSome(String sale) {
      if (owner.past().isRetired(sale)) {
        int bytes = 1 << random.nextInt(17);
        log(packs.insist(() -> owner.past().revival(sale, bytes)), List.of());
      }
    }

    private void revive(String sale) {
      while (owner.past().isRetired(sale)) {
        reviveSome(sale);
      }
    }

    private void send(Command.Builder command) {
      sent.add(command.build().toByteString());
      send(sent.getLast());
    }

    /** Now and then the entry also tries to retire a sale, which may be the command's own. */
    private void send(ByteString command) {
      List<ByteString> entry = new ArrayList<>(List.of(command));
      if (random.nextInt(20) == 0) {
        entry.add(PastSales.retire(PastUnit.newBuilder().setSale(pick(SALES)).build(), 2000));
      }
      Results results = applyToBoth(entry);
      if (results.deferralOf(0) instanceof RetiredSale retired) {
        twin.apply(1, now, List.of());
        revive(retired.sale());
        revivals++;
        send(command);
      } else {
        assertThat(parse(results.getFirst()))
            .isEqualTo(parse(twin.apply(1, now, List.of(command)).getFirst()));
      }
    }

    private void log(List<ByteString> entry, List<ByteString> twins) {
      applyToBoth(entry);
      twin.apply(1, now, twins);
    }

    private Results applyToBoth(List<ByteString> entry) {
      Batch batch = Batch.newBuilder().setStamp(now).addAllCommands(entry).build();
      Results results = owner.apply(1, batch);
      assertThat(blank.apply(1, batch)).isEqualTo(results);
      return results;
    }

    private void compare(String sale) {
      for (Query.Kind kind : Query.Kind.values()) {
        if (kind != Query.Kind.UNRECOGNIZED) {
          var role = pick(List.of(Actor.Role.ADMIN, Actor.Role.VIEWER));
          var query = Query.newBuilder().setActor(actor(sale, "alice", role)).setSale(sale);
          query.setKind(kind).setLot(lotOf(sale)).setBidder(pick(BIDDERS)).setNames(true);
          query.setLimit(pick(List.of(2, 1000)));
          if (kind == Query.Kind.HOUSE_EVENTS && !cursors.isEmpty() && random.nextBoolean()) {
            query.setPosition(pick(cursors));
          }
          if (kind == Query.Kind.FILTERED_LOTS) {
            query.setSearch(pick(List.of("", "lot 1")));
            query
                .getFilterBuilder()
                .addAttributes(pick(MATERIALS))
                .setByEstimate(random.nextInt(2));
          }
          Result answer = compare(query.build());
          filtered += kind == Query.Kind.FILTERED_LOTS ? answer.getLots().getLotsCount() : 0;
          if (answer.hasFeed()) {
            cursors.add(answer.getFeed().getNext());
          }
        }
      }
      String lot = lotOf(sale);
      assertThat(packs.insist(() -> owner.view(sale, lot))).isEqualTo(twin.view(sale, lot));
      assertThat(blank.endOf(sale, lot)).isIn(0L, twin.endOf(sale, lot));
    }

    /** A replica that lacks packs gives the right answer or none. */
    private Result compare(Query query) {
      ByteString expected = twin.query(query.toByteString());
      assertThat(owner.query(query.toByteString())).isIn(expected, AuctionMachine.PACK_MISSING);
      assertThat(parse(packs.insist(() -> owner.query(query.toByteString()))))
          .isEqualTo(parse(expected));
      ByteString without = blank.query(query.toByteString());
      assertThat(without).isIn(expected, AuctionMachine.PACK_MISSING);
      missed += without.equals(expected) ? 0 : 1;
      return parse(expected);
    }

    private static List<String> imagesIn(AuctionMachine machine) {
      List<String> images = new ArrayList<>();
      machine.listings().forEachImage((sale, image) -> images.add(sale + "/" + image));
      return images;
    }

    private String lotOf(String sale) {
      return "" + (1 + random.nextInt(lots.getOrDefault(sale, 1)));
    }

    private Command.Builder staff(String sale) {
      var actor = actor(sale, "alice", Actor.Role.ADMIN);
      return Command.newBuilder().setActor(actor).setSale(sale).setKey("k" + ++keys);
    }

    private Command.Builder bidder(String sale, String id) {
      return staff(sale).setActor(actor(sale, id, Actor.Role.BIDDER));
    }

    private static Actor actor(String sale, String subject, Actor.Role role) {
      return Saleroom.actor(subject, role).toBuilder().setHouse(houseOf(sale)).build();
    }

    private static String houseOf(String sale) {
      return sale.startsWith("n") ? "north" : "south";
    }

    private <T> T pick(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}
