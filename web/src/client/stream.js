import { backoff } from "./backoff.js";
import { Board } from "./board.js";
import { Clock } from "./clock.js";

/** @import { Notice } from "./types.js" */

const PING_MS = 2000;
const SILENCE_MS = 6000;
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
  /** @type {Set<string>} */
  #watched = new Set();
  /** Lots not heard of since their owner, or the connection, was lost. @type {Set<string>} */
  #stale = new Set();
  /** Lots to ask for again at the next ping. @type {Set<string>} */
  #absent = new Set();
  #turn = 0;
  #failures = 0;
  #heardAt = 0;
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
    this.#beat = setInterval(() => this.#check(), PING_MS);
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

  close() {
    clearInterval(this.#beat);
    clearTimeout(this.#retry);
    this.#drop();
  }

  #connect() {
    const gateway = this.#gateways[this.#turn % this.#gateways.length];
    const socket = new WebSocket(`${gateway.replace(/^http/, "ws")}/v1/stream`);
    this.#socket = socket;
    this.#heardAt = performance.now();
    socket.onopen = () => {
      if (this.#token) this.#send({ type: "auth", token: this.#token });
      this.#ping();
      for (const lot of this.#watched) this.#subscribe(lot);
    };
    socket.onmessage = (event) => this.#receive(JSON.parse(event.data));
    socket.onclose = () => this.#reconnect();
  }

  /** A dead link in a tunnel never closes, so silence counts as a close. */
  #check() {
    if (!this.#socket) return;
    if (performance.now() - this.#heardAt > SILENCE_MS) return this.#reconnect();
    this.#ping();
    for (const lot of this.#absent) if (this.#watched.has(lot)) this.#subscribe(lot);
    this.#absent.clear();
  }

  #reconnect() {
    this.#drop();
    this.#turn++;
    this.#retry = setTimeout(() => this.#connect(), backoff(++this.#failures));
    this.board.onchange();
  }

  #drop() {
    if (this.#socket) {
      this.#socket.onopen = this.#socket.onmessage = this.#socket.onclose = null;
      this.#socket.close();
    }
    this.#socket = null;
    this.connected = false;
    this.#stale = new Set(this.#watched);
  }

  /** @param {string} lot */
  #subscribe(lot) {
    const since = this.board.state(lot)?.version;
    this.#send({ type: "watch", sale: this.#sale, lot: lot || undefined, since });
  }

  #ping() {
    this.#send({ type: "ping", id: performance.now() });
  }

  /** @param {object} message */
  #send(message) {
    if (this.#socket?.readyState === WebSocket.OPEN) this.#socket.send(JSON.stringify(message));
  }

  /** @param {any} message */
  #receive(message) {
    this.#heardAt = performance.now();
    if (message.type === "lot") {
      this.#stale.delete(message.turn ? CURRENT : message.lot);

      this.board.takeState(message);
    } else if (message.type === "pong") {
      this.clock.sample(message.id, Date.parse(message.server_time), this.#heardAt);
      this.#answered();
    } else if (message.type === "stale" && this.#watched.has(message.lot ?? CURRENT)) {
      this.#stale.add(message.lot ?? CURRENT);
    } else if (message.type === "error" && message.status === 404) {
      // A sale with no lots has no current lot yet.
      this.#absent.add(message.lot ?? CURRENT);
      this.#stale.delete(message.lot ?? CURRENT);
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
