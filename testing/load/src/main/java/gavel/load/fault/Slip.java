package gavel.load.fault;

import static gavel.client.GavelClient.path;
import static gavel.load.plan.Lot.Sale.STEP;

import gavel.client.Answer;
import gavel.client.Bid;
import gavel.client.GavelClient;
import gavel.load.check.StrikeCheck;
import gavel.load.check.StrikeCheck.Lead;
import gavel.load.plan.Lot;
import gavel.load.staff.Audit;
import gavel.load.staff.Catalogue;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Staff strike a bid at the peak. Its lot has had a storm of its own, and is in the hot sale, so
 * the replay shares the hot lot's log.
 */
final class Slip {
  private static final int BIDS = 20_000;
  private static final int BIDDERS = 1_000;

  /** So many bids have each amount, and all but one of them are refused. */
  private static final int RIVALS = 10;

  private static final String KEY = "slip";

  private final Stage stage;
  private final Lot lot;
  private final String path;

  private Slip(Stage stage) {
    this.stage = stage;
    lot = new Lot(-1, stage.hotSale(), StrikeCheck.LOT, STEP, 0, 0, false);
    path = path(lot.sale().id(), lot.id());
  }

  static Fault.Script prepare(Stage stage) throws IOException, InterruptedException {
    return new Slip(stage).placeBids();
  }

  private Fault.Script placeBids() throws IOException, InterruptedException {
    var staff = stage.staff;
    new Catalogue(staff).createSideLot(lot);
    List<String> tokens = staff.each(upTo(BIDDERS), n -> staff.token("slip-" + n));
    staff.each(upTo(BIDS), n -> bid(tokens.get(n % BIDDERS), "s" + n, 1 + n / RIVALS));
    bid(staff.token("slipper"), KEY, 10 * BIDS);
    JsonNode slip = staff.get(path + "/bids?limit=1").path("events").path(0);
    if (!slip.path("key").asString("").equals(KEY)) {
      throw new IOException("the bid to be struck was refused; this fault needs open registration");
    }
    bid(tokens.getFirst(), "answer", 10 * BIDS + 1);
    var written =
        Map.of("bidder", "slip-1", "source", "commission", "amount", (10L * BIDS + 9) * STEP);
    staff.call("POST", path + "/bids", written);
    Lead due = StrikeCheck.due(lot, new Audit(staff, stage.workload).history(path), KEY);
    String watchList = "/v1/sales/" + GavelClient.escape(lot.sale().id()) + "/my/watchlist";
    String watcher = tokens.getFirst();
    var _ = staff.client().call(watcher, "PUT", watchList + "/" + lot.id(), Map.of());
    return _ -> {
      String next = strike(slip.path("sequence").asLong(), due);
      JsonNode watched = staff.client().call(watcher, "GET", watchList, null).json();
      boolean followed = watched.path("lots").path(0).path("lot").asString("").equals(next);
      stage.musts().require(followed, "a watch list did not follow its lot: " + watched);
    };
  }

  /** Returns the id of the lot's new offering. */
  private String strike(long sequence, Lead due) throws IOException, InterruptedException {
    stage.waitUntil(stage.peak());
    var body = Map.of("carry_bids", true, "strike", List.of(sequence));
    JsonNode next = stage.staff.call("POST", path + "/reoffer", body);
    stage.musts().figure("strike_ms", (stage.now() - stage.peak()) / 1000);
    stage.musts().figure("bids_carried", next.path("carried").path("bids").asLong());
    Lead lead = new Lead(next.path("leader").asString(""), next.path("price").asLong(0));
    stage.musts().require(lead.equals(due), "the strike left " + lead + " instead of " + due);
    stage.musts().errorsOnly();
    return next.path("lot").asString();
  }

  private Answer bid(String token, String key, int steps) throws IOException, InterruptedException {
    var bid = new Bid(lot.sale().id(), lot.id(), key, steps * STEP, Bid.Kind.EXACT);
    return stage.staff.client().bid(token, bid);
  }

  private static List<Integer> upTo(int count) {
    return IntStream.range(0, count).boxed().toList();
  }
}
