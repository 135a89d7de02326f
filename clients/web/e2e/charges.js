import assert from "node:assert/strict";
import { bidUpTo, fits, press, sees } from "./browser.js";
import { liveSale } from "./live-sale.js";
import { until } from "./timing.js";

/** @import { World } from "./pages.test.js" */

/** @type {Record<string, (world: World) => Promise<void>>} */
export const CHARGES = {
  async "the quote, the settlement and the statement have the same lines"(world) {
    const { staff, gateways } = world.cluster;
    const sale = await liveSale(world, "royal");
    const desk = await world.browser.device();
    /** @param {string} tab */
    const go = (tab) => desk.evaluate((tab) => (location.hash = `/sales/royal/${tab}`), tab);
    await desk.goto(`${gateways[0]}/staff#token=${staff.token}`);
    await sees(desk, "a", "royal");
    await go("terms");
    await sees(desk, "button", "Save terms");
    await desk.getByLabel("Buyer's premium, in %").fill("26");
    await desk.getByLabel("Tax on the premium").fill("20");
    /** @type {(noun: string, boxes: Record<string, string>) => Promise<import("playwright-core").Locator>} */
    const add = async (noun, boxes) => {
      await press(desk, `Add a ${noun}`);
      const row = desk.getByRole("group", { name: noun }).last();
      for (const [label, text] of Object.entries(boxes))
        await row.getByLabel(new RegExp(`^${label}`)).fill(text);
      return row;
    };
    await add("charge", {
      Name: "Resale royalty",
      Code: "royalty",
      Rates: "4\n3 from 50000",
      Threshold: "1000",
      Cap: "12500",
    });
    const fee = await add("charge", {
      Name: "Online fee",
      Code: "online",
      Flat: "9.99",
      "Its tax": "20",
      Only: "internet",
    });
    await fee.getByLabel(/^Lots/).selectOption("every");
    await add("buyer class", { Class: "trade", Exempt: "online" });
    await press(desk, "Save terms");
    await sees(desk, ".note", "Saved.");
    await fits(desk, "staff-charges");

    /** @type {(route: string, csv: string) => Promise<void>} */
    const upload = async (route, body) => {
      const headers = { authorization: `Bearer ${staff.token}`, "content-type": "text/csv" };
      const answer = await fetch(`${gateways[0]}${sale.api}/${route}`, {
        method: "POST",
        headers,
        body,
      });
      assert.ok(answer.ok, await answer.text());
    };
    await upload("catalogue?edits=replace", "Lot,Title,Opening,Charges\n1,Jug 1,60000,Royalty\n");
    await upload("catalogue", "Lot,Title,Opening\n1,Jug 1,60000\n");
    await upload("bidders/import", "Bidder,Buyer Class\nada,trade\n");
    await sale.rostrum(1, "open");
    const ada = await sale.open("ada");
    await sees(
      ada,
      ".total",
      /£81,020.00 with Buyer's premium\s£15,600.00 · Resale royalty\s£2,300.00 · Tax\s£3,120.00/,
    );

    await go("bidders");
    await press(desk, "Edit");
    await desk.getByLabel("Buyer class").selectOption("");
    await press(desk, "Save");
    await until(async () => !(await staff.get(`${sale.api}/bidders/ada`)).buyer_class);
    await bidUpTo(ada, "60000");
    await sees(ada, ".answer", "rose before it arrived");
    await sees(ada, ".total", /£81,031.99 .* Online fee\s£9.99 · Tax\s£3,122.00/);
    await fits(ada, "bidder-charges");
    await sale.bidUpTo("ada", 1, 60_000);
    await sale.rostrum(1, "hammer");
    await sale.rostrum(1, "confirm");

    await until(
      async () => (await staff.get(`${sale.api}/lots/1/settlement`)).status === "settled",
    );
    const { lines, premium, total } = await staff.get(`${sale.api}/lots/1/settlement`);
    assert.deepEqual(
      lines.map((/** @type {{amount: number}} */ line) => line.amount),
      [1_560_000, 230_000, 999, 312_200],
    );
    assert.deepEqual([premium, total], [1_790_999, 8_103_199]);
    const exported = await (await staff.get(`${sale.api}/results.csv`)).text();
    assert.match(exported, /premium 15600.00; royalty 2300.00; online 9.99; tax 3122.00/);
    await go("invoices/ada");
    await sees(desk, ".invoice", "HammerPremiumResale royaltyOnline feeTaxTotal");
    await sees(desk, ".invoice", "£60,000.00£15,600.00£2,300.00£9.99£3,122.00£81,031.99");
    await fits(desk, "staff-statement");
    await go("history");
    await sees(
      desk,
      "tr",
      /charges: none → Resale royalty \(4%, 3% from £50,000, threshold £1,000/,
    );
  },
};
