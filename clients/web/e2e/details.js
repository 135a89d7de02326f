// Small things that mislead someone in a hurry.

import assert from "node:assert/strict";
import { bidUpTo, byKeyboard, fits, PHONE, press, sees } from "./browser.js";
import { desk } from "./desk.js";
import { liveSale } from "./live-sale.js";
import { phone } from "./phones.js";
import { atTheRostrum } from "./rostrum.js";
import { advance, drawn, until } from "./timing.js";

/** @import { World } from "./pages.test.js" */

/** Runs in the page. Says what a finger would meet in the button's place, as the button goes. */
function underTheFinger() {
  const button = /** @type {HTMLElement} */ (document.querySelector(".tap"));
  const { x, y, width, height } = button.getBoundingClientRect();
  const met = new Promise((resolve) =>
    new MutationObserver(() => {
      if (!button.checkVisibility())
        resolve(document.elementFromPoint(x + width / 2, y + height / 2)?.className);
    }).observe(document.body, { subtree: true, attributes: true }),
  );
  return { met };
}

/** @type {Record<string, (world: World) => Promise<void>>} */
export const DETAILS = {
  async "a tap that is on its way as a lot closes falls on nothing"(world) {
    const sale = await liveSale(world, "late-finger");
    await sale.rostrum(1, "open");
    const page = await sale.open("a", await phone(world));
    await sees(page, ".tap", "Bid £100");
    const finger = await page.evaluateHandle(underTheFinger);
    await sale.rostrum(1, "pass");
    assert.equal(await finger.evaluate(({ met }) => met), "shield");
    await page.locator(".shield").waitFor({ state: "detached" });
  },

  async "a sealed bid's cancellation is plain, in an outage too, and leaves no receipt"(world) {
    const { staff } = world.cluster;
    const terms = { title: "Sealed", currency: "GBP", kind: "live", book: "sealed" };
    await staff.write("PUT", "/v1/sales/plain-cancel", terms);
    const sale = await liveSale(world, "plain-cancel");
    const page = await sale.open("a", await phone(world));
    await bidUpTo(page, "200");
    await sees(page, ".answer", "is saved");
    const detail = "the ledgers have no quorum, and this attempt was not recorded";
    const headers = { "access-control-allow-origin": "*" };
    await page.route(/cancel$/, (route) =>
      route.fulfill({ status: 503, headers, json: { code: "no_quorum", detail } }),
    );
    await press(page, "Cancel my maximum");
    assert.deepEqual(await page.locator("dialog button").allTextContents(), [
      "Go back",
      "Cancel the maximum",
    ]);
    await press(page, "Cancel the maximum");
    await sees(page, "dialog .fault", "The saleroom is not answering");
    await page.unrouteAll();
    await press(page, "Go back");
    await staff.write("POST", `${sale.api}/lots/1/sealed-bids/cancel`, {
      bidder: "a",
      amount: 20_000,
    });
    await advance(page, 3000);
    await sees(page, ".standing", "no longer stands");
    assert.doesNotMatch(await page.innerText("body"), /is saved/);
  },

  async "the focus stays with the lot after signing in, registering and accepting"(world) {
    const { staff, gateways } = world.cluster;
    const sale = await liveSale(world, "kept-focus");
    const terms = { title: "Focus", currency: "GBP", kind: "live", registration: "approval" };
    await staff.write("PUT", sale.api, terms);
    await staff.write("PUT", `${sale.api}/conditions`, { text: "No returns" });
    const page = await phone(world);
    const { link } = await staff.write("POST", `${sale.api}/links`, { bidder: "a" });
    await page.goto(`${gateways[0]}/sales/kept-focus#link=${link}`);
    const isOnTheLot = () => page.locator(".panel h2:focus").waitFor();
    await press(page, "Sign in on this device");
    await isOnTheLot();
    await byKeyboard(page, page.getByLabel("Name"), "Ada\n");
    await sees(page, "button", "Read the conditions");
    await isOnTheLot();
    await byKeyboard(page, page.getByRole("button", { name: "Read the conditions" }), "\n");
    await sees(page, "dialog", "No returns");
    await advance(page, 1000);
    await byKeyboard(page, page.getByRole("button", { name: "I accept" }), "\n");
    await sees(page, ".obstacle", "waiting for the auction house's approval");
    await isOnTheLot();
  },

  async "on a laptop, a refusal covers none of the console's buttons"(world) {
    const { clerk, type } = await atTheRostrum(world, "uncovered");
    await type("a");
    await sees(clerk, "[role=alert]", "Type the amount first");
    await fits(clerk, "clerk-refusal");
    for (const height of [800, 720, 650]) {
      await clerk.setViewportSize({ width: 1280, height });
      await drawn(clerk);
      const [keys, warning] = await Promise.all(
        [".keys", ".rostrum [role=alert]"].map((part) => clerk.locator(part).boundingBox()),
      );
      assert.ok(keys && warning && warning.x >= keys.x + keys.width, `covered at ${height}`);
      assert.ok(warning.x + warning.width <= 1280 && warning.y + warning.height <= height);
    }
  },

  async "the console logs a dropped bid whole, and words sums and buyers as the room does"(world) {
    const { clerk, type, look, api, answered } = await atTheRostrum(world, "room-words");
    await type("50\t11b");
    await sees(clerk, "[role=alert]", "£100");
    await answered();
    await type("120\t12b");
    await sees(clerk, ".log li:first-child", "Lot 1: Floor bid, 120, paddle 12. Not done");

    const { staff } = world.cluster;
    const platforms = [{ code: "mart", title: "The Mart", first_paddle: 5000, last_paddle: 5999 }];
    await staff.write("PUT", api, { title: "Words", currency: "GBP", kind: "live", platforms });
    const { token } = await staff.write("POST", "/v1/tokens", {
      platform: "mart",
      sale: "room-words",
    });
    const relayed = await fetch(`${world.cluster.gateways[0]}${api}/lots/1/bids`, {
      method: "POST",
      headers: { authorization: `Bearer ${token}`, "idempotency-key": "1" },
      body: JSON.stringify({ amount: 10_000, paddle: 5017 }),
    });
    assert.ok(relayed.ok, await relayed.text());
    await look();
    await sees(clerk, ".leader", /^Paddle 5017 · mart paddle 5017$/);
  },

  async "every invoice of a sale has its charges in the sale's order"(world) {
    const { staff } = world.cluster;
    const sale = await liveSale(world, "charge-order");
    const charges = ["Royalty", "Packing"].map((title) => ({
      code: title.toLowerCase(),
      title,
      flat: 500,
    }));
    const terms = { title: "Order", currency: "GBP", kind: "live", registration: "open" };
    await staff.write("PUT", sale.api, { ...terms, charges });
    for (const [lot, code] of Object.entries({ 1: "packing", 2: "royalty" })) {
      await sale.revise(Number(lot), { charges: [code] });
      await sale.bidUpTo("a", lot, 100);
      for (const action of ["open", "hammer", "confirm"]) await sale.rostrum(lot, action);
    }
    const page = await desk(world, "sales/charge-order/invoices/a");
    await sees(page, ".invoice thead", "HammerPremiumRoyaltyPackingTaxTotal");
  },

  async "a lot is added to close before the first only after a second press"(world) {
    const { staff } = world.cluster;
    const api = "/v1/sales/out-of-turn";
    await staff.write("PUT", api, { title: "Turns", currency: "GBP", time_zone: "Europe/London" });
    const first = { title: "Jug", opening: 100, ends_at: "2099-07-01T18:00:00Z" };
    await staff.write("PUT", `${api}/lots/1`, first);
    const page = await desk(world, "sales/out-of-turn/lots");
    await page.setViewportSize(PHONE);
    /** @type {(lot: string, time: string) => Promise<void>} */
    const add = async (lot, time) => {
      await press(page, "Add lot");
      await page.getByLabel("Lot number").first().fill(lot);
      await page.getByLabel("Title", { exact: true }).fill(`Bowl ${lot}`);
      await page.getByLabel("Opening").fill("10");
      await page.getByLabel("Closes").fill(`2099-07-01T${time}`);
      await press(page, "Save lot");
    };
    await add("2", "19:00");
    await page.getByRole("dialog").waitFor({ state: "detached" });
    await add("20", "18:30");
    await sees(page, "dialog .fault", "would close before lot 1");
    assert.equal((await staff.get(api)).lots, 2);
    await press(page, "Save lot");
    await until(async () => (await staff.get(api)).lots === 3);
  },
};
