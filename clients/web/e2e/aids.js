import assert from "node:assert/strict";
import { fits, press, sees } from "./browser.js";
import { liveSale } from "./live-sale.js";
import { advance, until } from "./timing.js";

/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

const LOOK_MS = 600;

/**
 * Types as a clerk who has first read the screen.
 * @param {Page} clerk
 * @param {string} keys
 */
async function type(clerk, keys) {
  await advance(clerk, LOOK_MS);
  for (const key of keys) await clerk.keyboard.press(key === "\t" ? "Tab" : key);
}

/** @type {Record<string, (world: World) => Promise<void>>} */
export const AIDS = {
  async "a sale runs in its own order, by the clerk's step, with calls and messages on every screen"(
    world,
  ) {
    const { staff, gateways } = world.cluster;
    const sale = await liveSale(world, "aids", [1, 2, 3, 4, 5]);
    await sale.revise(5, { opening: 1_800_000, reserve: 1_800_000, low_estimate: 2_000_000 });
    await staff.write("PUT", `${sale.api}/bidders/cy`, { paddle: 103, name: "Cy Moss" });
    const clerk = await sale.console();

    const desk = await world.browser.device();
    await desk.goto(`${gateways[0]}/staff#token=${staff.token}`);
    await sees(desk, "a", "aids");
    await desk.evaluate(() => (location.hash = "/sales/aids/order"));
    await desk.getByLabel("Lots to offer first").fill("5\n9");
    await press(desk, "Save order");
    await sees(desk, ".fault", "is not in the sale");
    await desk.getByLabel("Lots to offer first").fill("5\n3");
    await press(desk, "Save order");
    await sees(desk, ".note", "Saved, with 2 lots first");
    await fits(desk, "staff-order");

    await desk.getByRole("link", { name: "Calls" }).click();
    await desk.getByLabel("Lot", { exact: true }).fill("5");
    await desk.getByLabel("Paddle").fill("103");
    await desk.getByLabel("Telephone").fill("020 7946 0000");
    await desk.getByLabel("Caller").fill("Tom");
    await press(desk, "Book call");
    await sees(desk, "td", "020 7946 0000");
    const buffer = Buffer.from("Lot,Paddle,Caller\n2,103,Una\n3,103,Una\n");
    await desk
      .getByLabel("Calls file")
      .setInputFiles({ name: "calls.csv", mimeType: "text/csv", buffer });
    await press(desk, "Check calls");
    await press(desk, "Import 2 calls");
    await sees(desk, "tbody", /Jug 5.*Jug 3.*Jug 2/);
    await fits(desk, "staff-calls");
    await desk.getByRole("button", { name: "Cancel call" }).last().click();
    await press(desk, "Cancel the call");
    await desk.getByRole("cell", { name: "Jug 2" }).waitFor({ state: "detached" });
    assert.equal((await sale.state(5)).price, null);

    const [auctioneer, room] = [await world.browser.device(), await world.browser.device()];
    await auctioneer.goto(`${sale.home}/auctioneer#token=${staff.token}`);
    await room.goto(`${sale.home}/room`);
    const ada = await sale.open("ada");
    await ada.getByText("Lots are not in number order").click();
    await sees(ada, ".about", "First 5, 3, and then the rest by number");
    await sees(clerk, ".queue", /5Jug 51 call3Jug 31 call1Jug 12Jug 24Jug 4/);

    await type(clerk, "n");
    await sees(clerk, ".ask", "£18,000");
    await sees(auctioneer, ".calls", "paddle 103, Cy Moss (with Tom)");
    await type(clerk, "b");
    await sees(room, ".eyebrow", "Current bid · In the room");
    await type(clerk, "500i");
    await sees(clerk, ".ask", "£18,500");
    await type(clerk, "\t103t");
    await sees(auctioneer, ".source", "Telephone");
    await sees(ada, ".tap", "£19,000");
    await sale.bidUpTo("ben", 5, 19_000);
    await sees(auctioneer, ".source", "Internet");
    await sees(auctioneer, ".ask", "£19,500");
    await sees(auctioneer, ".step", "In steps of £500");
    await auctioneer.keyboard.type("h");

    await sees(clerk, ".source", "Internet");
    await type(clerk, "d");
    await type(clerk, "Back at 15:00\t\t ");
    await fits(clerk, "clerk-message");
    await clerk.keyboard.press("Enter");
    await sees(room, ".message", "Back at 15:00");
    await sees(ada, ".sale-message", "From the saleroom: Back at 15:00");
    await sees(auctioneer, ".note", "The sale is paused");
    assert.equal((await sale.state(5)).status, "open");
    for (const [name, page] of Object.entries({ clerk, auctioneer, room, ada }))
      await fits(page, `aids-${name}`);
    await type(clerk, "u");
    await ada.locator(".sale-message").waitFor({ state: "detached" });
    await clerk.locator(".waiting:empty").waitFor({ state: "attached" });
    for (const page of [clerk, auctioneer])
      await until(async () => !(await page.innerText("body")).includes("The sale is paused"));
    await sees(clerk, ".block .badge", "On the block");
    await type(clerk, "hn");
    await sees(auctioneer, ".block h2", "Jug 3");
  },

  async "a message replaces none that its clerk has not seen"(world) {
    const { staff } = world.cluster;
    const sale = await liveSale(world, "two-messages");
    const clerk = await sale.console();
    await type(clerk, "d");
    await clerk.getByRole("textbox", { name: "Message" }).fill("Lunch is at one");
    await staff.write("POST", `${sale.api}/message`, {
      text: "Leave by the north door",
      to: "room",
    });
    await press(clerk, "Show");
    await sees(clerk, "dialog", "The room sees: Leave by the north door");
    assert.equal((await staff.get(sale.api)).room_message, "Leave by the north door");
    await press(clerk, "Show");
    await until(async () => (await staff.get(sale.api)).room_message === "Lunch is at one");
  },
};
