import assert from "node:assert/strict";
import { test } from "node:test";
import { Stream } from "../src/client/stream.js";

/**
 * A stream that watches lot 1 at version 7, over sockets and timers that the test works.
 * @param {import("node:test").TestContext} t
 */
function connected(t) {
  /** @type {FakeSocket[]} */
  const sockets = [];
  class FakeSocket {
    static OPEN = 1;
    readyState = 0;
    /** @type {any[]} */
    sent = [];
    onopen = () => {};
    onclose = () => {};
    /** @type {(event: {data: string}) => void} */
    onmessage = () => {};
    /** @param {string} url */
    constructor(url) {
      this.url = url;
      sockets.push(this);
    }
    /** @param {string} text */
    send(text) {
      this.sent.push(JSON.parse(text));
    }
    close() {}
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
  t.mock.method(performance, "now", () => Date.now());
  const stream = new Stream(["http://one", "https://two"], "s", "token");
  stream.watch(["1"]);
  sockets[0].accept();
  sockets[0].say({ type: "lot", lot: "1", version: 7 });
  return { stream, sockets };
}

test("silence is a lost connection, and the next gateway is asked for nothing older", (t) => {
  const { stream, sockets } = connected(t);
  assert.equal(stream.stale, false);
  for (let second = 0; second < 9; second++) t.mock.timers.tick(1000);
  assert.equal(stream.stale, true);
  assert.equal(sockets[1].url, "wss://two/v1/stream");
  sockets[1].accept();
  assert.deepEqual(
    sockets[1].sent.filter(({ type }) => type !== "ping"),
    [
      { type: "auth", token: "token" },
      { type: "watch", sale: "s", lot: "1", since: 7 },
    ],
  );
  assert.equal(stream.stale, true, "until the lot is heard of again");
  sockets[1].say({ type: "lot", lot: "1", version: 7 });
  assert.equal(stream.stale, false);
});

test("a stale lot is so until it is sent again, or no longer watched", (t) => {
  const { stream, sockets } = connected(t);
  sockets[0].say({ type: "stale", lot: "1" });
  assert.equal(stream.stale, true);
  sockets[0].say({ type: "lot", lot: "1", version: 7 });
  assert.equal(stream.stale, false);
  sockets[0].say({ type: "stale", lot: "1" });
  stream.watch([]);
  assert.equal(stream.stale, false);
  assert.deepEqual(sockets[0].sent.at(-1), { type: "unwatch", sale: "s", lot: "1" });
});

test("a bidder who was outbid while away learns it from the first state, with no notice", (t) => {
  const { stream, sockets } = connected(t);
  const { board } = stream;
  sockets[0].say({ type: "lot", lot: "1", version: 8, status: "open", price: 100 });
  board.takeNotice(/** @type {any} */ ({ type: "leading", lot: "1", version: 8, price: 100 }));
  assert.equal(board.standing("1"), "leading");
  const onconnect = t.mock.method(stream, "onconnect");
  sockets[0].onclose();
  t.mock.timers.tick(1000);
  sockets[1].accept();
  sockets[1].say({ type: "lot", lot: "1", version: 9, status: "open", price: 110 });
  assert.equal(board.standing("1"), "outbid");
  assert.equal(onconnect.mock.callCount(), 1, "the page then reads the bidder's own bids");
});
