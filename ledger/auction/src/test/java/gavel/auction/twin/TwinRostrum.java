package gavel.auction.twin;

import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Rostrum;
import gavel.protocol.auction.Rostrum.Action;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rostrum of a twin's live sale. */
final class TwinRostrum {
  static final int FAIR_WARNING_MS = 5_000;

  private final Twin sale;

  /** The lot that was opened last. */
  @Nullable TwinLot current;

  TwinRostrum(Twin sale) {
    this.sale = sale;
  }

  /**
   * Returns the refusal's code, or "". {@code bid} has the bidder and the amount that are named.
   */
  String act(TwinLot lot, Rostrum action, TwinBid bid) {
    String refusal = check(lot, action.getAction());
    if (!refusal.isEmpty()) {
      return refusal;
    }
    switch (action.getAction()) {
      case OPEN -> refusal = open(lot);
      case BID -> refusal = sale.bidding.bid(lot, bid).replaceAll("^(leading|outbid)$", "");
      case ASK -> {
        if (action.hasStep()) {
          setStep(lot, action.getStep());
        } else {
          refusal = setAsk(lot, action.getAmount());
        }
      }
      case FAIR_WARNING -> {
        lot.version += lot.fairWarningEnd == sale.now + FAIR_WARNING_MS ? 0 : 1;
        lot.fairWarningEnd = sale.now + FAIR_WARNING_MS;
      }
      case HAMMER -> refusal = hammer(lot, bid.bidder);
      case PASS -> {
        if (sale.accounts.wouldSell(lot)) {
          return "reserve_met";
        }
        sale.accounts.close(lot, LotStatus.PASSED);
      }
      case REOPEN -> {
        lot.leader = Objects.requireNonNull(lot.leading).bidder;
        move(lot, LotStatus.OPEN);
      }
      case CONFIRM -> sale.accounts.close(lot);
      case UNSPECIFIED, UNRECOGNIZED -> {
        if (lot.hadAsk || !lot.steps.isEmpty() || lot.placed.stream().anyMatch(it -> it.exact)) {
          return "lot_conflict";
        }
        move(lot, LotStatus.UPCOMING);
      }
    }
    return refusal;
  }

  private String check(TwinLot lot, Action action) {
    boolean hammered = lot.status == LotStatus.HAMMERED;
    boolean needsHammer = action == Action.REOPEN || action == Action.CONFIRM;
    return TwinBidding.firstOf(
        sale.isTimed() ? "not_live" : "",
        lot.isClosed() ? "closed" : "",
        sale.now < sale.opensAt ? "not_open_yet" : "",
        sale.clock.pausedAt != 0 ? "paused" : "",
        needsHammer && !hammered ? "not_hammered" : "",
        !needsHammer && hammered ? "hammered" : "",
        lot.status == LotStatus.UPCOMING && action != Action.OPEN ? "not_on_block" : "");
  }

  private String open(TwinLot lot) {
    if (current != null && current.status == LotStatus.OPEN) {
      return "block_occupied";
    }
    if (current != null && current.status == LotStatus.HAMMERED) {
      sale.accounts.close(current);
    }
    boolean mayNotBuy =
        sale.isSealed(lot)
            && !lot.leader.isEmpty()
            && (sale.hasEnough(lot, lot.leader)
                || !sale.objection(lot, lot.leader, lot.price).isEmpty());
    current = lot;
    move(lot, LotStatus.OPEN);
    if (mayNotBuy) {
      sale.corrections.carry(lot, null);
    } else {
      long price = lot.price;
      sale.book.play(lot, lot.held.values());
      sale.bidding.show(lot, price, false);
    }
    return "";
  }

  /** A re-offer takes the block if the old lot had it, or was the last to. */
  void follow(TwinLot old, TwinLot lot) {
    if (old.equals(current)) {
      lot.status = old.status == LotStatus.UPCOMING ? LotStatus.UPCOMING : LotStatus.OPEN;
      current = lot;
    }
  }

  private String setAsk(TwinLot lot, long ask) {
    if (ask <= lot.price) {
      return "too_low";
    }
    lot.hadAsk = true;
    if (ask != sale.ask(lot)) {
      lot.clerkAsk = ask;
      lot.version++;
    }
    return "";
  }

  void setStep(TwinLot lot, long size) {
    List<Long> before = List.of(lot.step, sale.ask(lot));
    lot.step = size;
    lot.clerkAsk = lot.price > 0 ? 0 : lot.clerkAsk;
    lot.version += before.equals(List.of(size, sale.ask(lot))) ? 0 : 1;
    lot.steps.add(new TwinLot.Step(size, lot.placed.size(), lot.price));
  }

  private String hammer(TwinLot lot, String named) {
    if (lot.leading == null || lot.price < lot.reserve) {
      return lot.leading == null ? "no_bids" : "reserve_not_met";
    }
    String buyer = lot.leader.isEmpty() ? named : lot.leader;
    String refusal =
        TwinBidding.firstOf(
            buyer.isEmpty() || !(named.isEmpty() || named.equals(buyer)) ? "buyer_needed" : "",
            lot.leading.byPlatform && !Twin.isPlatforms(buyer) ? "buyer_needed" : "",
            sale.sells(buyer, lot) ? "own_lot" : "",
            lot.leader.isEmpty() ? sale.objection(lot, buyer, lot.price) : "",
            sale.hasEnough(lot, buyer) ? "either_or" : "");
    if (refusal.isEmpty()) {
      lot.leader = buyer;
      move(lot, LotStatus.HAMMERED);
    }
    return refusal;
  }

  private static void move(TwinLot lot, LotStatus status) {
    lot.status = status;
    lot.fairWarningEnd = 0;
    lot.version++;
  }

  String endSale() {
    if (sale.isTimed()) {
      return "not_live";
    }
    sale.unclosed().stream()
        .filter(lot -> lot.status == LotStatus.UPCOMING)
        .forEach(lot -> sale.accounts.close(lot, LotStatus.PASSED));
    return "";
  }
}
