package gavel.gateway;

import static gavel.gateway.ScriptedOwner.lot;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.Limits;
import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.protocol.auction.LotStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A bidder need never work out where they stand, and the last that they heard is true. */
class StreamStandingTest extends GatewayFixture {
  private static final String EXPLICIT = json("{'type':'explicit'}");

  private static void expectStanding(BlockingStream stream, boolean leads, int version)
      throws IOException {
    assertThat(stream.receive())
        .contains(
            json("'type':'standing'"), json("'leads':" + leads), json("'version':" + version));
  }

  @Test
  void aStandingComesBeforeTheFirstStateAndBeforeEachThatChangesIt() throws IOException {
    BlockingStream a = bidder("a");
    a.send(EXPLICIT, watch("1"));
    expectStanding(a, false, 1);
    expect(a, "lot 1 v1");
    owner.change(lot("1", 2).setLeader("b"));
    expect(a, "lot 1 v2");
    owner.change(lot("1", 3).setLeader("a"));
    expectStanding(a, true, 3);
    expect(a, "lot 1 v3", "leading 1 v3");
    var sold = lot("1", 4).setLeader("a").setStatus(LotStatus.SOLD);
    owner.change(sold);
    expect(a, "lot 1 v4", "won 1 v4");
    owner.change(sold.setLeader("b").setAdjustments(1));
    expectStanding(a, false, 4);
    expect(a, "lot 1 v4", "outbid 1 v4");
  }

  @Test
  void anExpiryIsToldBeforeTheStateWhoseStandingItHoldsBack() throws IOException {
    var issuer = new Tokens(List.of(SECRET), List.of(), time::now);
    owner.set(lot("1", 2).setLeader("a"));
    BlockingStream a = stream();
    a.send(auth(issuer.issue("h", "a", Role.BIDDER, Duration.ofSeconds(3))), EXPLICIT, watch("1"));
    expect(a, "standing 1 v2", "lot 1 v2", "leading 1 v2");
    time.passForStreams(Duration.ofSeconds(3));
    owner.change(lot("1", 3).setLeader("b"));
    expect(a, "token_expired", "lot 1 v3");
    a.send(auth(issuer.issue("h", "a", Role.BIDDER, Duration.ofHours(1))));
    expectStanding(a, false, 3);
  }

  @Test
  void eachNewCurrentLotHasItsOwnStandingAndASaleWithNoneSaysSo() throws IOException {
    BlockingStream a = bidder("a");
    a.send(EXPLICIT, watch(""));
    expect(a, "no_lot");
    owner.change(lot("1", 1).setTurn(1));
    expect(a, "standing 1 v1", "lot 1 v1");
    owner.change(lot("2", 1).setTurn(2));
    expect(a, "standing 2 v1", "lot 2 v1");
  }

  @Test
  void aBidderWhoWasOutbidAtTheCloseWinsByAnAdjustmentAndHearsEachNewPrice() throws IOException {
    BlockingStream a = watching(bidder("a"), "1");
    owner.change(lot("1", 2).setLeader("a"));
    expect(a, "lot 1 v2", "leading 1 v2");
    var sold = lot("1", 4).setLeader("b").setStatus(LotStatus.SOLD);
    owner.change(sold);
    expect(a, "lot 1 v4", "outbid 1 v4");
    for (int n = 1; n <= 2; n++) {
      owner.change(sold.setLeader("a").setAdjustments(n).setAdjustedHammer(40 + n));
      expect(a, "lot 1 v4");
      assertThat(a.receive()).contains(json("'type':'won'"), json("'price':" + (40 + n)));
    }
  }

  @Test
  void aBidderWhoIsNotWatchingHearsOfWinningAfterBeingOutbid() throws IOException {
    BlockingStream a = bidder("a");
    a.send(bid("1", 20));
    expect(a, "receipt 1 v2");
    owner.change(lot("1", 3).setLeader("b"));
    expect(a, "outbid 1 v3");
    owner.change(lot("1", 5).setLeader("a").setStatus(LotStatus.SOLD));
    expect(a, "won 1 v5");
  }

  @Test
  void aBidderHearsOfMoreLotsThanAStreamMayWatch() throws IOException {
    BlockingStream a = bidder("a");
    int last = Limits.DEFAULT.watches() + 1;
    for (int n = 1; n <= last; n++) {
      owner.set(lot("" + n, 1));
      a.send(bid("" + n, 20 + n));
      expect(a, "receipt " + n + " v2");
    }
    owner.change(lot("" + last, 3).setLeader("b"));
    expect(a, "outbid " + last + " v3");
  }
}
