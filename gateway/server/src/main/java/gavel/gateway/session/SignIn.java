package gavel.gateway.session;

import gavel.gateway.admission.TokenBucket;
import gavel.gateway.auth.Caller;
import gavel.gateway.auth.Role;
import gavel.gateway.json.Fields;
import gavel.gateway.json.Problem;
import org.jspecify.annotations.Nullable;

/** Who a stream is signed in as, and whose allowance pays for its messages. */
final class SignIn {
  /** What checking a token costs beyond a bid. */
  static final int UNITS = 50;

  @Nullable CheckedToken token;
  Bidders.@Nullable Bidder bidder;

  /** The last token, if it could not be checked. Bids wait until it can be. */
  @Nullable String unchecked;

  private final Sessions lane;
  private final Connection connection;
  private final Standings standings;
  private final TokenBucket anonymous;

  SignIn(Sessions lane, Connection connection, Standings standings) {
    this.lane = lane;
    this.connection = connection;
    this.standings = standings;
    anonymous = new TokenBucket(TokenBucket.ANONYMOUS, lane.loop.nanos());
  }

  boolean isSignedIn() {
    return token != null && unchecked == null;
  }

  /** Whether the token cannot be judged just now. */
  boolean isInDoubt() {
    return lane.tokens.revocations().isInDoubt() || (token != null && token.isInDoubt());
  }

  /** The token that the client sent last, unless it was refused. */
  @Nullable String lastToken() {
    return unchecked != null || token == null ? unchecked : token.text;
  }

  TokenBucket allowance() {
    return bidder == null ? anonymous : bidder.bucket();
  }

  void charge(int units) {
    connection.throttle(allowance().spend(units, lane.loop.nanos()));
  }

  /** Signs in with a message's token, or throws the {@link Problem}. */
  void authenticate(Fields message) {
    charge(UNITS);
    unchecked = null;
    try {
      become(new CheckedToken(lane, tokenIn(message)));
    } catch (Problem problem) {
      // Bids never go on under the token before. Notices do, while a renewal awaits its keys.
      if (problem.status() == 503) {
        unchecked = tokenIn(message);
      }
      if (unchecked == null || token == null || !lane.tokens.claimsToBe(unchecked, token.caller)) {
        become(null);
      }
      throw problem;
    }
  }

  /** Signs in with a token that has been checked at last, unless another has come since. */
  void checkedLate(CheckedToken late) {
    if (late.text.equals(unchecked)) {
      unchecked = null;
      become(late);
    }
  }

  void signOut() {
    unchecked = null;
    become(null);
  }

  private String tokenIn(Fields message) {
    return message.text("token", lane.limits.messageBytes());
  }

  private void become(@Nullable CheckedToken next) {
    Bidders.Bidder before = bidder;
    Caller who = next == null ? null : next.caller;
    if (who != null) {
      connection.place().signedIn(who);
    }
    token = next;
    if (who != null && who.role() == Role.BIDDER) {
      var id = new Bidders.Id(who.house(), who.name());
      bidder = lane.bidders.signIn(id, standings.screen, lane.loop.nanos());
      connection.bidderSignedIn();
    } else {
      bidder = null;
    }
    standings.signIn(bidder == null ? null : bidder.id(), next, connection.place().binding.share());
    if (before != null) {
      lane.bidders.signOut(before, standings.screen);
    }
  }
}
