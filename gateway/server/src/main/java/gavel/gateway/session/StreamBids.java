package gavel.gateway.session;

import com.google.protobuf.ByteString;
import gavel.auction.state.BidRequest;
import gavel.gateway.auth.Caller;
import gavel.gateway.auth.KeyWait;
import gavel.gateway.bids.BidEntry;
import gavel.gateway.bids.BidParser;
import gavel.gateway.bids.UnsafeKeys;
import gavel.gateway.fanout.Frames;
import gavel.gateway.json.BidRenderer;
import gavel.gateway.json.Bids;
import gavel.gateway.json.Fields;
import gavel.gateway.json.Problem;
import gavel.protocol.wire.Topic;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One stream's bids: whose they are, whether the lane has time for them, and their answers. */
public final class StreamBids implements BidEntry.Stream {
  /** The heap that a bid takes while it waits for keys, beside its text and its token. */
  private static final int WAITING_BID_BYTES = 300;

  private final Sessions lane;
  private final Connection connection;
  private final SignIn signIn;
  private final Standings standings;
  private final Invitees.@Nullable Seat seat;

  private int inFlight;

  /** Where this stream last made a valid bid. */
  private String lastSale = "";

  StreamBids(
      Sessions lane,
      Connection connection,
      SignIn signIn,
      Standings standings,
      Invitees.@Nullable Seat seat) {
    this.lane = lane;
    this.connection = connection;
    this.signIn = signIn;
    this.standings = standings;
    this.seat = seat;
  }

  public int inFlight() {
    return inFlight;
  }

  /** Empty until it has bid. */
  public String lastSale() {
    return lastSale;
  }

  /** Whether a bid that came now would be placed at once. */
  public boolean arePlacedAtOnce() {
    return signIn.isSignedIn() && hasTime() && !signIn.isInDoubt();
  }

  /** Why a bid like its last would now be turned away, if it would. */
  public @Nullable Failure whyTurnAway() {
    return signIn.token == null || hasTime() ? null : lane.router.whyNoTime(lastSale);
  }

  /** Pays for such bids, which the connection has refused by itself. */
  public void turnedAwayUnread(int bids) {
    Caller caller = Objects.requireNonNull(signIn.token).caller;
    connection.throttle(lane.bids.rates().chargeRefused(caller, bids));
    signIn.charge(bids);
    turnedAway(bids);
  }

  @Override
  public boolean admit(BidRequest bid, long pauseNanos) {
    connection.throttle(pauseNanos);
    lastSale = bid.sale;
    if (!hasTime()) {
      turnedAway(1);
      connection.send(Messages.error(Problem.of(lane.router.whyNoTime(lastSale)), bid));
      return false;
    }
    if (!connection.admitsBid()) {
      lane.owedRetries.take();
    }
    connection.countBid();
    inFlight++;
    return true;
  }

  /** Only while {@link #arePlacedAtOnce}. This and the next may throw a {@link Problem}. */
  void receive(BidRequest plain) {
    requireInvited(plain.sale);
    place(current(Objects.requireNonNull(signIn.token)), signIn.bidder, plain);
  }

  void receive(Fields message, byte[] json) {
    if (signIn.lastToken() != null) {
      requireInvited(message.id("sale"));
    }
    if (signIn.unchecked != null) {
      awaitKeys(signIn.unchecked, message.id("sale"), json);
    } else if (signIn.token == null) {
      throw Problem.unauthorized("send auth with a bidder's token before bidding");
    } else if (signIn.isInDoubt()) {
      awaitKeys(signIn.token.text, message.id("sale"), json);
    } else {
      place(signIn.token, signIn.bidder, message);
    }
  }

  /** No close waits for any other bid at a broadcaster. */
  private void requireInvited(String sale) {
    if (seat != null && !seat.mayBid(sale)) {
      throw Problem.useGateway("this bid was not recorded");
    }
  }

  private boolean hasTime() {
    return connection.admitsBid()
        || (lane.owedRetries.any() && lane.router.whyNoTime(lastSale) != Failure.NO_QUORUM);
  }

  private void turnedAway(int bids) {
    lane.router.turnedAway(lastSale);
    lane.metrics.turnedAway.inc(bids);
  }

  /**
   * The bid goes under the token that it followed, whatever the client sends meanwhile. It waits as
   * it came, since a parsed message can be many times its size.
   */
  private void awaitKeys(String token, String sale, byte[] json) {
    signIn.charge(SignIn.UNITS);
    int bytes = json.length + token.length() + WAITING_BID_BYTES;
    Runnable verify = () -> lane.tokens.verify(token);
    Runnable place = () -> placeAfterWait(token, json);
    if (!lane.keyWait.outlast(sale, token, connection.place().sender(), bytes, verify, place)) {
      lane.keyWait.turnedAway(sale, token);
      throw KeyWait.problem("too many bids are waiting for the identity provider's keys");
    }
    inFlight++;
  }

  private void placeAfterWait(String token, byte[] json) {
    inFlight--;
    Fields message = Fields.parse(json);
    try {
      var checked = new CheckedToken(lane, token);
      signIn.checkedLate(checked);
      connection.place().binding.require(checked.caller.house());
      boolean signedIn = signIn.token != null && signIn.token.caller.equals(checked.caller);
      place(checked, signedIn ? signIn.bidder : null, message);
    } catch (Problem problem) {
      connection.send(Messages.error(problem, message));
      connection.pace();
    }
  }

  private static Caller current(CheckedToken token) {
    Problem lapse = token.lapse();
    if (lapse != null) {
      throw lapse;
    }
    return token.caller;
  }

  private void place(CheckedToken token, Bidders.@Nullable Bidder by, Fields message) {
    Caller caller = current(token);
    place(caller, by, BidParser.message(caller, message));
  }

  private void place(Caller caller, Bidders.@Nullable Bidder by, BidRequest bid) {
    long start = lane.loop.nanos();
    lane.bids.place(caller, bid, this, outcome -> answer(bid, by, start, outcome));
  }

  private void answer(
      BidRequest bid, Bidders.@Nullable Bidder by, long start, Outcome<ByteString> outcome) {
    inFlight--;
    int status =
        switch (outcome) {
          case Outcome.Done<ByteString>(ByteString result) ->
              UnsafeKeys.isNew(bid, result)
                  ? refuse(bid, UnsafeKeys.problem())
                  : decided(bid, result, by);
          case Outcome.Failed<ByteString>(Failure why) -> fail(bid, why);
        };
    connection.pace();
    lane.metrics.answered(status, lane.loop.nanos() - start);
  }

  /** This and the next two return the status that they sent. */
  private int fail(BidRequest bid, Failure why) {
    if (why == Failure.NO_QUORUM) {
      lane.owedRetries.add();
    } else if (why == Failure.NO_LEASE && seat == null) {
      connection.shed();
    }
    return refuse(bid, Problem.of(why));
  }

  private int refuse(BidRequest bid, Problem problem) {
    lane.metrics.refused(problem);
    connection.send(Messages.error(problem, bid));
    return problem.status();
  }

  /** First tells the screen what the client is about to learn. */
  private int decided(BidRequest bid, ByteString result, Bidders.@Nullable Bidder by) {
    BidRenderer.Rendered answer = Bids.message(bid, result);
    Topic lot = lane.lot(bid.sale, bid.lot);
    Bidders.Bidder now = signIn.bidder;
    if (answer.isReceipt() && by != null && now != null && by.id().equals(now.id())) {
      connection.place().hadReceipt();
      standings.receipt(lot, answer.leading(), answer.version());
    }
    standings.screen.watches.answered(lot, answer.version());
    connection.send(Frames.text(answer.json()));
    return answer.status();
  }
}
