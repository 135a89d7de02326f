package gavel.load.page;

import static gavel.load.page.Board.CURRENT;
import static gavel.load.page.Board.SHOWN;
import static gavel.load.page.Board.bit;

import gavel.client.Answer;
import gavel.client.GavelClient;
import gavel.client.Json;
import gavel.load.plan.Lot;
import gavel.load.trace.State;
import gavel.load.wire.Client;
import gavel.load.wire.Messages;
import gavel.load.wire.Messages.Message;
import gavel.load.wire.Reactor;
import gavel.load.wire.Say;
import gavel.load.wire.StreamSocket;
import gavel.load.wire.Update;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.IntConsumer;

/**
 * The bidder's page as a gateway sees it: what it sends, and on what occasion. {@code
 * clients/web/e2e/traffic.js} holds this class and the real page to one script.
 */
public abstract sealed class Page implements Client permits JoiningPage {
  /** As a visit's bidder: one who has no token. */
  public static final String GUEST = "";

  static final long NEVER = Long.MAX_VALUE;

  static final long SILENCE_MICROS = 3_000_000;

  /** A bid is at stake on a lot that ends so soon. */
  private static final long STAKE_MICROS = 60_000_000;

  private static final long ENDING_MICROS = 6_000_000;

  /** A browser counts a page as attended for this long after a tap. */
  private static final long ATTENDED_MICROS = 5_000_000;

  /** The cluster counts as busy for this long after an {@code overloaded}. */
  private static final long BUSY_MICROS = 10_000_000;

  private static final long BUSY_COPY_AFTER_MICROS = 1_500_000;

  /** A lot whose watch has had no answer for this long is stale. */
  private static final long ANSWER_MICROS = 2_000_000;

  /** A gateway that has said nothing of a lot is taken to be busy for this long. */
  private static final long SLOW_ANSWER_MICROS = 8_000_000;

  /** The least wait after a gateway had no room for a watch, or no keys for a token. */
  private static final long ASK_AGAIN_MICROS = 1_000_000;

  /**
   * One person's stay on the page of a sale.
   *
   * @param lots the run's lots in that sale
   * @param home the gateway that served the page
   * @param receiveBuffer zero leaves its size to the kernel
   * @param age how far its timers have run when it connects, in microseconds
   */
  public record Visit(String bidder, List<Lot> lots, int home, int receiveBuffer, long age) {
    Lot.Sale sale() {
      return lots.getFirst().sale();
    }
  }

  final Pages pages;
  final Messages messages;
  private final Reactor reactor;
  final Visit visit;
  private final Client.Listener listener;
  private final Browser browser;
  final Board board;
  private final Dialler dialler;
  final Account account;
  private final StreamBids bids;
  private final long loadedAt;
  private final Queue<Double> pings = new ArrayDeque<>(2);

  // Sets of lots, as in Board.
  long watched;
  private long unanswered;
  private long stale;
  private long toldStale;
  long refused;

  private int gateway;
  private long askedAt;
  private long askAgainAt = NEVER;
  private long signInAgainAt = NEVER;
  long heardAt;
  long pingedAt;

  /** A second after a price last moved. */
  long hotUntil;

  private long busyUntil;
  private long edition;
  long serverAhead;

  /** Whether nothing has been heard since the last ping. */
  boolean pinged;

  boolean answering;

  /** Whether the stream in use has ever answered, and whether any has. */
  boolean hasAnswered;

  private boolean hasConnected;

  /** A pong for an earlier ping may be followed by all that was held up in a silence. */
  private double awaitedPing;

  /** While the server is out of touch with the sale, a lot that it has named. Otherwise -1. */
  private int outOfTouch = -1;

  private boolean toldToLook;
  private int bidsInHand;
  private long attendedUntil = Long.MIN_VALUE;
  private boolean joined;
  private boolean frozen;
  private boolean faltering;

  /** Whether the gateway has said to go elsewhere. */
  private boolean leaving;

  /** A broadcaster says while it takes none. */
  private boolean takesBids;

  Page(Pages pages, Visit visit, Client.Listener listener) {
    this.pages = pages;
    this.visit = visit;
    this.listener = listener;
    messages = pages.network.messages();
    reactor = pages.network.reactor();
    browser = new Browser(pages.target.gateways(), visit.home(), pages.lineUp(visit.home()));
    board = new Board(messages, visit, listener);
    dialler = new Dialler(this, pages, browser, visit.receiveBuffer());
    account = new Account(this, pages, visit, browser, board);
    bids = new StreamBids(this, dialler, reactor);
    gateway = visit.home();
    loadedAt = reactor.now() - visit.age();
    watched = firstLots(Board.LAST) & ~firstLots(visit.lots().size());
  }

  /** Signs in and asks for everything. A {@code scouted} stream is watching a lot already. */
  abstract void greet(boolean scouted);

  abstract void sendWatches(long lots);

  /** Asks for what the gateway had no room for. */
  abstract void askAgain();

  /** A lot has closed, and is no longer wanted. */
  abstract void closed(int lot);

  abstract List<String> scoutAsks(int lot);

  abstract long pingEvery();

  abstract boolean isPingDue(long now);

  abstract boolean isSilent(long now);

  abstract void setClock(Message pong, long sentAt);

  /** Makes a read on the stream, and returns whether it could. */
  abstract boolean read(String path, Account.Callback callback);

  /** Keeps a whole state, even a scout's, since updates to it may be on their way. */
  abstract void keepBase(Message state);

  abstract void receive(Update update);

  private static long firstLots(int count) {
    return bit(count + 1) - bit(1);
  }

  @Override
  public void connect() {
    load(this::arrive);
  }

  /** Gets its token and its list, and dials nobody yet. */
  public void load(Runnable then) {
    getToken(visit.home(), () -> steer(then));
  }

  public void getToken(int gateway, Runnable then) {
    if (account.isGuest()) {
      then.run();
      return;
    }
    pages.issueToken(
        visit.bidder(),
        gateway,
        token -> {
          account.signIn(token);
          then.run();
        });
  }

  public void steer(Runnable then) {
    pages.steer(visit, browser, then);
  }

  /** Opens its stream, once it is loaded or after it has vanished. */
  public void arrive() {
    if (!joined) {
      account.startPolling(visit.age());
    }
    dialler.begin();
  }

  /** Spares its worker a part of the cost of its next dials. */
  public void prepareHellos() {
    dialler.prepareHellos();
  }

  /** Goes without a word, as a phone does in a tunnel. */
  public void vanish() {
    doubt();
    dialler.abandon();
  }

  @Override
  public void begin() {
    watch(firstLots(visit.lots().size()));
  }

  /** A page that does not read is frozen, so it sends no pings and notices no silence. */
  @Override
  public void setReading(boolean reading) {
    StreamSocket socket = dialler.socket();
    if (socket != null) {
      frozen = !reading;
      heardAt = reactor.now();
      socket.setReading(reading);
    }
  }

  @Override
  public void drop() {
    StreamSocket socket = dialler.socket();
    if (socket != null) {
      socket.fail();
    }
  }

  /** The HTTP request for a bid. Its Accept header says what its bidder was shown. */
  public String bid(int through, Lot lot, String key, long amount, boolean max) {
    String conditions =
        "; edition=" + noteBid(lot) + "; max-total=" + Lot.Sale.total(amount * lot.quantity());
    return browser.post(
        through,
        "/v1/sales/" + lot.sale().id() + "/lots/" + lot.id() + "/bids",
        account.token(),
        key,
        "application/json" + conditions,
        "{\"amount\":" + amount + ",\"kind\":\"" + (max ? "max" : "exact") + "\"}");
  }

  /** Returns the edition that the bid names. */
  long noteBid(Lot lot) {
    board.noteBid(board.numberOf(lot));
    return edition;
  }

  public StreamBids bids() {
    return bids;
  }

  /** Whether its stream is the way to send a bid. */
  public boolean bidsOnItsStream() {
    return takesBids && isSound();
  }

  public boolean isSound() {
    return answering && !faltering && !leaving && outOfTouch < 0 && (stale & ~unanswered) == 0;
  }

  /** The bidder has tapped, and the bid is in hand until {@link #release}. */
  public void hold() {
    bidsInHand++;
    attendedUntil = reactor.now() + ATTENDED_MICROS;
  }

  public void release() {
    bidsInHand--;
  }

  boolean isUrgent() {
    return bidsInHand > 0 || bids.isAnyWaiting() || endsWithin(board.saved(), STAKE_MICROS);
  }

  boolean isAttended() {
    return reactor.now() < attendedUntil;
  }

  boolean defersReads() {
    return hasConnected && !isSound() && !isUrgent();
  }

  private boolean endsWithin(long lots, long micros) {
    return board.anyEndsBefore(lots, (reactor.now() + serverAhead + micros) / 1000);
  }

  /** The gateway through which to try a bid that these have not answered. */
  public int another(List<Integer> tried) {
    return browser.gatewayAt(browser.turnOf(tried.getLast()) + 1);
  }

  @Override
  public int gateway() {
    return gateway;
  }

  boolean isLeaving() {
    return leaving;
  }

  boolean isHot() {
    return reactor.now() < hotUntil;
  }

  boolean mayMove() {
    return joined && !frozen && !bids.isAnyWaiting() && !isHot();
  }

  boolean isBusy() {
    return reactor.now() < busyUntil;
  }

  void falter() {
    faltering = true;
  }

  void pingUnlessPinged() {
    if (!pinged) {
      ping();
    }
  }

  /** Takes the first answer that settles a bid, or any that does not. */
  public void answered(Lot lot, int status, String code, String body) {
    if (status == 201) {
      if (board.takeReceipt(board.numberOf(lot), Json.MAPPER.readTree(body))) {
        account.readBids();
      }
      account.readPaddle();
    } else if (code.equals("overloaded")) {
      busyUntil = reactor.now() + BUSY_MICROS;
    }
  }

  /** How long an unanswered bid waits for each copy. */
  public long copyAfterMicros() {
    return isBusy() ? BUSY_COPY_AFTER_MICROS : GavelClient.COPY_AFTER.toNanos() / 1000;
  }

  void opened(int through, boolean scouted) {
    gateway = through;
    heardAt = reactor.now();
    frozen = false;
    leaving = false;
    takesBids = true;
    pings.clear();
    hasAnswered = false;
    outOfTouch = -1;
    if (joined) {
      doubt();
      stale = watched;
    }
    signInAgainAt = NEVER;
    greet(scouted);
  }

  /** A silent stream has spoken. TCP has lost nothing, so its watches stand. */
  void resume() {
    if (hasAnswered) {
      awaitedPing = expectPong();
      send(Say.ping(awaitedPing));
    }
  }

  void signIn() {
    signInAgainAt = NEVER;
    board.forgetStandings();
    send(Say.auth(account.token()));
  }

  void watch(long lots) {
    expect(lots);
    sendWatches(lots);
  }

  void expect(long lots) {
    askedAt = reactor.now();
    watched |= lots;
    unanswered |= lots;
    toldStale &= ~lots;
  }

  static void forEach(long lots, IntConsumer action) {
    for (long left = lots; left != 0; left &= left - 1) {
      action.accept(Long.numberOfTrailingZeros(left));
    }
  }

  void ping() {
    send(Say.ping(expectPong()));
  }

  /** The id for a message that gets a pong. */
  double expectPong() {
    pinged = true;
    pingedAt = reactor.now();
    double id = (pingedAt - loadedAt) / 1e3;
    pings.add(id);
    return id;
  }

  void send(String json) {
    StreamSocket socket = dialler.socket();
    if (socket != null) {
      socket.send(json);
    }
  }

  /** Called ten times a second. */
  void check(long now) {
    if (frozen) {
      return;
    }
    long led = board.led() & watched & ~bit(CURRENT);
    if (led != 0) {
      account.followLead(now, (led & bit(SHOWN)) != 0);
    }
    if (dialler.isSettled() && isSilent(now)) {
      // The worker's own delay in reading must not pass for the gateway's silence.
      dialler.poll();
    }
    account.resumeReads();
    if (!dialler.isSettled()) {
      dialler.hurry();
      return;
    }
    chaseLots(now);
    if (isSilent(now)) {
      if (bids.isAnyWaiting()) {
        listener.lost(heardAt);
        drop();
        return;
      }
      doubt();
      listener.lost(heardAt);
      dialler.search(Search.Loss.SILENT);
    } else if (!pinged && isPingDue(now)) {
      ping();
    }
  }

  /** Asks again for what the gateway refused, and elsewhere for what it has lost touch with. */
  private void chaseLots(long now) {
    if (now - askedAt >= ANSWER_MICROS) {
      stale |= unanswered;
    }
    if (now >= signInAgainAt) {
      signIn();
    }
    if (now >= askAgainAt) {
      askAgainAt = NEVER;
      askAgain();
    }
    boolean mayBeBusy = now - askedAt < SLOW_ANSWER_MICROS;
    long lost = stale & ~refused & ~(mayBeBusy ? unanswered & ~toldStale : 0);
    if ((lost == 0 && outOfTouch < 0) || !answering) {
      dialler.stopScouting();
    } else {
      dialler.scout(outOfTouch < 0 ? Long.numberOfTrailingZeros(lost) : outOfTouch, haste());
    }
  }

  private Dialler.Haste haste() {
    if (isUrgent()) {
      return Dialler.Haste.STAKE;
    }
    if (outOfTouch >= 0 && !toldToLook) {
      return Dialler.Haste.NONE;
    }
    if (outOfTouch < 0 && (stale & ~refused & (toldStale | ~unanswered)) == 0) {
      return Dialler.Haste.BUSY;
    }
    boolean ending = endsWithin(outOfTouch < 0 ? stale : watched, ENDING_MICROS);
    return ending && !account.isGuest() ? Dialler.Haste.ENDING : Dialler.Haste.USUAL;
  }

  void lost() {
    doubt();
    listener.lost(reactor.now());
  }

  void doubt() {
    answering = false;
    bids.failAll();
  }

  void heard() {
    heardAt = reactor.now();
    pinged = false;
    faltering = false;
  }

  void receive(Message message) {
    int lot = board.numberOf(message);
    State state = message.state();
    if (lot < 0) {
      board.reject(message);
    } else if (!message.key().isEmpty()) {
      if (!bids.take(message)) {
        board.reject(message);
      }
    } else if (state != null) {
      takeState(lot, state, message);
    } else {
      takeOther(lot, message);
    }
  }

  private void takeState(int lot, State state, Message message) {
    boolean endsLead = board.takeState(lot, state, message);
    if (state.closed() && (watched & bit(lot)) != 0) {
      endsLead |= board.leads(lot);
      watched &= ~bit(lot);
      settle(lot);
      closed(lot);
    }
    settle(message.current() ? CURRENT : lot);
    if (endsLead) {
      account.readBids();
    }
  }

  private void takeOther(int lot, Message message) {
    switch (message.type()) {
      case "pong" -> takePong(message);
      case "standing" -> board.takeStanding(lot, message.current() ? CURRENT : lot, message);
      case "sale" -> edition = message.json().path("edition").asLong();
      case "no_lot" -> settle(CURRENT);
      case "stale" -> {
        toldStale |= bit(lot);
        stale |= watched & bit(lot);
        if (message.lot() >= 0) {
          listener.stale();
        }
      }
      case "out_of_touch" -> takeOutage(lot, message.json().path("look").asBoolean());
      case "in_touch" -> {
        outOfTouch = -1;
        tellIfCurrent();
      }
      case "leading", "outbid", "won", "passed" -> {
        board.takeNotice(lot, message);
        account.readBids();
      }
      case "error" -> takeError(lot, message);
      case "bidding" -> takesBids = message.json().path("via").asString().equals("stream");
      case "move" ->
          dialler.move(pages.lineUps.broadcasterAt(message.json().path("to").asString()));
      case "reconnect" -> {
        leaving = true;
        dialler.search(Search.Loss.SENT_AWAY);
      }
      default -> board.reject(message);
    }
  }

  private void takeOutage(int lot, boolean look) {
    if (!isUrgent() && (outOfTouch < 0 || look != toldToLook)) {
      dialler.stopScouting();
    }
    outOfTouch = lot;
    toldToLook = look;
    listener.stale();
  }

  /** Nothing more is awaited of this lot. */
  void settle(int lot) {
    if (((unanswered | stale) & bit(lot)) == 0) {
      return;
    }
    if ((stale & bit(lot)) != 0) {
      dialler.stopScouting();
    }
    unanswered &= ~bit(lot);
    stale &= ~bit(lot);
    refused &= ~bit(lot);
    tellIfCurrent();
  }

  private void tellIfCurrent() {
    if (unanswered != 0 || outOfTouch >= 0 || (hasAnswered && (!answering || stale != 0))) {
      return;
    }
    listener.current();
    if (!joined) {
      joined = true;
      pingedAt -= visit.age() % pingEvery();
      listener.joined();
    }
  }

  private void takePong(Message pong) {
    double id = pong.json().path("id").asDouble(-1);
    if (!pings.remove(id)) {
      board.reject(pong);
      return;
    }
    setClock(pong, loadedAt + Math.round(id * 1e3));
    if (answering || id < awaitedPing) {
      return;
    }
    answering = true;
    dialler.succeeded();
    if (hasAnswered) {
      tellIfCurrent();
      return;
    }
    hasAnswered = true;
    hasConnected = true;
    account.prefer(gateway);
    account.readOnConnecting();
  }

  private void takeError(int lot, Message error) {
    if (error.code().equals("keys_unavailable")) {
      board.forgetStandings();
      signInAgainAt = heardAt + ASK_AGAIN_MICROS;
    } else if (error.json().has("sale") && Answer.isTemporary(error.status())) {
      refused |= bit(lot);
      stale |= watched & bit(lot);
      long wait = pages.network.random().nextLong(ASK_AGAIN_MICROS, 2 * ASK_AGAIN_MICROS);
      askAgainAt = askAgainAt == NEVER ? heardAt + wait : askAgainAt;
    } else {
      board.reject(error);
    }
  }
}
