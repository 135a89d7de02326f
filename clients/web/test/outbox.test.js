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
  /** @type {{url: string, key: string, saved: number, abandon?: boolean}[]} */
  const sent = [];
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  t.mock.method(Math, "random", () => 0);
  Object.defineProperty(globalThis, "navigator", { value: {}, configurable: true });
  t.mock.method(globalThis, "fetch", async (/** @type {string} */ url, /** @type {any} */ init) => {
    sent.push({
      url,
      key: init.headers["idempotency-key"],
      saved: saved.size,
      abandon: JSON.parse(init.body ?? "{}").abandon,
    });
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

test("a bid names its edition and total in a header that older gateways let through", async (t) => {
  const { visit } = device(t, []);
  const fetch = t.mock.method(globalThis, "fetch", async () => receipt());
  await visit("a").place({ ...BID, total: 120, edition: 7 });
  const { headers } = /** @type {any} */ (fetch.mock.calls[0].arguments[1]);
  assert.deepEqual(Object.keys(headers).sort(), ["accept", "content-type", "idempotency-key"]);
  assert.equal(headers.accept, "application/json; edition=7; max-total=120");
});

test("a refusal is final", async (t) => {
  const { saved, sent, heard, visit } = device(t, [problem(409, "too_low")]);
  await visit("a").place(BID);
  assert.deepEqual([heard, sent.length, saved.size], [["too_low"], 1, 0]);
});

test("a bid cut short by an expired token is only looked for at the same bidder's next visit", async (t) => {
  const { sent, heard, visit } = device(t, [problem(401, "token_expired"), receipt()]);
  await visit("a").place(BID);
  await visit("someone else").resume();
  assert.equal(sent.length, 1);
  const next = visit("a");
  assert.deepEqual(
    next.pending.map(({ amount, abandoned }) => [amount, abandoned]),
    [[100, true]],
  );
  await next.resume();
  assert.deepEqual(heard, ["token_expired", "r1"]);
  assert.equal(sent[1].key, sent[0].key);
  assert.deepEqual([sent[0].abandon, sent[1].abandon], [undefined, true]);
});

test("a bid is offered for a minute by the wall clock, even if the device sleeps", async (t) => {
  const { sent, heard, saved, visit } = device(t, [
    silence(),
    silence(),
    problem(409, "abandoned"),
  ]);
  const placed = visit("a").place(BID);
  const sleep = (/** @type {number} */ millis) => t.mock.timers.setTime(Date.now() + millis);
  t.mock.timers.tick(700);
  sleep(3_600_000);
  t.mock.timers.tick(0);
  await placed;
  assert.deepEqual(
    sent.map(({ abandon }) => abandon),
    [undefined, undefined, true],
  );
  assert.deepEqual([heard, saved.size], [["abandoned"], 0]);
});

test("a bid is abandoned at 60 s and no sooner, or when its bidder says", async (t) => {
  const outbox = device(t, [receipt(), receipt()]).visit("a");
  const abandoned = () => outbox.pending.map((bid) => bid.abandoned);
  const placed = [outbox.place(BID), outbox.place(BID)];
  outbox.abandon(outbox.pending[1].key);
  t.mock.timers.setTime(59_999);
  assert.deepEqual(abandoned(), [false, true]);
  t.mock.timers.setTime(60_000);
  assert.deepEqual(abandoned(), [true, true]);
  await Promise.all(placed);
});

test("abandoning a bid cancels the attempts that the browser may not have sent yet", async (t) => {
  const { heard, visit } = device(t, []);
  /** @type {AbortSignal[]} */
  const offers = [];
  globalThis.fetch = async (_, init) => {
    if (JSON.parse(`${init?.body}`).abandon) return problem(409, "abandoned");
    const signal = /** @type {AbortSignal} */ (init?.signal);
    offers.push(signal);
    return new Promise((_, fail) => signal.addEventListener("abort", fail));
  };
  const outbox = visit("a");
  outbox.place(BID);
  t.mock.timers.tick(700);
  outbox.abandon(outbox.pending[0].key);
  assert.deepEqual(
    offers.map(({ aborted }) => aborted),
    [true, true],
  );
  await letRetriesRun(t);
  assert.deepEqual([heard, offers.length], [["abandoned"], 2]);
});

test("'not recorded' is said of no read, and of no write that an earlier attempt left in doubt", async (t) => {
  const noQuorum = () => problem(503, "no_quorum");
  device(t, [null, ...Array.from({ length: 7 }, noQuorum)]);
  const http = new Http(["http://one"]);
  /** @param {Promise<any>} request */
  const failure = async (request) =>
    (await Promise.all([request.catch((error) => error), letRetriesRun(t)]))[0];
  assert.equal(
    (await failure(http.write("POST", "/", {}, { attempts: 2 }))).code,
    "outcome_unknown",
  );
  assert.equal((await failure(http.write("POST", "/", {}, { attempts: 2 }))).code, "no_quorum");
  assert.equal((await failure(http.get("/"))).message, "The saleroom is not answering");
});

test("a proxy's 5xx leaves a write in doubt, whatever passing answer follows", async (t) => {
  const timeout = () => Response.json({ message: "timed out" }, { status: 504 });
  const lasts = [problem(503, "no_quorum"), problem(429, "rate_limited"), timeout()];
  device(
    t,
    lasts.flatMap((last) => [timeout(), last]),
  );
  const http = new Http(["http://one"]);
  for (let left = lasts.length; left > 0; left--) {
    const write = http.write("POST", "/", {}, { attempts: 2 }).catch((error) => error);
    const [failure] = await Promise.all([write, letRetriesRun(t)]);
    assert.equal(failure.code, "outcome_unknown");
  }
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

test("for 10 s after an overload, a bid is not copied while it may only be queueing", async (t) => {
  const slow = () => [silence(), receipt()];
  const { sent, visit } = device(t, [problem(503, "overloaded"), receipt(), ...slow(), ...slow()]);
  t.mock.method(performance, "now", () => Date.now());
  const outbox = visit("a");
  await Promise.all([outbox.place(BID), letRetriesRun(t)]);
  for (const copyAfter of [1500, 700]) {
    sent.length = 0;
    const placed = outbox.place(BID);
    t.mock.timers.tick(copyAfter - 1);
    assert.equal(sent.length, 1);
    t.mock.timers.tick(1);
    assert.equal(sent.length, 2);
    await placed;
    t.mock.timers.tick(10_000);
  }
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
  const fresh = outbox.place(BID);
  assert.equal(sent.length, 5);
  await fresh;
  assert.ok(heard.length > 0, "its receipt waits for no retry either");
  answer(receipt());
  await Promise.all(placed);
  assert.deepEqual([heard.length, sent.length], [4, 7]);
});

test("once one bid has its answer all that wait go together, and wait again if they fail", async (t) => {
  const error = () => problem(503, "no_quorum");
  /** @type {(response: Response) => void} */
  let answer = () => {};
  const first = new Promise((resolve) => (answer = resolve));
  const four = [1, 2, 3, 4];
  const later = [silence(), error(), error(), silence()];
  const { sent, visit } = device(t, [...four.map(error), first, ...later]);
  const outbox = visit("a");
  four.forEach(() => outbox.place(BID));
  await letRetriesRun(t);
  assert.equal(sent.length, 5);
  answer(receipt());
  await letRetriesRun(t);
  assert.equal(new Set(sent.slice(5, 8).map(({ key }) => key)).size, 3);
  assert.equal(sent.length, 9);
});

test("a copy's refusal does not cancel the attempt that is working", async (t) => {
  /** @type {(response: Response) => void} */
  let answer = () => {};
  const slow = new Promise((resolve) => (answer = resolve));
  const { sent, heard, visit } = device(t, [slow, problem(503, "overloaded"), silence()]);
  visit("a").place(BID);
  t.mock.timers.tick(700);
  await letRetriesRun(t);
  assert.equal(sent.length, 3, "nor does that attempt hold up a retry");
  answer(receipt());
  await letRetriesRun(t);
  assert.deepEqual(heard, ["r1"]);
});

test("where tabs cannot see each other, a bid that one gives up is given up by both", (t) => {
  const { visit } = device(t, [silence()]);
  const first = visit("a");
  first.place(BID);
  visit("a");
  assert.equal(first.pending[0].abandoned, true);
});

test("a bid is always retried within the 2 s for which a 503 holds its lot open", async (t) => {
  const { sent, visit } = device(
    t,
    Array.from({ length: 9 }, () => problem(503, "no_quorum")),
  );
  t.mock.method(Math, "random", () => 0.999);
  visit("a").place(BID);
  for (let attempts = 1; attempts < 9; attempts++) {
    await letRetriesRun(t);
    assert.equal(sent.length, attempts);
    for (let waited = 0; sent.length === attempts && waited < 1800; waited += 100) {
      t.mock.timers.tick(100);
      await new Promise(setImmediate);
    }
  }
});
