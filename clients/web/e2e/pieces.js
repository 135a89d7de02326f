import { confirm, fits, press, sees, tap } from "./browser.js";
import { liveSale } from "./live-sale.js";

/** @import { World } from "./pages.test.js" */

/** @type {Record<string, (world: World) => Promise<void>>} */
export const PIECES = {
  async "a bidder sees that a bid is for each piece, and what they all cost"(world) {
    const { staff, gateways } = world.cluster;
    const sale = await liveSale(world, "pieces", [1]);
    const desk = await world.browser.device();
    await desk.goto(`${gateways[0]}/staff#token=${staff.token}`);
    await sees(desk, "a", "pieces");
    await desk.evaluate(() => (location.hash = "/sales/pieces/import"));
    const buffer = Buffer.from("Lot,Title,Opening,Quantity\n1,Jug,20,12\n");
    await desk
      .getByLabel("Catalogue file")
      .setInputFiles({ name: "jugs.csv", mimeType: "text/csv", buffer });
    await press(desk, "Check catalogue");
    await sees(desk, "tr", "set by hand and may be the newer");
    await desk
      .getByRole("combobox", { name: "Where an edit may be newer" })
      .selectOption("replace");
    await press(desk, "Check catalogue");
    await desk.getByLabel("Bids are for each piece").check();
    await press(desk, "Check catalogue");
    await sees(desk, "tr", /Quantity112$/);
    await press(desk, "Import 1 lot");
    await sees(desk, ".note", "Imported 1 lot");

    await desk
      .getByLabel("Catalogue file")
      .setInputFiles({ name: "jugs-2.csv", mimeType: "text/csv", buffer });
    await press(desk, "Check catalogue");
    await sees(desk, "tr", "though this lot is priced by the piece");
    await press(desk, "Check catalogue");
    await sees(desk, ".note", "0 changed, 1 unchanged");

    await sale.rostrum(1, "open");
    const [ada, clerk] = [await sale.open("ada"), await sale.console()];
    await sees(ada, ".panel .head", "12 pieces, priced by the piece");
    await sees(ada, ".total", "£297.60 for all 12 pieces, with premium and tax");
    await fits(ada, "bidder-pieces");
    await press(ada, "Bid £20 each");
    await sees(ada, "dialog", /Your bid for each piece£20.00For all 12 pieces£240.00.*£297.60/);
    await confirm(ada);
    await sees(ada, ".standing", "You are leading");
    await sees(clerk, ".price", "£20 each");
    await fits(clerk, "clerk-pieces");
    await sale.rostrum(1, "hammer");
    await sale.rostrum(1, "confirm");
    await sees(ada, ".standing", "You won this lot for £20 each");
    await press(ada, "My bids");
    await sees(ada, ".due", "£297.60");
  },

  async "a late bid on a linked lot puts back the other's clock"({ cluster, browser }) {
    const { staff, gateways } = cluster;
    const api = "/v1/sales/linked";
    const terms = { title: "linked", currency: "GBP", registration: "open" };
    await staff.write("PUT", api, { ...terms, soft_close_ms: 3_600_000, time_zone: "UTC" });
    const desk = await browser.device();
    await desk.goto(`${gateways[0]}/staff#token=${staff.token}`);
    await desk.getByRole("link", { name: "linked", exact: true }).click();
    await desk.getByRole("link", { name: "Import", exact: true }).click();
    const rows =
      "Lot,Title,Opening,Closing Group\n1,Gatepost,100,Gateposts\n2,Gatepost,100,Gateposts\n";
    const file = { name: "posts.csv", mimeType: "text/csv", buffer: Buffer.from(rows) };
    await desk.getByLabel("Catalogue file").setInputFiles(file);
    const soon = new Date(Date.now() + 900_000).toISOString().slice(0, 16);
    await desk.getByLabel("First lot closes").fill(soon);
    await press(desk, "Check catalogue");
    await press(desk, "Import 2 lots");
    await sees(desk, ".note", "Imported 2 lots");

    const page = await browser.device();
    await page.goto(`${gateways[0]}/sales/linked#lot=2`);
    await sees(page, ".linked", "Linked lots: Gateposts. A late bid on any of them extends all");
    const ada = await browser.device();
    await ada.goto(`${gateways[1]}/sales/linked#token=${await cluster.token("ada")}`);
    await tap(ada, "Bid £100");
    await sees(page, ".panel .clock", /^5\d:\d\d$/);
    await desk.evaluate(() => (location.hash = "/sales/linked/lots/2"));
    await sees(desk, "tr", "extended with lot 1");
  },
};
