import assert from "node:assert/strict";
import { TIMED } from "./running.js";

/** @import { Rig } from "./main.js" */

/** @param {number[]} figures */
const sum = (figures) => figures.reduce((a, b) => a + b, 0);

/**
 * Reads everything about the planned sale, after its closes.
 * @param {Rig} rig
 */
export async function timeReading({ staff, plan, watch }) {
  /** @type {(name: string, route: string, member: string, who?: typeof staff) => Promise<any[]>} */
  const list = (name, route, member, who = staff) =>
    watch.time(name, () => who.all(TIMED + route, member));
  const owed = (/** @type {number[]} */ lots) => sum(lots.map((lot) => plan.outcome(lot).total));
  const dealer = await staff.as("dealer");

  const summary = await watch.time("Summary", () => staff.get(`${TIMED}/summary`));
  assert.deepEqual([summary.sold, summary.totals.total], [plan.sold.length, owed(plan.sold)]);
  const lots = await list("List every lot", "/lots", "lots", dealer);
  assert.deepEqual(
    lots.map(({ title, price }) => [title, price]),
    plan.lots.map((lot) => [plan.title(lot), plan.outcome(lot).hammer]),
  );
  const open = await watch.time("List the open lots", () =>
    dealer.all(`${TIMED}/lots`, "lots", { closed: "false" }),
  );
  assert.deepEqual(
    open.map(({ lot }) => Number(lot)),
    plan.lots.slice(plan.closed.length),
  );
  for (const name of ["The sale's first search", "Search for the last lot"]) {
    const matches = await watch.time(name, () =>
      dealer.all(`${TIMED}/lots`, "lots", { search: "narwhal" }),
    );
    assert.deepEqual(matches, lots.slice(-1));
  }
  const results = await list("List every result", "/results", "lots");
  assert.deepEqual(
    results.filter(({ status }) => status === "sold").map(({ settlement }) => settlement.buyer),
    plan.sold.map((lot) => plan.outcome(lot).buyer),
  );
  /** @type {string} */
  const exported = await watch.time("Export the results", () => staff.get(`${TIMED}/results.csv`));
  const rows = exported.trimEnd().split("\r\n").slice(1);
  assert.equal(rows.length, plan.lots.length);
  assert.equal(
    sum(rows.map((row) => Math.round(100 * Number(row.split(",")[8])))),
    owed(plan.sold),
  );

  const bidders = await list("List every bidder", "/bidders", "bidders");
  assert.deepEqual(
    bidders.map(({ bidder }) => bidder),
    plan.bidders,
  );
  const search = `${plan.bidders.at(-1)}@`;
  const found = await watch.time("Search for the last bidder", () =>
    staff.all(`${TIMED}/bidders`, "bidders", { search }),
  );
  assert.deepEqual(found, bidders.slice(-1));
  const invoices = await list("List every invoice", "/invoices", "invoices");
  assert.equal(sum(invoices.map(({ totals }) => totals.total)), owed(plan.sold));
  const won = plan.sold.filter((lot) => plan.outcome(lot).buyer === "dealer");
  const invoice = await watch.time("The dealer's invoice", () => dealer.get(`${TIMED}/my/invoice`));
  assert.deepEqual([invoice.lines.length, invoice.totals.total], [won.length, owed(won)]);
  const bids = await list("The dealer's bids", "/my/bids", "bids", dealer);
  assert.equal(bids.length, plan.lots.length / 10);
  assert.equal(bids.filter(({ standing }) => standing === "won").length, won.length);
  const trail = await list("The busiest lot's audit trail", "/lots/1/history", "events");
  assert.deepEqual(
    trail.flatMap((event) => (event.type === "bid_accepted" ? [event.bidder] : [])),
    plan.turns(1),
  );
  const history = await list("The sale's history", "/history", "events");
  assert.ok(history.some(({ type }) => type.includes("paused")));

  const { nodes } = await watch.time("The cluster's state", () => staff.get("/v1/cluster"));
  assert.deepEqual(
    nodes.map((/** @type {any} */ node) => node.up),
    [true, true, true],
  );
}
