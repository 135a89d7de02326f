package gavel.auction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.state.Cache;
import gavel.auction.state.Records;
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
public final class Saleroom {
  public static final String SALE = "evening";
  public static final long SECOND = 1_000;
  public static final long MINUTE = 60 * SECOND;
  public static final Actor ADMIN = actor("alice", Actor.Role.ADMIN);

  public final Store store;
  public final AuctionMachine machine;
  public long now = at("19:00:00");
  private int keys;

  public Saleroom() {
    this(new MemoryStore(), AuctionMachine.Listener.NONE);
  }

  public Saleroom(Store store, AuctionMachine.Listener listener) {
    this(new AuctionMachine(store, listener), store);
    if (machine.format() < AuctionMachine.FORMAT) {
      machine.apply(1, machine.lastStamp(), List.of(OwnerCommands.upgrade()));
    }
  }

  /** A shard in whatever format its store has. */
  public Saleroom(Store store, Cache cache) {
    this(new AuctionMachine(store, AuctionMachine.Listener.NONE, cache), store);
  }

  private Saleroom(AuctionMachine machine, Store store) {
    this.store = store;
    this.machine = machine;
  }

  /** A shard that has yet to be upgraded from format 1. */
  public static Saleroom withFirstRules() {
    var store = new MemoryStore();
    return new Saleroom(new AuctionMachine(store, AuctionMachine.Listener.NONE), store);
  }

  /** A shard that has been upgraded only so far. */
  public static Saleroom inFormat(int format) {
    Saleroom room = withFirstRules();
    var step = Command.newBuilder().setOwner(OwnerCommand.newBuilder().setUpgrade(format));
    // Only format 4 was ever run without its last level.
    ByteString logged = format > 4 ? OwnerCommands.upgrade(format) : step.build().toByteString();
    room.machine.apply(1, 0, List.of(logged));
    return room;
  }

  /** A time of day on the day of the sale. */
  public static long at(String time) {
    return Instant.parse("2027-07-01T" + time + "Z").toEpochMilli();
  }

  public static long pounds(long pounds) {
    return pounds * 100;
  }

  public static Actor actor(String subject, Actor.Role role) {
    return Actor.newBuilder().setHouse("north").setSubject(subject).setRole(role).build();
  }

  /** A timed sale in pounds, on the ladder, that anyone may bid in. */
  public static SaleTerms.Builder terms() {
    return SaleTerms.newBuilder()
        .setTitle("Evening sale")
        .setCurrency("GBP")
        .setRegistration(SaleTerms.Admission.OPEN);
  }

  /** A lot that opens at 100 and ends at 20:00. */
  public static LotSpec.Builder lot(String id) {
    return LotSpec.newBuilder()
        .setLot(id)
        .setTitle("Lot " + id)
        .setOpening(pounds(100))
        .setEndsAt(at("20:00:00"));
  }

  public static Saleroom of(SaleTerms.Builder terms, LotSpec.Builder... lots) {
    return new Saleroom().open(terms, lots);
  }

  public static PutLots.Builder list(LotSpec.Builder... lots) {
    var list = PutLots.newBuilder();
    List.of(lots).forEach(list::addLots);
    return list;
  }

  /** The refusal's code, or "" if there is none. */
  public static String code(Result result) {
    return result.getRefusal().getCode();
  }

  public static Result accepted(Result result) {
    assertThat(result.getRefusal().getDetail()).isEmpty();
    return result;
  }

  public static Result parse(ByteString result) {
    return Records.parse(result.toByteArray(), Result.parser());
  }

  public Saleroom upgrade() {
    machine.apply(1, machine.lastStamp(), List.of(OwnerCommands.upgrade()));
    return this;
  }

  public Saleroom open(SaleTerms.Builder terms, LotSpec.Builder... lots) {
    accepted(send(staff().setPutSale(terms)));
    accepted(send(staff().setPutLots(list(lots))));
    return this;
  }

  public Command.Builder staff() {
    return Command.newBuilder().setActor(ADMIN).setSale(SALE).setKey("k" + ++keys);
  }

  public Command.Builder bidder(String id) {
    return staff().setActor(actor(id, Actor.Role.BIDDER));
  }

  public Command.Builder bid(String bidder, String lot, long minorUnits, BidKind kind) {
    return bidder(bidder).setBid(Bid.newBuilder().setLot(lot).setAmount(minorUnits).setKind(kind));
  }

  public Result max(String bidder, String lot, long pounds) {
    return send(bid(bidder, lot, pounds(pounds), BidKind.MAX));
  }

  public Result exact(String bidder, String lot, long pounds) {
    return send(bid(bidder, lot, pounds(pounds), BidKind.EXACT));
  }

  public Result put(BidderSpec.Builder bidder) {
    return send(staff().setPutBidder(bidder));
  }

  public Result pause() {
    return send(staff().setPause(Pause.getDefaultInstance()));
  }

  public Result resume() {
    return send(staff().setResume(Resume.getDefaultInstance()));
  }

  public Result send(Command.Builder command) {
    return parse(entry(command.build().toByteString()).getFirst());
  }

  /** Sends a command that has waited inside Gavel. */
  public Result sendReadAt(long readAt, Command.Builder command) {
    var entry = Batch.newBuilder().setStamp(now).addCommands(command.build().toByteString());
    return parse(machine.apply(1, entry.addWaitedMs((int) (now - readAt)).build()).getFirst());
  }

  public List<ByteString> entry(ByteString... commands) {
    return machine.apply(1, now, List.of(commands));
  }

  /** Lets time pass under a healthy owner, who ticks and closes what is due. */
  public void runUntil(long time) {
    tickUntil(time);
    closeDue();
  }

  /** Lets time pass under an owner who has yet to propose any close. */
  public void tickUntil(long time) {
    while (now < time) {
      now = Math.min(time, now + SECOND);
      entry();
    }
  }

  public void closeDue() {
    entry();
    for (int batch = 0; machine.nextDeadline() <= now; batch++) {
      assertThat(batch).as("closing makes progress").isLessThan(10_000);
      entry(OwnerCommands.closeDue(100));
    }
  }

  /** The owner dies, and another takes over after this long. */
  public void failOver(long gap) {
    now += gap;
    entry(OwnerCommands.takeOver(false));
  }

  public LotView view(String lot) {
    ByteString view = Objects.requireNonNull(machine.view(SALE, lot));
    return Records.parse(view.toByteArray(), LotView.parser());
  }

  public boolean mustWait(Settlement pending) {
    return machine.deliveryHolds().mustWait(pending);
  }

  public long end(String lot) {
    return view(lot).getEndsAt();
  }

  public static Query.Builder query(Query.Kind kind) {
    return Query.newBuilder().setActor(ADMIN).setSale(SALE).setKind(kind);
  }

  public Result ask(Query.Builder query) {
    return parse(machine.query(query.build().toByteString()));
  }

  public SettlementView settlement(String lot) {
    return accepted(ask(query(Query.Kind.SETTLEMENT).setLot(lot))).getSettlement();
  }

  public List<Event> history(String lot) {
    return ask(query(Query.Kind.HISTORY).setLot(lot)).getHistory().getEventsList();
  }
}
