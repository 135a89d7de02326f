import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { csv } from "./files.js";
import { besideTimed } from "./running.js";

/** @import { Rig } from "./main.js" */

/**
 * Deletes a draft that has the planned lots and bidders.
 * @param {Rig} rig
 */
export async function timeDeleting(rig) {
  const { staff, plan, watch } = rig;
  const sale = await besideTimed(rig, "mistake", { kind: "live", visibility: "draft" });
  await staff.send("POST", `${sale}/catalogue`, csv(plan.catalogue()));
  await staff.send("POST", `${sale}/bidders/import`, csv(plan.bidderList()));
  await watch.time("Delete a draft", () => staff.send("DELETE", sale));
  await assert.rejects(staff.get(sale), /sale_deleted/);
  await watch.time("The next 2 s, while its records go", () => sleep(2000));
  const periods = { sales_days: 2200, bidder_details_days: 400 };
  await watch.time("Set the house's periods", () =>
    staff.send("PUT", "/v1/house/retention", periods),
  );
  assert.equal((await staff.get("/v1/house/retention")).sales_days, periods.sales_days);
}
