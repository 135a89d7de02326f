import { FIRST_SCOUT_MS, LONGEST_SCOUT_MS } from "./waits.js";

/**
 * From half of a growing ceiling to all of it.
 * @param {number} tries made so far
 */
export function patience(tries) {
  return (Math.min(LONGEST_SCOUT_MS, FIRST_SCOUT_MS * 2 ** tries) * (1 + Math.random())) / 2;
}

/**
 * @param {string} gateway
 * @param {string | null} token gets a place in a gateway that strangers fill, but signs nobody in
 */
export function dial(gateway, token = null) {
  const protocols = token && /^[\w.-]+$/.test(token) ? ["gavel", `bearer.${token}`] : [];
  const url = `${gateway.replace(/^http/, "ws")}/v1/stream?one_house&clocks`;
  const socket = new WebSocket(url, protocols);
  socket.binaryType = "arraybuffer";
  return socket;
}

/**
 * Closes a socket, and hears no more of it.
 * @param {WebSocket} socket
 */
export function hangUp(socket) {
  socket.onopen = socket.onmessage = socket.onclose = null;
  socket.close();
}

/**
 * Looks for a gateway that is in touch with a lot, while the one in use answers but is not. It asks
 * one at a time for that lot alone, so an outage of the ledgers sets off no stampede.
 */
export class Scout {
  /** @type {WebSocket | null} */
  #socket = null;
  /** @type {number | null} */
  #dueAt = null;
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
   * @param {boolean} urgent
   */
  look(gateways, watch, urgent) {
    const now = performance.now();
    this.#dueAt ??= now + patience(0) / (urgent ? 2 : 1);
    if (now < this.#dueAt) return;
    if (this.#socket) hangUp(this.#socket);
    const gateway = gateways[this.#tries++ % gateways.length];
    this.#dueAt = now + patience(this.#tries);
    const socket = (this.#socket = dial(gateway));
    socket.onopen = () => socket.send(JSON.stringify(watch));
    socket.onmessage = (event) => {
      const { type } = typeof event.data === "string" ? JSON.parse(event.data) : { type: "beat" };
      if (type !== "lot" && type !== "no_lot") return;
      this.#socket = null;
      this.#onfound(socket, gateway);
    };
  }

  stop() {
    if (this.#socket) hangUp(this.#socket);
    this.#socket = this.#dueAt = null;
    this.#tries = 0;
  }
}
