import assert from "node:assert/strict";
import { until } from "../e2e/timing.js";
import { STEP } from "./plan.js";
import { AUTUMN } from "./preparing.js";
import { TIMED } from "./running.js";
import { forAll } from "./wire.js";

/** @import { Rig } from "./main.js" */

/**
 * Times what belongs to the house and not to one sale.
 * @param {Rig} rig
 */
export async function timeHouse(rig) {
  for (const part of [listSales, readFeeds, judgeBidders, revoke]) await part(rig);
}

/** @param {Rig} rig */
async function listSales({ staff, plan, watch }) {
  const sales = await watch.time("List every sale", () => staff.all("/v1/sales", "sales"));
  assert.equal(
    sales.filter(({ sale, title }) => sale.startsWith("weekly") && title).length,
    plan.otherSales.length,
  );
  const newest = await watch.time("The newest unfinished sales", () =>
    staff.get("/v1/sales?finished=false&order=newest"),
  );
  assert.equal(newest.sales[0].sale, "autumn");
  const { house } = await staff.get("/v1/me");
  const shown = await watch.time("List the public sales", () =>
    staff.all(`/v1/houses/${house}/sales`, "sales"),
  );
  assert.equal(shown[0].sale, "autumn");
  assert.ok(shown.every(({ visibility }) => visibility === "public"));
}

/** @param {Rig} rig */
async function readFeeds({ staff, plan, watch }) {
  /** @param {string} feed */
  const countBids = async (feed) => {
    let count = 0;
    let page = await staff.get(feed);
    for (; page.events.length; page = await staff.get(`${feed}?after=${page.next}`))
      for (const { sale, type } of page.events)
        if (sale === "timed" && type === "bid_accepted") count++;
    return count;
  };
  const bids = plan.lots.flatMap((lot) => plan.turns(lot)).length;
  assert.equal(await watch.time("The sale's whole feed", () => countBids(`${TIMED}/events`)), bids);
  assert.equal(await watch.time("The house's whole feed", () => countBids("/v1/events")), bids);
  const quiet = plan.otherSales.slice(0, 10).map((sale) => `/v1/sales/${sale}/events`);
  await watch.time("The feeds of ten quiet sales", async () => {
    for (const feed of quiet) assert.equal(await countBids(feed), 0);
  });
}

/** @param {Rig} rig */
async function judgeBidders({ staff, plan, watch }) {
  const regulars = plan.bidders.filter((_, n) => n % 10 === 5);
  await watch.time("Approve a tenth of the bidders for the house, 64 at a time", () =>
    forAll(regulars, (id) => staff.send("PUT", `/v1/bidders/${id}`, { status: "approved" })),
  );
  const listed = await watch.time("List them", () => staff.all("/v1/bidders", "bidders"));
  assert.deepEqual(new Set(listed.map(({ bidder }) => bidder)), new Set(regulars));

  const [id] = regulars;
  const bar = () => staff.send("PUT", `/v1/bidders/${id}`, { status: "barred" });
  await watch.time("Bar a bidder", bar);
  const bid = (await staff.as(id)).send("POST", `${AUTUMN}/lots/3/bids`, { amount: STEP });
  await assert.rejects(bid, /not_approved/);
  await watch.time("Erase a bidder", () => staff.send("POST", `/v1/bidders/${id}/erase`, {}));
  assert.ok(!(await staff.get(`${TIMED}/bidders/${id}`)).email);
  const changes = await watch.time("The house's history", () =>
    staff.all("/v1/house/history", "changes"),
  );
  assert.equal(changes.length, regulars.length + 2);
}

/** @param {Rig} rig */
async function revoke({ staff, watch }) {
  const leaver = await staff.as("leaver");
  const isRefused = () =>
    leaver.get("/v1/me").then(
      () => false,
      (error) => error.message.includes("token_revoked"),
    );
  await watch.time("Revoke a bidder's tokens, until one is refused", async () => {
    await staff.send("POST", "/v1/revocations", { bidder: "leaver" });
    await until(isRefused);
  });
}
