package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.auth.Role;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A saleroom's slips, and their cures, in a live sale. */
class CorrectionsApiTest extends ApiFixture {
  private static final String AGAIN = LOT + "-R";

  @BeforeEach
  void liveSale() {
    String terms =
        "{'title':'Sale','currency':'GBP','premium':[{'from':0,'bps':2500}],'tax_bps':2000,"
            + "'registration':'approval','kind':'live'}";
    put(SALE, admin, terms).is(201);
    put(LOT, admin, "{'title':'Vase','opening':10000}").is(201);
    put(SALE + "/bidders/ada", admin, "{'paddle':101}").is(201);
    put(SALE + "/bidders/ben", admin, "{'paddle':102}").is(201);
  }

  private Reply rostrum(String lot, String fields) {
    long version = get(lot, NOBODY).json().get("version").asLong();
    return post(lot + "/rostrum", admin, "{'version':" + version + "," + fields + "}");
  }

  /** The slip is event 4. */
  private void slip() {
    bid("ada", "k", "{'amount':30000,'kind':'max'}").is(201);
    rostrum(LOT, "'action':'open'").is(200);
    rostrum(LOT, "'action':'bid','amount':110000,'paddle':102").is(200, "price=110000");
  }

  @Test
  void theLotGoesToTheAbsenteeOnceTheClerksSlipIsStruck() {
    slip();
    get(LOT + "/bids?limit=1", admin).is(200, "events/0/sequence=4", "events/0/source=floor");
    post(LOT + "/reoffer", admin, "{'carry_bids':true,'strike':[4],'reason':'typo'}")
        .is(200, "lot=1-R", "number=1", "status=open", "leader=ada", "price=10000")
        .is(200, "carried/bids=1", "carried/dropped=1", "carried/dropped_bids/0/code=struck");
    get(LOT, NOBODY).is(200, "status=void", "price=110000", "bids_carried=true");
    get(SALE, NOBODY).is(200, "current_lot=1-R");

    rostrum(AGAIN, "'action':'bid','amount':11000,'paddle':102").is(200, "leader=ada");
    rostrum(AGAIN, "'action':'hammer'").is(200);
    rostrum(AGAIN, "'action':'confirm'").is(200);

    get(AGAIN + "/settlement", admin).is(200, "buyer=ada", "hammer=12000", "total=15600");
    get(SALE + "/my/bids", bidder("ada")).is(200, "bids/1/standing=won");
    get(SALE + "/my/bids", bidder("ben"))
        .is(200, "bids/0/dropped/amount=110000", "bids/0/dropped/code=struck");
    get(AGAIN + "/history", admin)
        .is(200, "events/1/carried_from=2", "events/2/type=bid_dropped", "events/2/reason=typo");
  }

  @Test
  void onlyTheBuyersListGivesAnAdjustedPrice() {
    slip();
    rostrum(LOT, "'action':'hammer'").is(200);
    rostrum(LOT, "'action':'confirm'").is(200);
    assertThat(get(SALE + "/my/bids", bidder("ben")).text()).doesNotContain("adjusted_hammer");
    post(LOT + "/adjustments", admin, "{'hammer':31000}");
    get(SALE + "/my/bids", bidder("ben")).is(200, "bids/0/adjusted_hammer=31000");
    assertThat(get(SALE + "/my/bids", bidder("ada")).text()).doesNotContain("adjusted_hammer");
  }

  @Test
  void theRoomTakesTheLeadAtTheSameFigure() {
    rostrum(LOT, "'action':'open'").is(200);
    rostrum(LOT, "'action':'bid','override':true").is(409, "code=no_bids");
    bid("ada", "k", "{'amount':10000,'kind':'exact'}").is(201);
    rostrum(LOT, "'action':'bid','amount':10000,'paddle':102").is(409, "code=too_low");
    rostrum(LOT, "'action':'bid','amount':11000,'paddle':102,'override':true").is(400);
    rostrum(LOT, "'action':'bid','amount':10000,'paddle':102,'override':true")
        .is(200, "leader=ben", "price=10000", "version=4");
    rostrum(LOT, "'action':'bid','paddle':102,'override':true").is(409, "code=already_leading");
    get(SALE + "/my/bids", bidder("ada")).is(200, "bids/0/standing=outbid");
    get(LOT + "/bids", admin).is(200, "events/0/override=true");
  }

  @Test
  void aLoweredMaximumIsSecretFromViewersAndCanBeOverridden() {
    bid("ada", "k", "{'amount':2000000,'kind':'max'}").is(201);
    rostrum(LOT, "'action':'open'").is(200, "version=3");
    post(LOT + "/maximum", admin, "{'amount':20000}").is(200, "version=3", "price=10000");
    get(SALE + "/my/bids", bidder("ada")).is(200, "bids/0/amount=20000");
    assertThat(get(LOT + "/history", token("h", "vic", Role.VIEWER)).text())
        .contains("maximum_lowered")
        .doesNotContain("20000");
    rostrum(LOT, "'action':'bid','override':true").refuses(409, "too_low", "higher maximum");

    post(LOT + "/maximum", admin, "{'amount':22000}").is(409, "code=maximum_raised");
    post(LOT + "/maximum", admin, "{'amount':9500}").is(409, "code=too_low");
    post(LOT + "/maximum", admin, "{'amount':10001}").is(409, "code=off_increment");
    post(LOT + "/maximum", admin, "{'amount':10000,'bidder':'ben'}").is(409, "code=not_leading");
    post(LOT + "/maximum", admin, "{'amount':10000,'bidder':'ada'}").is(200);
    rostrum(LOT, "'action':'bid','paddle':102,'override':true").is(200, "leader=ben");
  }

  @Test
  void aBiddersListSaysWhatStaffLoweredTheirMaximumFromUntilTheyBidAgain() {
    bid("ada", "k", "{'amount':90000,'kind':'max'}").is(201);
    post(LOT + "/maximum", admin, "{'amount':50000}").is(200);
    post(LOT + "/maximum", admin, "{'amount':20000}").is(200);
    get(SALE + "/my/bids", bidder("ada")).is(200, "bids/0/lowered_from=90000");
    assertThat(get(SALE + "/bidders/ada/bids", token("h", "vic", Role.VIEWER)).is(200).text())
        .doesNotContain("lowered_from");
    bid("ada", "l", "{'amount':30000,'kind':'max'}").is(201);
    assertThat(get(SALE + "/my/bids", bidder("ada")).text()).doesNotContain("lowered_from");
  }

  @Test
  void aLotThatWasOpenedByMistakeIsPutBackOnceItsRoomBidsAreStruck() {
    slip();
    rostrum(LOT, "'action':'put_back'").refuses(409, "lot_conflict", "strike");
    post(LOT + "/reoffer", admin, "{'carry_bids':true,'strike':[4]}");
    rostrum(AGAIN, "'action':'put_back'").is(200, "status=upcoming", "leader=ada");
    assertThat(get(AGAIN + "/history", admin).is(200).text()).contains("put_back");
  }

  @Test
  void aStruckMaximumIsSecretFromViewers() {
    slip();
    post(LOT + "/reoffer", admin, "{'carry_bids':true,'strike':[2]}").is(200, "leader=ben");
    String viewer = token("h", "vic", Role.VIEWER);
    assertThat(get(AGAIN + "/history", viewer).text()).contains("struck").doesNotContain("30000");
    assertThat(get(SALE + "/bidders/ada/bids", viewer).text())
        .contains("struck")
        .doesNotContain("30000");
  }

  @Test
  void aPaddleIsCorrected() {
    rostrum(LOT, "'action':'open'").is(200);
    rostrum(LOT, "'action':'bid','amount':15000,'paddle':102").is(200);
    post(LOT + "/reoffer", admin, "{'carry_bids':true,'paddles':[{'sequence':3,'paddle':101}]}")
        .is(200, "leader=ada", "price=15000", "carried/dropped_bids/0/code=wrong_paddle");
    get(SALE + "/bidders/ben", admin).is(200, "committed=0");
  }

  @Test
  void badInputChangesNothing() {
    slip();
    String before = get(LOT + "/history", admin).text();
    post(LOT + "/reoffer", admin, "{'strike':[4]}").refuses(400, "invalid", "need carry_bids");
    carry("'strike':[3]").refuses(400, "invalid", "event 3 is not an accepted bid");
    carry("'strike':[4,99]").refuses(400, "invalid", "event 99");
    carry("'strike':['4']").refuses(400, "invalid", "strike[0] must be a whole number");
    carry("'strike':4").refuses(400, "invalid", "array");
    carry("'strike':[4],'version':3").is(409, "code=stale_version");
    carry("'paddles':[{'sequence':4}]").refuses(400, "invalid", "paddles[0].paddle is required");
    carry("'paddles':[{'sequence':4,'paddle':7}]").is(404, "code=no_such_bidder");
    carry("'paddles':[{'sequence':2,'paddle':102}]").refuses(400, "invalid", "rostrum");
    carry("'strike':[4],'paddles':[{'sequence':4,'paddle':101}]").refuses(400, "invalid", "twice");
    put(SALE + "/bidders/cy", admin, "{'paddle':103,'limit':100}").is(201);
    carry("'paddles':[{'sequence':4,'paddle':103}]").is(409, "code=over_limit");
    assertThat(get(LOT + "/history", admin).text()).isEqualTo(before);
    get(AGAIN, NOBODY).is(404);
  }

  private Reply carry(String fields) {
    return post(LOT + "/reoffer", admin, "{'carry_bids':true," + fields + "}");
  }
}
