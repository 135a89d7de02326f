package gavel.auction.bidding;

import gavel.auction.bidders.Consent;
import gavel.auction.bidders.EitherOrs;
import gavel.auction.bidders.Eligibility;
import gavel.auction.bidders.Registry;
import gavel.auction.catalogue.FileGate;
import gavel.auction.catalogue.Respellings;
import gavel.auction.state.Answer;
import gavel.auction.state.Answer.Decided;
import gavel.auction.state.Bidder;
import gavel.auction.state.Code;
import gavel.auction.state.History;
import gavel.auction.state.Lot;
import gavel.auction.state.Platforms;
import gavel.auction.state.Problems;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.auction.state.Wait;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.AmountBasis;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.ClientBids;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.OnEdits;
import gavel.protocol.auction.OtherPlatform;
import gavel.protocol.auction.PlacedBids;
import gavel.protocol.auction.Receipt;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Bids that staff enter for their clients, or that another platform relays. Each is an ordinary
 * bid, but its key is the clerk's, so it uses none of the client's keys and none of the path that
 * {@link OnlineBids} take.
 */
public final class OnCommission {
  private final WorkingSet workingSet;
  private final Bidding bidding;
  private final Registry registry;
  private final WaitingBids waitingBids;
  private final Eligibility eligibility;

  public OnCommission(
      WorkingSet workingSet, Bidding bidding, Registry registry, WaitingBids waitingBids) {
    this.waitingBids = waitingBids;
    this.workingSet = workingSet;
    this.bidding = bidding;
    this.registry = registry;
    eligibility = new Eligibility(workingSet);
  }

  public Answer one(Sale sale, Command command, long readAt) {
    String id = command.getClientBid().getLot();
    Lot lot = workingSet.findLot(sale, id);
    return new Decided(lot == null ? Code.noSuchLot(id) : one(sale, lot, command, readAt));
  }

  private Result one(Sale sale, Lot lot, Command command, long readAt) {
    ClientBid bid = command.getClientBid();
    var problems = new Problems();
    checkForm(bid, problems);
    if (problems.any()) {
      return problems.refusal();
    }
    String platform = command.getActor().getPlatform();
    Result forbidden = platform.isEmpty() ? null : checkPlatforms(sale, platform, bid);
    if (forbidden != null) {
      return forbidden;
    }
    Bidder client = client(sale, bid);
    if (client == null && platform.isEmpty()) {
      return Code.noSuchBidder();
    }
    Event.Builder event = event(sale, bid, client, command);
    var refusal = client == null ? null : join(sale, lot, client, bid, false);
    if (refusal != null) {
      return Code.result(refusal);
    }
    refusal =
        place(
            sale, lot, client, event, Consent.ofClient(command, readAt, workingSet.shard), readAt);
    if (refusal != null) {
      return Code.result(
          refusal
              .setSale(sale.id)
              .setLot(lot.id())
              .setKey(command.getKey())
              .setAmount(bid.getAmount())
              .setKind(bid.getKind())
              .setAt(event.getAt())
              .setVersion(event.getVersion())
              .setAsk(lot.ask(sale))
              .setEndsAt(event.getEndsAt()));
    }
    long bidder = client == null ? 0 : client.state.getNumber();
    var receipt =
        Receipt.newBuilder()
            .setReceipt(sale.id + "-" + bidder + "-" + nextSerial(sale, !platform.isEmpty()))
            .setSale(sale.id)
            .setLot(lot.id())
            .setKey(command.getKey())
            .setAmount(bid.getAmount())
            .setKind(bid.getKind())
            .setLeading(event.getLeading())
            .setPrice(Outcome.priceOf(event))
            .setVersion(event.getVersion())
            .setEndsAt(event.getEndsAt())
            .setAt(event.getAt());
    return Result.newBuilder().setReceipt(receipt).build();
  }

  /** Platforms' receipts are numbered apart, or they could count the house's commissions. */
  private String nextSerial(Sale sale, boolean relayed) {
    var state = sale.state;
    if (relayed && workingSet.shard.features().keepsStandings()) {
      state.setPlatformReceipts(workingSet.shard.next(state.getPlatformReceipts()));
      return "p" + state.getPlatformReceipts();
    }
    state.setClientReceipts(workingSet.shard.next(state.getClientReceipts()));
    return "c" + state.getClientReceipts();
  }

  /** A platform bids only with its own paddles. One that it leaves out is named at the hammer. */
  private static @Nullable Result checkPlatforms(Sale sale, String code, ClientBid bid) {
    OtherPlatform platform = Platforms.named(sale.terms(), code);
    if (platform == null) {
      return Platforms.unknown(code);
    }
    if (!bid.getBidder().isEmpty() || bid.getPlusOne() || !bid.getEitherOr().isEmpty()) {
      return Code.FORBIDDEN.result("a platform's bid has only an amount, a kind and a paddle");
    }
    if (bid.getPaddle() == 0) {
      return sale.isTimed() || bid.getKind() == BidKind.MAX
          ? Code.INVALID.result("a maximum, or a bid in a timed sale, needs a paddle")
          : null;
    }
    return platform.equals(Platforms.ofPaddle(sale.terms(), bid.getPaddle()))
        ? null
        : Code.FORBIDDEN.result("this key is for " + Platforms.withRange(platform));
  }

  /** The lot joins its group even if the bid is then refused, as one that is imported again is. */
  private Refusal.@Nullable Builder join(
      Sale sale, Lot lot, Bidder client, ClientBid bid, boolean dryRun) {
    if (bid.getEitherOr().isEmpty()) {
      return null;
    }
    if (!dryRun) {
      registry.admitIfOpen(sale, client);
    }
    return new EitherOrs(workingSet).join(sale, lot, client, bid, dryRun);
  }

  public Answer list(Sale sale, Command command, long readAt) {
    ClientBids given = command.getClientBids();
    if (given.getBidsCount() > SizeLimits.MAX_CLIENT_BIDS) {
      return new Decided(
          Code.TOO_LARGE.result("a list may have " + SizeLimits.MAX_CLIENT_BIDS + " bids"));
    }
    List<ClientBid> rows = new Respellings(workingSet).asStored(sale, given);
    var gate = new FileGate(workingSet, sale, command);
    Problems problems =
        check(sale, command, gate, given.toBuilder().clearBids().addAllBids(rows).build());
    if (problems.any()) {
      return new Decided(problems.refusal());
    }
    int part = given.getFirstPart() > 0 ? Math.min(given.getFirstPart(), rows.size()) : rows.size();
    ClientBids list = given.toBuilder().clearBids().addAllBids(rows.subList(0, part)).build();
    if (workingSet.shard.features().boundsWork()
        && workingSet.groups.extendTooMuch(sale, rows.stream().map(ClientBid::getLot).toList())) {
      return new Decided(
          Code.TOO_LARGE.result(
              "these bids would extend too many linked lots at once; send them in shorter lists"));
    }
    var placed = PlacedBids.newBuilder().setDryRun(list.getDryRun()).setReading(list.getReading());
    var lowerings = new OlderLowerings(workingSet, sale);
    if (workingSet.shard.features().weighsCells() && !readHistories(sale, list, lowerings)) {
      return Wait.IMPORT;
    }
    if (!list.getDryRun()) {
      gate.keepCells();
    }
    for (ClientBid bid : list.getBidsList()) {
      Lot lot = lotOfRow(sale, workingSet.lot(sale, bid.getLot()));
      Bidder client = Objects.requireNonNull(client(sale, bid));
      var refusal = refuseOldGroup(sale, lot, client, bid, list.getOnEdits(), lowerings);
      if (refusal == null) {
        refusal = join(sale, lot, client, bid, list.getDryRun());
      }
      if (refusal == null) {
        refusal =
            row(sale, lot, client, event(sale, bid, client, command), list, lowerings, readAt);
      }
      if (refusal == null) {
        placed.setAccepted(placed.getAccepted() + 1);
      } else {
        placed
            .addRefusedBuilder()
            .setRow(bid.getRow())
            .setLot(lot.id())
            .setBidder(client.id)
            .setAmount(bid.getAmount())
            .setCode(refusal.getCode())
            .setDetail(refusal.getDetail());
      }
      // A client whom this row has outbid comes before the next row.
      if (!list.getDryRun() && workingSet.shard.features().keepsStandings()) {
        waitingBids.place(sale);
      }
    }
    return new Decided(Result.newBuilder().setPlaced(placed).build());
  }

  /** An old row must not put its lot back in a group. */
  private Refusal.@Nullable Builder refuseOldGroup(
      Sale sale, Lot lot, Bidder client, ClientBid bid, OnEdits told, OlderLowerings lowerings) {
    if (bid.getEitherOr().isEmpty() || !workingSet.shard.features().gatesFiles()) {
      return null;
    }
    var cells = new BidCells(workingSet, sale, lot, client, lowerings, told);
    var refusal = cells.refuseOld(bid.getAmount());
    return refusal == null ? cells.refuseEndedGroup(bid.getEitherOr()) : refusal;
  }

  /** If this is too much for one entry, the list's sender repeats it, and the reading goes on. */
  private boolean readHistories(Sale sale, ClientBids list, OlderLowerings lowerings) {
    for (ClientBid bid : list.getBidsList()) {
      Lot lot = lotOfRow(sale, workingSet.lot(sale, bid.getLot()));
      Bidder client = Objects.requireNonNull(client(sale, bid));
      if (!new BidCells(workingSet, sale, lot, client, lowerings, list.getOnEdits())
          .readHistory()) {
        return false;
      }
    }
    return true;
  }

  /** The lot that a list's row bids on. */
  public Lot lotOfRow(Sale sale, Lot named) {
    return workingSet.shard.features().weighsCells()
        ? BidCells.current(workingSet, sale, named)
        : named;
  }

  /** Places a list's bid, or in a dry run foresees it. Returns its refusal, if it has one. */
  private Refusal.@Nullable Builder row(
      Sale sale,
      Lot lot,
      Bidder client,
      Event.Builder bid,
      ClientBids list,
      OlderLowerings lowerings,
      long readAt) {
    BidCells cells =
        workingSet.shard.features().weighsCells()
            ? new BidCells(workingSet, sale, lot, client, lowerings, list.getOnEdits())
            : null;
    long amount = bid.getAmount();
    var refusal = cells == null ? null : cells.refuseOld(amount);
    if (refusal != null) {
      return refusal;
    }
    refusal =
        list.getDryRun()
            ? foresee(sale, lot, client, bid)
            : place(sale, lot, client, bid, Consent.PRESENT, readAt);
    if (cells == null) {
      return refusal;
    }
    if (!list.getDryRun() && (refusal == null || cells.isCovered(amount))) {
      cells.remember(amount);
    }
    return refusal == null
        ? null
        : cells.explain(refusal, amount, differsInPlusOne(sale, lot, client, bid));
  }

  /** Whether the client has a bid of this amount in force, but with the other instruction. */
  private boolean differsInPlusOne(Sale sale, Lot lot, Bidder client, Event.Builder bid) {
    Event held = lot.hasHeldBids() ? new SealedBook(workingSet).find(sale, lot, client) : null;
    boolean wanted = bid.getPlusOneAt() != 0;
    return held != null
        ? wanted != (held.getPlusOneAt() != 0)
        : client.id.equals(lot.state.getLeader())
            && lot.state.getMaximum() == bid.getAmount()
            && wanted != PlusOne.leads(lot);
  }

  /** Refuses a list whose heading says that its amounts are for something else than bids are. */
  private void checkBasis(Sale sale, ClientBids list, Problems problems) {
    boolean anyByThePiece = false;
    for (int i = 0; i < list.getBidsCount(); i++) {
      String id = list.getBids(i).getLot();
      Lot lot = workingSet.findLot(sale, id);
      problems.at(i, id);
      if (lot != null && lot.pieces() > 1) {
        anyByThePiece = true;
        problems.require(
            list.getBasis() != AmountBasis.WHOLE_LOT,
            "amount",
            "would count for each of %s pieces, but its heading says that it is for the lot; give it for each, and take that out"
                .formatted(lot.pieces()));
      }
    }
    problems.require(
        anyByThePiece || list.getBasis() != AmountBasis.EACH_PIECE,
        "amount",
        "is for each by its heading, but none of these lots is priced by the piece; give it for the"
            + " lot, and take that out");
  }

  private Problems check(Sale sale, Command command, FileGate gate, ClientBids list) {
    List<ClientBid> bids = list.getBidsList();
    var groups = new ListedGroups();
    var problems = new Problems();
    for (int i = 0; i < bids.size(); i++) {
      ClientBid bid = bids.get(i);
      problems.at(i, bid.getLot());
      checkForm(bid, problems);
      Bidder client = gate.lotAndClient(registry, bid, problems).client();
      if (client != null) {
        groups.add(i, bid, client);
      }
    }
    if (gate.isInForce() && !command.getFile().getLaterPart()) {
      groups.refuseIdle(workingSet, sale, problems);
    }
    if (list.getBasis() != AmountBasis.AS_PRICED) {
      checkBasis(sale, list, problems);
    }
    return problems;
  }

  private static void checkForm(ClientBid bid, Problems problems) {
    problems.amount("amount", bid.getAmount());
    problems.require(bid.getKind() != BidKind.UNRECOGNIZED, "kind", "is unknown");
    boolean maximum = bid.getKind() == BidKind.MAX;
    problems.require(maximum || !bid.getPlusOne(), "plus_one", "goes only with a maximum");
    if (bid.getEitherOr().isEmpty()) {
      problems.require(bid.getBuy() == 0, "buy", "goes only with either_or");
    } else {
      problems.require(maximum, "either_or", "goes only with a maximum");
      problems.require(SizeLimits.isId(bid.getEitherOr()), "either_or", SizeLimits.ID_RULE);
      problems.require(
          bid.getBuy() >= 0 && bid.getBuy() < EitherOrs.MAX_LOTS,
          "buy",
          "must be under " + EitherOrs.MAX_LOTS);
    }
  }

  private @Nullable Bidder client(Sale sale, ClientBid bid) {
    return eligibility.named(registry, sale, bid.getBidder(), bid.getPaddle());
  }

  private Refusal.@Nullable Builder place(
      Sale sale,
      Lot lot,
      @Nullable Bidder client,
      Event.Builder bid,
      Consent consent,
      long readAt) {
    if (client != null) {
      registry.admitIfOpen(sale, client);
    }
    long dated = workingSet.shard.features().datesClientBids() ? readAt : Long.MAX_VALUE;
    return bidding.place(sale, lot, client, bid, consent, dated);
  }

  /** Before format 5, a client who has yet to be admitted is checked as an unknown hand is. */
  private Refusal.@Nullable Builder foresee(Sale sale, Lot lot, Bidder client, Event.Builder bid) {
    boolean asAHand =
        !workingSet.shard.features().admitsOnEveryPath()
            && eligibility.isAdmittedByBidding(sale, client);
    Bidder checked = asAHand ? null : client;
    return Bidding.worded(sale, lot, bidding.check(sale, lot, checked, bid, Consent.PRESENT));
  }

  private Event.Builder event(Sale sale, ClientBid bid, @Nullable Bidder client, Command command) {
    String platform =
        client == null ? command.getActor().getPlatform() : Platforms.of(sale, client.id);
    BidSource source = bid.getTelephone() ? BidSource.TELEPHONE : BidSource.COMMISSION;
    var event =
        History.byStaff(Event.Type.BID_ACCEPTED, command)
            .setAmount(bid.getAmount())
            .setKind(bid.getKind())
            .setEitherOr(bid.getEitherOr())
            .setPlusOneAt(bid.getPlusOne() ? bid.getAmount() : 0)
            .setSource(command.getActor().getPlatform().isEmpty() ? source : BidSource.FLOOR);
    return Platforms.attribute(workingSet.shard, event, platform);
  }
}
