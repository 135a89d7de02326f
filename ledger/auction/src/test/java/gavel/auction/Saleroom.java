package gavel.auction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.ports.MemoryStore;
import gavel.ports.Store;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Bid;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.OwnerCommand;
import gavel.protocol.auction.Pause;
import gavel.protocol.auction.PutLots;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Resume;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.SettlementView;
import gavel.protocol.disk.Batch;
import java.time.Instant;
import java.util.List;
import java.util.Objects;

/** Drives a machine as a shard's owner would, in the words of a sale. Amounts are whole pounds. */
final class Saleroom {
  static final String SALE = "evening";
  static final long SECOND = 1_000;
  static final long MINUTE = 60 * SECOND;
  static final Actor ADMIN = actor("alice", Actor.Role.ADMIN);

  final Store store;
  final AuctionMachine machine;
  long now = at("19:00:00");
  private int keys;

  Saleroom() {
    this(new MemoryStore(), AuctionMachine.Listener.NONE);
  }

  Saleroom(Store store, AuctionMachine.Listener listener) {
    this(new AuctionMachine(store, listener), store);
    if (machine.format() < AuctionMachine.FORMAT) {
      machine.apply(1, machine.lastStamp(), List.of(AuctionMachine.upgrade()));
    }
  }

  /** A shard in whatever format its store has. */
  Saleroom(Store store, Cache cache) {
    this(new AuctionMachine(store, AuctionMachine.Listener.NONE, cache), store);
  }

  private Saleroom(AuctionMachine machine, Store store) {
    this.store = store;
    this.machine = machine;
  }

  /** A shard that has yet to be upgraded from format 1. */
  static Saleroom withFirstRules() {
    var store = new MemoryStore();
    return new Saleroom(new AuctionMachine(store, AuctionMachine.Listener.NONE), store);
  }

  /** A shard that has been upgraded only so far. */
  static Saleroom inFormat(int format) {
    Saleroom room = withFirstRules();
    var step = Command.newBuilder().setOwner(OwnerCommand.newBuilder().setUpgrade(format));
    room.machine.apply(1, 0, List.of(step.build().toByteString()));
    return room;
  }

  /** A time of day on the day of the sale. */
  static long at(String time) {
    return Instant.parse("2027-07-01T" + time + "Z").toEpochMilli();
  }

  static long pounds(long pounds) {
    return pounds * 100;
  }

  static Actor actor(String subject, Actor.Role role) {
    return Actor.newBuilder().setHouse("north").setSubject(subject).setRole(role).build();
  }

  /** A timed sale in pounds, on the ladder, that anyone may bid in. */
  static SaleTerms.Builder terms() {
    return SaleTerms.newBuilder()
        .setTitle("Evening sale")
        .setCurrency("GBP")
        .setRegistration(SaleTerms.Admission.OPEN);
  }

  /** A lot that opens at 100 and ends at 20:00. */
  static LotSpec.Builder lot(String id) {
    return LotSpec.newBuilder()
        .setLot(id)
        .setTitle("Lot " + id)
        .setOpening(pounds(100))
        .setEndsAt(at("20:00:00"));
  }

  static Saleroom of(SaleTerms.Builder terms, LotSpec.Builder... lots) {
    return new Saleroom().open(terms, lots);
  }

  static PutLots.Builder list(LotSpec.Builder... lots) {
    var list = PutLots.newBuilder();
    List.of(lots).forEach(list::addLots);
    return list;
  }

  /** The refusal's code, or "" if there is none. */
  static String code(Result result) {
    return result.getRefusal().getCode();
  }

  static Result accepted(Result result) {
    assertThat(result.getRefusal().getDetail()).isEmpty();
    return result;
  }

  static Result parse(ByteString result) {
    return Records.parse(result.toByteArray(), Result.parser());
  }

  Saleroom upgrade() {
    machine.apply(1, machine.lastStamp(), List.of(AuctionMachine.upgrade()));
    return this;
  }

  Saleroom open(SaleTerms.Builder terms, LotSpec.Builder... lots) {
    accepted(send(staff().setPutSale(terms)));
    accepted(send(staff().setPutLots(list(lots))));
    return this;
  }

  Command.Builder staff() {
    return Command.newBuilder().setActor(ADMIN).setSale(SALE).setKey("k" + ++keys);
  }

  Command.Builder bidder(String id) {
    return staff().setActor(actor(id, Actor.Role.BIDDER));
  }

  Command.Builder bid(String bidder, String lot, long minorUnits, BidKind kind) {
    return bidder(bidder).setBid(Bid.newBuilder().setLot(lot).setAmount(minorUnits).setKind(kind));
  }

  Result max(String bidder, String lot, long pounds) {
    return send(bid(bidder, lot, pounds(pounds), BidKind.MAX));
  }

  Result exact(String bidder, String lot, long pounds) {
    return send(bid(bidder, lot, pounds(pounds), BidKind.EXACT));
  }

  Result put(BidderSpec.Builder bidder) {
    return send(staff().setPutBidder(bidder));
  }

  Result pause() {
    return send(staff().setPause(Pause.getDefaultInstance()));
  }

  Result resume() {
    return send(staff().setResume(Resume.getDefaultInstance()));
  }

  Result send(Command.Builder command) {
    return parse(entry(command.build().toByteString()).getFirst());
  }

  /** Sends a command that has waited inside Gavel. */
  Result sendReadAt(long readAt, Command.Builder command) {
    var entry = Batch.newBuilder().setStamp(now).addCommands(command.build().toByteString());
    return parse(machine.apply(1, entry.addWaitedMs((int) (now - readAt)).build()).getFirst());
  }

  List<ByteString> entry(ByteString... commands) {
    return machine.apply(1, now, List.of(commands));
  }

  /** Lets time pass under a healthy owner, who ticks and closes what is due. */
  void runUntil(long time) {
    tickUntil(time);
    closeDue();
  }

  /** Lets time pass under an owner who has yet to propose any close. */
  void tickUntil(long time) {
    while (now < time) {
      now = Math.min(time, now + SECOND);
      entry();
    }
  }

  void closeDue() {
    entry();
    for (int batch = 0; machine.nextDeadline() <= now; batch++) {
      assertThat(batch).as("closing makes progress").isLessThan(10_000);
      entry(AuctionMachine.closeDue(100));
    }
  }

  /** The owner dies, and another takes over after this long. */
  void failOver(long gap) {
    now += gap;
    entry(AuctionMachine.takeOver(false));
  }

  LotView view(String lot) {
    ByteString view = Objects.requireNonNull(machine.view(SALE, lot));
    return Records.parse(view.toByteArray(), LotView.parser());
  }

  boolean mustWait(Settlement pending) {
    return machine.clearance().mustWait(pending);
  }

  long end(String lot) {
    return view(lot).getEndsAt();
  }

  static Query.Builder query(Query.Kind kind) {
    return Query.newBuilder().setActor(ADMIN).setSale(SALE).setKind(kind);
  }

  Result ask(Query.Builder query) {
    return parse(machine.query(query.build().toByteString()));
  }

  SettlementView settlement(String lot) {
    return accepted(ask(query(Query.Kind.SETTLEMENT).setLot(lot))).getSettlement();
  }

  List<Event> history(String lot) {
    return ask(query(Query.Kind.HISTORY).setLot(lot)).getHistory().getEventsList();
  }
}
