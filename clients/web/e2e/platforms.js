import assert from "node:assert/strict";
import { fits, press, sees } from "./browser.js";
import { liveSale } from "./live-sale.js";
import { until } from "./timing.js";

/** @import { World } from "./pages.test.js" */

/** @type {Record<string, (world: World) => Promise<void>>} */
export const PLATFORMS = {
  async "another platform gets a key, bids, buys at the hammer and has its buyer named"(world) {
    const { staff, gateways } = world.cluster;
    const sale = await liveSale(world, "mart");
    const desk = await world.browser.device();
    await desk.goto(`${gateways[0]}/staff#token=${staff.token}`);
    await sees(desk, "h2", "Sales");
    await desk.evaluate(() => (location.hash = "/sales/mart/terms"));
    // The list's form for a new sale has that button too.
    await sees(desk, "button", "Save terms");
    await press(desk, "Add a platform");
    await desk.getByLabel("Platform", { exact: true }).last().fill("The Mart");
    for (const text of ["mart", "5000", "5999"]) {
      await desk.keyboard.press("Tab");
      await desk.keyboard.type(text);
    }
    await desk.keyboard.press("Enter");
    await sees(desk, ".note", "Saved.");
    await fits(desk, "staff-platform-terms");
    await desk.getByRole("link", { name: "Platforms" }).click();
    await press(desk, "Make a key");
    await desk.keyboard.press("Enter");
    const key = await desk.getByLabel(/^Key/).inputValue();
    await desk.keyboard.press("Escape");
    /** @param {number} amount */
    const relay = async (amount) => {
      const answer = await fetch(`${gateways[1]}${sale.api}/lots/1/bids`, {
        method: "POST",
        headers: { authorization: `Bearer ${key}`, "idempotency-key": `${amount}` },
        body: JSON.stringify({ amount }),
      });
      return answer.status;
    };

    const clerk = await sale.console();
    await clerk.keyboard.press("n");
    await sees(clerk, ".badge", "On the block");
    assert.deepEqual([await relay(20_000), await relay(22_000)], [201, 201]);
    await sees(clerk, "main", /£220[^]*The Mart/);
    await fits(clerk, "clerk-platform");
    await clerk.keyboard.press("Tab");
    await clerk.getByLabel("Paddle").fill("5017");
    await clerk.keyboard.press("h");
    await sees(clerk, ".badge", "Hammer down");
    await clerk.keyboard.press("n");
    await sees(clerk, "main", "Lot 2 · 0 bids");

    const rows = "Lot,Hammer,Buyer,Name\n1,220,882,Ada Byron\n2,240,883,Ben Bow\n";
    await desk
      .getByLabel(/^Results from The Mart file/)
      .setInputFiles({ name: "results.csv", mimeType: "text/csv", buffer: Buffer.from(rows) });
    await press(desk, "Check results from The Mart");
    await sees(desk, ".note", "would name the buyer of 1 lot: 0 named already, 1 refused");
    await fits(desk, "staff-platforms");
    await press(desk, "Import 2 results");
    await sees(desk, ".note", "Named the buyer of 1 lot");
    const { invoices } = await staff.get(`${sale.api}/invoices`);
    assert.deepEqual(
      [invoices.length, invoices[0].buyer.name, invoices[0].totals.total],
      [1, "Ada Byron", 27_280],
    );

    await press(desk, "Revoke its keys");
    await desk.getByRole("dialog").getByRole("button", { name: "Revoke" }).click();
    await sees(desk, "dialog", "They stop working");
    await desk.keyboard.press("Escape");
    await until(async () => (await relay(22_000)) === 401);
  },

  async "a client's either/or bids take turns in a timed sale, until staff end the group"(world) {
    const { staff, gateways } = world.cluster;
    const sale = await liveSale(world, "either", []);
    await staff.write("PUT", sale.api, { title: "Either", currency: "GBP", registration: "open" });
    for (const lot of [1, 2, 3]) await sale.revise(lot, { ends_at: "2099-01-01T00:00:00Z" });
    await staff.write("PUT", `${sale.api}/bidders/ada`, { paddle: 101 });
    const desk = await world.browser.device();
    await desk.goto(`${gateways[0]}/staff#token=${staff.token}`);
    await sees(desk, "h2", "Sales");
    await desk.evaluate(() => (location.hash = "/sales/either/book"));
    await desk.getByLabel("Paddle", { exact: true }).fill("101");
    await desk.getByLabel("Either/or group").fill("jugs");
    await desk.getByLabel("Plus one").check();
    for (const [lot, outcome] of [
      ["1", "(plus one, either/or “jugs”) leads at £100"],
      ["2", "waits while"],
      ["3", "waits while"],
    ]) {
      await desk.getByLabel("Lot", { exact: true }).fill(lot);
      await desk.getByLabel("Amount", { exact: true }).fill("300");
      await desk.keyboard.press("Enter");
      await sees(desk, ".note", `Lot ${lot},`);
      await sees(desk, ".note", outcome);
    }
    await desk.getByRole("button", { name: "1 waiting bid" }).first().click();
    await sees(desk, "h3", "Waiting bids on lot 2");
    await fits(desk, "staff-either-or");

    const ada = await sale.open("ada");
    await ada.evaluate(() => (location.hash = "lot=2"));
    await sees(ada, ".standing", "waits while you lead another of your either/or lots");
    await fits(ada, "bidder-either-or");
    await staff.write("PUT", `${sale.api}/bidders/ben`, {});
    await staff.write("POST", `${sale.api}/lots/1/bids`, {
      bidder: "ben",
      amount: 50_000,
      source: "commission",
    });
    await sees(ada, ".standing", "You are leading, with a maximum of £300");

    await desk.getByRole("link", { name: "Bidders", exact: true }).click();
    await sees(desk, "td", "Either/or “jugs”: 1 of lots 1, 2, 3");
    await fits(desk, "staff-either-or-bidders");
    await desk.getByRole("button", { name: "End", exact: true }).click();
    await press(desk, "End the group");
    await desk.getByText("Either/or “jugs”:").waitFor({ state: "detached" });
    assert.deepEqual((await staff.get(`${sale.api}/lots/3/sealed-bids`)).bids, []);
  },
};
