package gavel.gateway.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import gavel.auction.state.BidRequest;
import gavel.gateway.admission.TokenBucket;
import gavel.gateway.auth.Caller;
import gavel.gateway.auth.KeyWait;
import gavel.gateway.auth.Role;
import gavel.gateway.json.BidRenderer;
import gavel.gateway.json.Bids;
import gavel.gateway.json.Fields;
import gavel.gateway.json.Problem;
import gavel.protocol.auction.Receipt;
import gavel.protocol.wire.Topic;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Acts on one client's messages. */
final class Session {
  // What each costs beyond a bid, roughly in proportion to the work that it causes.
  private static final int AUTH_UNITS = 50;
  private static final int WATCH_UNITS = 4;
  private static final int MISTAKE_UNITS = 20;
  private static final int SALES_A_UNIT = 16;

  /** The heap that a bid takes while it waits for keys, beside its text and its token. */
  private static final int WAITING_BID_BYTES = 300;

  /** A read is acted on whole, and one could hold thousands of tiny bad messages. */
  private static final int MAX_UNREADABLE_A_READ = 32;

  /** A field named token, however it is quoted, or the type auth. */
  private static final Pattern SIGN_IN =
      Pattern.compile("[\"'{,\\s]token[\"']?\\s*:|\"type\"\\s*:\\s*\"auth\"");

  private final Streams lane;
  private final Socket socket;
  private final Screen screen;
  private final Reads reads;
  private final TokenBucket anonymous;

  private @Nullable Pass pass;
  private Bidders.@Nullable Bidder bidder;

  /** The last token, if it could not be checked. Bids wait until it can be. */
  private @Nullable String unchecked;

  private int bidsInFlight;

  /** Since the present read began. */
  private int unreadable;

  /** Where this stream last made a valid bid. */
  private String lastSale = "";

  Session(Streams lane, Socket socket, Screen screen, Reads reads) {
    this.reads = reads;
    this.lane = lane;
    this.socket = socket;
    this.screen = screen;
    anonymous = new TokenBucket(TokenBucket.ANONYMOUS, lane.loop.nanos());
  }

  TokenBucket bucket() {
    return bidder == null ? anonymous : bidder.bucket();
  }

  boolean isSignedIn() {
    return pass != null && unchecked == null;
  }

  boolean isBidder() {
    return bidder != null;
  }

  boolean hasBid() {
    return !lastSale.isEmpty();
  }

  int bidsInFlight() {
    return bidsInFlight;
  }

  /** Whether a bid that came now would be placed at once. */
  boolean takesPlainBids() {
    return isSignedIn() && hasTimeForBid() && !isInDoubt();
  }

  /** Whether the token cannot be judged just now. */
  private boolean isInDoubt() {
    return lane.tokens.revocations().isInDoubt() || (pass != null && pass.isInDoubt());
  }

  /** Acts on a plain bid just as on its message. Call it only if {@link #takesPlainBids}. */
  void receive(BidRequest bid) {
    try {
      Caller caller = current(Objects.requireNonNull(pass));
      caller.require(Role.BIDDER, bid.sale);
      bid.house = caller.house();
      bid.bidder = caller.name();
      place(caller, bidder, bid);
      socket.shedIfUnleased();
    } catch (Problem problem) {
      socket.charge(MISTAKE_UNITS);
      socket.send(Messages.error(problem, bid));
    }
  }

  void receive(byte[] json) {
    BidRequest plain = takesPlainBids() ? lane.plainBids.message(json, json.length) : null;
    if (plain != null) {
      receive(plain);
      return;
    }
    Fields message = null;
    try {
      message = Fields.parse(json);
      act(message, json);
      socket.shedIfUnleased();
    } catch (Problem problem) {
      socket.charge(MISTAKE_UNITS);
      if (problem.status() != 503
          && (pass != null || unchecked != null)
          && isSignIn(message, json)) {
        // The bids behind it may be another person's.
        unchecked = null;
        signIn(null);
      }
      if (message != null) {
        socket.send(Messages.error(problem, message));
      } else if (++unreadable < MAX_UNREADABLE_A_READ) {
        socket.send(Messages.error(problem));
      } else {
        socket.refuse(problem, WebSocketCloseStatus.POLICY_VIOLATION);
      }
    }
  }

  /** Whether a message was meant to sign in. One that could not be parsed is judged by its text. */
  private static boolean isSignIn(@Nullable Fields message, byte[] json) {
    return message == null
        ? SIGN_IN.matcher(new String(json, UTF_8)).find()
        : message.has("token") || message.raw("type").equals("\"auth\"");
  }

  /** Once the stream has had its share, refuses the bids like its last without decoding them. */
  void turnAwayMore(ByteBuf frames) {
    if (pass != null && !hasTimeForBid()) {
      Failure why = lane.router.whyNoTime(lastSale);
      int refused = lane.quickRefusal.refuse(frames, lastSale, why, socket::send);
      if (refused > 0) {
        socket.throttle(lane.bidRates.chargeRefused(pass.caller, refused));
        socket.charge(refused);
        turnedAway(refused);
      }
    }
  }

  private boolean hasTimeForBid() {
    return socket.inlet.admitsBid()
        || (lane.owedRetries.any() && lane.router.whyNoTime(lastSale) != Failure.NO_QUORUM);
  }

  private void turnedAway(int bids) {
    lane.router.turnedAway(lastSale);
    lane.metrics.turnedAway.inc(bids);
  }

  void readEnded() {
    unreadable = 0;
  }

  void tellIfRevoked() {
    if (pass != null && pass.isRevoked()) {
      screen.notices.checkPass();
    }
  }

  void end() {
    unchecked = null;
    screen.clear();
    signIn(null);
  }

  private void act(Fields message, byte[] json) {
    switch (message.text("type", 32)) {
      case "bid" -> bid(Bids.checkMessage(message), json);
      case "join" -> join(message);
      case "read" -> {
        socket.charge(WATCH_UNITS);
        reads.start(message, unchecked != null || pass == null ? unchecked : pass.token);
      }
      case "watch" -> {
        socket.charge(WATCH_UNITS);
        message.only("type", "sale", "lot", "since");
        screen.watch(topic(message), message.optionalNumber("since", 0, Fields.MAX_MONEY, 0));
        if (isBidder()) {
          lane.router.visit(message.id("sale"));
        }
      }
      case "unwatch" -> screen.unwatch(topic(message.only("type", "sale", "lot")));
      case "watch_sale" -> {
        socket.charge(WATCH_UNITS);
        screen.watch(Messages.editions(message.only("type", "sale").id("sale")), 0);
      }
      case "unwatch_sale" ->
          screen.unwatch(Messages.editions(message.only("type", "sale").id("sale")));
      case "auth" -> authenticate(message.only("type", "token"));
      case "explicit" -> {
        message.only("type");
        screen.beExplicit();
      }
      case "ping" -> {
        socket.charge(screen.sales().size() / SALES_A_UNIT);
        screen.notices.checkPass();
        screen.pong(message.only("type", "id").raw("id"));
      }
      default ->
          throw Problem.invalid(
              "type must be one of auth, join, explicit, watch, unwatch, watch_sale, unwatch_sale,"
                  + " bid, read and ping");
    }
  }

  private void join(Fields message) {
    Join join = Join.of(message, lane.limits.watches());
    socket.charge(WATCH_UNITS * (join.watched().size() + join.followed().size()));
    boolean isNewSale = screen.join(join.sale());
    if (message.has("token")) {
      try {
        authenticate(message);
      } catch (Problem refused) {
        socket.charge(MISTAKE_UNITS);
        socket.send(Messages.error(refused));
      }
    } else if (isNewSale && unchecked == null) {
      screen.notices.announce(join.sale());
    }
    join.applyTo(screen);
    socket.visitSales();
  }

  private static Topic topic(Fields message) {
    return Messages.topic(message.id("sale"), message.optionalId("lot"));
  }

  private void authenticate(Fields message) {
    socket.charge(AUTH_UNITS);
    unchecked = null;
    try {
      signIn(new Pass(lane, token(message)));
      socket.visitSales();
    } catch (Problem problem) {
      // Bids never go on under the token before. Notices do, while a renewal awaits its keys.
      if (problem.status() == 503) {
        unchecked = token(message);
      }
      if (unchecked == null || pass == null || !lane.tokens.claimsToBe(unchecked, pass.caller)) {
        signIn(null);
      }
      throw problem;
    }
  }

  private String token(Fields message) {
    return message.text("token", lane.limits.messageBytes());
  }

  private void signIn(@Nullable Pass next) {
    Bidders.Bidder before = bidder;
    pass = next;
    Caller who = next == null ? null : next.caller;
    if (who != null) {
      socket.place.signedIn(who);
    }
    if (who != null && who.role() == Role.BIDDER) {
      bidder =
          lane.bidders.signIn(new Bidders.Id(who.house(), who.name()), screen, lane.loop.nanos());
      socket.bidderSignedIn();
    } else {
      bidder = null;
    }
    screen.signIn(bidder == null ? null : bidder.id(), next);
    if (before != null) {
      lane.bidders.signOut(before, screen);
    }
  }

  private void bid(Fields message, byte[] json) {
    if (unchecked != null) {
      awaitKeys(unchecked, message.id("sale"), json);
    } else if (pass == null) {
      throw Problem.unauthorized("send auth with a bidder's token before bidding");
    } else if (isInDoubt()) {
      awaitKeys(pass.token, message.id("sale"), json);
    } else {
      place(pass, bidder, message);
    }
  }

  /**
   * The bid goes under the token that it followed, whatever the client sends meanwhile. It waits as
   * it came, since a parsed message can be many times its size.
   */
  private void awaitKeys(String token, String sale, byte[] json) {
    socket.charge(AUTH_UNITS);
    int bytes = json.length + token.length() + WAITING_BID_BYTES;
    Runnable verify = () -> lane.tokens.verify(token);
    Runnable place = () -> placeAfterWait(token, json);
    if (!lane.keyWait.outlast(sale, socket.place.sender(), bytes, verify, place)) {
      lane.keyWait.turnedAway(sale, token);
      throw KeyWait.problem("too many bids are waiting for the identity provider's keys");
    }
    bidsInFlight++;
  }

  private void placeAfterWait(String token, byte[] json) {
    bidsInFlight--;
    Fields message = Fields.parse(json);
    try {
      var checked = new Pass(lane, token);
      if (token.equals(unchecked)) {
        unchecked = null;
        signIn(checked);
      }
      boolean signedIn = pass != null && pass.caller.equals(checked.caller);
      place(checked, signedIn ? bidder : null, message);
    } catch (Problem problem) {
      socket.send(Messages.error(problem, message));
      socket.pace();
    }
  }

  private static Caller current(Pass pass) {
    Problem lapse = pass.lapse();
    if (lapse != null) {
      throw lapse;
    }
    return pass.caller;
  }

  private void place(Pass pass, Bidders.@Nullable Bidder by, Fields message) {
    Caller caller = current(pass);
    String sale = message.id("sale");
    String lot = message.id("lot");
    String key = message.text("key", Bids.MAX_KEY_CHARS);
    place(caller, by, Bids.read(caller, sale, lot, key, message));
  }

  private void place(Caller caller, Bidders.@Nullable Bidder by, BidRequest bid) {
    long start = lane.loop.nanos();
    socket.throttle(lane.bidRates.admitFromStream(caller));
    lastSale = bid.sale;
    if (!hasTimeForBid()) {
      turnedAway(1);
      socket.send(Messages.error(Problem.of(lane.router.whyNoTime(lastSale)), bid));
      return;
    }
    if (!socket.inlet.admitsBid()) {
      lane.owedRetries.take();
    }
    socket.inlet.countBid();
    bidsInFlight++;
    boolean onlyARetry = UnsafeKeys.isUnsafe(bid.key);
    Consumer<Outcome<ByteString>> reply =
        outcome -> {
          bidsInFlight--;
          int status =
              switch (outcome) {
                case Outcome.Done<ByteString> done ->
                    onlyARetry && UnsafeKeys.isNew(done.value())
                        ? refuse(bid, UnsafeKeys.problem())
                        : answer(bid, done.value(), by);
                case Outcome.Failed<ByteString> failed -> fail(bid, failed.why());
              };
          socket.pace();
          lane.metrics.answered(status, lane.loop.nanos() - start);
        };
    Runnable send =
        onlyARetry
            ? () -> lane.router.query(bid.sale, UnsafeKeys.lookUp(bid), reply)
            : () -> lane.router.bid(bid.sale, bid.bidder, Bids.encode(bid), reply);
    lane.tokens.revocations().onBehalfOf(caller, lane.router, send);
  }

  /** This and the next two return the status that they sent. */
  private int fail(BidRequest bid, Failure why) {
    if (why == Failure.NO_QUORUM) {
      lane.owedRetries.add();
    } else if (why == Failure.NO_LEASE) {
      socket.shed();
    }
    return refuse(bid, Problem.of(why));
  }

  private int refuse(BidRequest bid, Problem problem) {
    lane.metrics.refused(problem);
    socket.send(Messages.error(problem, bid));
    return problem.status();
  }

  /** First tells the screen what the client is about to learn. */
  private int answer(BidRequest bid, ByteString result, Bidders.@Nullable Bidder by) {
    BidRenderer.Rendered answer = Bids.message(bid, result);
    Topic lot = lane.lot(bid.sale, bid.lot);
    if (answer.isReceipt() && by != null && bidder != null && by.id().equals(bidder.id())) {
      var standing = Receipt.newBuilder().setLeading(answer.leading()).setVersion(answer.version());
      screen.stands(lot, standing.build());
    }
    screen.answered(lot, answer.version());
    socket.send(Frames.text(answer.json()));
    return answer.status();
  }
}
