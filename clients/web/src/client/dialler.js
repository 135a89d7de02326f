import { dial, hangUp, Scout } from "./scout.js";
import { Search } from "./search.js";

/** @import { Haste } from "./scout.js" */
/** @import { Loss } from "./search.js" */

/** A server that is slow to open a stream may be busy with a crowd, and each dial adds to that. */
const MOST_DIALS = 3;
/** A move that takes longer might end in the storm that it was meant to precede. */
const MOVE_MS = 2000;
/** No queue is so long. */
const HOPELESS_MS = 40_000;
/** For how long one loss bears on the next. */
const LOSSES_MS = 60_000;

/**
 * @typedef {object} Listener
 * @property {(scouted: boolean) => void} opened a new socket is in use
 * @property {(data: string | ArrayBuffer) => void} received
 * @property {() => void} lost the socket in use has closed
 * @property {() => string | null} token
 * @property {() => boolean} isUrgent whether the page should go ahead of a crowd
 */

/**
 * Keeps one socket open. While it is lost or silent, servers are dialled as a `Search` says, and
 * the first socket to open or speak is kept.
 */
export class Dialler {
  /** The URL of the gateway or broadcaster in use, or last used. */
  gateway = "";

  /** @type {WebSocket | null} */
  #socket = null;
  /**
   * Oldest first. A browser opens only one at a time to an address.
   * @type {Map<string, {socket: WebSocket, since: number}>}
   */
  #opening = new Map();
  /**
   * Those that refused a handshake with no token, whose next bears it. A gateway from before 0.6.0
   * fails that one, so the two kinds take turns.
   * @type {Set<string>}
   */
  #refusing = new Set();
  #scout = new Scout((socket, gateway) => this.#adopt(socket, gateway, true));
  /** It lasts until a server has answered. @type {Search | null} */
  #search;
  /** When searches lately ended. @type {number[]} */
  #losses = [];
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #next;
  /** Whether that wait is an urgent page's. */
  #hurried = false;
  #gateways;
  #broadcasters;
  #listener;

  /**
   * @param {string[]} gateways which their owner may reorder
   * @param {string[]} broadcasters to try before them
   * @param {Listener} listener
   */
  constructor(gateways, broadcasters, listener) {
    this.#gateways = gateways;
    this.#broadcasters = broadcasters;
    this.#listener = listener;
    this.#search = this.#newSearch("closed");
    this.#dial(this.#search);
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

  /**
   * Looks for another server, and keeps the socket until one opens.
   * @param {Loss["how"]} how the socket has failed
   */
  search(how) {
    if (this.searching) return;
    const unanswered = this.#search;
    const search = (this.#search ??= this.#newSearch(how));
    this.#dialAfter(search, (urgent) =>
      unanswered ? search.refused(this.gateway, urgent) : search.firstWait(urgent),
    );
  }

  /** Called often. Cuts a watcher's wait short once the page has become urgent. */
  hurry() {
    const search = this.#search;
    if (search && this.searching && !this.#hurried && this.#listener.isUrgent())
      this.#dialAfter(search, (urgent) => search.firstWait(urgent));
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
      this.#broadcasters = [...new Set([broadcaster, ...this.#broadcasters])];
      this.#adopt(socket, broadcaster, false);
    };
  }

  /** Gives the search up. */
  stay() {
    this.#keep(this.#socket);
  }

  /** Hangs up, and looks for another server. */
  drop() {
    if (this.#socket) hangUp(this.#socket);
    this.#socket = null;
    this.search("closed");
    this.#listener.lost();
  }

  /** A server has answered, so the next search starts with short waits. */
  succeeded() {
    if (this.searching) return;
    if (this.#search?.followsLoss) this.#losses.push(performance.now());
    this.#search = null;
  }

  /**
   * Called often, for as long as the server answers but is out of touch with a lot.
   * @param {object} watch the message that asks for the lot
   * @param {Haste} haste
   */
  scout(watch, haste) {
    const others = [this.#broadcasters, this.#gateways].flatMap((urls) => {
      const at = urls.indexOf(this.gateway);
      return [...urls.slice(at + 1), ...urls.slice(0, Math.max(0, at))];
    });
    // A lone address may be a balancer's, with other gateways behind it.
    this.#scout.look(others.length ? others : [this.gateway], watch, haste);
  }

  stopScouting() {
    this.#scout.stop();
  }

  close() {
    this.#keep(null);
  }

  get #addresses() {
    return [...new Set([...this.#broadcasters, ...this.#gateways])];
  }

  get #isFull() {
    return this.#opening.size >= Math.min(this.#addresses.length, MOST_DIALS);
  }

  /** @param {Loss["how"]} how */
  #newSearch(how) {
    this.#losses = this.#losses.filter((at) => performance.now() - at < LOSSES_MS);
    const loss = { from: this.gateway, how, earlier: this.#losses.length };
    return new Search(this.#addresses, this.#broadcasters, loss);
  }

  /** @param {Search} search */
  #dial(search) {
    this.#makeRoom(search);
    const gateway = search.next([...this.#opening.keys()], this.#listener.isUrgent());
    if (gateway) this.#open(search, gateway);
    this.#dialAfter(search, (urgent) =>
      search.hedgeWait([...this.#opening.keys()], urgent, this.#isFull),
    );
  }

  /**
   * The oldest dial is the nearest to the head of a queue, so the newest gives way.
   * @param {Search} search
   */
  #makeRoom(search) {
    const [oldest] = this.#opening;
    const isHopeless = oldest && performance.now() - oldest[1].since >= HOPELESS_MS;
    const given = isHopeless ? oldest : this.#isFull && [...this.#opening].at(-1);
    if (!given) return;
    hangUp(given[1].socket);
    this.#opening.delete(given[0]);
    search.gaveUp(given[0]);
  }

  /**
   * @param {Search} search
   * @param {string} gateway
   */
  #open(search, gateway) {
    const bearsToken = this.#refusing.delete(gateway);
    const socket = dial(gateway, bearsToken ? this.#listener.token() : null);
    this.#opening.set(gateway, { socket, since: performance.now() });
    socket.onopen = () => this.#adopt(socket, gateway, false);
    // Node 20 gives a failed dial no `close`.
    socket.onerror = socket.onclose = () => {
      if (!bearsToken) this.#refusing.add(gateway);
      hangUp(socket);
      this.#opening.delete(gateway);
      this.#dialAfter(search, (urgent) => search.refused(gateway, urgent));
    };
  }

  /**
   * @param {Search} search
   * @param {(urgent: boolean) => number} wait
   */
  #dialAfter(search, wait) {
    clearTimeout(this.#next);
    this.#hurried = this.#listener.isUrgent();
    this.#next = setTimeout(() => this.#dial(search), wait(this.#hurried));
  }

  /**
   * @param {WebSocket} socket
   * @param {string} gateway
   * @param {boolean} scouted
   */
  #adopt(socket, gateway, scouted) {
    this.#keep(socket);
    socket.onmessage = (event) => this.#listener.received(event.data);
    socket.onerror = socket.onclose = () => this.drop();
    this.gateway = gateway;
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
    for (const socket of [this.#socket, ...[...this.#opening.values()].map((it) => it.socket)]) {
      if (socket && socket !== kept) hangUp(socket);
    }
    this.#opening.clear();
    this.#socket = kept;
  }
}
