import assert from "node:assert/strict";
import { csv } from "./files.js";
import { STEP, upTo } from "./plan.js";
import { AUTUMN, MOST_BIDS_IN_A_FILE } from "./preparing.js";
import { LIVE, TIMED } from "./running.js";

/** @import { Rig } from "./main.js" */

/**
 * The corrections that change the planned results, so that nothing may read those afterwards.
 * @param {Rig} rig
 */
export async function timeCorrecting(rig) {
  const { staff, watch } = rig;
  await strike(rig);
  await afterTheHammer(rig);
  const { sale } = await watch.time("End the live sale, and so pass the rest of it", async () => {
    await staff.send("POST", `${LIVE}/end`, {});
    return staff.get(`${LIVE}/summary`);
  });
  assert.equal(sale.open_lots, 0);
}

/** @param {Rig} rig */
async function strike({ staff, plan, watch }) {
  const count = plan.lots.length / 5;
  const bids = upTo(count).map((n) => [1, plan.approved(n), (n * STEP) / 100, "exact"]);
  while (bids.length) {
    const rows = [["Lot", "Bidder", "Amount", "Kind"], ...bids.splice(0, MOST_BIDS_IN_A_FILE)];
    await staff.send("POST", `${AUTUMN}/bids/import`, csv(rows));
  }
  const lot = `${AUTUMN}/lots/1`;
  const { events } = await watch.time("A lot's newest bids", () => staff.get(`${lot}/bids`));
  const again = await watch.time("Strike one, of a bid for every five lots", () =>
    staff.send("POST", `${lot}/reoffer`, { carry_bids: true, strike: [events[0].sequence] }),
  );
  assert.equal(again.price, (count - 1) * STEP);
}

/** @param {Rig} rig */
async function afterTheHammer({ staff, plan, watch }) {
  /** @type {(name: string, route: string, body: object) => Promise<any>} */
  const post = (name, route, body) =>
    watch.time(name, () => staff.send("POST", `${TIMED}/lots/${route}`, body));
  await post("Cancel a lot's sale", "11/adjustments", { outcome: "cancelled" });
  const again = await post("Offer it again with its bids", "11/reoffer", { carry_bids: true });
  assert.equal(again.price, plan.outcome(11).hammer - STEP);
  await post("Sell a passed lot", "10/adjustments", { bidder: "dealer", hammer: STEP });
  const { sold, cancelled } = await staff.get(`${TIMED}/summary`);
  assert.deepEqual([sold, cancelled], [plan.sold.length, 1]);
}
