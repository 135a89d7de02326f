import { backoff } from "./backoff.js";
import { Board } from "./board.js";
import { Clock } from "./clock.js";
import { dial, hangUp, patience, Scout } from "./scout.js";

/** @import { Edition, Notice, Word } from "./types.js" */

const STATES = ["lot", "no_lot", "sale"];
const CHECK_MS = 100;
/** A stream is pinged this often even while it is busy, since only a pong shows a backlog. */
const QUIET_MS = 2000;
/** A pong that is this late is behind prices that are as old. */
const LAG_MS = 2000;
const SILENCE_MS = QUIET_MS + 1000;
/** How long a gateway has to open a stream before the next is tried as well. */
const HEAD_START_MS = 600;
const OPEN_MS = 10_000;
/** A gateway that is slow to open a stream may be busy with a crowd, and each dial adds to that. */
const MOST_DIALS = 3;
/** After a gateway says that it lacks the identity provider's keys. */
const SIGN_IN_AGAIN_MS = 1000;
/** A lot whose watch has had no answer for this long is stale. */
const ANSWER_MS = 2000;
/** How many lots a full gateway still lets a stream watch, beside its sale's editions. */
const ASSURED = 15;
/** A wall clock that gains this much on the stopwatch means that the device has slept. */
const SLEEP_MS = 1000;
const NOTICES = ["leading", "outbid", "won", "passed", "withdrawn", "void"];

/** Stands for the sale's current lot in a list of lots to watch. */
export const CURRENT = "";

/** Keeps a board and a clock up to date with one sale, through whichever gateway will answer. */
export class Stream {
  board = new Board();
  clock = new Clock();

  /** Whether a gateway is answering. */
  connected = false;
  /** The URL of the one in use, or last used. */
  gateway = "";
  /** Called whenever a gateway starts to answer. Notices may have been missed before that. */
  onconnect = () => {};
  /** @type {(notice: Notice) => void} */
  onnotice = () => {};
  /** The token has expired or been refused, so standings become "unknown" as lots change. */
  onsignedout = () => {};

  /** @type {WebSocket | null} */
  #socket = null;
  /** Attempts under way while there is no socket, or a silent one. @type {Set<WebSocket>} */
  #opening = new Set();
  /** @type {Set<string>} */
  #watched = new Set();
  /** Lots not heard of since their owner, or the connection, was lost. @type {Set<string>} */
  #stale = new Set();
  /** Lots to ask for again at the next ping. @type {Set<string>} */
  #absent = new Set();
  /** When each unanswered watch was sent. @type {Map<string, number>} */
  #asked = new Map();
  /** Lots for which the gateway had no room. @type {Set<string>} */
  #refused = new Set();
  #editionsRefused = false;
  #refusals = 0;
  /** @type {number | null} */
  #askAgainAt = null;
  /** For each watch, the standing that holds until the gateway says otherwise. @type {Map<string, Word>} */
  #standings = new Map();
  #scout = new Scout((socket, gateway) => {
    this.#doubt();
    this.#adopt(socket, gateway);
  });
  /** @type {((edition: Edition) => void) | null} */
  #onedition = null;
  #turn = 0;
  #failures = 0;
  #heardAt = 0;
  #pingedAt = 0;
  #wokeAt = 0;
  #wallAhead = Date.now() - performance.now();
  /** Whether nothing has been heard since the last ping. */
  #pinged = false;
  /** When this socket's unanswered pings were sent, oldest first. @type {number[]} */
  #pings = [];
  /** Until a gateway has shown something of the sale, its pongs may bear another shard's time. */
  #saleShown = false;
  #gateways;
  #sale;
  #token;
  #beat;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #retry;

  /**
   * @param {string[]} gateways their URLs, the preferred one first
   * @param {string} sale
   * @param {string | null} token a bidder's, to get their notices
   */
  constructor(gateways, sale, token = null) {
    this.#gateways = gateways;
    this.#sale = sale;
    this.#token = token;
    this.#beat = setInterval(() => this.#check(), CHECK_MS);
    this.#connect();
  }

  /** Whether the board may be out of date. */
  get stale() {
    return !this.connected || this.#stale.size > 0 || this.#editionsRefused || this.lagging;
  }

  /** Whether what arrives has waited long on its way. */
  get lagging() {
    return this.#pings.length > 0 && performance.now() - this.#pings[0] >= LAG_MS;
  }

  /**
   * Watches these lots in place of the last. Put first those that matter most, in case room is short.
   * @param {Iterable<string>} lots
   */
  watch(lots) {
    const before = this.#watched;
    this.#watched = new Set(lots);
    // Editions are never said to be stale, so only a lot can show that the sale is out of reach.
    if (this.#watched.size === 0 && this.#onedition) this.#watched.add(CURRENT);
    for (const lot of before) {
      if (this.#watched.has(lot)) continue;
      if (lot === CURRENT) this.board.current = null;
      this.#settle(lot);
      this.#unsubscribe(lot);
    }
    for (const lot of this.#watched) if (!before.has(lot)) this.#subscribe(lot);
  }

  /**
   * Hears the sale's terms, and then of each change to them or to its catalogue.
   * @param {(edition: Edition) => void} onedition
   */
  watchSale(onedition) {
    this.#onedition = onedition;
    this.#editionsRefused = false;
    this.#send({ type: "watch_sale", sale: this.#sale });
    if (this.#watched.size === 0) this.watch([]);
  }

  close() {
    clearInterval(this.#beat);
    this.#keep(null);
    this.#doubt();
  }

  /** If enough attempts are under way, the next follows when one of them fails. */
  #connect() {
    // A lone address may be a balancer's, with other gateways behind it.
    if (this.#opening.size >= Math.min(Math.max(2, this.#gateways.length), MOST_DIALS)) return;
    const gateway = this.#gateways[this.#turn++ % this.#gateways.length];
    const socket = dial(gateway);
    this.#opening.add(socket);
    const timeout = setTimeout(() => this.#opening.has(socket) && socket.close(), OPEN_MS);
    socket.onopen = () => {
      clearTimeout(timeout);
      this.#adopt(socket, gateway);
    };
    socket.onclose = () => {
      clearTimeout(timeout);
      this.#lose(socket);
    };
    this.#connectAfter(HEAD_START_MS);
  }

  /**
   * @param {WebSocket} socket
   * @param {string} gateway
   */
  #adopt(socket, gateway) {
    this.#keep(socket);
    socket.onmessage = (event) => this.#receive(JSON.parse(event.data));
    socket.onclose = () => this.#lose(socket);
    this.gateway = gateway;
    this.#turn = this.#gateways.indexOf(gateway) + 1;
    this.#heardAt = performance.now();
    this.#saleShown = false;
    this.#pings = [];
    this.#standings.clear();
    this.#signIn();
    this.#send({ type: "explicit" });
    this.#resume();
  }

  /** @param {WebSocket} socket */
  #lose(socket) {
    this.#opening.delete(socket);
    if (socket === this.#socket) this.#socket = null;
    this.#lookElsewhere();
  }

  /** @param {number} least */
  #connectAfter(least) {
    clearTimeout(this.#retry);
    const wait = least + backoff(this.#failures + 1);
    this.#retry = setTimeout(() => {
      this.#failures++;
      this.#connect();
    }, wait);
  }

  /**
   * A dead link in a tunnel never closes. But a poor signal looks the same, so a silent socket is
   * kept until another opens.
   */
  #check() {
    const now = performance.now();
    this.#noticeSleep(now);
    if (!this.#socket || this.#retry) return;
    this.#chaseLots(now);
    const quiet = now - this.#heardAt;
    const sincePing = now - this.#pingedAt;
    if (this.#pinged) {
      if (quiet >= SILENCE_MS && sincePing >= SILENCE_MS - QUIET_MS) this.#lookElsewhere();
    } else if (sincePing >= QUIET_MS) {
      this.#ping();
      for (const lot of this.#absent) if (this.#watched.has(lot)) this.#subscribe(lot);
      if (this.#absent.has(CURRENT) && this.#onedition) this.watchSale(this.#onedition);
      this.#absent.clear();
    }
  }

  /** @param {number} now */
  #noticeSleep(now) {
    const before = this.#wallAhead;
    this.#wallAhead = Date.now() - now;
    if (this.#wallAhead - before < SLEEP_MS) return;
    this.#wokeAt = now;
    this.clock.forget();
    this.#ping();
  }

  /**
   * Asks again for what the gateway had no room for, and elsewhere for what it has lost touch with.
   * @param {number} now
   */
  #chaseLots(now) {
    for (const [lot, at] of this.#asked) {
      if (now - at < ANSWER_MS || this.#stale.has(lot)) continue;
      this.#stale.add(lot);
      this.board.onchange();
    }
    if (this.#askAgainAt !== null && now >= this.#askAgainAt) this.#askAgain();
    const lost = [...this.#stale].find((lot) => !this.#refused.has(lot));
    if (lost === undefined) return this.#scout.stop();
    const at = this.#gateways.indexOf(this.gateway);
    const others = [...this.#gateways.slice(at + 1), ...this.#gateways.slice(0, at)];
    // A lone address may be a balancer's, with other gateways behind it.
    this.#scout.look(others.length ? others : this.#gateways, this.#watchMessage(lost));
  }

  /** The lots that matter least give way, if those that matter most have no room. */
  #askAgain() {
    this.#askAgainAt = null;
    const lots = [...this.#watched];
    if (this.#editionsRefused || lots.slice(0, ASSURED).some((lot) => this.#refused.has(lot))) {
      for (const lot of lots.slice(ASSURED)) {
        if (!this.#refused.has(lot)) this.#unsubscribe(lot);
        this.#refused.add(lot);
        this.#stale.add(lot);
      }
    }
    if (this.#editionsRefused && this.#onedition) this.watchSale(this.#onedition);
    for (const lot of lots) if (this.#refused.has(lot)) this.#subscribe(lot);
  }

  #lookElsewhere() {
    this.#doubt();
    this.#connectAfter(0);
    this.board.onchange();
  }

  #doubt() {
    this.connected = false;
    this.#stale = new Set(this.#watched);
  }

  /**
   * Closes every other socket, and stops looking for one.
   * @param {WebSocket | null} kept
   */
  #keep(kept) {
    clearTimeout(this.#retry);
    this.#retry = undefined;
    this.#scout.stop();
    for (const socket of [this.#socket, ...this.#opening]) {
      if (socket && socket !== kept) hangUp(socket);
    }
    this.#opening.clear();
    this.#socket = kept;
  }

  #signIn() {
    if (this.#token) this.#send({ type: "auth", token: this.#token });
  }

  #resume() {
    this.#ping();
    this.#refused.clear();
    if (this.#onedition) this.watchSale(this.#onedition);
    for (const lot of this.#watched) this.#subscribe(lot);
  }

  /** @param {string} lot */
  #watchMessage(lot) {
    const since = this.board.state(lot)?.version;
    return { type: "watch", sale: this.#sale, lot: lot || undefined, since };
  }

  /** @param {string} lot */
  #subscribe(lot) {
    this.#asked.set(lot, performance.now());
    this.#send(this.#watchMessage(lot));
  }

  /** @param {string} lot */
  #unsubscribe(lot) {
    this.#standings.delete(lot);
    this.#send({ type: "unwatch", sale: this.#sale, lot: lot || undefined });
  }

  /**
   * Nothing more is awaited of this lot.
   * @param {string} lot
   */
  #settle(lot) {
    for (const lots of [this.#stale, this.#asked, this.#refused]) lots.delete(lot);
    if (this.#refused.size === 0) this.#refusals = 0;
  }

  #ping() {
    this.#pinged = true;
    this.#pingedAt = performance.now();
    this.#pings.push(this.#pingedAt);
    this.#send({ type: "ping", id: this.#pingedAt });
  }

  /** @param {object} message */
  #send(message) {
    if (this.#socket?.readyState === WebSocket.OPEN) this.#socket.send(JSON.stringify(message));
  }

  /** @param {any} message */
  #receive(message) {
    this.#heardAt = performance.now();
    this.#pinged = false;
    if (this.#retry) {
      this.#keep(this.#socket);
      this.#resume();
    }
    if (!this.#saleShown && STATES.includes(message.type)) {
      this.#saleShown = true;
      this.#ping();
    }
    const watch = message.turn ? CURRENT : (message.lot ?? CURRENT);
    if (message.type === "lot") {
      // On a thin link the other stale lots may only be queued behind this one.
      if (this.#stale.has(watch)) this.#scout.stop();
      this.#settle(watch);
      const word = this.#standings.get(watch);
      if (word && word.lot === message.lot)
        this.board.takeWord({ ...word, version: message.version });
      // It may have been on its way when the current lot was given up.
      this.board.takeState(this.#watched.has(CURRENT) ? message : { ...message, turn: 0 });
    } else if (message.type === "standing") {
      this.#standings.set(watch, message);
      this.board.takeWord(message);
    } else if (message.type === "no_lot") {
      this.#settle(CURRENT);
    } else if (message.type === "sale") {
      this.#onedition?.(message);
    } else if (message.type === "pong") {
      this.#pings = this.#pings.filter((sent) => sent > message.id);
      if (message.id >= this.#wokeAt && (this.#saleShown || !this.clock.known))
        this.clock.sample(message.id, Date.parse(message.server_time), this.#heardAt);
      this.#answered();
    } else if (message.type === "stale" && this.#watched.has(watch)) {
      this.#stale.add(watch);
    } else if (message.type === "error") {
      this.#takeError(message, watch);
    } else if (NOTICES.includes(message.type)) {
      this.board.takeNotice(message);
      this.onnotice(message);
    }
    this.board.onchange();
  }

  /**
   * @param {{status: number, code: string, sale?: string}} error
   * @param {string} lot
   */
  #takeError({ status, code, sale }, lot) {
    if (code === "keys_unavailable") {
      this.#standings.clear();
      const socket = this.#socket;
      setTimeout(() => socket === this.#socket && this.#signIn(), SIGN_IN_AGAIN_MS);
    } else if (status === 401) {
      this.#standings.clear();
      this.onsignedout();
    } else if (status === 404) {
      this.#absent.add(lot);
      this.#settle(lot);
    } else if (sale && (status === 429 || status >= 500)) {
      // An error names no lot for the current one and for the editions alike.
      this.#editionsRefused ||= lot === CURRENT && this.#onedition !== null;
      if (this.#watched.has(lot)) {
        this.#refused.add(lot);
        this.#stale.add(lot);
      }
      this.#askAgainAt ??= performance.now() + patience(this.#refusals++ - 1);
    } else if (sale) {
      // No lot can have such a name.
      this.#settle(lot);
    }
  }

  #answered() {
    if (this.connected) return;
    this.connected = true;
    this.#failures = 0;
    this.onconnect();
  }
}
