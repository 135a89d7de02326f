import assert from "node:assert/strict";
import { bidUpTo, fits, press, sees } from "./browser.js";
import { liveSale } from "./live-sale.js";

/** @import { World } from "./pages.test.js" */

/** @type {Record<string, (world: World) => Promise<void>>} */
export const COMMISSIONS = {
  async "a bidder is told when bidding opens, and can bid once staff bring that forward"(world) {
    const { staff, gateways } = world.cluster;
    const sale = await liveSale(world, "not-yet");
    const terms = { title: "not-yet", currency: "GBP", kind: "live", registration: "open" };
    await staff.write("PUT", sale.api, {
      ...terms,
      time_zone: "Asia/Tokyo",
      bidding_opens_at: "2090-03-01T09:30",
    });
    const [ada, desk] = [await sale.open("ada"), await world.browser.device()];
    await sees(ada, ".opening", /Bidding opens on.*28 February 2090.*19:30/);
    assert.ok(await ada.getByLabel("Your maximum").isHidden());

    await desk.goto(`${gateways[0]}/staff#token=${staff.token}`);
    await sees(desk, "a", "not-yet");
    await desk.evaluate(() => (location.hash = "/sales/not-yet/terms"));
    await sees(desk, "button", "Save terms");
    assert.equal(await desk.getByLabel("Bidding opens").inputValue(), "2090-03-01T09:30");
    await desk.getByLabel("Bidding opens").fill("");
    await press(desk, "Save terms");
    await bidUpTo(ada, "200");
    await sees(ada, ".standing", "You are leading");
  },

  async "staff enter clients' bids, and the console shows the book"(world) {
    const { staff, gateways } = world.cluster;
    const sale = await liveSale(world, "written");
    await staff.write("PUT", `${sale.api}/bidders/ada`, { paddle: 101 });
    await sale.rostrum(1, "open");
    const [ada, clerk, desk] = [
      await sale.open("ada"),
      await sale.console(),
      await world.browser.device(),
    ];
    await desk.goto(`${gateways[0]}/staff#token=${staff.token}`);
    await sees(desk, "a", "written");
    await desk.evaluate(() => (location.hash = "/sales/written/book"));
    await desk.getByLabel("Lot", { exact: true }).fill("1");
    await desk.getByLabel("Paddle").fill("101");
    await desk.getByLabel("Amount", { exact: true }).fill("500");
    await press(desk, "Enter bid");
    await sees(desk, ".note", "Lot 1, Jug 1: paddle 101's £500 leads at £100");
    await sees(ada, ".standing", "You are leading");
    await sees(clerk, ".left", "Book £500 · commission");

    const buffer = Buffer.from("Lot,Paddle,Maximum\n1,101,800\n2,101,300\n3,101,123\n");
    await desk
      .getByLabel("Bids file")
      .setInputFiles({ name: "bids.csv", mimeType: "text/csv", buffer });
    await press(desk, "Check bids");
    await sees(desk, "tr", /^43ada£123.*not on the ladder/);
    await press(desk, "Import 3 bids");
    await sees(desk, ".note", "Placed 2 bids, and refused 1");
    await sees(desk, "tr", /Jug 2.*commission£100£300/);
    await fits(desk, "staff-book");
    await sees(clerk, ".left", "Book £800");
    await sees(clerk, ".queue", "Book £300");
  },
};
