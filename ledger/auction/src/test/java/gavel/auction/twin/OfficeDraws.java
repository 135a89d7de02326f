package gavel.auction.twin;

import static gavel.auction.Saleroom.query;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.Saleroom;
import gavel.protocol.auction.Announce;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.BookCalls;
import gavel.protocol.auction.Call;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.DeleteLot;
import gavel.protocol.auction.ImportStep;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.Pause;
import gavel.protocol.auction.PutBidders;
import gavel.protocol.auction.PutConditions;
import gavel.protocol.auction.PutLots;
import gavel.protocol.auction.PutRunningOrder;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Register;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.Release;
import gavel.protocol.auction.RenumberLot;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Resume;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.WatchLot;
import gavel.protocol.house.Profile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Draws a sale's terms, catalogue, bidders and aids. */
final class OfficeDraws {
  private final Draws draws;
  private final Evening evening;
  private final Twin sale;
  private final SaleTerms.Builder terms;
  private int catalogued;

  OfficeDraws(Draws draws, long increment) {
    this.draws = draws;
    evening = draws.evening;
    sale = draws.sale;
    sale.defaultLimit = evening.pick(400L, 100_000L);
    sale.opensAt = evening.pick(0L, 0L, sale.now + 6_000);
    terms =
        Saleroom.terms()
            .setCurrency("JPY")
            .setKind(sale.isTimed() ? SaleTerms.Kind.TIMED : SaleTerms.Kind.LIVE)
            .setSoftCloseMs(sale.softClose)
            .setFairWarningMs(TwinRostrum.FAIR_WARNING_MS)
            .setBiddingOpensAt(sale.opensAt);
    if (sale.kind == Twin.Kind.SEALED_BOOK) {
      terms.setSealedBook(true);
    }
    if (increment > 0) {
      terms.addIncrementsBuilder().setStep(increment);
    }
  }

  private void send(Command.Builder command) {
    evening.expect(sale, command, "");
  }

  private void putTerms() {
    send(draws.staff().setPutSale(sale.rates.in(terms).setDefaultLimit(sale.defaultLimit)));
  }

  /** A draft's lot is renumbered and deleted, which leaves no trace. */
  void publish(boolean inOldFormat) {
    terms.setVisibility(SaleTerms.Visibility.DRAFT);
    putTerms();
    var spec = Saleroom.lot("x").setEndsAt(sale.isTimed() ? sale.now + 60_000 : 0);
    send(draws.staff().setPutLot(spec));
    send(draws.staff().setRenumberLot(RenumberLot.newBuilder().setLot("x").setNewLot("y")));
    send(draws.staff().setDeleteLot(DeleteLot.newBuilder().setLot("y")));
    evening.flush();
    if (!inOldFormat) {
      deleteAnother();
    }
    terms.setVisibility(SaleTerms.Visibility.UNLISTED);
    putTerms();
    for (String id : List.of("A", "B", "D")) {
      sale.person(id).registered = true;
      send(draws.staff().setPutBidder(BidderSpec.newBuilder().setBidder(id)));
    }
    IntStream.range(0, 3).forEach(_ -> catalogue());
    evening.tick();
  }

  private void deleteAnother() {
    var draft = new Twin("draft-" + sale.id, sale.kind, 0, 0, sale.rates);
    Saleroom room = evening.room;
    evening.sendOnce(draft, room.staff().setPutSale(terms));
    evening.sendOnce(draft, room.staff().setDeleteSale(true));
  }

  void admitPlatformsPaddle() {
    sale.person(Draws.RELAYED).registered = true;
    send(draws.staff().setPutBidder(BidderSpec.newBuilder().setBidder(Draws.RELAYED)));
    evening.flush();
  }

  /** No bid or close shares its millisecond, so each is plainly before or after. */
  void saveTerms() {
    evening.tick();
    Random random = evening.random;
    sale.defaultLimit = evening.pick(90L, 400L, 400L, 100_000L, 100_000L);
    sale.rates =
        new Rates(
            evening.pick(15, 20, 25),
            true,
            random.nextInt(20),
            random.nextInt(20),
            sale.rates.listsExport() || draws.chance(3));
    putTerms();
    evening.tick();
  }

  void catalogue() {
    boolean inSteps = draws.chance(4);
    if (inSteps) {
      evening.flush();
    }
    String id = "" + ++catalogued;
    TwinLot lot = sale.add(id, id);
    lot.opening = evening.pick(10L, 33L);
    lot.reserve = evening.pick(0L, 0L, 72L, 150L);
    lot.consignor = evening.pick("", "", "", "", "", "", "A", "V1");
    lot.pieces = evening.pick(1, 1, 1, 3);
    lot.royalty = sale.rates.itemised() && draws.chance(2);
    if (sale.isTimed()) {
      lot.end =
          Math.max(sale.now, sale.opensAt)
              + evening.pick(2, 1_000, 2_000, 4_000, 10_000, 30_000, 30_000, 200_000);
      lot.group = evening.pick("", "", "pair", "set");
    }
    var list = Saleroom.list(spec(lot));
    if (inSteps) {
      importInSteps(list);
    } else {
      send(draws.chance(2) ? draws.staff().setPutLots(list) : draws.staff().setPutLot(spec(lot)));
    }
  }

  private void importInSteps(PutLots.Builder list) {
    Command.Builder command = draws.staff();
    Result result = Result.getDefaultInstance();
    for (int sent = 0; !result.hasImported(); sent++) {
      assertThat(sent).as("an import makes progress").isLessThan(10);
      int number = result.getProgress().getNext();
      var step =
          ImportStep.newBuilder()
              .setDigest(ByteString.copyFromUtf8(command.getKey()))
              .setRows(1)
              .setNumber(number);
      result =
          evening.sendOnce(
              sale, command.setImportStep(step.setLots(number == 1 ? list : PutLots.newBuilder())));
    }
    evening.closeAll(() -> 0);
  }

  private static LotSpec.Builder spec(TwinLot lot) {
    return LotSpec.newBuilder()
        .setLot(lot.id)
        .setTitle("Lot " + lot.goods)
        .setOpening(lot.opening)
        .setReserve(lot.reserve)
        .setEndsAt(lot.end)
        .setConsignor(lot.consignor)
        .setQuantity(lot.pieces == 1 ? 0 : lot.pieces)
        .setClosingGroup(lot.group)
        .addAllCharges(lot.royalty ? List.of("royalty") : List.of());
  }

  /** Names another seller, or recounts the pieces. */
  void edit() {
    TwinLot lot = draws.lot();
    var spec = draws.ask(query(Query.Kind.LOT).setLot(lot.id)).getLot().getSpec().toBuilder();
    int pieces = draws.chance(2) ? lot.pieces : evening.pick(1, 2);
    spec.setConsignor(evening.pick("", "", "A", "B", "V1")).setQuantity(pieces == 1 ? 0 : pieces);
    spec.setClosingGroup(sale.isTimed() ? evening.pick("", "pair") : "");
    boolean same =
        pieces == lot.pieces
            && spec.getConsignor().equals(lot.consignor)
            && spec.getClosingGroup().equals(lot.group);
    boolean allowed =
        same
            || (!sale.clock.isOver(lot)
                && (pieces == lot.pieces || (lot.price == 0 && lot.held.isEmpty())));
    if (allowed) {
      lot.version += pieces == lot.pieces ? 0 : 1;
      lot.pieces = pieces;
      lot.consignor = spec.getConsignor();
      lot.group = spec.getClosingGroup();
    }
    evening.expect(sale, draws.staff().setPutLot(spec), allowed);
  }

  void pause() {
    sale.clock.pause();
    send(draws.staff().setPause(Pause.getDefaultInstance()));
  }

  void resume() {
    sale.clock.resume();
    send(draws.staff().setResume(Resume.getDefaultInstance()));
  }

  void decide() {
    if (draws.chance(4)) {
      var list = PutBidders.newBuilder();
      List.of("A", "B", "C").forEach(id -> list.addBidders(decide(id)));
      send(draws.staff().setPutBidders(list));
    } else {
      send(draws.staff().setPutBidder(decide(evening.oneOf(Draws.BIDDERS))));
    }
  }

  /** Something that staff decide about a bidder. Most of it lets them bid. */
  private BidderSpec.Builder decide(String bidder) {
    Twin.Person person = sale.person(bidder);
    person.registered = true;
    var spec = BidderSpec.newBuilder().setBidder(bidder);
    switch (evening.random.nextInt(12)) {
      case 0 -> {
        spec.setStatus(evening.pick(RegistrationStatus.PENDING, RegistrationStatus.DECLINED));
        person.approved = false;
      }
      case 1, 2, 3 ->
          person.limit =
              spec.setLimit(
                      sale.committed(bidder, null) / evening.pick(1, 1, 2)
                          + 20L * evening.random.nextInt(15))
                  .getLimit();
      case 4 -> person.consignor = spec.setConsignor(evening.pick("", "", "V1")).getConsignor();
      case 5, 6, 7 ->
          person.buyerClass =
              spec.setBuyerClass(
                      evening.pick("", "trade", sale.rates.listsExport() ? "export" : ""))
                  .getBuyerClass();
      default -> {
        spec.setStatus(RegistrationStatus.APPROVED).setClearLimit(true);
        person.approved = true;
        person.limit = null;
      }
    }
    return spec;
  }

  void conditions() {
    sale.conditions = draws.chance(4) ? ++sale.lastConditions : 0;
    String text = sale.conditions == 0 ? "" : "Version " + sale.conditions;
    send(draws.staff().setPutConditions(PutConditions.newBuilder().setText(text)));
  }

  void register() {
    String bidder = evening.pick("A", "B", "C", "D");
    int version = Math.max(0, sale.lastConditions - evening.pick(0, 0, 0, 1));
    boolean allowed = version == 0 || version == sale.conditions;
    if (allowed) {
      sale.person(bidder).registered = true;
      sale.person(bidder).accepted = Math.max(version, sale.person(bidder).accepted);
    }
    evening.expect(
        sale,
        evening
            .room
            .bidder(bidder)
            .setRegister(Register.newBuilder().setAcceptsConditions(version)),
        allowed);
  }

  void watch() {
    String bidder = evening.pick("A", "B");
    TwinLot lot = draws.lot();
    boolean watching = draws.chance(2);

    sale.person(bidder).watching.remove(lot.goods);
    sale.person(bidder).watching.addAll(watching ? List.of(lot.goods) : List.of());
    send(
        evening
            .room
            .bidder(bidder)
            .setWatch(WatchLot.newBuilder().setLot(lot.id).setWatching(watching)));
  }

  void call() {
    TwinLot lot = draws.lot();
    String bidder = draws.registered();
    var call = Call.newBuilder().setLot(lot.id).setBidder(bidder);
    if (draws.chance(3)) {
      evening.expect(
          sale, draws.staff().setCancelCall(call), lot.calls.remove(bidder) ? "" : "no_call");
    } else if (draws.chance(4)) {
      // Files have tests of their own, for what they make of rows that came before.
      evening.expect(
          sale,
          draws.staff().setBookCalls(BookCalls.getDefaultInstance()),
          sale.isTimed() ? "not_live" : "");
    } else {
      String refusal = objectionToACall(lot, bidder);
      if (refusal.isEmpty() && !lot.calls.contains(bidder)) {
        lot.calls.add(bidder);
      }
      evening.expect(sale, draws.staff().setBookCall(call), refusal);
    }
  }

  private String objectionToACall(TwinLot lot, String bidder) {
    if (sale.isTimed()) {
      return "not_live";
    }
    return lot.isClosed()
        ? "closed"
        : sale.objection(lot, bidder, lot.isLedBy(bidder) ? lot.maximum : 0);
  }

  void reorder() {
    List<String> lots = new ArrayList<>(sale.unclosed().stream().map(lot -> lot.id).toList());
    Collections.shuffle(lots, evening.random);
    List<String> order = lots.subList(0, evening.random.nextInt(lots.size() + 1));
    sale.runningOrder = sale.isTimed() ? List.of() : order;
    evening.expect(
        sale,
        draws.staff().setPutRunningOrder(PutRunningOrder.newBuilder().addAllLots(order)),
        !sale.isTimed());
  }

  void announce() {
    // One that comes with a pause ends with it.
    resume();
    String text = "!".repeat(evening.random.nextInt(3));
    int to = evening.random.nextInt(3);
    sale.roomMessage = to != 0 ? text : sale.roomMessage;
    sale.biddersMessage = to != 1 ? text : sale.biddersMessage;
    send(
        draws
            .staff()
            .setAnnounce(
                Announce.newBuilder().setText(text).setToRoom(to != 0).setToBidders(to != 1)));
  }

  /** Commands that must leave the bidding as it is. */
  void aside() {
    Command.Builder asBidder = evening.room.bidder("A");
    switch (evening.random.nextInt(4)) {
      case 0 -> send(draws.staff().setMakeLink("link"));
      case 1 -> send(asBidder.setUseLink("device").setLinkEpoch(1));
      case 2 ->
          evening.sendOnce(sale, asBidder.setSaveProfile(Profile.newBuilder().setName("Ada")));
      default ->
          evening.expect(sale, draws.staff().setRelease(Release.getDefaultInstance()), "not_held");
    }
  }
}
