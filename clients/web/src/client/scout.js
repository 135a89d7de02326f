import { FIRST_SCOUT_MS, LONGEST_SCOUT_MS } from "./waits.js";

/** A page that has been told not to look still does so now and then, in case nobody else has. */
const UNASKED_SCOUT_MS = 120_000;
/** A server that is out of touch says so. One that leaves a watch unanswered has a crowd. */
const BUSY_SCOUT_MS = 40_000;
/** When a lot's owner returns, a scout may hear of it just before the page's own server does. */
const GRACE_MS = 1000;

/**
 * How soon a page needs a lot that is out of touch: its bidder has a bid at `stake`, could bid on
 * one that is `ending`, or has the `usual` need. Or else its server seems only `busy`, or has said
 * that it need not look (`none`).
 * @typedef {"stake" | "ending" | "usual" | "busy" | "none"} Haste
 */

/** @param {number} tries made so far */
const ceiling = (tries) => Math.min(LONGEST_SCOUT_MS, FIRST_SCOUT_MS * 2 ** tries);

/**
 * From half of a growing ceiling to all of it.
 * @param {number} tries made so far
 */
export function patience(tries) {
  return (ceiling(tries) * (1 + Math.random())) / 2;
}

/**
 * @param {string} gateway
 * @param {string | null} token gets a place in a gateway that strangers fill, but signs nobody in
 */
export function dial(gateway, token = null) {
  const protocols = token && /^[\w.-]+$/.test(token) ? ["gavel", `bearer.${token}`] : [];
  const url = `${gateway.replace(/^http/, "ws")}/v1/stream?one_house&clocks&touch`;
  const socket = new WebSocket(url, protocols);
  socket.binaryType = "arraybuffer";
  return socket;
}

/**
 * Closes a socket, and hears no more of it.
 * @param {WebSocket} socket
 */
export function hangUp(socket) {
  socket.onopen = socket.onmessage = socket.onerror = socket.onclose = null;
  socket.close();
}

/**
 * Looks for a server that is in touch with a lot, while the one in use answers but is not. It asks
 * one at a time, for that lot alone.
 */
export class Scout {
  /** @type {WebSocket | null} */
  #socket = null;
  /** When the present wait began, and its share of the ceiling. @type {{since: number, share: number} | null} */
  #wait = null;
  /** The server that has sent the lot, and when. @type {{gateway: string, at: number} | null} */
  #found = null;
  #tries = 0;
  #onfound;

  /** @param {(socket: WebSocket, gateway: string) => void} onfound takes over the open socket */
  constructor(onfound) {
    this.#onfound = onfound;
  }

  /**
   * Called often, for as long as a lot is out of touch.
   * @param {string[]} gateways to try in turn
   * @param {object} watch the message that asks for the lot
   * @param {Haste} haste
   */
  look(gateways, watch, haste) {
    const now = performance.now();
    if (this.#found) return this.#handOver(haste);
    this.#wait ??= { since: now, share: (1 + Math.random()) / 2 };
    if (now - this.#wait.since < this.#wait.share * this.#ceiling(haste)) return;
    this.#wait = null;
    if (this.#socket) hangUp(this.#socket);
    const gateway = gateways[this.#tries++ % gateways.length];
    const socket = (this.#socket = dial(gateway));
    socket.onopen = () => socket.send(JSON.stringify(watch));
    socket.onerror = socket.onclose = () => (this.#found = null);
    socket.onmessage = (event) => {
      const { type } = typeof event.data === "string" ? JSON.parse(event.data) : { type: "beat" };
      if (type !== "lot" && type !== "no_lot") return;
      this.#found ??= { gateway, at: performance.now() };
      this.#handOver(haste);
    };
  }

  stop() {
    if (this.#socket) hangUp(this.#socket);
    this.#socket = this.#wait = this.#found = null;
    this.#tries = 0;
  }

  /** @param {Haste} haste */
  #ceiling(haste) {
    if (haste === "none") return UNASKED_SCOUT_MS;
    if (haste === "busy") return BUSY_SCOUT_MS;
    return ceiling(this.#tries) / (haste !== "usual" && this.#tries === 0 ? 2 : 1);
  }

  /** @param {Haste} haste */
  #handOver(haste) {
    const [socket, found] = [this.#socket, this.#found];
    if (!socket || !found || (haste !== "stake" && performance.now() - found.at < GRACE_MS)) return;
    this.#socket = null;
    this.#onfound(socket, found.gateway);
  }
}
