import { backoff } from "./backoff.js";
import { Board } from "./board.js";
import { Clock } from "./clock.js";

/** @import { Edition, Notice } from "./types.js" */

const CHECK_MS = 100;
/** A stream is pinged when it has been quiet, and otherwise only for the clock's sake. */
const QUIET_MS = 2000;
const CLOCK_MS = 10_000;
const SILENCE_MS = 3000;
/** How long a gateway has to open a stream before the next is tried as well. */
const HEAD_START_MS = 600;
const OPEN_MS = 10_000;
/** After a gateway says that it lacks the identity provider's keys. */
const SIGN_IN_AGAIN_MS = 1000;
const NOTICES = ["leading", "outbid", "won", "passed", "withdrawn", "void"];

/** Stands for the sale's current lot in a list of lots to watch. */
export const CURRENT = "";

/** Keeps a board and a clock up to date with one sale, through whichever gateway will answer. */
export class Stream {
  board = new Board();
  clock = new Clock();

  /** Whether a gateway is answering. */
  connected = false;
  /** Called whenever a gateway starts to answer. Notices may have been missed before that. */
  onconnect = () => {};
  /** @type {(notice: Notice) => void} */
  onnotice = () => {};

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
  /** @type {((edition: Edition) => void) | null} */
  #onedition = null;
  #turn = 0;
  #failures = 0;
  #heardAt = 0;
  #pingedAt = 0;
  /** Whether nothing has been heard since the last ping. */
  #pinged = false;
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
    return !this.connected || this.#stale.size > 0;
  }

  /**
   * Watches these lots and no others.
   * @param {Iterable<string>} lots
   */
  watch(lots) {
    const before = this.#watched;
    this.#watched = new Set(lots);
    for (const lot of before) {
      if (this.#watched.has(lot)) continue;
      this.#stale.delete(lot);

      this.#send({ type: "unwatch", sale: this.#sale, lot: lot || undefined });
    }
    for (const lot of this.#watched) if (!before.has(lot)) this.#subscribe(lot);
  }

  /**
   * Hears the sale's terms, and then of each change to them or to its catalogue.
   * @param {(edition: Edition) => void} onedition
   */
  watchSale(onedition) {
    this.#onedition = onedition;
    this.#send({ type: "watch_sale", sale: this.#sale });
  }

  close() {
    clearInterval(this.#beat);
    this.#keep(null);
    this.#doubt();
  }

  #connect() {
    const turn = this.#turn++;
    const gateway = this.#gateways[turn % this.#gateways.length];
    const socket = new WebSocket(`${gateway.replace(/^http/, "ws")}/v1/stream`);
    this.#opening.add(socket);
    const timeout = setTimeout(() => this.#opening.has(socket) && socket.close(), OPEN_MS);
    socket.onopen = () => {
      clearTimeout(timeout);
      this.#keep(socket);
      this.#turn = turn + 1;
      this.#heardAt = performance.now();
      this.#signIn();
      this.#resume();
    };
    socket.onmessage = (event) => this.#receive(JSON.parse(event.data));
    socket.onclose = () => {
      clearTimeout(timeout);
      this.#opening.delete(socket);
      if (socket === this.#socket) this.#socket = null;
      this.#lookElsewhere();
    };
    this.#connectAfter(HEAD_START_MS);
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
    if (!this.#socket || this.#retry) return;
    const now = performance.now();
    const quiet = now - this.#heardAt;
    const sincePing = now - this.#pingedAt;
    if (this.#pinged) {
      if (quiet >= SILENCE_MS && sincePing >= SILENCE_MS - QUIET_MS) this.#lookElsewhere();
    } else if (quiet >= QUIET_MS || sincePing >= CLOCK_MS) {
      this.#ping();
      for (const lot of this.#absent) if (this.#watched.has(lot)) this.#subscribe(lot);
      this.#absent.clear();
    }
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
    for (const socket of [this.#socket, ...this.#opening]) {
      if (!socket || socket === kept) continue;
      socket.onopen = socket.onmessage = socket.onclose = null;
      socket.close();
    }
    this.#opening.clear();
    this.#socket = kept;
  }

  #signIn() {
    if (this.#token) this.#send({ type: "auth", token: this.#token });
  }

  #resume() {
    this.#ping();
    for (const lot of this.#watched) this.#subscribe(lot);
    if (this.#onedition) this.watchSale(this.#onedition);
  }

  /** @param {string} lot */
  #subscribe(lot) {
    const since = this.board.state(lot)?.version;
    this.#send({ type: "watch", sale: this.#sale, lot: lot || undefined, since });
  }

  #ping() {
    this.#pinged = true;
    this.#pingedAt = performance.now();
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
    if (message.type === "lot") {
      this.#stale.delete(message.turn ? CURRENT : message.lot);

      this.board.takeState(message);
    } else if (message.type === "sale") {
      this.#onedition?.(message);
    } else if (message.type === "pong") {
      this.clock.sample(message.id, Date.parse(message.server_time), this.#heardAt);
      this.#answered();
    } else if (message.type === "stale" && this.#watched.has(message.lot ?? CURRENT)) {
      this.#stale.add(message.lot ?? CURRENT);
    } else if (message.type === "error" && message.status === 404) {
      // A sale with no lots has no current lot yet.
      this.#absent.add(message.lot ?? CURRENT);
      this.#stale.delete(message.lot ?? CURRENT);
    } else if (message.code === "keys_unavailable") {
      const socket = this.#socket;
      setTimeout(() => socket === this.#socket && this.#signIn(), SIGN_IN_AGAIN_MS);
    } else if (NOTICES.includes(message.type)) {
      this.board.takeNotice(message);
      this.onnotice(message);
    }
    this.board.onchange();
  }

  #answered() {
    if (this.connected) return;
    this.connected = true;
    this.#failures = 0;
    this.onconnect();
  }
}
