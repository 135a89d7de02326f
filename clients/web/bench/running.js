import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { csv, xlsx } from "./files.js";
import { NEVER, STEP, TERMS, upTo } from "./plan.js";
import { converse, forAll } from "./wire.js";

/** @import { Rig } from "./main.js" */

export const TIMED = "/v1/sales/timed";
export const LIVE = "/v1/sales/live";

/**
 * Runs the planned sale from its catalogue to its settlements, and starts a live one.
 * @param {Rig} rig
 */
export async function timeRunning(rig) {
  const { staff, plan, watch } = rig;
  await staff.send("PUT", TIMED, TERMS);
  await watch.time("Create the other sales", () =>
    forAll(plan.otherSales, (id) => staff.send("PUT", `/v1/sales/${id}`, TERMS)),
  );
  await startNeighbour(rig);
  const bidders = await admit(rig);
  // Long enough for the import and every bid.
  const close = Date.now() + 5000 + plan.lots.length * 1.6;
  await catalogue(rig, new Date(close).toISOString());
  await watch.time("Place every bid over HTTP, 64 at a time", () =>
    forAll(plan.lots, async (lot) => {
      for (const [turn, id] of plan.turns(lot).entries()) {
        const bid = { amount: (turn + 1) * STEP };
        const receipt = await bidders.get(id)?.send("POST", `${TIMED}/lots/${lot}/bids`, bid);
        assert.equal(receipt.price, bid.amount);
      }
    }),
  );
  await sleep(close - Date.now());
  const open = plan.lots.length - plan.closed.length;
  await watch.time("Close nine lots in ten, all due together", () =>
    summarySays(rig, ({ sale }) => sale.open_lots === open),
  );
  await watch.time("Settle the rest of them", () =>
    summarySays(rig, ({ unsettled }) => unsettled === 0),
  );
  await correct(rig);
  await runLive(rig);
}

/**
 * Makes a sale that has the same owner as the planned one, and returns its path.
 * @param {Rig} rig
 * @param {string} name
 * @param {object} terms
 */
export async function besideTimed({ staff }, name, terms) {
  const owner = async (/** @type {string} */ sale) => (await staff.get(`${sale}/owner`)).node;
  for (let attempt = 1; ; attempt++) {
    const sale = `/v1/sales/${name}-${attempt}`;
    await staff.send("PUT", sale, { ...TERMS, ...terms });
    if ((await owner(sale)) === (await owner(TIMED))) return sale;
  }
}

/**
 * Starts the bidding in a sale that has the same owner and gateway as the planned one.
 * @param {Rig} rig
 */
async function startNeighbour(rig) {
  const { cluster, staff, watch } = rig;
  const sale = await besideTimed(rig, "neighbour", { registration: "open" });
  const lot = `${sale}/lots/1`;
  await staff.send("PUT", lot, { title: "Chair", opening: STEP, ends_at: NEVER });
  const tokens = await forAll(upTo(10), async (n) => (await staff.as(`neighbour-${n}`)).token);
  await watch.startNeighbour({ gateway: cluster.gateways[0], lot, tokens });
}

/** @param {Rig} rig */
async function admit({ staff, plan, watch }) {
  const list = csv(plan.bidderList());
  const imported = await watch.time("Import the bidders", () =>
    staff.send("POST", `${TIMED}/bidders/import`, list),
  );
  assert.equal(imported.approved, plan.bidders.length * 0.9);
  const waiting = plan.bidders.filter((_, n) => n % 10 === 9);
  const approvals = waiting.map((bidder) => ({ bidder, status: "approved" }));
  const approved = await watch.time("Approve a tenth of them as one list", () =>
    staff.send("POST", `${TIMED}/bidders`, approvals),
  );
  assert.equal(approved.updated, waiting.length);
  const callers = await watch.time("Issue each a token", () => forAll(plan.bidders, staff.as));
  return new Map(plan.bidders.map((id, n) => [id, callers[n]]));
}

/**
 * @param {Rig} rig
 * @param {string} close
 */
async function catalogue({ staff, plan, watch }, close) {
  const file = csv(plan.catalogue(close));
  const imported = await watch.time("Import the catalogue as CSV", () =>
    staff.send("POST", `${TIMED}/catalogue`, file),
  );
  assert.equal(imported.created, plan.lots.length);
}

/**
 * @param {Rig} rig
 * @param {(summary: any) => boolean} holds
 */
async function summarySays({ staff }, holds) {
  while (!holds(await staff.get(`${TIMED}/summary`))) await sleep(20);
}

/**
 * The staff's commands, none of which changes the planned results.
 * @param {Rig} rig
 */
async function correct({ staff, plan, watch }) {
  const post = (/** @type {string} */ route, body = {}) => staff.send("POST", TIMED + route, body);
  assert.equal((await watch.time("Pause", () => post("/pause"))).paused, true);
  assert.equal((await watch.time("Resume", () => post("/resume"))).paused, false);
  const lower = () => post(`/lots/${plan.lots.length}/reserve`, { reserve: 400_000 });
  assert.equal((await watch.time("Lower a reserve", lower)).reserve, 400_000);
  const adjust = (/** @type {number} */ hammer) => post("/lots/2/adjustments", { hammer });
  assert.equal((await watch.time("Adjust a sold lot", () => adjust(STEP))).adjustments.length, 1);
  await adjust(plan.outcome(2).hammer);
  const terms = () => staff.send("PUT", TIMED, { ...TERMS, description: "Viewing daily" });
  assert.equal((await watch.time("Change the terms", terms)).description, "Viewing daily");
}

/** @param {Rig} rig */
async function runLive({ cluster, staff, plan, watch }) {
  await staff.send("PUT", LIVE, { ...TERMS, kind: "live", registration: "open" });
  const file = xlsx(plan.catalogue(), cluster.dir);
  for (const dry of [true, false]) {
    const imported = await watch.time(`${dry ? "Check" : "Import"} a live catalogue as xlsx`, () =>
      staff.send("POST", `${LIVE}/catalogue?dry_run=${dry}`, file),
    );
    assert.equal(imported.created, plan.lots.length);
  }

  const lots = upTo(plan.lots.length / 25).map(String);
  const watches = lots.map((lot) => ({ type: "watch", sale: "live", lot }));
  const states = await watch.time("Stream: watch one lot in 25", () =>
    converse(cluster.gateways[0], watches.slice(0, 2000), "lot", Math.min(lots.length, 2000)),
  );
  for (const { lot, title } of states) assert.equal(title, plan.title(Number(lot)));
  const auth = { type: "auth", token: (await staff.as("dealer")).token };
  const bids = lots.map((lot) => ({
    type: "bid",
    sale: "live",
    lot,
    key: lot,
    amount: 5 * STEP,
    kind: "max",
  }));
  const receipts = await watch.time("Stream: leave a maximum on each", () =>
    converse(cluster.gateways[0], [auth, ...bids], "receipt", lots.length),
  );
  assert.ok(receipts.every(({ standing }) => standing === "leading"));

  let state = await staff.get(`${LIVE}/lots/1`);
  await watch.time("Rostrum: open, hammer and confirm", async () => {
    for (const action of ["open", "hammer", "confirm"])
      state = await staff.send("POST", `${LIVE}/lots/1/rostrum`, {
        action,
        version: state.version,
      });
  });
  assert.equal(state.status, "sold");
  const withdraw = () => staff.send("POST", `${LIVE}/lots/2/withdraw`, {});
  assert.equal((await watch.time("Withdraw a lot", withdraw)).status, "withdrawn");
  const reoffer = () => staff.send("POST", `${LIVE}/lots/3/reoffer`, { new_lot: "3A" });
  await watch.time("Void and re-offer a lot", reoffer);
  assert.equal((await staff.get(`${LIVE}/lots/3A`)).status, "upcoming");
}
