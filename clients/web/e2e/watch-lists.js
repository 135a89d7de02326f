import assert from "node:assert/strict";
import { fits, press, sees } from "./browser.js";
import { liveSale } from "./live-sale.js";
import { furnitureSale } from "./phones.js";
import { holdUp, until } from "./timing.js";

/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

/** @type {Record<string, (world: World) => Promise<void>>} */
export const WATCH_LISTS = {
  async "a watch list outlasts a sign-in and a lost request, and reaches another device"(world) {
    const { staff } = world.cluster;
    const sale = await furnitureSale(world, "watched");
    /** @param {string} numbers */
    const isSaved = (numbers) =>
      until(async () => `${(await staff.get(`${sale.api}/bidders/a/bids`)).watching}` === numbers);
    const page = await sale.open(null);
    await press(page, "Watch lot 12");
    await sale.open("a", page);
    await press(page, "Watch list");
    await press(page, "Add to my list");
    await isSaved("12");
    await press(page, "Open");
    const request = await holdUp(page, "watchlist/30", "request");
    await press(page, "Watch lot 30");
    await request.reached();
    await page.reload();
    await isSaved("12,30");

    const other = await sale.open("a");
    await press(other, "Watch list");
    await sees(other, ".lots ul", /^30Lot 30:[^:]*Lot 12:[^:]*$/);
    await other.getByRole("link", { name: "Lot 30:" }).click();
    await staff.write("POST", `${sale.api}/lots/30/withdraw`);
    await other.getByRole("link", { name: "Next of your lots: lot 12" }).click();
    await sees(other, ".panel h2", "Chest 12");
    await fits(other, "bidder-watching");
    await press(other, "Watch lot 12");
    await isSaved("30");
  },

  async "a star that comes late, or is sent again after a reload, undoes no later change"(world) {
    const { staff } = world.cluster;
    const sale = await furnitureSale(world, "late-star");
    const saved = async () => `${(await staff.get(`${sale.api}/bidders/a/bids`)).watching}`;
    const phone = await sale.open("a");
    const answer = await holdUp(phone, "watchlist/12", "answer");
    await press(phone, "Watch lot 12");
    await answer.reached();

    const laptop = await sale.open("a");
    const star = (/** @type {Page} */ page, /** @type {boolean} */ pressed) =>
      page.getByRole("button", { name: "Watch lot 12", exact: true, pressed }).first();
    await star(laptop, true).click();
    await until(async () => !(await saved()).includes("12"));
    await phone.reload();
    // Changes go in turn, so this one follows the second copy of the first.
    await press(phone, "Watch lot 30");
    await until(async () => (await saved()).includes("30"));
    assert.equal(await saved(), "30");
    await star(phone, false).waitFor();
  },

  async "a watch follows goods that are offered again under another number"(world) {
    const { staff } = world.cluster;
    const sale = await liveSale(world, "followed");
    const saved = async () => `${(await staff.get(`${sale.api}/bidders/a/bids`)).watching}`;
    const page = await sale.open("a");
    await press(page, "Watch lot 2");
    await until(async () => (await saved()) === "2");
    await page.getByRole("link", { name: "Lot 3:" }).click();
    await staff.write("POST", `${sale.api}/lots/2/reoffer`, { new_lot: "80" });
    await staff.write("POST", `${sale.api}/lots/80/reoffer`, { new_lot: "90" });
    await sale.rostrum(90, "open");
    await sees(page, ".toasts", "Lot 90: It is on your watch list, and is on the block.");
    await press(page, "Watch list");
    await sees(page, ".lots ul", /^90Lot 90:[^:]*$/);
    await press(page, "Watch lot 90");
    await until(async () => (await saved()) !== "90");
  },

  async "a bidder who is looking elsewhere is told that a watched lot is on the block"(world) {
    const sale = await liveSale(world, "reminded");
    const page = await sale.open("a");
    await press(page, "Watch lot 2");
    await page.getByRole("link", { name: "Lot 3:" }).click();
    await sale.rostrum(2, "open");
    await sees(page, ".toasts", "Lot 2: It is on your watch list, and is on the block.");
    await sale.rostrum(2, "pass");
    await page.locator(".toasts:empty").waitFor({ state: "attached" });
  },
};
