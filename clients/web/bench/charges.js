import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { STEP, upTo } from "./plan.js";
import { besideTimed } from "./running.js";
import { forAll } from "./wire.js";

/** @import { Rig } from "./main.js" */

const MOST_LOTS = 10_000;
const FEE = 150;
const CHARGES = upTo(12).map((n) => ({
  code: `fee-${n}`,
  title: `Fee ${n}`,
  every_lot: true,
  flat: FEE,
}));

/**
 * Sells lots that each have the most charges that a sale may, a tenth of them to one dealer.
 * @param {Rig} rig
 */
export async function timeCharges(rig) {
  const { staff, plan, watch } = rig;
  const lots = plan.lots.slice(0, MOST_LOTS);
  const sale = await besideTimed(rig, "charged", { registration: "open", charges: CHARGES });
  const buyers = await forAll(upTo(lots.length / 10), (n) => staff.as(`buyer-${n}`));
  const close = Date.now() + 2000 + lots.length;
  const ends_at = new Date(close).toISOString();
  const entries = lots.map((n) => ({ lot: `${n}`, title: "Jug", opening: STEP, ends_at }));
  await staff.send("POST", `${sale}/lots`, entries);
  await watch.time("Bid on up to 10,000 lots with 12 charges each, 64 at a time", () =>
    forAll(lots, (n) =>
      buyers[n % 10 ? 1 + (n % (buyers.length - 1)) : 0].send("POST", `${sale}/lots/${n}/bids`, {
        amount: STEP,
      }),
    ),
  );
  await sleep(close - Date.now());
  const each = STEP * 1.3 + CHARGES.length * FEE;
  const { totals } = await watch.time("Close and settle them", async () => {
    for (; ; await sleep(20)) {
      const summary = await staff.get(`${sale}/summary`);
      if (!summary.sale.open_lots && !summary.unsettled) return summary;
    }
  });
  assert.equal(totals.total, lots.length * each);
  const invoice = await watch.time("The invoice for a tenth of them", () =>
    buyers[0].get(`${sale}/my/invoice`),
  );
  assert.equal(invoice.totals.total, (lots.length / 10) * each);
  const file = await watch.time("Export their results", () => staff.get(`${sale}/results.csv`));
  assert.equal(file.trimEnd().split("\r\n").length, 1 + lots.length);
}
