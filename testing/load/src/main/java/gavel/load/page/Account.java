package gavel.load.page;

import gavel.client.Answer;
import gavel.client.Json;
import gavel.load.trace.Violation.Promise;
import gavel.load.wire.Network;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiPredicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/**
 * A page's reads of its bidder's bids and registration, as {@code bidder/my-bids.js} and {@code
 * bidder/account.js} make them.
 */
final class Account {
  static final long POLL_MICROS = 60_000_000;

  private static final long LEAD_POLL_MICROS = 3_000_000;
  private static final long OTHER_LEAD_POLL_MICROS = 15_000_000;
  private static final long READ_AGAIN_MICROS = 5_000_000;
  private static final long AFTER_RETURN_MICROS = 20_000_000;
  private static final long DEFERRED_SPREAD_MICROS = 2_000_000;
  private static final int ATTEMPTS = 4;

  /** Told how a read on the stream ended. The status is zero if no answer came. */
  interface Callback {
    void ended(int status, JsonNode body);
  }

  private final Page page;
  private final Pages pages;
  private final Network network;
  private final Browser browser;
  private final Board board;
  private final String bidder;
  private final Read bids;
  private final Read registration;

  /** The gateways to which a browser would hold a connection. */
  private final BitSet reached = new BitSet();

  /** The attempts that wait for the stream. */
  private final List<Runnable> deferred = new ArrayList<>(0);

  private String token = "";
  private boolean hasReadBids;
  private int turn;
  private long bidsReadAt;
  private boolean hasPaddle;
  private boolean skippedPoll;

  Account(Page page, Pages pages, Page.Visit visit, Browser browser, Board board) {
    this.page = page;
    this.pages = pages;
    this.network = pages.network;
    this.browser = browser;
    this.board = board;
    this.bidder = visit.bidder();
    String mine = "/v1/sales/" + visit.sale().id() + "/my/";
    bids = new Read(mine + "bids?limit=1000&after=", this::takeBids);
    registration = new Read(mine + "registration", this::takeRegistration);
    reached.set(visit.home());
  }

  boolean isGuest() {
    return bidder.equals(Page.GUEST);
  }

  String token() {
    return token;
  }

  void signIn(String token) {
    this.token = token;
  }

  void startPolling(long age) {
    pollAt(network.reactor().now() + POLL_MICROS - age);
  }

  private void pollAt(long due) {
    Runnable poll =
        () -> {
          skippedPoll = page.isHot() && !skippedPoll;
          if (!skippedPoll && !page.defersReads()) {
            registration.refresh();
          }
          pollAt(due + POLL_MICROS);
        };
    network.reactor().at(due, poll);
  }

  /** Has the next request go to a gateway that is known to work. */
  void prefer(int gateway) {
    int at = browser.turnOf(gateway);
    turn += at < 0 ? 0 : Math.floorMod(at - turn, browser.knownGateways());
  }

  void readBids() {
    bidsReadAt = network.reactor().now();
    bids.refresh();
  }

  /** Called often. */
  void resumeReads() {
    if (!deferred.isEmpty() && !page.defersReads()) {
      for (Runnable attempt : deferred) {
        long wait = page.isUrgent() ? 0 : network.random().nextLong(DEFERRED_SPREAD_MICROS);
        network.reactor().at(network.reactor().now() + wait, attempt);
      }
      deferred.clear();
    }
  }

  void readOnConnecting() {
    if (hasReadBids && !board.hasBids()) {
      long wait = network.random().nextLong(AFTER_RETURN_MICROS, 3 * AFTER_RETURN_MICROS);
      network.reactor().at(network.reactor().now() + wait, this::readBids);
    } else {
      readBids();
    }
  }

  /** Called often while the bidder leads the lot in the panel, or else another. */
  void followLead(long now, boolean isShown) {
    if (now - bidsReadAt >= (isShown ? LEAD_POLL_MICROS : OTHER_LEAD_POLL_MICROS)) {
      readBids();
    }
  }

  void readPaddle() {
    if (!hasPaddle) {
      registration.refresh();
    }
  }

  private boolean takeBids(int status, JsonNode answer) {
    hasReadBids = true;
    JsonNode listed = answer.path("registration");
    if (!listed.isObject() && (listed.isMissingNode() || hasPaddle)) {
      registration.refresh();
    } else if (!listed.isNull() && !takeRegistration(200, listed)) {
      return false;
    }
    return status == 200 && answer.path("bids").valueStream().allMatch(board::takeMyBid);
  }

  private boolean takeRegistration(int status, JsonNode answer) {
    if (status == 404) {
      // A list of bids may have brought the paddle while this answer was on its way.
      return !registration.askedWithPaddle;
    }
    hasPaddle = answer.hasNonNull("paddle");
    return status == 200 && answer.path("bidder").asString("").equals(bidder);
  }

  /** One runs at a time, and one more follows if it was asked for meanwhile. */
  private final class Read {
    private final String path;

    /** Takes a lasting answer, and says whether it can be right. */
    private final BiPredicate<Integer, JsonNode> taker;

    private final BitSet preflighted = new BitSet();
    private boolean running;
    private boolean wanted;
    private int runs;
    private boolean canWait;

    /** Whether the page knew of a paddle when it last sent this. */
    private boolean askedWithPaddle;

    Read(String path, BiPredicate<Integer, JsonNode> taker) {
      this.path = path;
      this.taker = taker;
    }

    void refresh() {
      wanted = running;
      if (!running && !isGuest()) {
        running = true;
        runs++;
        canWait = !page.isAttended();
        attemptInTime(1, true);
      }
    }

    /** One that can wait goes only on the stream, unless the page is urgent. */
    private void attemptInTime(int number, boolean triesStream) {
      if (canWait && page.defersReads()) {
        deferred.add(() -> attemptInTime(number, triesStream));
      } else if (triesStream || (canWait && !page.isUrgent())) {
        attemptOnStream(number);
      } else {
        attempt(number, turn);
      }
    }

    private void attemptOnStream(int number) {
      int at = turn;
      askedWithPaddle = hasPaddle;
      if (!page.read(path, (status, body) -> ended(number, at, status, body, true))) {
        attempt(number, at);
      }
    }

    private void attempt(int number, int at) {
      askedWithPaddle = hasPaddle;
      int gateway = browser.gatewayAt(at);
      if (!reached.get(gateway)) {
        reached.set(gateway);
        pages.http.connect(gateway);
      }
      boolean asksFirst = browser.isCrossOrigin(gateway) && !preflighted.get(gateway);
      pages.http.send(
          gateway,
          asksFirst ? browser.preflight(gateway, path) : browser.get(gateway, path, token),
          (status, body) -> {
            reached.set(gateway, status != 0);
            if (asksFirst && status / 100 == 2) {
              preflighted.set(gateway);
              attempt(number, at);
            } else {
              boolean isJson = body.startsWith("{");
              ended(
                  number,
                  at,
                  status,
                  isJson ? Json.MAPPER.readTree(body) : new StringNode(body),
                  false);
            }
          });
    }

    private void ended(int number, int at, int status, JsonNode body, boolean onStream) {
      if (status == 0 || Answer.isTemporary(status)) {
        failed(number, at, onStream && body.path("code").asString("").equals("overloaded"));
        return;
      }
      pages.countRead(false);
      if (!body.isObject() || !taker.test(status, body)) {
        network.messages().reject(Promise.RIGHT_ANSWERS, bidder + " read " + path + " as " + body);
      }
      end();
    }

    private void failed(int number, int at, boolean stays) {
      pages.countRead(true);
      turn = Math.max(turn, at + 1);
      if (number < ATTEMPTS) {
        network.reactor().at(network.backoff(number), () -> attemptInTime(number + 1, stays));
        return;
      }
      int run = runs;
      Runnable again =
          () -> {
            if (runs == run) {
              refresh();
            }
          };
      long wait = network.random().nextLong(READ_AGAIN_MICROS, 2 * READ_AGAIN_MICROS);
      network.reactor().at(network.reactor().now() + wait, again);
      end();
    }

    private void end() {
      running = false;
      if (wanted) {
        refresh();
      }
    }
  }
}
