import assert from "node:assert/strict";
import { confirm, fits, press, sees } from "./browser.js";
import { liveSale } from "./live-sale.js";
import { advance, stopStopwatch, until } from "./timing.js";

/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

/**
 * Types on the console as a clerk would: after long enough to have read the screen.
 * @param {Page} page
 * @param {string[]} keys
 */
async function type(page, ...keys) {
  await page.locator("dialog").waitFor({ state: "detached" });
  await advance(page, 1000);
  for (const key of keys)
    await (key === "Tab" ? page.keyboard.press(key) : page.keyboard.type(key));
}

/**
 * Presses Enter once the dialog has chosen this bid.
 * @param {Page} page
 * @param {string} bid
 */
async function enterOn(page, bid) {
  await until(async () => (await page.textContent("dialog option:checked")) === bid);
  await page.keyboard.press("Enter");
}

/** Slips in the saleroom. @type {Record<string, (world: World) => Promise<void>>} */
export const CORRECTIONS = {
  async "Undo strikes a clerk's slip, and every screen follows under the same number"(world) {
    const { staff } = world.cluster;
    const sale = await liveSale(world, "struck");
    await staff.write("PUT", `${sale.api}/bidders/ben`, { paddle: 102 });
    await sale.bidUpTo("ada", 1, 300);
    await sale.rostrum(1, "open");
    const [ada, ben, clerk] = [
      await sale.open("ada"),
      await sale.open("ben"),
      await sale.console(),
    ];
    await ada.evaluate(() => (location.hash = "lot=1"));
    const room = await world.browser.device();
    await room.goto(`${sale.home}/room`);

    await type(clerk, "1100", "b");
    await sees(clerk, "dialog", "The ask is £110, and you typed £1,100");
    await clerk.keyboard.press("Escape");
    assert.equal((await sale.state(1)).price, 10_000);
    await type(clerk, "1100", "Tab", "102", "b");
    await clerk.keyboard.press("Enter");
    await sees(ada, ".standing", "You have been outbid");
    await sees(ben, ".standing", "You are leading");
    await sees(clerk, ".log", "£1,100, paddle 102");
    await sees(clerk, ".price", "£1,100");

    await type(clerk, "z");
    await fits(clerk, "undo");
    await enterOn(clerk, "£1,100, floor, ben, paddle 102");
    await sees(ada, ".standing", "You are leading, with a maximum of £300");
    await sees(ada, ".panel .eyebrow", /^Lot 1$/);
    await ada.locator(".toasts .note").waitFor({ state: "detached" });
    await sees(ben, ".toasts", "Lot 1: Your bid of £1,100 no longer stands");
    await sees(room, ".price", "£100");
    await sees(room, ".eyebrow", /^Lot 1$/);
    await sees(clerk, ".block", "Lot 1 · 1 bid");

    await type(clerk, "Tab", "102", "b");
    await sees(ada, ".panel .price", "£120");
    assert.equal((await staff.get(`${sale.api}/lots/1-R/entry`)).leader, "ada");
  },

  async "a bidder's lowered maximums are struck together"(world) {
    const { staff } = world.cluster;
    const sale = await liveSale(world, "lowered");
    await sale.bidUpTo("ben", 1, 150);
    await sale.bidUpTo("ada", 1, 900);
    await sale.bidUpTo("ada", 1, 1000);
    await staff.write("POST", `${sale.api}/lots/1/maximum`, { amount: 30_000 });
    await sale.rostrum(1, "open");
    const clerk = await sale.console();
    await type(clerk, "z");
    const all = clerk.locator("dialog option", { hasText: "and their earlier maximums" });
    await clerk.locator("dialog select").selectOption(await all.getAttribute("value"));
    await clerk.locator("dialog").getByRole("button", { name: "Strike bid" }).click();
    await sees(clerk, ".price", "£100");
    assert.equal((await staff.get(`${sale.api}/lots/1-R/entry`)).leader, "ben");
  },

  async "the console goes on after a reopening that lets a corrected maximum act"(world) {
    const { staff } = world.cluster;
    const sale = await liveSale(world, "held-back");
    const lot = `${sale.api}/lots/1`;
    await staff.write("PUT", `${sale.api}/bidders/ada`, { paddle: 101 });
    await staff.write("PUT", `${sale.api}/bidders/ben`, { paddle: 102 });
    const slip = { source: "commission", paddle: 101, amount: 50_000, kind: "max" };
    await staff.write("POST", `${lot}/bids`, slip);
    const { sequence } = (await staff.get(`${lot}/history`)).events.at(-1);
    await sale.bidUpTo("ada", 1, 800);
    for (const action of ["open", "hammer"]) await sale.rostrum(1, action);
    const paddles = [{ sequence, paddle: 102 }];
    await staff.write("POST", `${lot}/reoffer`, { carry_bids: true, paddles });
    const clerk = await sale.console();
    await type(clerk, "r");
    await sees(clerk, ".price", "£550");
    await sees(clerk, ".log", "Reopened");
    await sees(clerk, ".block h2", "Jug 1");
    await type(clerk, "b");
    await sees(clerk, ".price", "£650");
  },

  async "a lot's number reaches it after a strike and a void"(world) {
    const { staff } = world.cluster;
    const sale = await liveSale(world, "same-number");
    await staff.write("POST", `${sale.api}/lots/2/reoffer`, { carry_bids: true });
    await staff.write("POST", `${sale.api}/lots/2-R/reoffer`, {});
    const clerk = await sale.console();
    await type(clerk, "g");
    await clerk.getByRole("dialog").getByLabel("Lot").fill("2");
    await clerk.keyboard.press("Enter");
    await until(async () => (await staff.get(`${sale.api}/lots/2-R-R`)).status === "open");
  },

  async "the room's display shows a cancelled sale as such"(world) {
    const sale = await liveSale(world, "room-cancelled", [1]);
    await sale.bidUpTo("a", 1, 200);
    for (const action of ["open", "hammer", "confirm"]) await sale.rostrum(1, action);
    const room = await world.browser.device();
    await room.goto(`${sale.home}/room`);
    await sees(room, ".status", "Sold");
    const cancellation = { outcome: "cancelled", reason: "Never paid" };
    await world.cluster.staff.write("POST", `${sale.api}/lots/1/adjustments`, cancellation);
    await sees(room, ".status", /cancelled/i);
  },

  async "a maximum that is being typed or confirmed during a strike goes to the new offering"(
    world,
  ) {
    const { staff } = world.cluster;
    const sale = await liveSale(world, "mid-bid");
    await sale.rostrum(1, "open");
    const [ada, ben] = [await sale.open("ada"), await sale.open("ben")];
    await ben.getByLabel("Your maximum").fill("400");
    await ada.getByLabel("Your maximum").fill("300");
    await press(ada, "Set maximum");
    await sees(ada, "dialog", "Confirm");

    await staff.write("POST", `${sale.api}/lots/1/reoffer`, { carry_bids: true, opening: 9000 });
    await sees(ada, ".panel .price", "£90");
    await confirm(ada);
    await sees(ada, ".standing", "You are leading, with a maximum of £300");
    await sees(ben, ".tap", "£95");
    await press(ben, "Set maximum");
    await confirm(ben);
    await sees(ben, ".standing", "You are leading, with a maximum of £400");
  },

  async "an exact bid that is being confirmed during a strike is not sent"(world) {
    const { staff } = world.cluster;
    const sale = await liveSale(world, "mid-tap");
    await sale.rostrum(1, "open");
    const ada = await world.browser.device();
    await stopStopwatch(ada);
    await sale.open("ada", ada);
    await press(ada, "Bid £100");
    await sees(ada, "dialog", "Confirm");

    await staff.write("POST", `${sale.api}/lots/1/reoffer`, { carry_bids: true, opening: 9000 });
    await sees(ada, ".panel .price", "£90");
    await confirm(ada);
    await sees(ada, "dialog", "No bid was sent. The bidding has just been corrected");
    assert.equal((await sale.state("1-R")).bids, 0);
  },

  async "the console lowers a maximum, takes the room's bid and corrects its paddle"(world) {
    const { staff } = world.cluster;
    const sale = await liveSale(world, "overridden");
    await staff.write("PUT", `${sale.api}/bidders/ben`, { paddle: 102 });
    await staff.write("PUT", `${sale.api}/bidders/cy`, { paddle: 120 });
    await sale.bidUpTo("ada", 1, 1000);
    await sale.rostrum(1, "open");
    const [ada, clerk] = [await sale.open("ada"), await sale.console()];
    await sees(ada, ".standing", "You are leading");
    await sees(clerk, ".leader", "ada");

    await type(clerk, "100", "m");
    await clerk.getByLabel("Reason").fill("One nought too many");
    await clerk.keyboard.press("Enter");
    await type(clerk, "Tab", "102", "o");
    await sees(clerk, ".leader", "Paddle 102");
    await sees(clerk, ".log", "Room takes it");
    await sees(ada, ".standing", "You have been outbid");

    await type(clerk, "Tab", "120", "x");
    await enterOn(clerk, "£100, floor, ben, paddle 102");
    await sees(clerk, ".leader", "Paddle 120");
    await sees(clerk, ".price", "£100");
  },

  async "staff cancel a sale and sell a passed lot, and the bidder's page follows"(world) {
    const { staff, gateways } = world.cluster;
    const sale = await liveSale(world, "after-sale");
    await sale.bidUpTo("ada", 1, 300);
    await staff.write("PUT", `${sale.api}/bidders/ada`, { paddle: 101 });
    for (const action of ["open", "hammer", "confirm"]) await sale.rostrum(1, action);
    for (const action of ["open", "pass"]) await sale.rostrum(2, action);
    const ada = await sale.open("ada");
    await ada.evaluate(() => (location.hash = "lot=1"));
    await sees(ada, ".standing", "You won this lot");

    const desk = await world.browser.device();
    await desk.goto(`${gateways[0]}/staff#token=${staff.token}`);
    await sees(desk, "a", "after-sale");
    await desk.evaluate(() => (location.hash = "/sales/after-sale/lots/1"));
    await press(desk, "Cancel the sale");
    await desk.getByLabel("Reason").fill("Never paid");
    await desk.keyboard.press("Enter");
    await sees(desk, "h3", "cancelled");
    await sees(ada, ".standing", "The sale of this lot was cancelled");

    await ada.evaluate(() => (location.hash = "lot=2"));
    await desk.evaluate(() => (location.hash = "/sales/after-sale/lots/2"));
    await sees(desk, "h3", "passed");
    await press(desk, "Sell");
    await desk.getByLabel("Buyer's paddle").fill("101");
    await desk.getByLabel("Hammer price").fill("80");
    await desk.keyboard.press("Enter");
    await sees(desk, ".note", "Sold to ada for £80");
    await sees(ada, ".standing", "You won this lot for £80");
  },

  async "a lot that was passed or withdrawn by mistake is offered again"(world) {
    const { staff, gateways } = world.cluster;
    const sale = await liveSale(world, "second-offer");
    await sale.bidUpTo("ada", 2, 300);
    await staff.write("POST", `${sale.api}/lots/2/withdraw`, {});
    await sale.rostrum(1, "open");
    await sale.rostrum(1, "pass");
    const clerk = await sale.console();
    await sees(clerk, ".leader", "No bids yet");
    await type(clerk, "z");
    await clerk.keyboard.press("Enter");
    await sees(clerk, ".block header", "On the block");

    const desk = await world.browser.device();
    await desk.goto(`${gateways[0]}/staff#token=${staff.token}`);
    await sees(desk, "a", "second-offer");
    await desk.evaluate(() => (location.hash = "/sales/second-offer/lots/2"));
    await press(desk, "Offer again");
    await desk.keyboard.press("Enter");
    await sees(clerk, ".queue li", /^2Jug 2Book £300$/);
  },

  async "a lot that is offered again without its bids stays among a bidder's own"(world) {
    const { staff } = world.cluster;
    const sale = await liveSale(world, "no-bids-carried");
    await sale.bidUpTo("ada", 2, 300);
    await staff.write("POST", `${sale.api}/lots/2/withdraw`, {});
    const page = await sale.open("ada");
    await page.evaluate(() => (location.hash = "lot=2"));
    await sees(page, ".panel", "withdrawn");
    const { version } = await sale.state(2);
    await staff.write("POST", `${sale.api}/lots/2/reoffer`, { version, carry_bids: false });
    await sees(page, ".panel", "Offered again as lot 2-R");
    await page.evaluate(() => (location.hash = "lot=2-R"));
    await press(page, "My bids");
    await sees(page, "li", /Jug 2.*Withdrawn/i);
  },
};
