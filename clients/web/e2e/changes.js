import assert from "node:assert/strict";
import { bidUpTo, confirm, fits, press, sees } from "./browser.js";
import { liveSale } from "./live-sale.js";
import { advance, drawn, holdUp, stopStopwatch } from "./timing.js";

/** @import { World } from "./pages.test.js" */

/** @param {World} world */
export async function followThePremium(world) {
  const sale = await liveSale(world, "premium");
  await sale.rostrum(1, "open");
  const page = await sale.open("a");
  await page.getByLabel("Your maximum").fill("100");
  await press(page, "Set maximum");
  await sees(page, ".sum", "The most you would pay£124.00");
  await sale.setPremium(3600);
  await sees(page, ".total", "£136.00 with premium and tax");
  await confirm(page);
  await sees(page, "dialog", /The most you would pay£136.00.*The charges have just changed/);
  assert.equal((await sale.state(1)).bids, 0);
  await fits(page, "bidder-new-charges");
  await confirm(page);
  await sees(page, ".standing", "You are leading");
  await sees(page, ".toasts", "The buyer's premium or tax has changed");
}

/** @param {World} world */
export async function raiseThePremiumUnderABid(world) {
  const sale = await liveSale(world, "overtaken");
  await sale.rostrum(1, "open");
  const page = await sale.open("a");
  const bid = await holdUp(page, "bids", "request");
  await bidUpTo(page, "100");
  await bid.reached();
  await sale.setPremium(4000);
  await bid.release();
  await sees(page, ".answer", /was refused. The buyer's premium or tax rose/);
  assert.equal((await sale.state(1)).bids, 0);
}

/** @param {World} world */
export async function raiseOnlyALowTierUnderABid(world) {
  const sale = await liveSale(world, "tiered");
  await sale.rostrum(1, "open");
  const page = await sale.open("a");
  const bid = await holdUp(page, "bids", "request");
  await bidUpTo(page, "400");
  await bid.reached();
  await sale.setPremium(4000, { from: 15_000, bps: 100 });
  await bid.release();
  await sees(page, ".answer", /was refused. The buyer's premium or tax rose/);
  assert.equal((await sale.state(1)).bids, 0);
}

/** @param {World} world */
export async function followTheCatalogue(world) {
  const sale = await liveSale(world, "corrected", [1, 3]);
  await sale.revise(1, { description: "Perfect" });
  const page = await sale.open("a");
  await page.getByLabel("Your maximum").fill("150");
  await sale.revise(1, { description: "Chipped" });
  await sees(page, ".prose", "Chipped");
  assert.equal(await page.getByLabel("Your maximum").inputValue(), "150");
  await sale.revise(3, { title: "Ewer" });
  await sale.add([2]);
  await sees(page, ".lots ul", /Lot 1: Jug 1.*Lot 2: Jug 2.*Lot 3: Ewer/);
  // More than an edition names, and more than one step of an import.
  await sale.add(Array.from({ length: 600 }, (_, n) => n + 4));
  await sees(page, ".lots .name", "Lot 48: Jug 48");
}

/** @param {World} world */
export async function followAnAdjustment(world) {
  const { cluster, browser } = world;
  const sale = await liveSale(world, "adjusted", [1]);
  await cluster.staff.write("PUT", `${sale.api}/bidders/b`, { name: "Bob Birch" });
  await sale.bidUpTo("a", 1, 200);
  for (const action of ["open", "hammer", "confirm"]) await sale.rostrum(1, action);
  const [a, b, clerk] = await Promise.all([sale.open("a"), sale.open("b"), sale.console()]);
  const room = await browser.device();
  await room.goto(`${sale.home}/room`);
  await sees(room, ".price", "£100");
  await sees(a, ".standing", "You won this lot for £100");
  for (const page of [a, b]) await press(page, "My bids");
  await sees(a, ".due", "£124.00");

  const adjustment = { bidder: "b", hammer: 9000, reason: "Wrong paddle" };
  await cluster.staff.write("POST", `${sale.api}/lots/1/adjustments`, adjustment);
  await sees(a, ".standing", "This lot went to another bidder");
  await a.locator(".due").waitFor({ state: "detached" });
  await sees(b, ".standing", "You won this lot for £90");
  await sees(b, ".lots li", /Jug 1£90won/);
  await sees(b, ".due", "£111.60");
  await sees(clerk, ".leader", "Bob Birch");
  for (const page of [a, clerk, room]) await sees(page, ".price", "£90");

  await clerk.goto(`${cluster.gateways[0]}/staff#/sales/adjusted`);
  await sees(clerk, "tr", /Jug 1.*£90/);
  await clerk.getByRole("link", { name: "Jug 1" }).click();
  await sees(clerk, ".note", "Sold to b for £90, as adjusted");
}

/** @param {World} world */
export async function tellTheWinner(world) {
  const sale = await liveSale(world, "moved-on");
  await sale.rostrum(1, "open");
  const page = await world.browser.device();
  await stopStopwatch(page);
  await sale.open("a", page);
  await bidUpTo(page, "200");
  await sees(page, ".standing", "You are leading");
  await sale.rostrum(1, "hammer");
  await sale.rostrum(2, "open");
  await sees(page, ".panel h2", "Jug 2");
  await sees(page, ".toasts", "Lot 1: You won this lot for £100");
  await advance(page, 60_000);
  await sees(page, ".toasts", /^Lot 1: You won this lot for £100.Jug 1Dismiss$/);
  await fits(page, "bidder-won");
  await press(page, "Dismiss");
  await page.locator(".toasts:empty").waitFor({ state: "attached" });
}

/** @param {World} world */
export async function keepOutbidInSight(world) {
  const sale = await liveSale(world, "in-sight");
  await sale.bidUpTo("a", 1, 200);
  const page = await world.browser.device();
  await stopStopwatch(page);
  await page.setViewportSize({ width: 667, height: 320 });
  await sale.open("a", page);
  await sees(page, ".standing", "You are leading");
  await sale.bidUpTo("b", 1, 300);
  const toast = page.locator(".toasts .note", { hasText: "You have been outbid" });
  await toast.waitFor();
  await advance(page, 60_000);
  await page.locator(".standing").evaluate((line) => line.scrollIntoView({ block: "center" }));
  await toast.waitFor({ state: "detached" });
  await page.evaluate(() => scrollTo(0, 0));
  await toast.waitFor();
  await sale.bidUpTo("a", 1, 400);
  await toast.waitFor({ state: "detached" });
}

/** @param {World} world */
export async function listMyBids(world) {
  const sale = await liveSale(world, "my-bids");
  await sale.bidUpTo("a", 2, 200);
  await sale.bidUpTo("b", 2, 300);
  const page = await world.browser.device();
  /** @type {() => void} */
  let release = () => {};
  const released = new Promise((resolve) => (release = () => resolve(null)));
  await page.route(/my\/bids/, (route) => released.then(() => route.continue()).catch(() => {}));
  await sale.open("a", page);
  const invoice = page.waitForResponse(/my\/invoice/);
  await press(page, "My bids");
  await (await invoice).finished();
  await drawn(page);
  assert.doesNotMatch(await page.innerText(".lots"), /No lots/);
  release();
  await sees(page, ".lots ul", /^2Lot 2: Jug 2[^:]*$/);
  await bidUpTo(page, "200");
  await sees(page, ".lots ul", /^1Lot 1: Jug 1[^:]*Lot 2: Jug 2[^:]*$/);
}
