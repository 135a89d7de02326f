import { backoff } from "./backoff.js";
import { dial, hangUp, patience, Scout } from "./scout.js";

/** How long a gateway has to open a stream before the next is tried as well. */
const HEAD_START_MS = 600;
/** A gateway that is slow to open a stream may be busy with a crowd, and each dial adds to that. */
const MOST_DIALS = 3;
/** After a dead gateway, one of so many is next. Those at the end of a list are a last resort. */
const NEAR = 4;
/** A move that takes longer might end in the storm that it was meant to precede. */
const MOVE_MS = 2000;

/**
 * @typedef {object} Listener
 * @property {(scouted: boolean) => void} opened a new socket is in use
 * @property {(data: string | ArrayBuffer) => void} received
 * @property {() => void} lost the socket in use has closed
 * @property {() => string | null} token
 */

/**
 * Keeps one socket open. While it is lost or silent, gateways are tried in turn, and the first
 * socket to open or speak is kept.
 */
export class Dialler {
  /** The URL of the gateway in use, or last used. */
  gateway = "";

  /** @type {WebSocket | null} */
  #socket = null;
  /** A browser opens only one at a time to an address. @type {Map<string, WebSocket>} */
  #opening = new Map();
  /**
   * Those that refused a handshake with no token, whose next bears it. A gateway from before 0.6.0
   * fails that one, so the two kinds take turns.
   * @type {Set<string>}
   */
  #refusing = new Set();
  /** Those that have failed in this search, which wait until the rest have. @type {Set<string>} */
  #failed = new Set();
  #scout = new Scout((socket, gateway) => this.#adopt(socket, gateway, true));
  #turn = 0;
  #failures = 0;
  #timeouts = 0;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #next;
  #gateways;
  #listener;

  /**
   * @param {string[]} gateways
   * @param {Listener} listener
   */
  constructor(gateways, listener) {
    this.#gateways = gateways;
    this.#listener = listener;
    this.#dial();
  }

  get isOpen() {
    return this.#socket?.readyState === WebSocket.OPEN;
  }

  get searching() {
    return this.#next !== undefined;
  }

  /** @param {object} message */
  send(message) {
    if (this.isOpen) this.#socket?.send(JSON.stringify(message));
  }

  /** Looks for another gateway, and keeps the socket until one opens. */
  search() {
    if (!this.searching) this.#dialAfter(0);
  }

  /**
   * Changes to a broadcaster that has more room, if that opens soon. Until then nothing changes.
   * @param {string} broadcaster
   * @param {() => boolean} isConvenient
   */
  move(broadcaster, isConvenient) {
    const present = this.#socket;
    const socket = dial(broadcaster);
    const timeout = setTimeout(() => hangUp(socket), MOVE_MS);
    socket.onopen = () => {
      clearTimeout(timeout);
      if (this.#socket !== present || !isConvenient()) return hangUp(socket);
      this.#gateways = [...new Set([broadcaster, ...this.#gateways])];
      this.#adopt(socket, broadcaster, false);
    };
  }

  /** Gives the search up. */
  stay() {
    this.#keep(this.#socket);
  }

  /** Hangs up, and looks for another gateway. */
  drop() {
    if (this.#socket) hangUp(this.#socket);
    this.#socket = null;
    this.search();
    this.#listener.lost();
  }

  /** A gateway has answered, so the next search starts with short waits. */
  succeeded() {
    this.#failures = this.#timeouts = 0;
  }

  /**
   * Called often, for as long as the gateway answers but is out of touch with a lot.
   * @param {object} watch the message that asks for the lot
   * @param {boolean} urgent whether a bidder's lot is about to end
   */
  scout(watch, urgent) {
    const at = this.#gateways.indexOf(this.gateway);
    const others = [...this.#gateways.slice(at + 1), ...this.#gateways.slice(0, Math.max(0, at))];
    // A lone address may be a balancer's, with other gateways behind it.
    this.#scout.look(others.length ? others : this.#gateways, watch, urgent);
  }

  stopScouting() {
    this.#scout.stop();
  }

  close() {
    this.#keep(null);
  }

  /** If enough attempts are under way, the next follows when one of them fails. */
  #dial() {
    const gateways = this.#gateways;
    if (this.#opening.size >= Math.min(new Set(gateways).size, MOST_DIALS)) return;
    const isTried = (/** @type {string} */ url) => this.#opening.has(url) || this.#failed.has(url);
    if (gateways.every(isTried)) this.#failed.clear();
    while (isTried(gateways[this.#turn % gateways.length])) this.#turn++;
    const gateway = gateways[this.#turn++ % gateways.length];
    const bearsToken = this.#refusing.delete(gateway);
    const socket = dial(gateway, bearsToken ? this.#listener.token() : null);
    this.#opening.set(gateway, socket);
    const fail = () => {
      clearTimeout(timeout);
      hangUp(socket);
      this.#opening.delete(gateway);
      this.#failed.add(gateway);
      this.#dialAfter(0);
    };
    const timeout = setTimeout(() => {
      if (this.#opening.get(gateway) !== socket) return;
      this.#timeouts++;
      fail();
    }, patience(this.#timeouts));
    socket.onopen = () => this.#adopt(socket, gateway, false);
    socket.onclose = () => {
      if (!bearsToken) this.#refusing.add(gateway);
      // Otherwise those who found a gateway dead would all go on to its neighbour.
      this.#turn += Math.floor(Math.random() * Math.min(gateways.length - 1, NEAR));
      fail();
    };
    this.#dialAfter(HEAD_START_MS);
  }

  /** @param {number} least */
  #dialAfter(least) {
    clearTimeout(this.#next);
    const wait = least + backoff(this.#failures + 1);
    this.#next = setTimeout(() => {
      this.#failures++;
      this.#dial();
    }, wait);
  }

  /**
   * @param {WebSocket} socket
   * @param {string} gateway
   * @param {boolean} scouted
   */
  #adopt(socket, gateway, scouted) {
    this.#keep(socket);
    socket.onmessage = (event) => this.#listener.received(event.data);
    socket.onclose = () => this.drop();
    this.gateway = gateway;
    this.#turn = this.#gateways.indexOf(gateway) + 1;
    this.#listener.opened(scouted);
  }

  /**
   * Closes every other socket, and stops looking for one.
   * @param {WebSocket | null} kept
   */
  #keep(kept) {
    clearTimeout(this.#next);
    this.#next = undefined;
    this.#scout.stop();
    for (const socket of [this.#socket, ...this.#opening.values()]) {
      if (socket && socket !== kept) hangUp(socket);
    }
    this.#opening.clear();
    this.#failed.clear();
    this.#socket = kept;
  }
}
