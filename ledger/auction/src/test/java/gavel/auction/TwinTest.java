package gavel.auction;

import static gavel.auction.Saleroom.ADMIN;
import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.BookLine;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.LowerMaximum;
import gavel.protocol.auction.LowerReserve;
import gavel.protocol.auction.MyBid;
import gavel.protocol.auction.Pause;
import gavel.protocol.auction.PutBidders;
import gavel.protocol.auction.PutConditions;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Register;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Resume;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.WatchLot;
import gavel.protocol.auction.Withdraw;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.EdgeCasesMode;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Random evenings of three sales, with pauses and faults, must go exactly as the twin's do. */
class TwinTest {
  private static final int EVENINGS_PER_TRY = Integer.getInteger("gavel.auction.evenings", 1);
  private static final List<String> BIDDERS = List.of("A", "B", "C");

  @Property(tries = 400, edgeCases = EdgeCasesMode.NONE, shrinking = ShrinkingMode.OFF)
  void theMachineAgreesWithItsTwin(@ForAll Random random) {
    for (int i = 0; i < EVENINGS_PER_TRY; i++) {
      new Evening(random).run();
    }
  }

  private static final class Evening {
    private record Answered(ByteString command, ByteString result) {}

    private final Random random;
    private final Replicas replicas;
    private final Saleroom room;
    private final Map<String, Twin> sales = new TreeMap<>();
    private final Map<String, SaleTerms.Builder> termsOf = new TreeMap<>();
    private final Map<String, LotSpec> specs = new TreeMap<>();
    private final List<Answered> answered = new ArrayList<>();
    private final List<ByteString> entry = new ArrayList<>();
    private final Map<Integer, String> expected = new TreeMap<>();
    private long stamp;
    private long lastGapEnd;
    private long lastGapLength;
    private long settlements;

    Evening(Random random) {
      this.random = random;
      replicas = new Replicas(random);
      room = replicas.room;
      stamp = room.now;
      for (String sale : List.of("s1", "s2", "s3")) {
        long step = pick(0L, 7L);
        long softClose = pick(0L, 3_000L, 120_000L);
        long limit = pick(400L, 100_000L);
        var terms = terms().setCurrency("JPY").setSoftCloseMs(softClose).setDefaultLimit(limit);
        if (step > 0) {
          terms.addIncrements(SaleTerms.Increment.newBuilder().setStep(step));
        }
        terms.setBiddingOpensAt(pick(0L, room.now + 6_000));
        accepted(replicas.send(room.staff().setSale(sale).setPutSale(terms)));
        sales.put(sale, new Twin(step, softClose, limit));
        sale(sale).opensAt = terms.getBiddingOpensAt();
        termsOf.put(sale, terms);
      }
    }

    void run() {
      for (int step = 0; step < 300; step++) {
        switch (random.nextInt(19)) {
          case 0 -> failOver(pick(0, 300, 700, 1_999, 2_000, 9_000, 400_000));
          case 1 -> closeSome();
          case 2 -> closeAll();
          case 3 -> retry();
          case 4 -> compare(pick("s1", "s2", "s3"));
          case 5 -> strike(pick("s1", "s2", "s3"));
          case 6, 7 -> adjust(pick("s1", "s2", "s3"));
          default -> commands();
        }
      }
      sales.keySet().forEach(this::compare);
      replicas.assertSameBytes();
    }

    private void commands() {
      advance(random.nextInt(40) == 0 ? 5_000 : pick(0, 1, 100, 500, 1_000), false);
      for (int n = random.nextInt(5); n > 0; n--) {
        String sale = pick("s1", "s2", "s3");
        command(sale(sale), room.staff().setSale(sale));
      }
      flush();
    }

    private void command(Twin twin, Command.Builder command) {
      int choice = random.nextInt(46);
      String id = recentLot(twin);
      Twin.Item lot = twin.lots.get(id);
      if (lot == null || choice < 4) {
        id = "" + (catalogued(twin) + 1);
        long end =
            Math.max(room.now, twin.opensAt)
                + pick(1, 1_000, 2_000, 4_000, 10_000, 30_000, 200_000);
        var spec = lot(id).setOpening(pick(10L, 33L)).setReserve(pick(0L, 0L, 72L, 150L));
        spec.setEndsAt(end).setConsignor(pick("", "", "", "", "A", "V1"));
        twin.add(id, spec.getOpening(), spec.getReserve(), end, spec.getConsignor());
        spec.setQuantity(pick(0, 0, 3)).setClosingGroup(pick("", "", "pair", "set"));
        Objects.requireNonNull(twin.lots.get(id)).group = spec.getClosingGroup();
        Objects.requireNonNull(twin.lots.get(id)).pieces = Math.max(1, spec.getQuantity());
        specs.put(command.getSale() + "/" + id, spec.build());
        command.setPutLot(spec);
      } else if (choice == 4) {
        twin.pause(room.now);
        command.setPause(Pause.getDefaultInstance());
      } else if (choice < 9) {
        twin.resume(room.now);
        command.setResume(Resume.getDefaultInstance());
      } else if (choice == 9) {
        twin.withdraw(lot, room.now);
        command.setWithdraw(Withdraw.newBuilder().setLot(id));
      } else if (choice == 10) {
        long reserve = random.nextInt(160);
        twin.lowerReserve(lot, reserve, room.now);
        command.setLowerReserve(LowerReserve.newBuilder().setLot(id).setReserve(reserve));
      } else if (choice == 11) {
        twin.defaultLimit = pick(90L, 400L, 100_000L);
        var terms = Objects.requireNonNull(termsOf.get(command.getSale()));
        command.setPutSale(terms.setDefaultLimit(twin.defaultLimit));
      } else if (choice == 12) {
        var spec = Objects.requireNonNull(specs.get(command.getSale() + "/" + id)).toBuilder();
        spec.setReserve(lot.reserve);
        command.setPutLot(
            spec.setConsignor(pick("", "A", "B", "V1")).setClosingGroup(pick("", "pair")));
        lot.group = twin.isOver(lot, room.now) ? lot.group : spec.getClosingGroup();
        lot.consignor = twin.isOver(lot, room.now) ? lot.consignor : spec.getConsignor();
      } else if (choice == 42) {
        twin.conditions = random.nextInt(3) == 0 ? ++twin.lastConditions : 0;
        String text = twin.conditions == 0 ? "" : "Version " + twin.conditions;
        command.setPutConditions(PutConditions.newBuilder().setText(text));
      } else if (choice > 42) {
        String bidder = pick("A", "B", "C");
        int version = Math.max(0, twin.lastConditions - pick(0, 0, 0, 1));
        if (version != 0 && version == twin.conditions) {
          twin.person(bidder).accepted = version;
        }
        command
            .setActor(room.bidder(bidder).getActor())
            .setRegister(Register.newBuilder().setAcceptsConditions(version));
      } else if (choice > 38) {
        String bidder = pick("A", "B");
        String number = lot.number.isEmpty() ? id : lot.number;
        boolean watching = random.nextBoolean();
        twin.person(bidder).watching.remove(number);
        twin.person(bidder).watching.addAll(watching ? List.of(number) : List.of());
        command
            .setActor(room.bidder(bidder).getActor())
            .setWatch(WatchLot.newBuilder().setLot(id).setWatching(watching));
      } else if (choice == 38) {
        String key = command.getSale() + "/" + id;
        var spec = Objects.requireNonNull(specs.get(key)).toBuilder();
        spec.setConsignor(lot.consignor).setClosingGroup(lot.group).setReserve(lot.reserve);
        if (twin.recount(lot, Math.max(1, spec.setQuantity(pick(0, 2)).getQuantity()), room.now)) {
          specs.put(key, spec.build());
        }
        command.setPutLot(spec);
      } else if (choice < 15) {
        command.setPutBidder(decide(twin, pick("A", "B", "C")));
      } else if (choice == 15) {
        var list = PutBidders.newBuilder();
        BIDDERS.forEach(bidder -> list.addBidders(decide(twin, bidder)));
        command.setPutBidders(list);
      } else if (choice < 18) {
        long amount = pick(lot.price, twin.next(lot.price), (long) random.nextInt(300));
        twin.lowerMaximum(lot, amount, room.now);
        command.setLowerMaximum(LowerMaximum.newBuilder().setLot(id).setAmount(amount));
      } else {
        String bidder = BIDDERS.get(random.nextInt(BIDDERS.size()));
        long amount =
            pick(twin.ask(lot), lot.maximum + 1, twin.next(random.nextInt(300)), 33L, 150L);
        BidKind kind = pick(BidKind.EXACT, BidKind.MAX);
        boolean byStaff = random.nextInt(4) == 0 && isRegistered(command.getSale(), bidder);
        expected.put(
            entry.size(), twin.bid(lot, bidder, amount, kind == BidKind.EXACT, byStaff, room.now));
        if (byStaff) {
          command.setClientBid(
              ClientBid.newBuilder().setLot(id).setBidder(bidder).setAmount(amount).setKind(kind));
        } else {
          command.mergeFrom(room.bid(bidder, id, amount, kind).clearSale().build());
        }
      }
      entry.add(command.build().toByteString());
    }

    /** The last offering of one of the latest lots, which may not exist. */
    private String recentLot(Twin twin) {
      String id = "" + (catalogued(twin) - random.nextInt(5));
      while (twin.lots.containsKey(id + "-R")) {
        id += "-R";
      }
      return id;
    }

    private static long catalogued(Twin twin) {
      return twin.lots.values().stream().filter(lot -> lot.reofferOf.isEmpty()).count();
    }

    /** Offers a lot again with all of its bids, or all but one. */
    private void strike(String sale) {
      String id = recentLot(sale(sale));
      if (!sale(sale).lots.containsKey(id)) {
        return;
      }
      var bids = room.ask(query(Query.Kind.BIDS).setSale(sale).setLot(id)).getHistory();
      int struck = random.nextInt(bids.getEventsCount() + 1);
      var reoffer = Reoffer.newBuilder().setLot(id).setCarryBids(true);
      if (struck < bids.getEventsCount()) {
        reoffer.addStrike(bids.getEventsList().reversed().get(struck).getSequence());
      }
      sale(sale).carry(id, struck, room.now);
      entry.add(room.staff().setSale(sale).setReoffer(reoffer).build().toByteString());
      flush();
      LotSpec spec = parse(answered.getLast().result()).getLot().getSpec();
      specs.put(sale + "/" + spec.getLot(), spec);
    }

    /** Cancels a sale, or gives a lot to someone who has registered. */
    private void adjust(String sale) {
      String id = recentLot(sale(sale));
      Twin.Item lot = sale(sale).lots.get(id);
      String buyer = pick("", "", "A", "B");
      if (lot == null || (!buyer.isEmpty() && !isRegistered(sale, buyer))) {
        return;
      }
      long hammer = buyer.isEmpty() ? 0 : 1 + random.nextInt(200);
      var adjust =
          Adjust.newBuilder()
              .setLot(id)
              .setBidder(buyer)
              .setHammer(hammer)
              .setCancel(buyer.isEmpty());
      entry.add(room.staff().setSale(sale).setAdjust(adjust).build().toByteString());
      flush();
      assertThat(parse(answered.getLast().result()).hasSettlement())
          .isEqualTo(sale(sale).adjust(lot, buyer, hammer));
    }

    private boolean isRegistered(String sale, String bidder) {
      return room.ask(query(Query.Kind.REGISTRATION).setSale(sale).setBidder(bidder))
          .hasRegistration();
    }

    /** Something that staff decide about a bidder. Most of it lets them bid. */
    private BidderSpec.Builder decide(Twin twin, String bidder) {
      Twin.Person person = twin.person(bidder);
      var spec = BidderSpec.newBuilder().setBidder(bidder);
      switch (random.nextInt(10)) {
        case 0, 1 -> {
          spec.setStatus(pick(RegistrationStatus.PENDING, RegistrationStatus.DECLINED));
          person.approved = false;
        }
        case 2, 3 -> person.limit = spec.setLimit(random.nextInt(400)).getLimit();
        case 4 -> person.consignor = spec.setConsignor(pick("", "V1")).getConsignor();
        default -> {
          spec.setStatus(RegistrationStatus.APPROVED).setClearLimit(true);
          person.approved = true;
          person.limit = null;
        }
      }
      return spec;
    }

    private void failOver(long gap) {
      boolean planned = random.nextInt(5) == 0;
      advance(gap, !planned);
      entry.add(OwnerCommands.takeOver(planned));
      flush();
    }

    /** Tells the twins of the time that passes before the next entry. */
    private void advance(long elapsed, boolean failover) {
      room.now += elapsed;
      boolean anyOpen = sales.values().stream().anyMatch(twin -> !twin.open().isEmpty());
      assertThat(room.machine.needsTicks()).isEqualTo(anyOpen);
      if (anyOpen && (failover || elapsed >= 2_000)) {
        boolean runsOn = stamp - lastGapEnd < 2_000;
        lastGapLength = runsOn ? lastGapLength + elapsed : elapsed;
        lastGapEnd = room.now;
        sales
            .values()
            .forEach(twin -> twin.gap(stamp, room.now, elapsed == 0 ? 0 : lastGapLength, runsOn));
      }
    }

    /** One batch, which may close only lots that the twin says are due. */
    private void closeSome() {
      long cutoff = stamp;
      advance(pick(0, 0, 500, 3_000), false);
      entry.add(OwnerCommands.closeDue(1 + random.nextInt(3)));
      flush();
      for (Settlement settlement : room.machine.pendingSettlements(settlements, 1_000)) {
        if (!settlement.getAdjusts().isEmpty()) {
          settlements++;
          continue;
        }
        Twin twin = sale(settlement.getSale());
        Twin.Item lot = Objects.requireNonNull(twin.lots.get(settlement.getLot()));
        if (lot.status != LotStatus.WITHDRAWN && lot.status != LotStatus.VOID) {
          assertThat(twin.isDue(lot, cutoff)).isTrue();
          twin.close(lot);
        }
        boolean sold = lot.status == LotStatus.SOLD;
        assertThat(settlement.getOutcome()).isEqualTo(lot.status);
        assertThat(settlement.getBuyer()).isEqualTo(sold ? lot.leader : "");
        assertThat(settlement.getHammer()).isEqualTo(sold ? lot.price * lot.pieces : 0);
        settlements++;
      }
    }

    /** Once the machine says that nothing is due, nothing may be. */
    private void closeAll() {
      for (int batch = 0; room.machine.nextDeadline() <= stamp; batch++) {
        assertThat(batch).as("closing makes progress").isLessThan(300);
        closeSome();
      }
      for (Twin twin : sales.values()) {
        assertThat(twin.lots.values()).noneMatch(lot -> twin.isDue(lot, stamp));
      }
    }

    private void retry() {
      if (!answered.isEmpty()) {
        Answered old = answered.get(random.nextInt(answered.size()));
        assertThat(replicas.apply(List.of(old.command()))).containsExactly(old.result());
      }
    }

    private void flush() {
      List<ByteString> results = replicas.apply(entry);
      expected.forEach((i, outcome) -> assertThat(outcome(results.get(i))).isEqualTo(outcome));
      for (int i = 0; i < entry.size(); i++) {
        if (!results.get(i).isEmpty()) {
          answered.add(new Answered(entry.get(i), results.get(i)));
        }
      }
      entry.clear();
      expected.clear();
      stamp = room.now;
    }

    private void compare(String sale) {
      Twin twin = sale(sale);
      twin.lots.forEach(
          (id, lot) -> {
            var query = query(Query.Kind.LOT).setSale(sale).setLot(id);
            assertThat(room.ask(query).getLot().getView())
                .isEqualTo(
                    LotView.newBuilder()
                        .setHouse(ADMIN.getHouse())
                        .setSale(sale)
                        .setLot(id)
                        .setTitle("Lot " + (lot.number.isEmpty() ? id : lot.number))
                        .setNumber(lot.number)
                        .setQuantity(lot.pieces == 1 ? 0 : lot.pieces)
                        .setReofferOf(lot.reofferOf)
                        .setReofferedAs(lot.reofferedAs)
                        .setBidsCarried(!lot.reofferedAs.isEmpty())
                        .setVersion(lot.version)
                        .setStatus(lot.status)
                        .setPrice(lot.price)
                        .setAsk(twin.ask(lot))
                        .setBids(lot.bids)
                        .setReserveMet(lot.price >= lot.reserve)
                        .setEndsAt(lot.end)
                        .setPausedAt(lot.status == LotStatus.OPEN ? twin.pausedAt : 0)
                        .setLeader(lot.leader)
                        .build());
          });
      var summary = room.ask(query(Query.Kind.SUMMARY).setSale(sale)).getSummary();
      assertThat(summary.getSale().getOpenLots()).isEqualTo(twin.open().size());
      assertThat(summary.getSold())
          .isEqualTo(twin.lots.values().stream().filter(it -> !it.buyer.isEmpty()).count());
      assertThat(summary.getTotals().getHammer())
          .isEqualTo(twin.lots.values().stream().mapToLong(it -> it.hammer).sum());
      assertThat(
              room.ask(query(Query.Kind.BOOK).setSale(sale)).getBook().getLinesList().stream()
                  .map(BookLine::getMaximum))
          .containsExactlyInAnyOrderElementsOf(
              twin.open().stream().filter(it -> it.price > 0).map(twin::allowed).toList());
      for (String bidder : BIDDERS) {
        var query = query(Query.Kind.REGISTRATION).setSale(sale).setBidder(bidder);
        assertThat(room.ask(query).getRegistration().getCommitted())
            .isEqualTo(twin.committed(bidder, null));
        var own = room.ask(query.setKind(Query.Kind.MY_BIDS)).getMyBids();
        own.getBidsList().forEach(mine -> compare(twin, mine));
        assertThat(own.getWatchingList())
            .containsExactlyInAnyOrderElementsOf(twin.person(bidder).watching);
        assertThat(room.ask(query.setKind(Query.Kind.WATCHLIST)).getLots().getLotsList())
            .hasSameSizeAs(own.getWatchingList())
            .noneMatch(lot -> lot.getView().getBidsCarried());
      }
    }

    /** A leader is shown how far their maximum will really go. */
    private static void compare(Twin twin, MyBid mine) {
      if (mine.getStanding() == MyBid.Standing.LEADING) {
        assertThat(mine.hasCut() ? mine.getCut().getMaximum() : mine.getAmount())
            .isEqualTo(
                twin.allowed(Objects.requireNonNull(twin.lots.get(mine.getView().getLot()))));
      }
    }

    private Twin sale(String id) {
      return Objects.requireNonNull(sales.get(id));
    }

    private static String outcome(ByteString bytes) {
      Result result = parse(bytes);
      if (result.hasRefusal()) {
        return code(result);
      }
      return result.getReceipt().getLeading() ? "leading" : "outbid";
    }

    @SafeVarargs
    private <T> T pick(T... choices) {
      return choices[random.nextInt(choices.length)];
    }
  }
}
