package gavel.gateway.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.state.SizeLimits;
import gavel.gateway.auth.Role;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WatchListApiTest extends HouseFixture {
  private static final String LIST = SALE + "/my/watchlist";

  @Test
  void aWatchListIsItsBiddersOwnAndALateCopyUndoesNothing() {
    liveSale("");
    String ada = bidder("ada");
    put(LIST + "/2", ada, "").is(200, "lot=2", "watching=true");
    Reply first = send("PUT", LIST + "/1", ada, "", "Idempotency-Key", "k").is(200);
    get(LIST + "?limit=1", ada).is(200, "lots/0/lot=1", "next=1");
    get(LIST + "?after=1", ada).is(200, "lots/0/lot=2", "next=null");
    get(SALE + "/my/bids", ada).is(200, "watching/0=1", "watching/1=2");
    assertThat(get(LIST, bidder("ben")).json().get("lots")).isEmpty();

    send("DELETE", LIST + "/1", ada, "").is(200, "watching=false");
    assertThat(send("PUT", LIST + "/1", ada, "", "Idempotency-Key", "k").text())
        .isEqualTo(first.text());
    send("DELETE", LIST + "/1", ada, "", "Idempotency-Key", "k").is(422);
    get(LIST, ada).is(200, "lots/0/lot=2");
    get(LOT + "/history", admin)
        .is(200, "events/1/type=watched", "events/1/bidder=ada", "events/2/type=unwatched");
    get(LOT, NOBODY).is(200, "version=1");
  }

  @Test
  void onlyTheHousesBiddersWatchAndOnlyLotsThatExist() {
    liveSale("");
    put(LIST + "/99", bidder("ada"), "").is(404, "code=no_such_lot");
    put(LIST + "/1", bidder("ada"), "{'note':'x'}").is(400);
    put(LIST + "/1", token("other", "ada", Role.BIDDER), "").is(403);
    get(LIST, token("other", "ada", Role.BIDDER)).is(403);
    put(LIST + "/1", admin, "").is(403);
    put(LIST + "/1", NOBODY, "").is(401);
  }

  @Test
  void aWatchFollowsItsLotThroughACorrection() {
    liveSale("");
    put(LIST + "/1", bidder("ada"), "").is(200);
    keyed(LOT + "/reoffer", clerk, "{'carry_bids':true}").is(200);
    get(LIST, bidder("ada")).is(200, "lots/0/lot=1-R", "lots/0/number=1");
    send("DELETE", LIST + "/1-R", bidder("ada"), "").is(200, "lot=1");
    assertThat(get(LIST, bidder("ada")).json().get("lots")).isEmpty();
  }

  @Test
  void aWatchFollowsItsGoodsToAnotherNumber() {
    liveSale("");
    String ada = bidder("ada");
    put(LIST + "/1", ada, "").is(200);
    put(LIST + "/2", ada, "").is(200);
    keyed(LOT + "/reoffer", clerk, "{}").is(200);
    get(SALE + "/my/bids", ada).is(200, "watching/0=1-R", "watching/1=2");
    keyed(LOT + "-R/reoffer", clerk, "{'new_lot':'90','carry_bids':true}").is(200);
    keyed(SALE + "/lots/90/reoffer", clerk, "{'carry_bids':true}").is(200);

    put(LIST + "/90", ada, "").is(200, "lot=90", "watching=true");
    get(SALE + "/my/bids", ada).is(200, "watching/0=2", "watching/1=90");
    get(LIST + "?limit=1", ada).is(200, "lots/0/lot=2", "next=2");
    get(LIST + "?limit=1&after=2", ada).is(200, "lots/0/lot=90-R", "next=null");
    send("DELETE", LIST + "/90-R", ada, "").is(200, "lot=90", "watching=false");
    assertThat(get(LIST, ada).json().get("lots")).hasSize(1);

    put(LIST + "/1", bidder("ben"), "").is(200, "lot=90");
    get(LIST, bidder("ben")).is(200, "lots/0/lot=90-R");
  }

  @Test
  void aChangeGivesWayToOneThatWasMadeLaterWhateverItsKey() {
    liveSale("");
    String ada = bidder("ada");
    String at = "?made_at=2020-01-01T00:00:0%dZ";
    send("DELETE", LIST + "/1" + at.formatted(2), ada, "").is(200, "watching=false");
    put(LIST + "/1" + at.formatted(1), ada, "").is(200, "watching=false");
    assertThat(get(LIST, ada).json().get("lots")).isEmpty();
    put(LIST + "/2" + at.formatted(1), ada, "").is(200, "watching=true");

    keyed(LOT + "/reoffer", clerk, "{'new_lot':'90'}").is(200);
    put(LIST + "/90" + at.formatted(4), ada, "").is(200, "watching=true");
    send("DELETE", LIST + "/1" + at.formatted(3), ada, "").is(200, "watching=true");
    send("DELETE", LIST + "/90", ada, "").is(200, "watching=false");
    put(LIST + "/90" + at.formatted(5), ada, "").is(200, "watching=false");

    put(LIST + "/90?made_at=2099-01-01T00:00:00Z", ada, "").is(400);
    put(LIST + "/90?made_at=soon", ada, "").is(400);
    assertThat(get(LIST, ada).json().get("lots")).hasSize(1);
  }

  @Test
  void watchingSpendsNoKeyThatABidNeeds() {
    liveSale(",'max_keys_per_bidder':1");
    put(LIST + "/1", bidder("ada"), "").is(200);
    put(LIST + "/2", bidder("ada"), "").is(429, "code=too_many_keys");
    bid("ada", "k", "{'amount':10000,'kind':'max'}").is(201);
  }

  @Test
  void aFullListTakesNoMore() {
    liveSale("");
    int most = SizeLimits.MAX_WATCHED;
    var lots =
        IntStream.range(0, most).mapToObj("{'lot':'w%d','title':'Jug','opening':100}"::formatted);
    post(SALE + "/lots", admin, lots.collect(joining(",", "[", "]"))).is(201);
    String ada = bidder("ada");
    IntStream.range(0, most).forEach(n -> put(LIST + "/w" + n, ada, "").is(200));
    put(LIST + "/1", ada, "").is(409, "code=watchlist_full");
    put(LIST + "/w1", ada, "").is(200);
  }
}
