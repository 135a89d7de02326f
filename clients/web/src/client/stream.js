import { Board } from "./board.js";
import { Calls } from "./calls.js";
import { Clock } from "./clock.js";
import { Dialler } from "./dialler.js";
import { Gate } from "./gate.js";
import { gatewaysOf, reorder } from "./gateways.js";
import { exactSums } from "./http.js";
import { Liveness } from "./liveness.js";
import { clocksIn, Updates } from "./updates.js";
import { ENDING_MS, REQUEST_MS } from "./waits.js";
import { CURRENT, Watches } from "./watches.js";

/** @import { Edition, Notice, Word } from "./types.js" */

export { CURRENT };

const CHECK_MS = 100;
const HOT_MS = 1000;
/** A crowd may take this long to return, so a bid on a lot that ends sooner is at stake. */
const STAKE_MS = 60_000;
/** After a gateway says that it lacks the identity provider's keys. */
const SIGN_IN_AGAIN_MS = 1000;
/** Long enough for a crowd that has lost its gateway to have settled. */
const STEER_AGAIN_MS = 70_000;
/** How many reads a gateway lets one stream have unanswered. */
const MOST_READS = 16;
const NOTICES = ["leading", "outbid", "won", "passed", "withdrawn", "void", "bid_dropped"];

/** @param {{lot?: string | null, turn?: number}} message */
const watchOf = ({ lot, turn }) => (turn ? CURRENT : (lot ?? CURRENT));

/** Keeps a board and a clock up to date with one sale, through whichever gateway will answer. */
export class Stream {
  board = new Board();
  clock = new Clock();

  /** Whether a gateway is answering. */
  connected = false;
  /** Set on a page that must never wait behind a crowd, such as a clerk's. */
  alwaysUrgent = false;
  /** Called whenever a new socket starts to answer. Notices may have been missed before that. */
  onconnect = () => {};
  /** @type {(notice: Notice) => void} */
  onnotice = () => {};
  /** The token has expired or been refused, so standings become "unknown" as lots change. */
  onsignedout = () => {};

  #calls = new Calls();
  #watches = new Watches(this.board, (type, fields) => this.#send(type, fields));
  #liveness = new Liveness(this.clock, () => {});
  #updates = new Updates();
  /**
   * For each watch, the standing that holds until the gateway says otherwise. With none, the bidder
   * does not lead. Null while the gateway is not saying.
   * @type {Map<string, Word> | null}
   */
  #standings = null;
  /** @type {((edition: Edition) => void) | null} */
  #onedition = null;
  /** Whether the gateway has said to go elsewhere. */
  #leaving = false;
  /** A broadcaster says while it takes none. */
  #takesBids = true;
  #waitingBids = new Gate(() => this.takesBids);
  #waitingReads = new Gate(() => !this.defersReads);
  /** Whether the socket in use has ever answered. */
  #hasAnswered = false;
  /** A pong for an earlier ping may be followed by all that was held up in a silence. */
  #awaitedPing = 0;
  #signedOut = false;
  /** How many tokens that were sent on this connection have yet to be answered. */
  #signingIn = 0;
  #updatedAt = -Infinity;
  #reads = 0;
  #connections = 0;
  #gateways;
  #dialler;
  #sale;
  #token;
  #beat;

  /**
   * @param {string[]} gateways their URLs, the preferred one first
   * @param {string} sale
   * @param {string | null} token a bidder's, to get their notices
   * @param {string[]} broadcasters to try before the gateways
   */
  constructor(gateways, sale, token = null, broadcasters = []) {
    this.#gateways = gateways;
    this.#sale = sale;
    this.#token = token;
    this.#beat = setInterval(() => this.#check(), CHECK_MS);
    this.#dialler = new Dialler(gateways, broadcasters, {
      opened: (scouted) => this.#opened(scouted),
      received: (data) =>
        this.#receive(
          typeof data === "string" ? JSON.parse(data, exactSums) : this.#updates.expand(data),
        ),
      lost: () => this.#doubt(),
      token: () => this.#token,
      isUrgent: () => this.urgent,
    });
  }

  /** The URL of the gateway or broadcaster in use, or last used. */
  get gateway() {
    return this.#dialler.gateway;
  }

  /** Whether its gateway is the one to send a request to. */
  get sound() {
    const failing = this.#liveness.faltering || this.lagging || this.#watches.outOfTouch;
    return this.connected && !this.#leaving && !failing;
  }

  /** Whether it is the way to send a bid. */
  get takesBids() {
    return this.sound && this.#takesBids && !this.#signedOut;
  }

  /**
   * Calls a function each time that it begins to take bids, until the one that this returns is called.
   * @param {() => void} send
   */
  whenTakingBids(send) {
    return this.#waitingBids.wait(send);
  }

  /** Whether something is at stake: a bid that has no answer, or one on a lot that could soon close. */
  get urgent() {
    if (this.alwaysUrgent || this.#waitingBids.anyWaiting) return true;
    return this.board.bidOn.some((lot) => this.#endsWithin(lot, STAKE_MS));
  }

  /** Whether a read that can wait should, since a crowd's would jam the gateways that bids need. */
  get defersReads() {
    return this.#connections > 0 && !this.sound && !this.urgent;
  }

  /** Resolves when it stops deferring reads. */
  whenReadable() {
    return new Promise((resolve) => {
      const stop = this.#waitingReads.wait(() => resolve(stop()));
    });
  }

  /** Whether the board may be out of date. */
  get stale() {
    return !this.connected || this.#watches.stale || this.lagging;
  }

  /** Whether a price has just moved, so that its server may be busy with a storm. */
  get hot() {
    return performance.now() - this.#updatedAt < HOT_MS;
  }

  /** Whether what arrives has waited long on its way. */
  get lagging() {
    return this.#liveness.lagging;
  }

  /**
   * Watches these lots in place of the last. Put first those that matter most, in case room is short.
   * @param {Iterable<string>} lots
   */
  watch(lots) {
    if (this.#watches.want(lots, null)) this.#declare();
  }

  /**
   * For a page that nobody can see: until the next `watch`, hears only where the bidder stands on
   * these lots. The board's states and the sale's editions are not kept up to date.
   * @param {string[]} lots
   */
  follow(lots) {
    if (this.#watches.follow(lots)) this.#declare();
  }

  /**
   * Hears the sale's terms, and then of each change to them or to its catalogue.
   * @param {(edition: Edition) => void} onedition
   */
  watchSale(onedition) {
    this.#onedition = onedition;
    this.#watches.editions = true;
    this.#watches.want();
    this.#declare();
  }

  /**
   * Goes on under a newer token for the same bidder, without reconnecting.
   * @param {string} token
   */
  renew(token) {
    this.#token = token;
    this.#signedOut = false;
    if (this.#dialler.isOpen) this.#signIn();
  }

  #signIn() {
    this.#standings = null;
    this.#signingIn++;
    this.#dialler.send({ type: "auth", token: this.#token });
  }

  close() {
    clearInterval(this.#beat);
    this.#dialler.close();
    this.#doubt();
  }

  /**
   * Whether what is sent on this stream is sent under this token.
   * @param {string | null} token
   */
  isSignedInWith(token) {
    return token === this.#token && !this.#signedOut;
  }

  /**
   * One attempt at a bid. `Outbox` makes it, and sees to copies and retries.
   * @param {{key: string} & Record<string, unknown>} bid the fields of the message
   * @param {AbortSignal} signal
   * @returns {Promise<any> | undefined} the `receipt` or `error`, or null if none will come;
   *   undefined if it must go by HTTP, as does another sale's bid, whose notices the board would
   *   take for its own
   */
  bid(bid, signal) {
    if (bid.sale !== this.#sale || !this.#takesBids) return undefined;
    this.#dialler.send({ type: "bid", ...bid });
    return this.#calls.expect(bid.key, signal);
  }

  /**
   * One attempt at a `GET`.
   * @param {string} path
   * @param {AbortSignal} signal
   * @returns {Promise<any> | undefined} the `answer`, or null; undefined if there is no room for it
   */
  read(path, signal) {
    if (this.#calls.size >= MOST_READS) return undefined;
    this.#dialler.send({ type: "read", id: ++this.#reads, path });
    return this.#calls.expect(this.#reads, signal);
  }

  /** @type {Liveness["probe"]} */
  probe(onfalter) {
    return this.#liveness.probe(onfalter);
  }

  /**
   * @param {string} type
   * @param {object} fields
   */
  #send(type, fields) {
    this.#dialler.send({ type, sale: this.#sale, ...fields });
  }

  #declare() {
    this.#updates.keep((state) => this.#watches.has(watchOf(state)));
    if (this.#dialler.isOpen) this.#watches.declare();
  }

  /** @param {boolean} scouted whether the socket is watching a lot already */
  #opened(scouted) {
    this.#doubt();
    this.#liveness = new Liveness(this.clock, (message) => this.#dialler.send(message));
    this.#updates = new Updates();
    this.#standings = null;
    this.#leaving = this.#signedOut = this.#hasAnswered = false;
    this.#takesBids = true;
    this.#signingIn = this.#token ? 1 : 0;
    if (scouted) this.#send("join", {});
    this.#watches.reset();
    this.#watches.declare({ token: this.#token || undefined, id: this.#liveness.expectPong() });
  }

  #doubt() {
    this.connected = false;
    this.#waitingBids.review();
    this.#calls.failAll();
    this.board.onchange();
  }

  #check() {
    this.#waitingBids.review();
    this.#waitingReads.review();
    const silent = this.#liveness.isSilent(this.#watches.any, () => this.urgent);
    const { searching } = this.#dialler;
    if (silent && (this.connected || !searching)) return this.#lookElsewhere();
    if (searching) return this.#dialler.hurry();
    if (this.#watches.chase()) this.board.onchange();
    const { lost } = this.#watches;
    if (lost === undefined || !this.connected) this.#dialler.stopScouting();
    else this.#dialler.scout({ type: "join", sale: this.#sale, lots: [lost] }, this.#haste());
  }

  /** @returns {import("./scout.js").Haste} */
  #haste() {
    if (this.urgent) return "stake";
    if (this.#watches.outage?.look === false) return "none";
    if (!this.#watches.outOfTouch) return "busy";
    const ending = this.#watches.someStale((lot) => this.#endsWithin(lot, ENDING_MS));
    return this.#token !== null && ending ? "ending" : "usual";
  }

  /**
   * Whether a lot could close so soon. A live one can at any moment.
   * @param {string} lot
   * @param {number} millis
   */
  #endsWithin(lot, millis) {
    const state = this.board.state(lot);
    if (state?.status !== "open") return false;
    return state.ends_at === null || Date.parse(state.ends_at) - this.clock.now() < millis;
  }

  /**
   * A dead link in a tunnel never closes. But a poor signal looks the same, so a silent socket is
   * kept until another opens.
   */
  #lookElsewhere() {
    // A bid that is stuck in the socket must not arrive after its bidder has given it up.
    if (this.#calls.anyBid) return this.#dialler.drop();
    this.#dialler.search("silent");
    this.#doubt();
  }

  /** @param {any} message */
  #receive(message) {
    this.#liveness.hear(message);
    if (this.#dialler.searching && !this.#leaving) {
      this.#dialler.stay();
      // TCP has lost nothing, so the watches stand.
      if (this.#hasAnswered) this.#awaitedPing = this.#liveness.ping();
    }
    if (message.key) this.#calls.take(message.key, message);
    else this.#take(message, watchOf(message));
    this.#waitingBids.review();
    this.board.onchange();
  }

  /**
   * @param {any} message
   * @param {string} watch
   */
  #take(message, watch) {
    switch (message.type) {
      case "lot":
        if (message.sent_at) this.#updatedAt = performance.now();
        else this.#updates.note(message);
        this.#confirm(watch, message.lot, message.version);
        // It may have been on its way when the current lot was given up.
        return this.board.takeState(this.#watches.has(CURRENT) ? message : { ...message, turn: 0 });
      case "same":
        return message.lots.forEach((/** @type {string} */ lot) => this.#confirm(lot, lot));
      case "clocks":
        return clocksIn(message).forEach((clock) => this.#takeClock(clock));
      case "no_lot":
        return void this.#watches.answered(CURRENT);
      case "stale":
        return this.#watches.takeStale(watch);
      case "out_of_touch":
        // A crowd that is told to look must not all find its wait already over.
        if (!this.urgent && message.look !== this.#watches.outage?.look)
          this.#dialler.stopScouting();
        return void (this.#watches.outage = { lot: watch, look: message.look });
      case "in_touch":
        return void (this.#watches.outage = null);
      case "signed_in":
        this.#signingIn = Math.max(0, this.#signingIn - 1);
        this.#signedOut = false;
        return void (this.#standings = message.bidder ? new Map() : null);
      case "standing":
        this.#standings?.set(watch, message);
        return this.board.takeWord(message);
      case "sale":
        return this.#onedition?.(message);
      case "answer":
        return this.#calls.take(message.id, message);
      case "pong":
        return message.id >= this.#awaitedPing && this.#answered();
      case "bidding":
        return void (this.#takesBids = message.via === "stream");
      case "move":
        return this.#dialler.move(message.to, () => !this.#calls.anyBid && !this.hot);
      case "reconnect":
        this.#leaving = true;
        return this.#dialler.search("sent away");
      case "error":
        return this.#takeError(message, watch);
    }
    if (!NOTICES.includes(message.type)) return;
    this.board.takeNotice(message);
    this.onnotice(message);
  }

  /** @param {ReturnType<typeof clocksIn>[number]} clock */
  #takeClock({ from, ...clock }) {
    const { lot, version } = clock;
    const held = this.board.state(lot);
    if (held?.version === from) {
      this.#confirm(lot, lot, version);
      this.board.takeState({ ...held, ...clock, turn: 0 });
    } else if (held && held.version >= version) {
      this.#confirm(lot, lot, version);
    } else if (this.#watches.has(lot)) {
      // A state that came by another way may differ in more than its clock.
      this.#send("watch", { lot });
    }
  }

  /**
   * A watch is up to date at a version, so its standing holds for that.
   * @param {string} watch
   * @param {string} lot
   * @param {number} [version] if it is not the one that the watch named
   */
  #confirm(watch, lot, version) {
    const was = this.#watches.answered(watch);
    // On a thin link the other stale lots may only be queued behind this one.
    if (was.stale) this.#dialler.stopScouting();
    if (!this.#standings) return;
    const stated = this.#standings.get(watch);
    const word = stated?.lot === lot ? stated : { lot, leads: false };
    this.board.takeWord({ ...word, version: version ?? was.version });
  }

  /**
   * @param {{status: number, code: string, sale?: string}} error
   * @param {string} watch
   */
  #takeError({ status, code, sale }, watch) {
    const refusesToken = !sale && this.#signingIn > 0;
    if (refusesToken) this.#signingIn--;
    if (code === "keys_unavailable") {
      this.#standings = null;
      const liveness = this.#liveness;
      setTimeout(() => liveness === this.#liveness && this.#signIn(), SIGN_IN_AGAIN_MS);
    } else if (status === 400 && !this.connected) {
      // A gateway that has yet to be upgraded does not know the message.
      this.#dialler.drop();
    } else if (status === 401 || refusesToken) {
      this.#standings = null;
      this.#signedOut = true;
      // A token that there is no room for here still serves over HTTP.
      if (status < 429) this.onsignedout();
    } else if (sale && status !== 400) {
      this.#watches.takeError(watch, status);
    }
  }

  /** A gateway has gone, so the order in which to try the others is out of date. */
  #steerLater() {
    const connection = this.#connections;
    const steer = async () => {
      if (connection !== this.#connections || !this.sound) return;
      const answer = await this.read(gatewaysOf(this.#sale), AbortSignal.timeout(REQUEST_MS));
      if (answer?.status === 200) reorder(this.#gateways, answer.body);
    };
    setTimeout(steer, STEER_AGAIN_MS * (1 + Math.random()));
  }

  #answered() {
    if (this.connected) return;
    this.connected = true;
    this.#dialler.succeeded();
    if (this.#hasAnswered) return;
    this.#hasAnswered = true;
    if (this.#connections++ > 0) this.#steerLater();
    this.onconnect();
  }
}
