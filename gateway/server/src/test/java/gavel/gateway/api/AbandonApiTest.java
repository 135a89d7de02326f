package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A bidder can learn what became of a bid without placing it. */
class AbandonApiTest extends ApiFixture {
  private static final String BID = "{'amount':10000}";
  private static final String ABANDON = "{'amount':10000,'abandon':true}";

  @BeforeEach
  void openSale() {
    timedSale("");
  }

  @Test
  void aBidThatHadArrivedStands() {
    String receipt = bid("a", "k", BID).is(201).text();
    assertThat(bid("a", "k", ABANDON).is(201).text()).isEqualTo(receipt);
    bid("a", "k", "{'amount':20000,'abandon':true}").is(422, "code=key_reused");
    get(LOT, NOBODY).is(200, "price=10000");
  }

  @Test
  void aCopyThatArrivesAfterwardsIsNeverPlaced() {
    String refusal = bid("a", "k", ABANDON).is(409, "code=abandoned").text();
    assertThat(bid("a", "k", BID).is(409).text()).isEqualTo(refusal);
    get(LOT, NOBODY).is(200, "price=null", "version=1");
    get(LOT + "/history", admin)
        .is(200, "events/1/type=bid_refused", "events/1/code=abandoned", "events/1/bidder=a");
  }
}
