package gavel.auction.bidding;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static gavel.protocol.auction.Rostrum.Action.BID;
import static gavel.protocol.auction.Rostrum.Action.CONFIRM;
import static gavel.protocol.auction.Rostrum.Action.HAMMER;
import static gavel.protocol.auction.Rostrum.Action.OPEN;
import static gavel.protocol.auction.Rostrum.Action.PASS;
import static gavel.protocol.auction.Rostrum.Action.REOPEN;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.Saleroom;
import gavel.auction.bidding.ManualLot.From;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Rostrum;
import gavel.protocol.auction.SaleTerms;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.EdgeCasesMode;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Random bids, corrections, limits and changes of terms must sell the goods as the manual says. */
class CorrectionsPropertyTest {
  private static final List<String> BIDDERS = List.of("ada", "ben", "cy");

  @Property(tries = 1000, seed = "1", edgeCases = EdgeCasesMode.NONE, shrinking = ShrinkingMode.OFF)
  void theGoodsGoToTheRightBuyerAtTheRightPrice(@ForAll long seed) {
    new Evening(new Random(seed)).run();
  }

  private static final class Evening {
    private final Saleroom room = new Saleroom();
    private final List<String> story = new ArrayList<>();
    private final Random random;
    private final int pieces;
    private ManualLot model;
    private String id = "1";
    private int percent;

    // The sale that stands, and the premium of its close or after-sale.
    private String buyer = "";
    private long hammer;
    private int percentOfSale;

    Evening(Random random) {
      this.random = random;
      pieces = 1 + 11 * random.nextInt(2);
      model = new ManualLot(200L * random.nextInt(2), new TreeMap<>());
    }

    void run() {
      changePremium();
      var spec = lot(id).clearEndsAt().setQuantity(pieces).setReserve(pounds(model.reserve));
      accepted(room.send(room.staff().setPutLot(spec)));
      for (String bidder : BIDDERS) {
        room.put(BidderSpec.newBuilder().setBidder(bidder).setPaddle(BIDDERS.indexOf(bidder) + 1));
      }
      clerk(OPEN, "");
      for (int step = 0; step < 70; step++) {
        room.tickUntil(room.now + 1);
        int choice = random.nextInt(23);
        if (choice < 2) {
          changePremium();
        } else if (choice >= 20) {
          changeLimit();
        } else if (model.status == LotStatus.OPEN || model.status == LotStatus.HAMMERED) {
          onTheBlock(choice);
        } else {
          afterTheClose(choice);
        }
        LotView view = room.ask(query(Query.Kind.LOT).setLot(id)).getLot().getView();
        assertThat(List.of(view.getStatus(), view.getLeader(), view.getPrice()))
            .as("%s", story)
            .containsExactly(model.status, model.leader, pounds(model.price));
        assertThat(acceptedBids().stream().map(Event::getAmount).toList())
            .as("%s", story)
            .isEqualTo(model.amounts.stream().map(Saleroom::pounds).toList());
      }
    }

    private void onTheBlock(int choice) {
      boolean hammered = model.status == LotStatus.HAMMERED;
      if (choice < 4 && !model.bids.isEmpty()) {
        strike();
      } else if (choice < 7 && !model.bids.isEmpty()) {
        correctPaddle();
      } else if (hammered && choice < 11) {
        reopen();
      } else if (hammered) {
        confirm();
      } else if (choice < 18) {
        bid();
      } else if (model.price > 0 && model.price >= model.reserve) {
        String named = model.leader.isEmpty() ? anyone() : "";
        if (model.price <= model.limit(named)) {
          clerk(HAMMER, named);
          model.hammer(named);
        }
      } else {
        clerk(PASS, "");
        model.status = LotStatus.PASSED;
      }
    }

    private void afterTheClose(int choice) {
      if (choice < 9) {
        adjust();
      } else if (!buyer.isEmpty()) {
        story.add("cancel");
        accepted(room.send(room.staff().setAdjust(Adjust.newBuilder().setLot(id).setCancel(true))));
        model.formerBuyers.add(buyer);
        buyer = "";
      } else if (choice < 17) {
        reoffer(Reoffer.newBuilder().setCarryBids(true), model.without(-1));
      } else {
        reoffer(Reoffer.newBuilder(), new ManualLot(model.reserve, model.limits));
      }
    }

    private void changePremium() {
      percent = 10 * random.nextInt(4);
      story.add("premium " + percent);
      var terms =
          terms()
              .setKind(SaleTerms.Kind.LIVE)
              .addIncrements(SaleTerms.Increment.newBuilder().setStep(pounds(10)))
              .addPremium(SaleTerms.PremiumTier.newBuilder().setBps(100 * percent));
      accepted(room.send(room.staff().setPutSale(terms)));
    }

    private void reopen() {
      String answered = clerk(REOPEN, "").getLot().getView().getLot();
      ManualLot next = model.reopened();
      assertThat(answered.equals(id)).as("keeps its id: %s", story).isEqualTo(next.equals(model));
      id = answered;
      model = next;
    }

    private void changeLimit() {
      boolean tight = !model.leader.isEmpty() && model.maximum > model.price;
      String bidder = tight ? model.leader : anyone();
      long limit = tight ? model.price + 10L * random.nextInt(-1, 5) : 100_000;
      story.add(bidder + " may bid " + limit);
      accepted(
          room.put(BidderSpec.newBuilder().setBidder(bidder).setLimit(pounds(limit * pieces))));
      model.limits.put(bidder, limit);
    }

    private void bid() {
      boolean inRoom = random.nextBoolean();
      From from = inRoom ? From.ROOM : random.nextBoolean() ? From.COMMISSION : From.INTERNET;
      String bidder = inRoom && random.nextInt(3) == 0 ? "" : anyone();
      long amount = model.ask() + (random.nextBoolean() ? 0 : 10L * random.nextInt(20));
      boolean exact = inRoom || (from == From.INTERNET && random.nextBoolean());
      var bid = new ManualLot.Bid(bidder, amount, amount, exact, from, percent);
      story.add(bid.toString());
      BidKind kind = exact ? BidKind.EXACT : BidKind.MAX;
      Result result =
          switch (from) {
            case ROOM ->
                act(
                    Rostrum.newBuilder()
                        .setAction(BID)
                        .setBidder(bidder)
                        .setAmount(pounds(amount)));
            case COMMISSION -> {
              var left = ClientBid.newBuilder().setLot(id).setBidder(bidder).setKind(kind);
              yield room.send(room.staff().setClientBid(left.setAmount(pounds(amount))));
            }
            case INTERNET -> room.send(room.bid(bidder, id, pounds(amount), kind));
          };
      assertThat(result.hasRefusal()).as("%s", story).isEqualTo(!model.takes(bid));
      if (model.takes(bid)) {
        model.place(bid);
      }
    }

    private void strike() {
      int struck = random.nextInt(model.bids.size());
      story.add("strike bid " + struck);
      reoffer(
          Reoffer.newBuilder().setCarryBids(true).addStrike(sequence(struck)),
          model.without(struck));
    }

    private void correctPaddle() {
      int wrong = random.nextInt(model.bids.size());
      String right = anyone();
      ManualLot.Bid slip = model.bids.get(wrong).bid();
      if (slip.from() == From.INTERNET) {
        return;
      }
      story.add("bid " + wrong + " was " + right + "'s");
      var reoffer = Reoffer.newBuilder().setCarryBids(true);
      reoffer
          .addPaddlesBuilder()
          .setSequence(sequence(wrong))
          .setPaddle(BIDDERS.indexOf(right) + 1);
      long carried = model.status == LotStatus.HAMMERED ? slip.amount() : slip.uncut();
      if (carried > model.limit(right)) {
        Result refused = room.send(room.staff().setReoffer(reoffer.setLot(id)));
        assertThat(refused.getRefusal().getCode()).as("%s", story).isEqualTo("over_limit");
        return;
      }
      ManualLot before = model;
      reoffer(reoffer, model.renamed(wrong, right));
      if (before.status == LotStatus.HAMMERED) {
        assertThat(room.view(id).getPrice()).as("%s", story).isEqualTo(pounds(before.price));
      }
    }

    private void reoffer(Reoffer.Builder reoffer, ManualLot expected) {
      story.add("offer again, with bids " + reoffer.getCarryBids());
      reoffer.setLot(id).setBidsAStep(1 + 3 * random.nextInt(10));
      Command.Builder command = room.staff().setReoffer(reoffer);
      room.send(command);
      room.closeDue();
      id = accepted(room.send(command)).getLot().getView().getLot();
      model = expected;
    }

    private void confirm() {
      clerk(CONFIRM, "");
      model.status = LotStatus.SOLD;
      buyer = model.leader;
      model.formerBuyers.add(buyer);
      model.percents.put(buyer, model.leadingBid().percent());
      hammer = model.price * pieces;
      percentOfSale = percent;
      checkCharge();
    }

    private void adjust() {
      percentOfSale = buyer.isEmpty() ? percent : percentOfSale;
      buyer = anyone();
      hammer = 10L * (1 + random.nextInt(50));
      story.add("give it to " + buyer);
      var adjust = Adjust.newBuilder().setLot(id).setBidder(buyer).setHammer(pounds(hammer));
      accepted(room.send(room.staff().setAdjust(adjust)));
      checkCharge();
    }

    private void checkCharge() {
      int due = Math.min(percentOfSale, model.percents.getOrDefault(buyer, percentOfSale));
      var owed = room.settlement(id);
      assertThat(List.of(owed.getBuyer(), owed.getAmounts().getTotal()))
          .as("%s", story)
          .containsExactly(buyer, hammer * (100 + due));
    }

    private long sequence(int bid) {
      return acceptedBids().get(bid).getSequence();
    }

    private List<Event> acceptedBids() {
      return room.history(id).stream()
          .filter(event -> event.getType() == Event.Type.BID_ACCEPTED)
          .toList();
    }

    private String anyone() {
      return BIDDERS.get(random.nextInt(BIDDERS.size()));
    }

    private Result clerk(Rostrum.Action action, String bidder) {
      story.add(action + " " + bidder);
      return accepted(act(Rostrum.newBuilder().setAction(action).setBidder(bidder)));
    }

    private Result act(Rostrum.Builder step) {
      step.setLot(id).setVersion(room.view(id).getVersion());
      return room.send(room.staff().setRostrum(step));
    }
  }
}
