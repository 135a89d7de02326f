import assert from "node:assert/strict";
import { fits, press, sees } from "./browser.js";
import { liveSale } from "./live-sale.js";

/** @import { World } from "./pages.test.js" */

/**
 * A real dispute takes a recovery, so the page is given one in place of the gateway's answers.
 * @param {World} world
 */
export async function releaseHeldCharges(world) {
  const sale = await liveSale(world, "disputed", [1]);
  const summary = await world.cluster.staff.get(`${sale.api}/summary`);
  const voided = { lot: "1", outcome: "void", buyer: null, total: 0, at: "2030-03-17T17:46:40Z" };
  const sold = { ...voided, outcome: "sold", buyer: "bob", total: 12_400 };
  const dispute = { kind: "overruled", ledgers: voided, books: sold, reoffered_as: "9000" };
  const hold = { held: true, version: 3, disputes: [dispute], lost_lots: [{ ...sold, lot: "7" }] };
  const page = await sale.console();
  /** @type {unknown} */
  let decision;
  await page.route(/\/summary$/, (route) =>
    route.fulfill({ json: { ...summary, charges_held: !decision } }),
  );
  await page.route(/\/hold$/, (route) => route.fulfill({ json: hold }));
  await page.route(/\/hold\/release$/, (route) => {
    decision = route.request().postDataJSON();
    return route.fulfill({ json: {} });
  });

  await page.goto(`${world.cluster.gateways[0]}/staff#/sales/disputed`);
  await sees(page, "tr", /void.*re-offered as lot 9000.*sold to bob for £124.00/);
  await fits(page, "staff-held-charges");
  await page.getByLabel("Lots to withdraw").fill("9000\n 7 \n");
  await page.getByLabel("I have checked").check();
  await press(page, "Release charges");

  await page.getByLabel("Held charges").waitFor({ state: "detached" });
  assert.deepEqual(decision, { version: 3, withdraw: ["9000", "7"] });
}
