import assert from "node:assert/strict";
import { csv } from "./files.js";
import { NEVER, STEP, upTo } from "./plan.js";
import { besideTimed } from "./running.js";
import { caller, forAll } from "./wire.js";

/** @import { Rig } from "./main.js" */

const MART = { code: "mart", title: "Mart", first_paddle: 50_000, last_paddle: 69_999 };
const MOST_RESULTS = 10_000;
const CHAIN = 1000;

/**
 * A platform wins every lot of a sale and names its buyers, on the owner that the watched neighbour has.
 * @param {Rig} rig
 */
export async function timePlatforms(rig) {
  const { cluster, staff, watch, plan } = rig;
  const lots = upTo(Math.min(plan.lots.length, MOST_RESULTS));
  const sale = await besideTimed(rig, "mart", { kind: "live", platforms: [MART] });
  await staff.send(
    "POST",
    `${sale}/lots`,
    lots.map((n) => ({ lot: `${n}`, title: "Jug", opening: STEP })),
  );
  const { token } = await watch.time("Make a platform's key", () =>
    staff.send("POST", "/v1/tokens", { platform: MART.code }),
  );
  const mart = caller(cluster.gateways[0], token);
  /** @type {(n: number) => Promise<any>} */
  const relay = (n) =>
    mart.send("POST", `${sale}/lots/${n}/bids`, {
      amount: STEP,
      kind: "max",
      paddle: MART.first_paddle + n,
    });
  await watch.time("Relay one bid", () => relay(1));
  await watch.time("Relay one on each other lot, up to 10,000, 64 at a time", () =>
    forAll(lots.slice(1), relay),
  );
  for (const n of lots) {
    let state = await staff.get(`${sale}/lots/${n}`);
    for (const action of ["open", "hammer", "confirm"])
      state = await staff.send("POST", `${sale}/lots/${n}/rostrum`, {
        action,
        version: state.version,
      });
  }
  const file = csv([
    ["Lot", "Hammer", "Buyer", "Name"],
    ...lots.map((n) => [n, STEP / 100, `u${n}`, `User ${n}`]),
  ]);
  const send = () => mart.send("POST", `${sale}/platforms/mart/results`, file);
  const first = await watch.time("Import its results for all those lots", send);
  const again = await watch.time("Import them again", send);
  assert.deepEqual(
    [first.accepted, first.unchanged, again.unchanged],
    [lots.length, undefined, lots.length],
  );
}

/**
 * One bid sets off a chain of either/or clients, each of whom outbids the next.
 * @param {Rig} rig
 */
export async function timeEitherOr(rig) {
  const { staff, watch } = rig;
  const sale = await besideTimed(rig, "either", {});
  const lots = upTo(CHAIN + 1);
  await staff.send(
    "POST",
    `${sale}/lots`,
    lots.map((n) => ({ lot: `${n}`, title: "Jug", opening: STEP, ends_at: NEVER })),
  );
  await staff.send(
    "POST",
    `${sale}/bidders`,
    lots.map((n) => ({ bidder: `c${n}` })),
  );
  const rows = upTo(CHAIN).flatMap((n) => [
    [n, `c${n}`, STEP / 100, "A"],
    [n + 1, `c${n}`, (2 * STEP) / 100, "A"],
  ]);
  const placed = await watch.time("Import 2,000 either/or bids", () =>
    staff.send(
      "POST",
      `${sale}/bids/import`,
      csv([["Lot", "Bidder", "Maximum", "Either/Or"], ...rows]),
    ),
  );
  assert.equal(placed.accepted, rows.length);
  await watch.time(
    "Outbid the first of 1,000 such clients, until the last has moved on",
    async () => {
      await staff.send("POST", `${sale}/lots/1/bids`, {
        bidder: `c${CHAIN + 1}`,
        amount: 5 * STEP,
        source: "commission",
      });
      while (!(await staff.get(`${sale}/lots/${CHAIN + 1}`)).price);
    },
  );
  const book = await staff.all(`${sale}/book`, "book");
  assert.deepEqual(
    book.map(({ leader }) => leader),
    [CHAIN + 1, ...upTo(CHAIN)].map((n) => `c${n}`),
  );
}
