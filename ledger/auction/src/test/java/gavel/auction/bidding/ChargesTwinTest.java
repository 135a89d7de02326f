package gavel.auction.bidding;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.protocol.auction.BidKind.EXACT;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.Saleroom;
import gavel.protocol.auction.Adjust;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.SaleTerms;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Checks the rules against a twin that keeps all that each bidder saw, and each bid's premium. */
class ChargesTwinTest {
  private static final List<String> LOTS = List.of("1", "2", "3");

  private record Screen(long edition, int percent, Map<String, String> titles) {}

  @Property(tries = 200)
  void aBidBuysOnlyWhatItsBidderSawAndAtNoHigherPremium(@ForAll long seed) {
    new Evening(new Random(seed)).run();
  }

  private static final class Evening {
    private final Saleroom room = new Saleroom();
    private final long end = room.now + 5_000;
    private final Random random;
    private final Map<String, String> titles = new TreeMap<>();
    private final List<Screen> screens = new ArrayList<>();

    /** By lot and bidder: the premium at their last accepted bid. */
    private final Map<String, Map<String, Integer>> bids = new TreeMap<>();

    private final Map<String, Integer> leading = new TreeMap<>();
    private int percent;

    Evening(Random random) {
      this.random = random;
    }

    void run() {
      changePremium();
      LOTS.forEach(lot -> retitle(lot, "Lot " + lot));
      for (int step = 0; step < 40; step++) {
        long edition = room.ask(query(Query.Kind.SALE)).getSale().getEdition();
        screens.add(new Screen(edition, percent, Map.copyOf(titles)));
        String lot = LOTS.get(random.nextInt(LOTS.size()));
        switch (random.nextInt(6)) {
          case 0 -> changePremium();
          case 1 -> retitle(lot, "Title " + step);
          default -> bid(lot, screens.get(Math.max(0, step - random.nextInt(8))));
        }
      }
      room.runUntil(end);
      int atClose = percent;
      changePremium();
      leading.forEach((lot, atBid) -> giveToEachBidder(lot, atBid, atClose));
    }

    private void changePremium() {
      percent = random.nextInt(5) * 10;
      var tier = SaleTerms.PremiumTier.newBuilder().setBps(100 * percent);
      accepted(
          room.send(room.staff().setPutSale(Saleroom.terms().setSoftCloseMs(0).addPremium(tier))));
    }

    private void retitle(String lot, String title) {
      boolean sameGoods = random.nextBoolean();
      boolean allowed = sameGoods || !bids.containsKey(lot);
      LotSpec.Builder spec = Saleroom.lot(lot).setTitle(title).setEndsAt(end);
      assertThat(code(room.send(room.staff().setPutLot(spec).setSameGoods(sameGoods))))
          .isEqualTo(allowed ? "" : "lot_conflict");
      if (allowed) {
        titles.put(lot, title);
      }
    }

    private void bid(String lot, Screen seen) {
      String bidder = "b" + random.nextInt(4);
      if (bidder.equals(room.view(lot).getLeader())) {
        return;
      }
      var bid = room.bid(bidder, lot, room.view(lot).getAsk(), EXACT).setEdition(seen.edition());
      String answer = code(room.send(bid));
      if (!titles.getOrDefault(lot, "").equals(seen.titles().get(lot))) {
        assertThat(answer).isEqualTo("lot_changed");
      } else if (percent > seen.percent()) {
        assertThat(answer).isEqualTo("charges_changed");
      } else {
        assertThat(answer).isEmpty();
        bids.computeIfAbsent(lot, _ -> new TreeMap<>()).put(bidder, percent);
        leading.put(lot, percent);
      }
    }

    private void giveToEachBidder(String lot, int atBid, int atClose) {
      assertPremium(lot, Math.min(atBid, atClose));
      for (var bid : bids.getOrDefault(lot, Map.of()).entrySet()) {
        var adjust = Adjust.newBuilder().setLot(lot).setBidder(bid.getKey());
        accepted(room.send(room.staff().setAdjust(adjust)));
        assertPremium(lot, Math.min(bid.getValue(), atClose));
      }
    }

    private void assertPremium(String lot, int due) {
      var amounts = room.settlement(lot).getAmounts();
      assertThat(amounts.getPremium()).isEqualTo(amounts.getHammer() / pounds(1) * due);
    }
  }
}
