import assert from "node:assert/strict";
import { fits, press, sees } from "./browser.js";
import { stopStopwatch, until } from "./timing.js";

/** @import { Locator, Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

const PHOTOGRAPHS = "https://photographs.example";

/**
 * A phone for which time passes only by `advance`, so that no notice is taken as read.
 * @param {World} world
 */
export async function phone({ browser }) {
  const page = await browser.device();
  await page.setViewportSize({ width: 390, height: 720 });
  await stopStopwatch(page);
  return page;
}

/**
 * A timed sale of 40 lots with long descriptions, which close from the last to the first.
 * @param {World} world
 * @param {string} id
 */
export async function furnitureSale(world, id) {
  const { staff, gateways, token, bidder } = world.cluster;
  const api = `/v1/sales/${id}`;
  const terms = { title: id, currency: "GBP", registration: "open", default_limit: 500_000 };
  await staff.write("PUT", api, terms);
  const lots = Array.from({ length: 40 }, (_, i) => ({
    lot: `${i + 1}`,
    title: `Chest ${i + 1}`,
    opening: 10_000,
    description: "Two short and three long drawers, on bracket feet. ".repeat(60),
    images: ["front", "back", "lost"].map((view) => `${PHOTOGRAPHS}/${view}.svg`),
    ends_at: new Date(Date.now() + (50 - i) * 3_600_000),
  }));
  await staff.write("POST", `${api}/lots`, lots);
  return {
    api,
    /** @type {(name: string, lot: number, pounds: number) => Promise<unknown>} */
    bid: async (name, lot, pounds) =>
      (await bidder(name)).write("POST", `${api}/lots/${lot}/bids`, { amount: pounds * 100 }),
    /** @type {(name: string | null, page?: Page) => Promise<Page>} */
    async open(name, page) {
      page ??= await phone(world);
      const body = '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 3 4"/>';
      await page
        .context()
        .route(`${PHOTOGRAPHS}/*`, (route) =>
          route.request().url().includes("lost")
            ? route.abort()
            : route.fulfill({ contentType: "image/svg+xml", body }),
        );
      await page.goto("about:blank");
      await page.goto(`${gateways[0]}/sales/${id}${name ? `#token=${await token(name)}` : ""}`);
      await sees(page, ".panel h2", "Chest");
      return page;
    },
  };
}

/**
 * Waits until a finger could reach all of something, without scrolling.
 * @param {Locator} part
 */
export function isInSight(part) {
  return until(() =>
    part.evaluate((it) => {
      const { top, bottom, left, width } = it.getBoundingClientRect();
      const at = (/** @type {number} */ y) => document.elementFromPoint(left + width / 2, y);
      return it.contains(at(top + 2)) && it.contains(at(bottom - 2));
    }),
  );
}

/** @type {Record<string, (world: World) => Promise<void>>} */
export const PHONES = {
  async "a lot opens at its title on a phone, and Back returns to its card"(world) {
    const sale = await furnitureSale(world, "browsed-by-phone");
    await sale.bid("a", 1, 100);
    const page = await sale.open("a");
    await isInSight(page.getByText("Limit £5,000"));
    const card = page.getByRole("link", { name: "Lot 30:" });
    await card.evaluate((it) => it.scrollIntoView({ block: "center" }));
    const place = async () => (await card.boundingBox())?.y ?? NaN;
    const before = await place();
    await card.click();
    for (const part of [".panel h2", ".tap", ".bar"]) await isInSight(page.locator(part));

    for (const [amount, fault] of [
      ["0", "The least that can be bid is £100"],
      ["333", "try £320 or £350"],
    ]) {
      await page.getByLabel("Your maximum").fill(amount);
      await press(page, "Set maximum");
      await sees(page, ".controls .fault", fault);
    }
    await page.goBack();
    await until(async () => Math.abs((await place()) - before) < 2);
  },

  async "a lot's photographs can be turned through and enlarged"(world) {
    const page = await (await furnitureSale(world, "photographed")).open(null);
    await press(page, "Enlarge 3 photos");
    await press(page, "Next");
    await sees(page, "dialog", "2 of 3");
    const second = page.getByAltText("Photograph 2");
    await isInSight(second);
    await second.click();
    assert.ok(((await second.boundingBox())?.width ?? 0) > 1000);
    await press(page, "Zoom out");
    await page.keyboard.press("ArrowRight");
    await isInSight(page.getByText("Photograph 3 could not be loaded"));
    await fits(page, "bidder-photographs");
    await page.keyboard.press("Escape");
    await page.locator("dialog").waitFor({ state: "detached" });
  },

  async "of five outbids the first to close is shown, and covers no control or card"(world) {
    const sale = await furnitureSale(world, "five-outbids");
    const page = await sale.open("a");
    for (const lot of [20, 30, 2, 3, 4]) {
      await sale.bid("a", lot, 100);
      await sees(page, ".lots li", new RegExp(`Chest ${lot}£100leading`));
      await sale.bid("b", lot, 110);
    }
    await sees(page, ".more", "4 more notices");
    await sees(page, ".toasts", /^Lot 30: You have been outbid.Chest 30Dismiss$/);
    await isInSight(page.locator(".tap"));
    await page.evaluate(() => scrollTo(0, 1e6));
    await isInSight(page.locator(".lots li").last());

    await page.locator(".lots").getByRole("link", { name: "Lot 30:" }).click();
    await sees(page, ".panel h2", "Chest 30");
    await page.evaluate(() => scrollTo(0, 1e6));
    await page.locator(".toasts").getByRole("link", { name: "Lot 30:" }).click();
    await isInSight(page.locator(".tap"));
    await press(page, "3 more notices");
    await sees(page, ".toasts", /^Lot 20:.*Lot 4:.*Lot 3:.*Lot 2:/);
  },
};
