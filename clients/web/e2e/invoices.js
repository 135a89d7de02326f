import assert from "node:assert/strict";
import { fits, press, sees } from "./browser.js";
import { liveSale } from "./live-sale.js";

/** @import { World } from "./pages.test.js" */

/** @param {World} world */
export async function warnOfUnclosedLots(world) {
  const { staff, gateways } = world.cluster;
  const sale = await liveSale(world, "unclosed", [1, 2]);
  for (const lot of [1, 2]) {
    await sale.bidUpTo("a", lot, 100);
    for (const action of ["open", "hammer"]) await sale.rostrum(lot, action);
  }
  const warning = /1 lot of the sale had not closed.*lot 2 was not yet confirmed/;
  const bidder = await sale.open("a");
  await press(bidder, "My bids");
  await sees(bidder, ".invoice", warning);

  const page = await world.browser.device();
  await page.addInitScript(() => void (window.print = () => {}));
  await page.goto(`${gateways[0]}/staff#token=${staff.token}`);
  await sees(page, "main", "Create sale");
  await page.goto(`${gateways[0]}/staff#/sales/unclosed/invoices`);
  await sees(page, ".invoice", warning);
  await fits(page, "staff-invoice-unclosed");
  await page.goto(`${gateways[0]}/staff#/sales/unclosed/invoices/a`);
  await press(page, "Print invoice");
  await page.emulateMedia({ media: "print" });
  await sees(page, ".invoice .note", warning);

  await page.emulateMedia({ media: "screen" });
  await sale.rostrum(2, "confirm");
  await press(page, "Print invoice");
  await sees(page, ".invoice", /Jug 1.*Jug 2/);
  assert.equal(await page.locator(".invoice .note").count(), 0);
}
