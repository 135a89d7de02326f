// Hurried bidders and clerks, who act before they can have seen what has changed.

import assert from "node:assert/strict";
import { confirm, fits, press, sees, tap } from "./browser.js";
import { desk } from "./desk.js";
import { liveSale } from "./live-sale.js";
import { intercept } from "./relay.js";
import { atTheRostrum } from "./rostrum.js";
import { advance, drawn, stopStopwatch } from "./timing.js";

/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

const SMALL_PHONE = { width: 375, height: 553 };
const LONG_TITLE = `Jug ${"of a most uncommon and elaborate kind, ".repeat(4)}circa 1760`;

/**
 * Checks that the whole of something is on the screen, with nothing over it.
 * @param {Page} page
 * @param {string} selector
 */
async function isInSight(page, selector) {
  await drawn(page);
  const isSeen = await page.locator(selector).evaluate((it) => {
    const { top, bottom, left, width } = it.getBoundingClientRect();
    return [top + 2, bottom - 2].every((y) =>
      it.contains(document.elementFromPoint(left + width / 2, y)),
    );
  });
  assert.ok(isSeen, `${selector} is out of sight`);
}

/** @param {World} world */
async function smallPhone({ browser }) {
  const page = await browser.device();
  await page.setViewportSize(SMALL_PHONE);
  await stopStopwatch(page);
  return page;
}

/** @type {Record<string, (world: World) => Promise<void>>} */
export const HASTE = {
  async "a tap bids past no saleroom notice that is off the screen, once it is agreed"(world) {
    const sale = await liveSale(world, "notice-below");
    await sale.revise(1, { title: LONG_TITLE });
    await sale.rostrum(1, "open");
    const page = await sale.open("a", await smallPhone(world));
    await sale.revise(1, { title: LONG_TITLE, notice: "A 20th-century reproduction" });
    await sees(page, ".panel .notice", "reproduction");
    await tap(page, "Bid £100");
    await sees(page, "dialog .notice", "reproduction");
    await isInSight(page, "dialog .notice");
    assert.equal((await sale.state(1)).bids, 0);
    await confirm(page);
    await sees(page, ".answer", "Your bid of £100 is saved");
    await sale.bidUpTo("b", 1, 110);
    await sees(page, ".standing", "outbid");
    await page
      .locator(".toasts button")
      .evaluateAll((all) => all.forEach((it) => /** @type {HTMLElement} */ (it).click()));
    await drawn(page);
    await tap(page, "Bid £120");
    await sees(page, ".answer", "Your bid of £120 is saved");
  },

  async "a confirmation shows the saleroom notice that it would bid under"(world) {
    const sale = await liveSale(world, "notice-changed");
    const page = await sale.open("a", await smallPhone(world));
    await page.getByLabel("Your maximum").fill("200");
    await press(page, "Set maximum");
    for (const notice of ["Tiny chip", "Broken in two"]) {
      await sale.revise(1, { notice });
      await sees(page, ".panel .notice", notice);
      await confirm(page);
      await sees(page, "dialog .notice", notice);
      await isInSight(page, "dialog .notice");
      assert.equal((await sale.state(1)).bids, 0);
    }
    await fits(page, "bidder-confirm-notice");
    await confirm(page);
    await sees(page, ".answer", "is saved");
  },

  async "a bid from a page that has not heard of a saleroom notice is refused"(world) {
    const sale = await liveSale(world, "notice-unheard");
    await sale.rostrum(1, "open");
    const page = await smallPhone(world);
    await intercept(page, (message) => (message.type === "sale" ? null : message));
    await sale.open("a", page);
    await sale.revise(1, { notice: "A reproduction" });
    await tap(page, "Bid £100");
    await sees(page, ".answer", "was refused. The lot's entry changed");
    await sees(page, ".panel .notice", "A reproduction");
  },

  async "a double tap does not accept the conditions"(world) {
    const { staff } = world.cluster;
    const sale = await liveSale(world, "conditions-tapped");
    await staff.write("PUT", `${sale.api}/bidders/a`, {});
    await staff.write("PUT", `${sale.api}/conditions`, { text: "No returns. ".repeat(500) });
    const page = await sale.open("a", await smallPhone(world));
    await press(page, "Read the conditions");
    await sees(page, "dialog", "No returns");
    await advance(page, 220);
    await press(page, "I accept");
    await sees(page, "dialog .fault", "Nothing was accepted yet");
    assert.ok(!(await staff.get(`${sale.api}/bidders/a`)).accepted_conditions);
    await advance(page, 1000);
    await press(page, "I accept");
    await page.getByLabel("Your maximum").waitFor();
  },

  async "on a phone, news that a bid is void comes ahead of its receipt"(world) {
    const sale = await liveSale(world, "void-first");
    await sale.rostrum(1, "open");
    const page = await sale.open("a", await smallPhone(world));
    await tap(page, "Bid £100");
    await sees(page, ".answer", "is saved");
    const { version } = await sale.state(1);
    await world.cluster.staff.write("POST", `${sale.api}/lots/1/reoffer`, {
      version,
      reason: "Disputed",
    });
    await sees(page, ".panel .eyebrow", "Lot 1-R");
    await sees(page, ".toasts .note", "Bidding on this lot was cancelled");
  },

  async "keys typed just after N do not sell at the price that a book has made"(world) {
    const sale = await atTheRostrum(world, "book-price");
    const { clerk, type, look } = sale;
    for (const bidder of ["alice", "bob"]) await sale.bidUpTo(bidder, 2, 500);
    await sale.rostrum(1, "pass");
    await sees(clerk, ".block .badge", "Passed");
    await look();
    await type("n");
    await sees(clerk, ".price", "£500");
    await advance(clerk, 110);
    await type("\t13bh");
    await sees(clerk, ".rostrum [role=alert]", "The lot changed just before");
    await sale.answered();
    assert.deepEqual([(await sale.state(2)).price, (await sale.state(2)).status], [50_000, "open"]);
    await look();
    await type("\t13b");
    await sees(clerk, ".price", "£550");
  },

  async "N opens no lot that has only just become the next"(world) {
    const sale = await atTheRostrum(world, "order-moved");
    const { clerk, type, look } = sale;
    await sale.rostrum(1, "pass");
    await sees(clerk, ".block .badge", "Passed");
    await look();
    await world.cluster.staff.write("PUT", `${sale.api}/running-order`, { lots: ["3"] });
    await sees(clerk, ".queue", /^3Jug 3/);
    await advance(clerk, 150);
    await type("n");
    await sees(clerk, ".rostrum [role=alert]", "The next lots changed just before");
    assert.equal((await sale.state(3)).status, "upcoming");
    await look();
    await type("n");
    await sees(clerk, ".block header", /^Lot 3 .*On the block/);
  },

  async "after the hammer, X renames no losing bid unless the clerk chooses it"(world) {
    const sale = await atTheRostrum(world, "losing-paddle");
    const { clerk, type, look } = sale;
    await type("\t12b");
    await sees(clerk, ".price", "£100");
    const commission = { paddle: 11, amount: 30_000, source: "commission" };
    await world.cluster.staff.write("POST", `${sale.api}/lots/1/bids`, commission);
    await sale.rostrum(1, "hammer");
    await sees(clerk, ".block .badge", "Hammer down");
    await sees(clerk, ".leader", "Paddle 11");
    await look();
    await type("\t13x");
    await clerk.locator("dialog option", { hasText: "floor" }).waitFor({ state: "attached" });
    assert.equal(await clerk.textContent("dialog option:checked"), "Choose a bid");
  },

  async "a long title and a message hide nothing that the room or the auctioneer needs"(world) {
    const { staff } = world.cluster;
    const sale = await liveSale(world, "long-title");
    await sale.revise(1, { title: LONG_TITLE, reserve: 20_000, low_estimate: 20_000 });
    await staff.write("PUT", `${sale.api}/bidders/cy`, { paddle: 103, name: "Cy Moss" });
    await staff.write("POST", `${sale.api}/lots/1/calls`, { paddle: 103, caller: "Tom" });
    await sale.rostrum(1, "open");
    await sale.bidUpTo("a", 1, 300);
    await staff.write("POST", `${sale.api}/message`, {
      text: "Please keep the aisle clear. ".repeat(4),
      to: "everyone",
    });
    const [room, auctioneer] = [await world.browser.device(), await world.browser.device()];
    await room.goto(`${sale.home}/room`);
    await sees(room, ".message", "aisle");
    await sees(room, ".status", "On the block");
    await room.setViewportSize({ width: 1920, height: 1080 });
    for (const part of [".status", ".price", ".message"]) await isInSight(room, part);
    await fits(room, "room-message");
    await auctioneer.goto(`${sale.home}/auctioneer#token=${staff.token}`);
    await sees(auctioneer, ".figures .badge", "Reserve £");
    const reserve = await auctioneer.locator(".figures .badge").elementHandle();
    await sale.bidUpTo("b", 1, 220);
    await sees(auctioneer, ".price", "£240");
    assert.ok(await reserve?.evaluate((it) => it.isConnected), "a screen reader would repeat it");
    await sees(auctioneer, ".calls", "Cy Moss");
    for (const size of [
      { width: 1366, height: 650 },
      { width: 1536, height: 730 },
    ]) {
      await auctioneer.setViewportSize(size);
      for (const part of [".ask", ".figures .badge"]) await isInSight(auctioneer, part);
    }
    await isInSight(auctioneer, ".calls");
  },

  async "a colleague's save stops an edit of a lot or the conditions only until it is seen"(world) {
    const { staff } = world.cluster;
    const sale = await liveSale(world, "colleague");
    const page = await desk(world, "sales/colleague/lots/1");
    /** @type {(text: string, theirs?: object) => Promise<void>} */
    const edit = async (text, theirs) => {
      await press(page, "Edit entry");
      await page.getByLabel("Condition").fill(text);
      if (theirs) await staff.write("POST", `${sale.api}/lots/1/edit`, theirs);
      await press(page, "Save lot");
    };
    const saved = async () => {
      await page.getByRole("dialog").waitFor({ state: "detached" });
      const { condition, notice } = await staff.get(`${sale.api}/lots/1/entry`);
      return [condition, notice];
    };
    await edit("Chipped", { notice: "Blue" });
    assert.deepEqual(await saved(), ["Chipped", "Blue"]);
    await edit("Cracked", { condition: "Mended" });
    await sees(page, "dialog .fault", "has changed the condition meanwhile");
    await isInSight(page, "dialog .fault");
    await page.keyboard.press("Escape");
    await edit("Cracked");
    assert.deepEqual(await saved(), ["Cracked", "Blue"]);

    await page.getByRole("link", { name: "Conditions" }).click();
    await page.getByLabel("Conditions of sale").fill("Mine");
    await staff.write("PUT", `${sale.api}/conditions`, { text: "Theirs" });
    await press(page, "Save conditions");
    await sees(page, ".note", "Version 1 is in force");
    assert.equal(await page.getByLabel("In force now").inputValue(), "Theirs");
    await press(page, "Save conditions");
    await sees(page, ".note", "Saved. Version 2");
  },
};
