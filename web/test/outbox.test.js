import assert from "node:assert/strict";
import { test } from "node:test";
import { Http } from "../src/client/http.js";
import { Outbox } from "../src/client/outbox.js";

const BID = /** @type {const} */ ({ sale: "s", lot: "27/A", amount: 100, kind: "exact" });

/**
 * A device whose requests get these answers in turn; null is a broken connection. Its timers move
 * only when the test moves them.
 * @param {import("node:test").TestContext} t
 * @param {(Response | Promise<Response> | null)[]} answers
 */
function device(t, answers) {
  /** @type {Map<string, string>} */
  const saved = new Map();
  /** @type {{url: string, key: string, saved: number}[]} */
  const sent = [];
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(Math, "random", () => 0);
  t.mock.method(globalThis, "fetch", async (/** @type {string} */ url, /** @type {any} */ init) => {
    sent.push({ url, key: init.headers["idempotency-key"], saved: saved.size });
    return answers.shift() ?? Promise.reject(new TypeError("offline"));
  });
  /** @type {ConstructorParameters<typeof Outbox>[1]} */
  const storage = {
    get length() {
      return saved.size;
    },
    key: (index) => [...saved.keys()][index],
    getItem: (name) => saved.get(name) ?? null,
    setItem: (name, value) => saved.set(name, value),
    removeItem: (name) => saved.delete(name),
  };
  /** @type {unknown[]} */
  const heard = [];
  /** @param {string} bidder */
  const visit = (bidder, gateways = ["http://one", "http://two"]) => {
    const outbox = new Outbox(new Http(gateways), storage, [bidder]);
    outbox.onreceipt = ({ receipt }) => heard.push(receipt);
    outbox.onproblem = (_, { code }) => heard.push(code);
    return outbox;
  };
  return { saved, sent, heard, storage, visit };
}

/**
 * Lets every retry that is due run, in less time than a copy waits.
 * @param {import("node:test").TestContext} t
 */
async function letRetriesRun(t) {
  for (let i = 0; i < 50; i++) {
    await new Promise(setImmediate);
    t.mock.timers.tick(1);
  }
}

const problem = (/** @type {number} */ status, /** @type {string} */ code) =>
  Response.json({ code, detail: code }, { status });
/** @returns {Promise<Response>} */
const silence = () => new Promise(() => {});
const receipt = () => Response.json({ receipt: "r1" }, { status: 201 });

test("a bid is saved first, then sent under one key through each gateway until answered", async (t) => {
  const portal = new Response("<h1>Hotel wifi</h1>");
  const { saved, sent, heard, visit } = device(t, [
    null,
    problem(503, "outcome_unknown"),
    portal,
    null,
    null,
    receipt(),
  ]);
  await Promise.all([visit("a").place(BID), letRetriesRun(t)]);
  assert.deepEqual(heard, ["r1"]);
  assert.equal(sent.length, 6);
  assert.equal(sent[0].saved, 1);
  assert.equal(new Set(sent.map(({ key }) => key)).size, 1);
  assert.equal(sent[1].url, "http://two/v1/sales/s/lots/27%2FA/bids");
  assert.equal(saved.size, 0);
});

test("a refusal is final", async (t) => {
  const { saved, sent, heard, visit } = device(t, [problem(409, "too_low")]);
  await visit("a").place(BID);
  assert.deepEqual([heard, sent.length, saved.size], [["too_low"], 1, 0]);
});

test("a bid cut short by an expired token waits for the same bidder's next visit", async (t) => {
  const { sent, heard, visit } = device(t, [problem(401, "token_expired"), receipt()]);
  await visit("a").place(BID);
  await visit("someone else").resume();
  assert.equal(sent.length, 1);
  await visit("a").resume();
  assert.deepEqual(heard, ["token_expired", "r1"]);
  assert.equal(sent[1].key, sent[0].key);
});

test("a bid that cannot be saved is not sent", (t) => {
  const { sent, storage, visit } = device(t, []);
  storage.setItem = () => assert.fail("storage is full");
  assert.throws(() => visit("a").place(BID), /storage is full/);
  assert.deepEqual(sent, []);
});

test("copies of an unanswered bid go through the next gateways, and the first answer wins", async (t) => {
  const { sent, heard, visit } = device(t, [silence(), silence(), receipt(), receipt()]);
  const outbox = visit("a", ["http://one", "http://two", "http://three"]);
  const placed = outbox.place(BID);
  t.mock.timers.tick(699);
  assert.equal(sent.length, 1);
  t.mock.timers.tick(1);
  t.mock.timers.tick(700);
  await placed;
  assert.equal(new Set(sent.map(({ key }) => key)).size, 1);
  await outbox.place(BID);
  t.mock.timers.tick(5000);
  assert.deepEqual(
    sent.map(({ url }) => new URL(url).host),
    ["one", "two", "three", "three"],
  );
  assert.deepEqual(heard, ["r1", "r1"]);
});

test("a copy that fails does not cut short a slow first attempt", async (t) => {
  /** @type {(response: Response) => void} */
  let answer = () => {};
  const { sent, heard, visit } = device(t, [new Promise((resolve) => (answer = resolve)), null]);
  const placed = visit("a").place(BID);
  t.mock.timers.tick(700);
  await new Promise(setImmediate);
  answer(receipt());
  await placed;
  assert.deepEqual([heard, sent.length], [["r1"], 2]);
});

test("failed bids are retried one at a time, and a new bid never waits for them", async (t) => {
  const errors = Array.from({ length: 3 }, () => problem(503, "no_quorum"));
  /** @type {(response: Response) => void} */
  let answer = () => {};
  const first = new Promise((resolve) => (answer = resolve));
  const { sent, heard, visit } = device(t, [...errors, first, ...[1, 2, 3].map(receipt)]);
  const outbox = visit("a");
  const placed = errors.map(() => outbox.place(BID));
  await letRetriesRun(t);
  assert.equal(sent.length, 4);
  await outbox.place(BID);
  assert.deepEqual([heard.length, sent.length], [1, 5]);
  answer(receipt());
  await Promise.all(placed);
  assert.deepEqual([heard.length, sent.length], [4, 7]);
});
