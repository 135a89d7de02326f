import assert from "node:assert/strict";
import { byKeyboard, fits, press, sees } from "./browser.js";
import { desk } from "./desk.js";
import { liveSale } from "./live-sale.js";

/** @import { World } from "./pages.test.js" */

/** @type {Record<string, (world: World) => Promise<void>>} */
export const CATALOGUES = {
  async "a lot's form adds a notice, attributes and charges, and bidders filter by them"(world) {
    const { staff } = world.cluster;
    const sale = await liveSale(world, "catalogued");
    const charges = [{ code: "arr", title: "Resale royalty", tiers: [{ from: 0, bps: 400 }] }];
    const terms = { title: "Pots", currency: "GBP", kind: "live", registration: "open", charges };
    await staff.write("PUT", sale.api, terms);
    await sale.bidUpTo("a", 1, 200);
    await sale.rostrum(1, "open");
    const [bidder, clerk] = [await sale.open("a"), await sale.console()];
    const room = await world.browser.device();
    await room.goto(`${sale.home}/room`);

    const page = await desk(world, "sales/catalogued/lots");
    await press(page, "Add lot");
    await page.getByLabel("Lot number").first().fill("4");
    await page.getByLabel("Title", { exact: true }).fill("Bowl");
    await page.getByLabel("Opening").fill("900");
    await page.getByLabel("Attributes").fill("Maker: Rie");
    await page.getByLabel("Resale royalty").check();
    await press(page, "Save lot");
    await sees(page, "tr", "Bowl");
    assert.deepEqual((await staff.get(`${sale.api}/lots/4/entry`)).charges, ["arr"]);
    await page.getByRole("link", { name: "Jug 1" }).click();
    await byKeyboard(page, page.getByRole("button", { name: "Edit entry" }), "\n");
    await page.getByLabel("Saleroom notice").fill("The <b>handle</b> is restored");
    await page.getByLabel("Attributes").fill("Maker: Rie\nDate: 1958");
    await fits(page, "staff-lot-form");
    await press(page, "Save lot");

    for (const screen of [bidder, clerk, room])
      await sees(screen, ".notice", "The <b>handle</b> is restored");
    await sees(bidder, ".price", "£100");
    await sees(bidder, ".facts", "1958");
    await byKeyboard(bidder, bidder.getByText("Bids so far"), "\n");
    await sees(bidder, ".panel tr", "£100");
    await byKeyboard(bidder, bidder.getByText("Filter and sort"), "\n");
    await bidder.getByLabel("Maker").selectOption({ label: "Rie (2)" });
    await bidder.getByLabel("Sort by").selectOption({ label: "Highest estimate" });
    await sees(bidder, ".lots ul", /^4Lot 4: Bowl(?!.*Jug [23]).*Jug 1.*notice/);
    await fits(bidder, "bidder-filters");
    await fits(room, "room-notice");
  },
};
