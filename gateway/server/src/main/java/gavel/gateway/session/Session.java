package gavel.gateway.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.auction.state.BidRequest;
import gavel.gateway.bids.BidParser;
import gavel.gateway.fanout.Join;
import gavel.gateway.fanout.Outlet;
import gavel.gateway.fanout.PublicMessages;
import gavel.gateway.fanout.Screen;
import gavel.gateway.fanout.Topics;
import gavel.gateway.fanout.Watches;
import gavel.gateway.json.Fields;
import gavel.gateway.json.Problem;
import gavel.protocol.wire.Topic;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Acts on one client's messages. */
public final class Session {
  // What each costs beyond a bid, roughly in proportion to the work that it causes.
  private static final int WATCH_UNITS = 4;
  private static final int MISTAKE_UNITS = 20;
  private static final int SALES_A_UNIT = 16;

  /** A read is acted on whole, and one could hold thousands of tiny bad messages. */
  private static final int MAX_UNREADABLE_A_READ = 32;

  /** A field named token, however it is quoted, or the type auth. */
  private static final Pattern SIGN_IN =
      Pattern.compile("[\"'{,\\s]token[\"']?\\s*:|\"type\"\\s*:\\s*\"auth\"");

  public final Screen screen;
  public final StreamBids bids;

  private final Sessions lane;
  private final Connection connection;
  private final Standings standings;
  private final SignIn signIn;
  private final Reads reads;
  private final Invitees.@Nullable Seat seat;

  /** Since the present read began. */
  private int unreadable;

  Session(Sessions lane, Connection connection, Outlet outlet, Reads.Http http) {
    this.lane = lane;
    this.connection = connection;
    standings = new Standings(lane, outlet);
    screen = standings.screen;
    signIn = new SignIn(lane, connection, standings);
    seat = lane.invitees == null ? null : lane.invitees.new Seat(screen);
    bids = new StreamBids(lane, connection, signIn, standings, seat);
    reads = new Reads(http, connection, screen.watches);
  }

  public boolean isSignedIn() {
    return signIn.isSignedIn();
  }

  public boolean isBidder() {
    return signIn.bidder != null;
  }

  /** Whether it is among a broadcaster's {@link Invitees}. */
  public boolean hasSeat() {
    return seat != null && seat.isTaken();
  }

  /** Pays for some work, and pauses the connection if its client is ahead of its allowance. */
  public void charge(int units) {
    signIn.charge(units);
  }

  public boolean isOverdrawn() {
    return signIn.allowance().isOverdrawnBy(0, lane.loop.nanos());
  }

  /** Acts on a plain bid just as on its message, while {@link StreamBids#arePlacedAtOnce}. */
  public void receive(BidRequest bid) {
    try {
      bids.receive(bid);
      shedIfUnleased();
    } catch (Problem problem) {
      charge(MISTAKE_UNITS);
      connection.send(Messages.error(problem, bid));
    }
  }

  public void receive(byte[] json) {
    BidRequest plain = bids.arePlacedAtOnce() ? lane.parser.plainMessage(json, json.length) : null;
    if (plain != null) {
      receive(plain);
      return;
    }
    Fields message = null;
    try {
      message = Fields.parse(json);
      act(message, json);
      shedIfUnleased();
    } catch (Problem problem) {
      charge(MISTAKE_UNITS);
      if (problem.status() != 503 && signIn.lastToken() != null && isSignIn(message, json)) {
        // The bids behind it may be another person's.
        signIn.signOut();
      }
      if (message != null) {
        connection.send(Messages.error(problem, message));
      } else if (++unreadable < MAX_UNREADABLE_A_READ) {
        connection.send(PublicMessages.error(problem));
      } else {
        connection.expel(problem);
      }
    }
  }

  public void tell(byte[] frame) {
    connection.send(frame);
  }

  public void readEnded() {
    unreadable = 0;
  }

  /** Tells the client, once, if its token no longer works. */
  public void checkToken() {
    standings.checkToken();
  }

  public void tellIfRevoked() {
    if (signIn.token != null && signIn.token.isRevoked()) {
      checkToken();
    }
  }

  /** Has the lane want the leases of the sales that a bidder watches, and staff's be awaited. */
  public void visitSales() {
    if (isBidder()) {
      screen.watches.sales().forEach(lane.router::visit);
    } else if (isSignedIn()) {
      screen.watches.sales().forEach(lane.router::noteReader);
    }
  }

  /** Sheds a bidder who watches a sale whose ends do not wait for this gateway. */
  public void shedIfUnleased() {
    if (seat == null
        && lane.router.leases().isAnyLost()
        && isBidder()
        && screen.watches.sales().stream().anyMatch(lane.router::hasLostLease)) {
      connection.shed();
    }
  }

  public void end() {
    screen.end();
    signIn.signOut();
    takeSeat();
  }

  /** A stream whose token has yet to be checked may bid too. */
  private void takeSeat() {
    if (seat != null) {
      seat.take(isBidder() || signIn.unchecked != null ? screen.joinedSale() : null);
    }
  }

  /** Whether a message was meant to sign in. One that could not be parsed is judged by its text. */
  private static boolean isSignIn(@Nullable Fields message, byte[] json) {
    return message == null
        ? SIGN_IN.matcher(new String(json, UTF_8)).find()
        : message.has("token") || message.raw("type").equals("\"auth\"");
  }

  private void act(Fields message, byte[] json) {
    Watches watches = screen.watches;
    switch (message.text("type", 32)) {
      case "bid" -> bids.receive(BidParser.checkMessage(message), json);
      case "join" -> join(message);
      case "read" -> {
        charge(WATCH_UNITS);
        reads.start(message, signIn.lastToken());
      }
      case "watch" -> {
        charge(WATCH_UNITS);
        message.only("type", "sale", "lot", "since");
        watches.watch(topic(message), message.optionalNumber("since", 0, Fields.MAX_MONEY, 0));
        if (isBidder()) {
          lane.router.visit(message.id("sale"));
        }
      }
      case "unwatch" -> watches.unwatch(topic(message.only("type", "sale", "lot")));
      case "watch_sale" -> {
        charge(WATCH_UNITS);
        watches.watch(Topics.editions(message.only("type", "sale").id("sale")), 0);
      }
      case "unwatch_sale" ->
          watches.unwatch(Topics.editions(message.only("type", "sale").id("sale")));
      case "auth" -> authenticate(message.only("type", "token"));
      case "explicit" -> {
        message.only("type");
        screen.beExplicit();
      }
      case "ping" -> {
        charge(watches.sales().size() / SALES_A_UNIT);
        checkToken();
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
    charge(WATCH_UNITS * (join.watched().size() + join.followed().size()));
    boolean isNewSale = screen.join(join.sale());
    if (connection.place().binding.knowsClocks()) {
      screen.allowClocks();
    }
    if (connection.place().binding.knowsTouch()) {
      screen.allowTouch();
    }
    if (message.has("token")) {
      try {
        authenticate(message);
      } catch (Problem refused) {
        charge(MISTAKE_UNITS);
        connection.send(PublicMessages.error(refused));
      }
    } else if (isNewSale && signIn.unchecked == null) {
      standings.announce(join.sale());
    }
    // Ahead of the pong, after which a page bids.
    takeSeat();
    join.applyTo(screen);
    visitSales();
  }

  private void authenticate(Fields message) {
    try {
      signIn.authenticate(message);
    } finally {
      takeSeat();
    }
    visitSales();
  }

  private static Topic topic(Fields message) {
    return Topics.of(message.id("sale"), message.optionalId("lot"));
  }
}
