import { Stream } from "../src/client/stream.js";

/**
 * A stream that watches lot 1 at version 7, over sockets and timers that the test works.
 * @param {import("node:test").TestContext} t
 * @param {number} jitter what every random draw gives
 * @param {string[]} gateways
 * @param {string[]} broadcasters
 */
export function connected(
  t,
  jitter = 0.5,
  gateways = ["http://one", "https://two"],
  broadcasters = [],
) {
  /** @type {FakeSocket[]} */
  const sockets = [];
  class FakeSocket {
    static OPEN = 1;
    readyState = 0;
    /** @type {any[]} */
    sent = [];
    onopen = () => {};
    onclose = () => {};
    onerror = () => {};
    /** @type {(event: {data: string}) => void} */
    onmessage = () => {};
    /**
     * @param {string} url
     * @param {string[]} protocols
     */
    constructor(url, protocols) {
      this.protocols = protocols;
      this.url = url;
      sockets.push(this);
    }
    /** @param {string} text */
    send(text) {
      this.sent.push(JSON.parse(text));
    }
    close() {
      this.readyState = 3;
    }
    /** @param {object} message */
    say(message) {
      this.onmessage({ data: JSON.stringify(message) });
    }
    accept() {
      this.readyState = 1;
      this.onopen();
      this.say({ type: "pong", id: performance.now(), server_time: "2030-01-01T00:00:00.000Z" });
    }
  }
  Object.assign(globalThis, { WebSocket: FakeSocket });
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval", "Date"] });
  t.mock.method(Math, "random", () => jitter);
  t.mock.method(performance, "now", () => Date.now());
  const stream = new Stream(gateways, "s", "token", broadcasters);
  stream.watch(["1"]);
  sockets[0].accept();
  sockets[0].say({ type: "lot", lot: "1", version: 7 });
  sockets[0].say({ type: "pong", id: Date.now(), server_time: "2030-01-01T00:00:00.000Z" });
  const pass = (/** @type {number} */ ms) => {
    for (let step = 0; step < ms; step += 10) t.mock.timers.tick(10);
  };
  /** Lets time pass while the first gateway answers. */
  const passAnswered = (/** @type {number} */ seconds) => {
    for (let second = 0; second < seconds; second++) {
      pass(1000);
      sockets[0].say({ type: "pong", id: Date.now(), server_time: "2030-01-01T00:00:00.000Z" });
    }
  };
  /** Makes the page urgent, as a bid does that has no answer. */
  const holdBid = () => stream.whenTakingBids(() => {});
  return { stream, sockets, pass, passAnswered, holdBid };
}
