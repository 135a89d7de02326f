import assert from "node:assert/strict";
import { bidUpTo, fits, press, sees } from "./browser.js";
import { liveSale } from "./live-sale.js";

/** @import { World } from "./pages.test.js" */

/** @type {Record<string, (world: World) => Promise<void>>} */
export const SEALED = {
  async "a new live sale's book is sealed until each lot opens, and its bids can be cancelled"(
    world,
  ) {
    const { staff, gateways } = world.cluster;
    const desk = await world.browser.device();
    await desk.goto(`${gateways[0]}/staff#token=${staff.token}`);
    await desk.getByLabel("Id").first().fill("sealed");
    await desk.getByLabel("Title").fill("Sealed");
    assert.ok(await desk.getByLabel(/^Book/).isHidden());
    await desk.getByLabel("Kind").selectOption("live");
    await press(desk, "Create sale");
    await desk.waitForURL(/import$/);

    const sale = await liveSale(world, "sealed");
    await sale.revise(1, { reserve: 38_000 });
    await staff.write("PUT", `${sale.api}/bidders/cy`, { paddle: 101 });
    const [ada, ben] = [await sale.open("ada"), await sale.open("ben")];
    await bidUpTo(ada, "450");
    await sees(ada, ".standing", "Your maximum of £450 is sealed");
    await bidUpTo(ben, "420");
    await sees(ben, ".standing", "Your maximum of £420 is sealed");
    await sees(ben, ".figures", /Opening bid£100Bids are sealed/);
    await fits(ben, "bidder-sealed");

    await desk.evaluate(() => (location.hash = "/sales/sealed/book"));
    await desk.getByLabel("Lot", { exact: true }).fill("1");
    await desk.getByLabel("Paddle").fill("101");
    await desk.getByLabel("Amount", { exact: true }).fill("900");
    await press(desk, "Enter bid");
    await sees(desk, ".note", "paddle 101's £900 is sealed");
    const buffer = Buffer.from("Lot,Paddle,Maximum\n1,101,900\n2,101,1\n");
    await desk
      .getByLabel("Bids file")
      .setInputFiles({ name: "book.csv", mimeType: "text/csv", buffer });
    await press(desk, "Check bids");
    await sees(desk, ".note", /2 would be refused.*the sale has 1 already/);
    const clerk = await sale.console();
    await sees(clerk, ".left", "Book £900 · commission");
    await press(desk, "3 sealed bids");
    await sees(desk, "h3", "Sealed bids on lot 1");
    await fits(desk, "staff-sealed");
    await desk.getByRole("button", { name: "Cancel bid" }).first().click();
    await press(desk, "Cancel the bid");
    await sees(desk, "button", "2 sealed bids");

    await press(ada, "Cancel my maximum");
    await press(ada, "Cancel the maximum");
    await sees(ada, ".standing", "no longer stands. You cancelled it");
    await bidUpTo(ada, "200");
    await sees(ada, ".standing", "Your maximum of £200 is sealed");

    await clerk.keyboard.press("n");
    await sees(ben, ".standing", "You are leading, with a maximum of £420");
    await sees(ben, ".price", "£380");
    await sees(ada, ".standing", "You have been outbid");
  },
};
