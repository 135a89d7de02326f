package gavel.auction.twin;

import static gavel.auction.Saleroom.query;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.PlatformIds;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.BidSource;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.EndSale;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LowerMaximum;
import gavel.protocol.auction.LowerReserve;
import gavel.protocol.auction.PlacedBids;
import gavel.protocol.auction.PlatformResults;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Withdraw;
import java.util.List;

/**
 * Draws corrections and adjustments. The twin does not replay a clerk's ask, or a corrected paddle
 * after a cut or a hammer: RoomReplayTest and CorrectionsPropertyTest have those.
 */
final class CorrectionDraws {
  private final Draws draws;
  private final Evening evening;
  private final Twin sale;
  private final BidDraws bids;
  private int namedBuyers;

  CorrectionDraws(Draws draws, BidDraws bids) {
    this.draws = draws;
    evening = draws.evening;
    sale = draws.sale;
    this.bids = bids;
  }

  private void expect(Command.Builder command, boolean allowed) {
    evening.expect(sale, command, allowed);
  }

  /** Often just after the leader has raised it. */
  void lowerMaximum() {
    List<TwinLot> led = sale.unclosed().stream().filter(it -> !it.leader.isEmpty()).toList();
    TwinLot lot = led.isEmpty() || draws.chance(3) ? draws.lot() : evening.oneOf(led);
    if (draws.chance(2) && !lot.leader.isEmpty() && !Twin.isPlatforms(lot.leader)) {
      bids.online(lot, lot.leader);
    }
    long amount =
        Math.max(
            1, evening.pick(lot.price, sale.next(lot.price), (long) evening.random.nextInt(300)));
    expect(
        draws.staff().setLowerMaximum(LowerMaximum.newBuilder().setLot(lot.id).setAmount(amount)),
        sale.corrections.lowerMaximum(lot, amount));
  }

  void lowerReserve() {
    TwinLot lot = draws.lot();
    long reserve = evening.random.nextInt(160);
    expect(
        draws.staff().setLowerReserve(LowerReserve.newBuilder().setLot(lot.id).setReserve(reserve)),
        sale.corrections.lowerReserve(lot, reserve));
  }

  void erase() {
    TwinLot lot = draws.lot();
    if (draws.chance(2)) {
      expect(
          draws.staff().setWithdraw(Withdraw.newBuilder().setLot(lot.id)),
          sale.corrections.withdraw(lot));
      return;
    }
    boolean allowed = sale.corrections.mayReoffer(lot);
    if (allowed) {
      sale.corrections.reoffer(lot, false);
    }
    expect(draws.staff().setReoffer(Reoffer.newBuilder().setLot(lot.id)), allowed);
  }

  /** The clerk looks, and a bid gets in before the correction that would erase it. */
  void eraseUnseen() {
    TwinLot lot = draws.lot();
    long revision = draws.ask(query(Query.Kind.SUMMARY)).getSummary().getSale().getRevision();
    long version = lot.version;
    if (!List.of("leading", "outbid", "held")
        .contains(bids.online(lot, evening.pick("A", "B", "C", "D")))) {
      return;
    }
    if (sale.clock.leave(lot, TwinClock.TWO_MINUTES)) {
      lot.version++;
    }
    Command.Builder command = draws.staff().setBasedOn(revision);
    expect(
        draws.chance(2)
            ? command.setWithdraw(Withdraw.newBuilder().setLot(lot.id).setVersion(version))
            : command.setReoffer(Reoffer.newBuilder().setLot(lot.id).setVersion(version)),
        false);
  }

  void endSale() {
    if (draws.chance(2)) {
      evening.expect(
          sale, draws.staff().setEndSale(EndSale.getDefaultInstance()), sale.rostrum.endSale());
    }
  }

  /** Offers a lot again with all of its bids, or all but one. */
  void strike() {
    strike(draws.chance(2) ? draws.lot() : recentlyClosed());
  }

  /** One of a closed lot's bidders is given it and does not pay, so it is offered again. */
  void failToPay() {
    TwinLot lot = recentlyClosed();
    List<String> bidders = Draws.BIDDERS.stream().filter(id -> lot.latestOf(id) != null).toList();
    if (!bidders.isEmpty()) {
      reprice(lot, evening.oneOf(bidders));
      expect(
          draws.staff().setAdjust(Adjust.newBuilder().setLot(lot.id).setCancel(true)),
          sale.accounts.cancel(lot));
      strike(lot);
    }
  }

  /**
   * Carries the bids under a hand with no paddle twice, and leaves their bidders no room between.
   */
  void carryUnderAHand() {
    for (TwinLot lot : List.copyOf(sale.lots.values())) {
      if (lot.leader.isEmpty() && lot.price > 0 && !lot.hadAsk) {
        strike(lot);
        for (String id : Draws.BIDDERS) {
          if (lot.latestOf(id) != null) {
            sale.person(id).limit = 1L;
            var spec = BidderSpec.newBuilder().setBidder(id).setLimit(1);
            expect(draws.staff().setPutBidder(spec), true);
          }
        }
        strike(sale.lastOffering(lot.goods));
      }
    }
    evening.flush();
  }

  private void reprice(TwinLot lot, String buyer) {
    long hammer = 10L + evening.random.nextInt(200);
    var adjust = Adjust.newBuilder().setLot(lot.id).setBidder(buyer).setHammer(hammer);
    expect(draws.staff().setAdjust(adjust), sale.accounts.adjust(lot, buyer, hammer));
  }

  private void strike(TwinLot lot) {
    if (lot.hadAsk) {
      return;
    }
    var reoffer = Reoffer.newBuilder().setLot(lot.id).setCarryBids(true);
    evening.flush();
    TwinBid struck = lot.placed.isEmpty() || draws.chance(3) ? null : evening.oneOf(lot.placed);
    if (struck != null) {
      reoffer.addStrike(sequence(lot, struck));
    }
    expect(draws.staff().setReoffer(reoffer), sale.corrections.carry(lot, struck));
  }

  private long sequence(TwinLot lot, TwinBid bid) {
    List<Event> events =
        draws.ask(query(Query.Kind.BIDS).setLot(lot.id)).getHistory().getEventsList();
    return events.reversed().stream()
        .filter(it -> it.getType() == Event.Type.BID_ACCEPTED)
        .toList()
        .get(lot.placed.indexOf(bid))
        .getSequence();
  }

  void correctPaddle() {
    evening.flush();
    TwinLot lot = draws.lot();
    String right = draws.registered();
    List<TwinBid> entered =
        lot.placed.stream()
            .filter(bid -> bid.source != BidSource.INTERNET && bid.eitherOr.isEmpty())
            .toList();
    if (entered.isEmpty() || !isPlain(lot) || lot.latestOf(right) != null) {
      return;
    }
    TwinBid wrong = evening.oneOf(entered);
    // A leader who has raised since may have taken the extra increment, so the limit must cover it.
    boolean mayHaveStepped = wrong.plusOneAt == wrong.amount && lot.isLedBy(wrong.bidder);
    long amount = mayHaveStepped ? Math.min(lot.maximum, sale.next(wrong.amount)) : wrong.amount;
    boolean allowed = sale.objection(lot, right, amount).isEmpty() && !sale.hasEnough(lot, right);
    var reoffer = Reoffer.newBuilder().setLot(lot.id).setCarryBids(true);
    reoffer
        .addPaddlesBuilder()
        .setSequence(sequence(lot, wrong))
        .setPaddle(
            draws
                .ask(query(Query.Kind.REGISTRATION).setBidder(right))
                .getRegistration()
                .getPaddle());
    if (allowed) {
      sale.corrections.correctPaddle(lot, wrong, right);
      bids.tried.add(List.of(lot.goods, right));
    }
    expect(draws.staff().setReoffer(reoffer), allowed);
  }

  private boolean isPlain(TwinLot lot) {
    return !sale.clock.isOver(lot)
        && lot.status != LotStatus.HAMMERED
        && !lot.hadAsk
        && lot.steps.isEmpty()
        && lot.price == lot.placed.getLast().priceAfter
        && sale.bidding.allowed(lot) == lot.maximum
        && lot.placed.stream()
            .noneMatch(bid -> bid.lowered || bid.stepped || bid.amount < bid.uncut);
  }

  private TwinLot recentlyClosed() {
    List<TwinLot> closed =
        sale.lots.values().stream()
            .filter(lot -> lot.isClosed() && lot.reofferedAs.isEmpty())
            .toList();
    return closed.isEmpty()
        ? draws.lot()
        : evening.oneOf(closed.subList(Math.max(0, closed.size() - 3), closed.size()));
  }

  void adjust() {
    TwinLot lot = recentlyClosed();
    var adjust = Adjust.newBuilder().setLot(lot.id);
    int choice = evening.random.nextInt(7);
    boolean allowed = !lot.buyer.isEmpty();
    if (choice < 2) {
      adjust.setCancel(true);
      allowed = sale.accounts.cancel(lot);
    } else if (choice < 4) {
      long amount = evening.random.nextLong(lot.hammer + 1);
      adjust = choice == 2 ? adjust.setPremium(amount) : adjust.setTax(amount);
      if (allowed) {
        sale.accounts.restate(lot, choice == 2, amount);
      }
    } else {
      reprice(lot, choice == 4 || (allowed && draws.chance(3)) ? "" : draws.registered());
      return;
    }
    expect(draws.staff().setAdjust(adjust), allowed);
  }

  /** Results name the buyer of what the platform's paddle won, once, and for the same amounts. */
  void nameBuyer() {
    List<TwinLot> won =
        sale.lots.values().stream().filter(lot -> lot.buyer.equals(Draws.RELAYED)).toList();
    if (won.isEmpty()) {
      return;
    }
    TwinLot lot = evening.oneOf(won);
    String buyer = "x" + ++namedBuyers;
    var results = PlatformResults.newBuilder().setPlatform("mart");
    results
        .addRowsBuilder()
        .setLot(lot.goods)
        .setHammer(lot.hammer)
        .setPaddle(5001)
        .setBuyer(buyer);
    sale.accounts.give(lot, PlatformIds.ofBuyer("mart", buyer));
    for (int copy = 0; copy < 2; copy++) {
      int unchanged = copy;
      evening.send(
          sale,
          draws.staff().setPlatformResults(results),
          result ->
              assertThat(result.getPlaced())
                  .as("results")
                  .isEqualTo(
                      PlacedBids.newBuilder().setAccepted(1).setUnchanged(unchanged).build()));
    }
    if (draws.chance(2)) {
      reprice(lot, "");
    }
  }
}
