import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Http } from "../src/client/http.js";
import { connected } from "./connected.js";
import { expectedToFail } from "./expected-failure.js";

/** @import { TestContext } from "node:test" */

const GATEWAYS = ["http://g1", "http://g2"];
const BROADCASTERS = [1, 2, 3, 4, 5, 6].map((n) => `http://b${n}`);

/**
 * A page at the first of six broadcasters.
 * @param {TestContext} t
 */
function inCrowd(t, jitter = 0.5) {
  const page = connected(t, jitter, GATEWAYS, BROADCASTERS);
  const { sockets, pass } = page;
  const dialled = () => sockets.slice(1).map(({ url }) => new URL(url).host);
  const waiting = () => sockets.filter(({ readyState }) => readyState === 0);
  /** Fails the latest socket, and waits for the next dial. */
  const refuse = () => {
    const { length } = sockets;
    sockets[length - 1].onclose();
    while (sockets.length === length) pass(10);
  };
  return { ...page, dialled, waiting, refuse };
}

for (const jitter of [0, 0.999]) {
  test(`after a restart a watcher waits its turn at its own broadcaster (${jitter})`, (t) => {
    const { pass, dialled, waiting, refuse } = inCrowd(t, jitter);
    refuse();
    refuse();
    assert.ok(Date.now() >= 2000, "its port has had time to open");
    pass(14_900);
    assert.deepEqual(dialled(), ["b2", "b1"]);
    pass(8000);
    assert.equal(waiting().length, 2, "a slow one is hedged once, and the place in line is kept");
  });

  test(`a watcher keeps away from gateways while its broadcasters refuse (${jitter})`, (t) => {
    const { dialled, refuse } = inCrowd(t, jitter);
    const atGateways = () => dialled().filter((host) => host[0] === "g").length;
    while (Date.now() < 54_000) refuse();
    assert.equal(atGateways(), 0);
    assert.ok(dialled().length <= 22);
    while (Date.now() < 600_000) refuse();
    assert.ok(atGateways() >= 2 && atGateways() <= 9, `${atGateways()} in ten minutes`);
  });
}

test("a dial has failed at its first error, with or without a close", (t) => {
  const { sockets, pass, dialled, refuse } = inCrowd(t, 0);
  refuse();
  sockets[1].onerror();
  assert.deepEqual([sockets[1].onerror, sockets[1].onclose], [null, null]);
  pass(2010);
  assert.deepEqual(dialled(), ["b2", "b1"]);
});

test("a watcher has tried four other broadcasters within 7 s", (t) => {
  const { dialled, refuse } = inCrowd(t);
  while (new Set(dialled()).size < 5) refuse();
  assert.ok(Date.now() < 7000);
  refuse();
  assert.equal(new Set(dialled()).size, 6, "and the fifth is next");
});

test("a watcher's dial that may be in a survivor's queue is not raced", (t) => {
  const { pass, dialled, refuse } = inCrowd(t, 0);
  refuse();
  pass(5900);
  assert.deepEqual(dialled(), ["b2"]);
});

test("a bid cuts a watcher's wait short, and its oldest dial is still kept", (t) => {
  const { sockets, pass, waiting, refuse, holdBid } = inCrowd(t);
  refuse();
  refuse();
  holdBid();
  pass(1000);
  assert.equal(waiting().length, 3);
  pass(30_000);
  assert.deepEqual([waiting().length, sockets[2].readyState], [3, 0]);
});

test("a saved bid makes a page urgent only while its lot could soon close", (t) => {
  const { stream, sockets } = inCrowd(t);
  /** @type {(version: number, status: string, seconds: number) => boolean} */
  const urgentAt = (version, status, seconds) => {
    const ends_at = new Date(stream.clock.now() + 1000 * seconds).toISOString();
    sockets[0].say({ type: "lot", lot: "1", version, status, ends_at });
    return stream.urgent;
  };
  assert.equal(urgentAt(8, "open", 5), false);
  stream.board.takeReceipt(/** @type {any} */ ({ lot: "1", version: 8, amount: 1 }));
  const later = [urgentAt(9, "open", 600), urgentAt(10, "open", 50), urgentAt(11, "sold", 0)];
  assert.deepEqual(later, [false, true, false]);
});

test("a watcher whose stream keeps falling silent dials less and less", (t) => {
  const { sockets, pass, passAnswered } = inCrowd(t);
  for (let silence = 0; silence < 8; silence++) {
    pass(5000);
    passAnswered(1);
  }
  assert.ok(sockets.length <= 1 + 2);
});

test(
  "a frozen broadcaster's pages have dialled another within 2 s",
  expectedToFail("they take 3 s to notice", async (/** @type {TestContext} */ t) => {
    const { pass, dialled } = inCrowd(t);
    pass(2000);
    return () => assert.deepEqual(dialled(), ["b2"]);
  }),
);

test("a watcher that has just returned bears with its broadcaster's silences", (t) => {
  const { stream, sockets, pass, dialled, refuse } = inCrowd(t, 0);
  refuse();
  sockets[1].readyState = 1;
  sockets[1].onopen();
  pass(19_000);
  sockets[1].say({ type: "pong", id: 0, server_time: "2030-01-01T00:00:19.000Z" });
  sockets[1].say({ type: "same", lots: ["1"] });
  pass(5900);
  assert.deepEqual([stream.stale, dialled()], [true, ["b2"]]);
  pass(400);
  assert.equal(dialled().length, 2);
});

test("a watcher does not hurry to scout for a watch that is only unanswered", (t) => {
  const { stream, passAnswered, dialled } = inCrowd(t, 0);
  stream.watch(["2"]);
  passAnswered(27);
  assert.deepEqual(dialled(), []);
  passAnswered(2);
  assert.deepEqual(dialled(), ["b2"]);
});

test("in an outage a page scouts only if it is asked to, and at a broadcaster", (t) => {
  const { stream, sockets, passAnswered, dialled } = inCrowd(t, 0);
  sockets[0].say({ type: "out_of_touch", lot: "1", look: false });
  sockets[0].say({ type: "lot", lot: "1", version: 8 });
  passAnswered(50);
  assert.deepEqual([stream.stale, stream.sound, dialled()], [true, false, []]);
  sockets[0].say({ type: "out_of_touch", lot: "1", look: true });
  passAnswered(1);
  assert.deepEqual(dialled(), []);
  passAnswered(2);
  assert.deepEqual(dialled(), ["b2"]);

  sockets[1].accept();
  sockets[1].say({ type: "lot", lot: "1", version: 8 });
  sockets[0].sent.length = 0;
  sockets[0].say({ type: "in_touch" });
  passAnswered(2);
  assert.deepEqual([stream.stale, stream.gateway, sockets[0].sent], [false, "http://b1", []]);
});

test("in an outage a page with a bid in hand scouts unasked, and moves at once", (t) => {
  const { stream, sockets, passAnswered, holdBid } = inCrowd(t);
  sockets[0].say({ type: "out_of_touch", lot: "1", look: false });
  holdBid();
  passAnswered(2);
  sockets[1].accept();
  sockets[1].say({ type: "lot", lot: "1", version: 8 });
  assert.equal(stream.gateway, "http://b2");
});

/**
 * A page that reads, and counts what goes by HTTP.
 * @param {TestContext} t
 * @param {boolean} canWait
 */
function reading(t, canWait) {
  const page = inCrowd(t);
  const http = new Http(GATEWAYS, "token");
  http.useStream(page.stream, () => canWait);
  const { mock } = t.mock.method(globalThis, "fetch", async () => Response.json({}));
  /** @param {number} seconds */
  const wait = async (seconds) => {
    for (let half = 0; half < 2 * seconds; half++) {
      await setImmediate();
      page.pass(500);
      page.sockets[0].say({ type: "beat" });
    }
    await setImmediate();
  };
  return { ...page, http, wait, fetched: () => mock.callCount() };
}

test("a read that fails in an outage waits for its stream, and goes to no gateway", async (t) => {
  const { sockets, http, wait, fetched } = reading(t, true);
  const reads = () => sockets[0].sent.filter(({ type }) => type === "read").length;
  const answer = http.get("/v1/sales/s/my/bids");
  sockets[0].say({ type: "answer", id: 1, status: 503, body: { code: "no_quorum" } });
  sockets[0].say({ type: "out_of_touch", lot: "1", look: false });
  await wait(40);
  assert.deepEqual([reads(), fetched()], [1, 0]);
  sockets[0].say({ type: "in_touch" });
  await wait(2);
  sockets[0].say({ type: "answer", id: 2, status: 200, body: { bids: [] } });
  assert.deepEqual([await answer, fetched()], [{ bids: [] }, 0]);
});

test("a read goes to a gateway if a person asks for it", async (t) => {
  const { sockets, http, fetched } = reading(t, false);
  sockets[0].say({ type: "out_of_touch", lot: "1", look: false });
  await http.get("/v1/sales/s/lots");
  assert.equal(fetched(), 1);
});

test("a waiting read goes to a gateway once the page has a bid in hand", async (t) => {
  const { sockets, http, wait, fetched, holdBid } = reading(t, true);
  sockets[0].say({ type: "out_of_touch", lot: "1", look: false });
  http.get("/v1/sales/s/my/bids");
  await wait(5);
  assert.equal(fetched(), 0);
  holdBid();
  await wait(0.5);
  assert.equal(fetched(), 1);
});

for (const [who, pingedAfter] of Object.entries({ watcher: 6500, bidder: 2500 })) {
  test(`in a lull, a ${who} pings after ${pingedAfter} ms and finds a silence soon after`, (t) => {
    const { stream, sockets, pass, holdBid } = inCrowd(t);
    if (who === "bidder") holdBid();
    const pings = () => sockets[0].sent.filter(({ type }) => type === "ping").length;
    sockets[0].say({ type: "lull", ms: 6000 });
    pass(pingedAfter - 100);
    assert.deepEqual([pings(), stream.stale], [0, false]);
    pass(200);
    assert.deepEqual([pings(), stream.stale], [1, false]);
    pass(600);
    assert.ok(stream.stale);
  });
}

test("an update ends a lull", (t) => {
  const { stream, sockets, pass } = inCrowd(t);
  sockets[0].say({ type: "lull", ms: 6000 });
  sockets[0].say({ type: "lot", lot: "1", version: 8, sent_at: stream.clock.now() });
  pass(3200);
  assert.ok(stream.stale);
});
