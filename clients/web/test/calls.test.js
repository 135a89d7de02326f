import assert from "node:assert/strict";
import { test } from "node:test";
import { lineUp, reorder } from "../src/client/gateways.js";
import { Http } from "../src/client/http.js";
import { Outbox } from "../src/client/outbox.js";
import { connected } from "./connected.js";

const BID = /** @type {const} */ ({ sale: "s", lot: "1", amount: 100, kind: "exact", total: 120 });

/**
 * A page with a sound stream to gateway one. Over HTTP only gateway two answers.
 * @param {import("node:test").TestContext} t
 */
function page(t, token = "token") {
  const { stream, sockets } = connected(t, 0);
  const http = new Http(["http://one", "https://two"], token);
  http.useStream(stream);
  /** @type {string[]} */
  const fetched = [];
  Object.defineProperty(globalThis, "navigator", { value: {}, configurable: true });
  t.mock.method(globalThis, "fetch", async (/** @type {string} */ url) => {
    const { host } = new URL(url);
    fetched.push(`${host} at ${Date.now()}`);
    return host === "one" ? new Promise(() => {}) : Response.json({ receipt: "by two" });
  });
  const nothing = () => null;
  const storage = { length: 0, key: nothing, getItem: nothing, setItem() {}, removeItem() {} };
  const outbox = new Outbox(http, storage, ["ann"]);
  /** @type {unknown[]} */
  const heard = [];
  outbox.onreceipt = ({ receipt }) => heard.push(receipt);
  outbox.onproblem = (_, { code }) => heard.push(code);
  /** @type {(ms: number, each?: () => void) => Promise<void>} */
  const pass = async (ms, each = () => {}) => {
    for (let step = 0; step < ms; step += 10) {
      t.mock.timers.tick(10);
      each();
      await new Promise(setImmediate);
    }
  };
  const [socket] = sockets;
  socket.sent.length = 0;
  return { stream, sockets, socket, http, outbox, fetched, heard, pass };
}

test("a bid goes on the stream alone, and its refusal does not disturb the lot's watch", async (t) => {
  const { stream, socket, outbox, fetched, heard, pass } = page(t);
  const placed = [outbox.place(BID), outbox.place(BID)];
  const [{ key, ...sent }, second] = socket.sent;
  const { total, ...named } = BID;
  assert.deepEqual(sent, { type: "bid", ...named, max_total: total });
  const refusal = { status: 429, code: "too_many_keys", sale: "s", lot: "1" };
  socket.say({ type: "error", key: second.key, ...refusal });
  socket.say({ type: "receipt", key, receipt: "by one" });
  await Promise.all(placed);
  await pass(1000);
  assert.deepEqual([heard, fetched], [["too_many_keys", "by one"], []]);
  assert.deepEqual([socket.sent.length, stream.stale], [2, false]);
});

test("a bid on a frozen gateway is copied after 300 ms, and the next goes straight on", async (t) => {
  const { outbox, fetched, heard, pass } = page(t);
  outbox.place(BID);
  await pass(400);
  await outbox.place(BID);
  assert.deepEqual([fetched, heard.length], [["two at 300", "two at 400"], 2]);
});

test("a bid that waits on a gateway which still speaks is copied after 700 ms", async (t) => {
  const { socket, outbox, fetched, pass } = page(t);
  outbox.place(BID);
  await pass(1000, () => socket.say({ type: "lot", lot: "1", version: 7 }));
  assert.deepEqual([fetched, socket.sent.length], [["two at 700"], 1]);
});

for (const [what, happen] of /** @type {[string, (socket: any) => void][]} */ ([
  ["closes", (socket) => socket.onclose()],
  ["gives 503", (socket) => socket.say({ type: "error", key: socket.sent[0].key, status: 503 })],
]))
  test(`a bid whose stream ${what} is retried at once through the next gateway`, async (t) => {
    const { socket, outbox, heard, pass } = page(t);
    outbox.place(BID);
    happen(socket);
    await pass(50);
    assert.deepEqual(heard, ["by two"]);
  });

test("a bid that is stuck at a gateway goes on the stream as soon as that takes bids again", async (t) => {
  const { socket, outbox, heard, pass } = page(t);
  globalThis.fetch = () => new Promise(() => {});
  socket.say({ type: "bidding", sale: "s", via: "gateway" });
  outbox.place(BID);
  await pass(1500);
  const bids = () => socket.sent.filter(({ type }) => type === "bid");
  assert.equal(bids().length, 0);
  socket.say({ type: "bidding", sale: "s", via: "stream" });
  await pass(10);
  assert.equal(bids().length, 1);
  socket.say({ type: "receipt", key: bids()[0].key, receipt: "by one" });
  await pass(10);
  assert.deepEqual(heard, ["by one"]);
});

test("a retry that is stuck at a gateway is copied to a stream that has stayed sound", async (t) => {
  const { socket, outbox, pass } = page(t);
  globalThis.fetch = () => new Promise(() => {});
  outbox.place(BID);
  const bids = () => socket.sent.filter(({ type }) => type === "bid");
  socket.say({ type: "error", key: bids()[0].key, status: 503, code: "no_quorum" });
  await pass(690);
  assert.equal(bids().length, 1);
  await pass(50);
  assert.equal(bids().length, 2);
});

test("a stream carries no bid once its page has given the token up", async (t) => {
  const { socket, http, outbox, fetched } = page(t);
  http.token = null;
  outbox.place(BID);
  assert.deepEqual([socket.sent, fetched], [[], ["one at 0"]]);
});

test("a read goes on the stream, and over HTTP if its answer is too large for that", async (t) => {
  const { socket, http, fetched, pass } = page(t);
  const small = http.get("/small");
  const absent = http.get("/absent").catch(({ status, code }) => `${status} ${code}`);
  http.get("/large");
  const [first, second, third] = socket.sent.map(({ id }) => ({ type: "answer", id }));
  await pass(1000);
  assert.deepEqual(fetched, [], "a slow read is not copied");
  socket.say({ ...third, status: 406, body: { code: "use_http" } });
  socket.say({ ...second, status: 404, body: { code: "no_such_lot" } });
  socket.say({ ...first, status: 200, body: { lots: 1 } });
  assert.deepEqual([await small, await absent], [{ lots: 1 }, "404 no_such_lot"]);
  assert.deepEqual(fetched, ["one at 1000"]);
});

/**
 * The tenths of many line-ups that have each trait, with a fixed run of random numbers.
 * @param {import("node:test").TestContext} t
 * @param {() => string} trait
 */
function tenths(t, trait) {
  let seed = 1;
  t.mock.method(Math, "random", () => (seed = (seed * 48271) % 2147483647) / 2147483647);
  /** @type {Record<string, number>} */
  const counts = {};
  for (const each of Array.from({ length: 2000 }, trait)) counts[each] = (counts[each] ?? 0) + 1;
  return Object.fromEntries(Object.entries(counts).map(([key, n]) => [key, Math.round(n / 200)]));
}

for (const [code, onStream, overHttp] of /** @type {const} */ ([
  ["overloaded", 2, 0],
  ["no_quorum", 1, 1],
]))
  test(`a read that gets ${code} is tried ${onStream} times on its stream`, async (t) => {
    const { socket, http, fetched, pass } = page(t);
    http.get("/v1/sales/s/my/bids");
    socket.say({ type: "answer", id: socket.sent[0].id, status: 503, body: { code } });
    await pass(500);
    const reads = socket.sent.filter(({ type }) => type === "read");
    assert.deepEqual([reads.length, fetched.length], [onStream, overHttp]);
  });

test("steered pages are shared out by weight, and try their own gateway last", (t) => {
  const listed = { gateways: [..."abc"], weights: [1, 6, 3] };
  const firsts = tenths(t, () => lineUp("o", listed)[0]);
  assert.deepEqual(firsts, { a: 1, b: 6, c: 3 });
  const seconds = tenths(t, () => lineUp("o", listed)[1]);
  assert.deepEqual(seconds, { a: 2, b: 3, c: 5 });
  const rests = tenths(t, () => lineUp("o", listed).slice(3).join(""));
  assert.deepEqual(rests, { o: 10 });
  assert.deepEqual(lineUp("o", { gateways: [], weights: [] }), ["o"]);
  const known = [..."abco"];
  reorder(known, { gateways: [..."cn"], weights: [1, 1] });
  assert.deepEqual(known, [..."cabo"]);
});

test("a clerk's command and read on a frozen gateway are copied after 300 ms", async (t) => {
  const { http, fetched, pass } = page(t, "a clerk's");
  const answers = Promise.all([http.write("POST", "/rostrum"), http.get("/bidders/a")]);
  await pass(310);
  await answers;
  assert.deepEqual(fetched, ["one at 0", "one at 0", "two at 300", "two at 300"]);
});

test("a gateway's pages go on to all the others, even if it was not their first choice", (t) => {
  const listed = { gateways: [..."oabcdef"] };
  const starts = tenths(t, () =>
    lineUp("c", { gateways: [..."abcdef"] })
      .slice(0, 2)
      .join(""),
  );
  assert.deepEqual(starts, { ca: 2, cb: 2, cd: 2, ce: 2, cf: 2 });
  const members = tenths(t, () => lineUp("o", listed).sort().join(""));
  assert.deepEqual(members, { abcdefo: 10 });
  const afterC = tenths(t, () => {
    const others = lineUp("o", listed).slice(1);
    return others[(others.indexOf("c") + 1) % others.length];
  });
  assert.deepEqual(afterC, { a: 2, b: 2, d: 2, e: 2, f: 2 });
});

test("after an answer that says to reconnect, requests go to the next gateway", async (t) => {
  t.mock.method(globalThis, "fetch", async (/** @type {string} */ url) => {
    const { host } = new URL(url);
    return Response.json({ host }, { headers: host === "one" ? { reconnect: "true" } : {} });
  });
  const http = new Http(["http://one", "https://two"], "token");
  const answers = [await http.get("/v1/me"), await http.get("/v1/me")];
  assert.deepEqual(answers, [{ host: "one" }, { host: "two" }]);
});

test("a copy's refusal does not hide that the first attempt went unanswered", async (t) => {
  const { http, pass } = page(t);
  t.mock.method(globalThis, "fetch", async (/** @type {string} */ url) => {
    await new Promise((resolve) => setTimeout(resolve, 1000));
    if (new URL(url).host === "one") throw new TypeError("the connection was lost");
    return Response.json({ code: "no_quorum", detail: "not recorded" }, { status: 503 });
  });
  const outcome = http
    .write("POST", "/pause", {}, { attempts: 1, copies: 1 })
    .catch(({ code }) => code);
  await pass(2500);
  assert.equal(await outcome, "outcome_unknown");
});

test("another sale's bid does not go on the stream", async (t) => {
  const { socket, outbox, heard, pass } = page(t);
  outbox.place({ ...BID, sale: "other" });
  await pass(1000);
  assert.deepEqual([socket.sent.filter(({ type }) => type === "bid"), heard], [[], ["by two"]]);
});

test("a bid that a strike dropped is told, and shown as dropped", (t) => {
  const { stream, socket } = page(t);
  const onnotice = t.mock.method(stream, "onnotice");
  socket.say({ type: "leading", lot: "1", version: 7 });
  socket.say({ type: "lot", lot: "1", version: 8, status: "void", bids_carried: true });
  socket.say({ type: "bid_dropped", lot: "1", version: 8, amount: 100, code: "struck" });
  assert.deepEqual([stream.board.standing("1"), onnotice.mock.callCount()], ["dropped", 2]);
});

test("a long poll is waited for as long as it asks", async (t) => {
  const { fetched, pass } = page(t);
  const http = new Http(["http://one"]);
  t.mock.method(
    globalThis,
    "fetch",
    (/** @type {string} */ url, { signal = AbortSignal.abort() }) => {
      fetched.push(url);
      return new Promise((resolve, reject) => {
        setTimeout(() => resolve(Response.json({ events: [] })), 30_000);
        signal.addEventListener("abort", reject);
      });
    },
  );
  http.get("/v1/events?wait_s=30").catch(() => {});
  await pass(31_000);
  assert.equal(fetched.length, 1);
});

test("a bid whose token was refused is asked about when the outbox resumes", async (t) => {
  const { socket, outbox, pass } = page(t);
  outbox.place(BID);
  const [{ key }] = socket.sent;
  socket.say({ type: "error", key, status: 401, code: "token_expired" });
  await pass(10);
  outbox.resume();
  assert.deepEqual(
    socket.sent.slice(1).map((bid) => [bid.key, bid.abandon]),
    [[key, true]],
  );
});

test("a bid goes by HTTP for as long as a broadcaster says so, and reads stay on it", async (t) => {
  const { socket, http, outbox, fetched, pass } = page(t);
  socket.say({ type: "bidding", sale: "s", via: "gateway" });
  outbox.place(BID);
  http.get("/v1/sales/s");
  await pass(10);
  socket.say({ type: "bidding", sale: "s", via: "stream" });
  outbox.place(BID);
  assert.deepEqual([fetched, socket.sent.map(({ type }) => type)], [["one at 0"], ["read", "bid"]]);
});

test("a bid that a broadcaster will not take goes to a gateway at once", async (t) => {
  const { socket, outbox, fetched, heard, pass } = page(t);
  outbox.place(BID);
  socket.say({ type: "error", key: socket.sent[0].key, status: 421, code: "use_gateway" });
  await pass(10);
  assert.deepEqual([fetched.length, heard], [1, []]);
});

test("a stream is hot for a second after each update of a price", async (t) => {
  const { stream, socket, pass } = page(t);
  socket.say({ type: "lot", ref: 1, lot: "1", version: 8 });
  assert.equal(stream.hot, false);
  socket.say({ type: "lot", lot: "1", version: 9, sent_at: 1 });
  await pass(990);
  assert.equal(stream.hot, true);
  await pass(10);
  assert.equal(stream.hot, false);
});

test("a page moves once the other broadcaster has opened, but not with a bid waiting", (t) => {
  const { stream, sockets, outbox } = page(t);
  sockets[0].say({ type: "move", to: "https://three" });
  assert.deepEqual([stream.sound, stream.gateway], [true, "http://one"]);
  sockets[1].accept();
  assert.deepEqual([stream.gateway, sockets[0].readyState], ["https://three", 3]);

  sockets[1].say({ type: "lot", lot: "1", version: 7 });
  sockets[1].say({ type: "move", to: "https://four" });
  outbox.place(BID);
  sockets[2].readyState = 1;
  sockets[2].onopen();
  assert.deepEqual([stream.gateway, sockets[2].readyState], ["https://three", 3]);
});
