package gavel.gateway.api;

import gavel.auction.state.Moves;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A command must wait for a strike at the owner, where it holds closes, and not at its gateway. */
class BehindAStrikeApiTest extends ApiFixture {
  private static final String OTHER = SALE + "/lots/2";
  private static final String FIELDS =
      "'title':'Vase','opening':100,'ends_at':'" + IN_A_MINUTE + "'";

  @BeforeEach
  void beginALongStrike() {
    String terms =
        "{'title':'Sale','currency':'GBP','registration':'open','increments':[{'from':0,'step':1}]}";
    put(SALE, admin, terms).is(201);
    put(LOT, admin, "{" + FIELDS + "}").is(201);
    put(OTHER, admin, "{" + FIELDS + "}").is(201);
    for (int n = 0; n <= Moves.A_STEP; n++) {
      bid("b" + n, "k", "{'amount':" + (100 + n) + ",'kind':'exact'}").is(201);
    }
    ledger.stalled = true;
    reachedTheOwner(strike());
  }

  /** This ledger passes on the result for which a real owner would keep the command. */
  private static void reachedTheOwner(Reply reply) {
    reply.refuses(503, "outcome_unknown", "bids are being carried over");
  }

  @Test
  void theStrikeItselfIsRepeatedUntilItIsDone() {
    ledger.schedule(5_000_000_000L, () -> ledger.stalled = false);
    strike().is(200, "lot=1-R");
  }

  @Test
  void andAFailureMeanwhileLeavesItInDoubt() {
    ledger.schedule(1_000_000_000L, () -> ledger.isRefusing = true);
    strike().is(503, "code=outcome_unknown");
  }

  private Reply strike() {
    return send("POST", LOT + "/reoffer", admin, "{\"carry_bids\":true}", "Idempotency-Key", "k");
  }

  @Test
  void aReofferReachesTheOwner() {
    reachedTheOwner(post(OTHER + "/reoffer", admin, "{}"));
  }

  @Test
  void soDoesASave() {
    reachedTheOwner(put(OTHER, admin, "{" + FIELDS + "}"));
  }

  @Test
  void soDoesACatalogueFile() {
    reachedTheOwner(post(SALE + "/catalogue", admin, "Lot,Title,Opening\n2,Vase,100"));
  }

  @Test
  void soDoesAList() {
    reachedTheOwner(post(SALE + "/lots", admin, "[{'lot':'2'," + FIELDS + "}]"));
  }
}
