import assert from "node:assert/strict";
import { fits, press, sees } from "./browser.js";
import { adjustToPaddle12, choose, desk, soldLot } from "./desk.js";
import { liveSale } from "./live-sale.js";
import { advance } from "./timing.js";

/** @import { World } from "./pages.test.js" */

/** What staff are told. @type {Record<string, (world: World) => Promise<void>>} */
export const TRAILS = {
  async "the terms take tax codes, and the history says what changed and how far clocks moved"(
    world,
  ) {
    const { staff } = world.cluster;
    const api = "/v1/sales/taxed";
    await staff.write("PUT", api, { title: "Taxed", currency: "GBP" });
    await staff.write("POST", `${api}/pause`);
    const page = await desk(world, "sales/taxed/terms");
    await page.getByLabel("Tax codes").fill("Import VAT 5");
    await page.getByLabel("Title").fill("Ceramics");
    await press(page, "Save terms");
    await sees(page, ".fault", "“Import VAT 5” is not a tax code");
    await page.getByLabel("Tax codes").fill("Import VAT 5 17.5%");
    await press(page, "Save terms");
    await sees(page, "h2", "Ceramics");
    const code = { code: "Import VAT", hammer_bps: 500, premium_bps: 1750 };
    assert.deepEqual((await staff.get(api)).tax_codes, [code]);

    await staff.write("POST", `${api}/resume`);
    await page.getByRole("link", { name: "History" }).click();
    await sees(page, "td", "title: “Taxed” → “Ceramics”");
    await sees(page, "td", "tax codes: none → Import VAT (hammer 5%, premium 17.5%)");
    await sees(page, "td", /resumed open lots end [\d. m]+s later/);
  },

  async "a trail names its bidders, and Adjust warns of a limit and is not for viewers"(world) {
    const { staff, gateways } = world.cluster;
    const { api } = await soldLot(world, "limited");
    await staff.write("PUT", `${api}/bidders/b`, { name: "Bob Birch", limit: 5000 });
    await (await world.cluster.bidder("c")).write("PUT", `${api}/my/watchlist/1`);
    const page = await desk(world, "sales/limited/lots/1");
    await adjustToPaddle12(page);
    await sees(page, "dialog .fault", "This takes Bob Birch to £100, over their limit of £50");
    assert.deepEqual((await staff.get(`${api}/lots/1/settlement`)).adjustments, []);
    await page.keyboard.press("Enter");
    await sees(page, "tr", /adjusted.*Bob Birchb, paddle 12/);
    assert.equal(await page.getByText("watched").count(), 0);
    await fits(page, "staff-trail");

    const { token } = await staff.write("POST", "/v1/tokens", { staff: "vic", role: "viewer" });
    const viewer = await world.browser.device();
    await viewer.goto(`${gateways[0]}/staff#token=${token}`);
    await viewer.getByRole("link", { name: "limited", exact: true }).click();
    await viewer.getByRole("link", { name: "Jug 1" }).click();
    await sees(viewer, "tr", "adjusted");
    assert.deepEqual(await viewer.getByRole("button").allTextContents(), ["Sign out"]);
  },

  async "a command on a closed lot says how it closed"(world) {
    const sale = await liveSale(world, "passed-by");
    await sale.rostrum(1, "open");
    const [page, clerk] = [await desk(world, "sales/passed-by/lots/1"), await sale.console()];
    await press(page, "Withdraw");
    await sale.rostrum(1, "pass");
    await page.getByLabel("Reason").fill("Cracked");
    await page.keyboard.press("Enter");
    await sees(page, "dialog .fault", "Lot 1 was passed.");
    await sees(clerk, ".block .badge", "Passed");
    await advance(clerk, 400);
    await clerk.keyboard.type("f");
    await sees(clerk, "[role=alert]", "Refused. Lot 1 was passed.");
  },

  async "a file that a proxy finds too large is said to be, and is sent once"(world) {
    await liveSale(world, "proxied");
    const page = await desk(world, "sales/proxied/import");
    let sent = 0;
    await page.route(/catalogue\?/, (route) => {
      sent++;
      return route.fulfill({ status: 413, contentType: "text/html", body: "<h1>Too large</h1>" });
    });
    await choose(page, 200);
    await press(page, "Check catalogue");
    await sees(page, "main", "too large for a proxy");
    assert.equal(sent, 1);
  },
};
