import assert from "node:assert/strict";
import { bidUpTo, press, sees, tap } from "./browser.js";
import { soldLot } from "./desk.js";
import { liveSale } from "./live-sale.js";
import { advance, drawn, holdUp, stopStopwatch } from "./timing.js";

/** @import { World } from "./pages.test.js" */

const SMALL_PHONE = { width: 390, height: 664 };

/**
 * @param {World} world
 * @param {string} api of a sale whose first lot is sold
 */
async function cancelAndOfferAgain({ cluster: { staff } }, api) {
  await staff.write("POST", `${api}/lots/1/adjustments`, {
    outcome: "cancelled",
    reason: "Unpaid",
  });
  await staff.write("POST", `${api}/lots/1/reoffer`, { carry_bids: true });
}

/** What a bidder must be told, and must not. @type {Record<string, (world: World) => Promise<void>>} */
export const NOTICES = {
  async "an outbid is shown ahead of a receipt, and of an old refusal"(world) {
    const sale = await liveSale(world, "outbid-first");
    await sale.rostrum(1, "open");
    await sale.bidUpTo("b", 2, 500);
    const page = await world.browser.device();
    await page.setViewportSize(SMALL_PHONE);
    await stopStopwatch(page);
    await sale.open("a", page);
    const late = await holdUp(page, "bids", "request");
    await tap(page, "Bid £100");
    await sale.rostrum(1, "pass");
    await sale.rostrum(2, "open");
    await sees(page, ".panel h2", "Jug 2");
    await late.release();
    await sees(page, ".toasts", "was refused");
    // Any sooner, the page would ask whether this tap was meant for lot 1.
    await advance(page, 2000);
    await tap(page, "Bid £110");
    await sees(page, ".standing", "You have been outbid");
    await page.getByRole("link", { name: "Lot 3:" }).scrollIntoViewIfNeeded();
    await page.evaluate(() => scrollTo(0, document.body.scrollHeight));
    await page.setViewportSize({ ...SMALL_PHONE, height: 300 });
    await sees(page, ".toasts", "Lot 2: You have been outbid");
  },

  async "a bidder is told of a lead that a second offering has given them"(world) {
    const sale = await liveSale(world, "second-chance");
    await sale.bidUpTo("ada", 1, 300);
    await sale.bidUpTo("ben", 1, 200);
    for (const action of ["open", "hammer", "confirm"]) await sale.rostrum(1, action);
    await sale.rostrum(2, "open");
    const ben = await sale.open("ben");
    await cancelAndOfferAgain(world, sale.api);
    const news = /Lot 1: It is offered again, with your bid. You are leading/;
    await sees(ben, ".toasts", news);
    await ben.reload();
    await sees(ben, ".toasts", news);
  },

  async "a lot that was won again is not also said to have lost its bid"(world) {
    const sale = await soldLot(world, "won-again");
    await cancelAndOfferAgain(world, sale.api);
    await sale.bidUpTo("a", "1-R", 200);
    for (const action of ["hammer", "confirm"]) await sale.rostrum("1-R", action);
    await sale.rostrum(2, "open");
    const page = await sale.open("a");
    await sees(page, ".toasts", "You won");
    await drawn(page);
    assert.doesNotMatch(await page.innerText(".toasts"), /no longer stands/);
  },

  async "a bidder is told that staff have lowered their maximum"(world) {
    const sale = await liveSale(world, "lowered-on-show");
    await sale.rostrum(1, "open");
    const page = await sale.open("a");
    await bidUpTo(page, "400");
    await sees(page, ".answer", "Your maximum of £400 is saved");
    const lower = { bidder: "a", amount: 15_000, reason: "A slip" };
    await world.cluster.staff.write("POST", `${sale.api}/lots/1/maximum`, lower);
    await sale.bidUpTo("b", 1, 200);
    await sees(page, ".standing", "outbid");
    await sees(page, ".answer", /^The auction house has lowered your maximum from £400 to £150.$/);
  },

  async "a lower maximum of their own is not put down to staff"(world) {
    const sale = await liveSale(world, "own-lower");
    await sale.rostrum(1, "open");
    const page = await sale.open("a");
    await bidUpTo(page, "400");
    await sees(page, ".answer", "Your maximum of £400 is saved");
    await world.cluster.staff.write("PUT", `${sale.api}/bidders/a`, { limit: 20_000 });
    await sale.bidUpTo("b", 1, 220);
    await world.cluster.staff.write("PUT", `${sale.api}/bidders/a`, { limit: 100_000 });
    await sale.bidUpTo("a", 1, 300);
    await page.reload();
    await sees(page, ".standing", "with a maximum of £300");
    assert.doesNotMatch(await page.innerText("body"), /lowered|limited/);
  },

  async "a watched lot that ends with another has its own reminder"({ cluster, browser }) {
    const { staff, gateways } = cluster;
    const api = "/v1/sales/same-end";
    await staff.write("PUT", api, { title: "Same end", currency: "GBP", registration: "open" });
    const ends_at = new Date(Date.now() + 290_000);
    const lots = Array.from({ length: 120 }, (_, n) => `${n + 1}`);
    await staff.write(
      "POST",
      `${api}/lots`,
      lots.map((lot) => ({ lot, title: "Jug", opening: 10_000, ends_at })),
    );
    await (await cluster.bidder("a")).write("PUT", `${api}/my/watchlist/120`);
    const page = await browser.device();
    await page.goto(`${gateways[0]}/sales/same-end#token=${await cluster.token("a")}`);
    await sees(page, ".toasts", "Lot 120: It is on your watch list, and closes soon");
  },

  async "a search that finds the sign-in ended is cleared, and works when typed again"(world) {
    const sale = await liveSale(world, "search-lapsed");
    const page = await sale.open("a");
    const json = { code: "token_expired", detail: "the token has expired" };
    const headers = { "access-control-allow-origin": "*" };
    await page.route(/lots\?/, (route) =>
      route.request().headers().authorization
        ? route.fulfill({ status: 401, json, headers })
        : route.continue(),
    );
    await page.getByLabel("Search lots").fill("3");
    await sees(page, ".obstacle", "Your sign-in has expired");
    // The page has been loaded again as nobody's, and no half of the search may be left.
    await sees(page, ".lots ul", /^1Lot 1:.*Lot 2:.*Lot 3:/s);
    assert.equal(await page.getByLabel("Search lots").inputValue(), "");
    await page.getByLabel("Search lots").fill("3");
    await sees(page, ".lots ul", /^3Lot 3:[^:]*$/);
  },

  async "the last of very many listed lots is kept current"(world) {
    const numbers = Array.from({ length: 120 }, (_, n) => `${n + 1}`.padEnd(100, "x"));
    const sale = await liveSale(world, "many-listed", numbers);
    const page = await sale.open("a");
    for (const listed of [48, 96]) {
      await page
        .locator(".lots li")
        .nth(listed - 1)
        .waitFor();
      await press(page, "Show more");
    }
    await sees(page, ".lots li", numbers[119]);
    await sale.bidUpTo("b", numbers[119], 200);
    await sale.bidUpTo("c", numbers[119], 150);
    await sees(page, ".lots li:last-child", "£160");
    await page.locator(".banner:empty").waitFor({ state: "attached" });
  },

  async "the room display shows a pause between lots"(world) {
    const sale = await liveSale(world, "interval");
    const room = await world.browser.device();
    await room.goto(`${sale.home}/room`);
    await sees(room, "h1", "interval");
    await world.cluster.staff.write("POST", `${sale.api}/pause`);
    await sees(room, ".note", "The sale is paused");
  },
};
