import assert from "node:assert/strict";
import { bidUpTo, fits, press, sees } from "./browser.js";
import { liveSale } from "./live-sale.js";
import { furnitureSale, isInSight, phone } from "./phones.js";
import { advance, drawn, until } from "./timing.js";

/** @import { World } from "./pages.test.js" */

/**
 * A phone that follows the block, at lot 2, whose bidder has a maximum of £400 on lot 1.
 * @param {World} world
 * @param {string} id
 * @param {string[]} actions the rostrum's on lot 1
 */
async function elsewhere(world, id, actions = []) {
  const sale = await liveSale(world, id);
  await sale.bidUpTo("a", 1, 400);
  for (const action of actions) await sale.rostrum(1, action);
  await sale.rostrum(2, "open");
  const page = await sale.open("a", await phone(world));
  await sees(page, ".panel h2", "Jug 2");
  return { ...sale, page };
}

/** What the public pages say. @type {Record<string, (world: World) => Promise<void>>} */
export const BIDDER_NEWS = {
  async "a bidder who is outbid is told that their maximum was cut"(world) {
    const sale = await liveSale(world, "cut-and-outbid");
    await sale.rostrum(1, "open");
    const page = await sale.open("a");
    await bidUpTo(page, "400");
    await sees(page, ".answer", "is saved");
    await world.cluster.staff.write("PUT", `${sale.api}/bidders/a`, { limit: 15_000 });
    await sale.bidUpTo("b", 1, 200);
    await sees(page, ".standing", /outbid.*limited your maximum to £150/);
    await sees(page, ".answer", /^Your maximum of £400 was cut to £150.*spending limit.$/);
  },

  async "a lowered maximum is announced while another lot is on show"(world) {
    const { page, api } = await elsewhere(world, "lowered-elsewhere");
    await sees(page, ".lots li", "leading");
    await world.cluster.staff.write("POST", `${api}/lots/1/maximum`, { amount: 15_000 });
    await advance(page, 15_000);
    await sees(page, ".toasts", /Lot 1: .*£150/);
  },

  async "a device with no record is told of a lowered maximum"(world) {
    const sale = await liveSale(world, "lowered-unrecorded");
    await sale.bidUpTo("a", 2, 400);
    await world.cluster.staff.write("POST", `${sale.api}/lots/2/maximum`, { amount: 15_000 });
    await sees(await sale.open("a"), ".toasts", "lowered your maximum from £400 to £150");
  },

  async "and of a lost lot, which My bids does not show as a success"(world) {
    const sale = await liveSale(world, "lost-unrecorded");
    await sale.bidUpTo("a", 1, 200);
    await sale.bidUpTo("b", 1, 400);
    for (const action of ["open", "hammer"]) await sale.rostrum(1, action);
    await sale.rostrum(2, "open");
    const page = await sale.open("a", await phone(world));
    await sees(page, ".toasts", "Lot 1: This lot went to another bidder");
    await press(page, "My bids");
    await sees(page, ".lots li", "not won");
    assert.equal(await page.locator(".lots [data-tone=sold]").count(), 0);
  },

  async "an adjusted price is announced while another lot is on show"(world) {
    const { page, api } = await elsewhere(world, "adjusted-elsewhere", ["open", "hammer"]);
    await sees(page, ".toasts", "You won");
    await press(page, "Dismiss");
    // A dealer may have won thousands, so the news must not need each lot's entry.
    await page.route(`**${api}/lots/1/entry`, () => {});
    const adjustment = { hammer: 9000, reason: "Misheard" };
    await world.cluster.staff.write("POST", `${api}/lots/1/adjustments`, adjustment);
    await sees(page, ".toasts", "Lot 1: The auction house has changed its price to £90");
  },

  async "an underbidder is told of a re-offer"(world) {
    const { page, api, bidUpTo } = await elsewhere(world, "underbidder");
    await bidUpTo("b", 1, 600);
    await sees(page, ".toasts", "outbid");
    await press(page, "Dismiss");
    await world.cluster.staff.write("POST", `${api}/lots/1/reoffer`);
    await sees(page, ".toasts", /Lot 1: .*offered again/);
  },

  async "a tie is explained"(world) {
    const sale = await liveSale(world, "tied");
    await sale.bidUpTo("b", 1, 200);
    await sale.bidUpTo("a", 1, 200);
    await sees(await sale.open("a"), ".standing", "Another bid of the same amount came first");
  },

  async "a leader is not asked to confirm a lower maximum"(world) {
    const sale = await liveSale(world, "lower-own");
    await sale.bidUpTo("a", 1, 400);
    const page = await sale.open("a");
    await sees(page, ".standing", "with a maximum of £400");
    await page.getByLabel("Your maximum").fill("300");
    await press(page, "Set maximum");
    await sees(page, ".controls .fault", "You already lead with £400");
  },

  async "a token of another sale signs nobody in"(world) {
    const sale = await liveSale(world, "not-this-one");
    await liveSale(world, "but-that-one");
    const holder = { bidder: "a", sale: "but-that-one" };
    const { token } = await world.cluster.staff.write("POST", "/v1/tokens", holder);
    const page = await world.browser.device();
    await page.goto(`${sale.home}#token=${token}`);
    await sees(page, ".obstacle", "This sign-in link is for another sale");
    await sees(page, ".who", "Watching");
  },

  async "stars that were pressed while signed out are only offered to the next person"(world) {
    const sale = await furnitureSale(world, "others-stars");
    const page = await sale.open(null);
    await press(page, "Watch lot 12");
    await sale.open("a", page);
    await press(page, "Watch list");
    await sees(page, ".lots", "Press the star on a lot");
    await isInSight(page.locator(".left-stars"));
    await fits(page, "bidder-stars");
    await press(page, "Forget");
    await page.reload();
    await press(page, "Watch list");
    await sees(page, ".lots", "Press the star on a lot");
    assert.doesNotMatch(await page.innerText(".lots"), /starred/);
  },

  async "notices on a short phone leave the Bid button and each other clear"(world) {
    const sale = await furnitureSale(world, "clear-button");
    for (const lot of [2, 3, 4]) {
      await sale.bid("a", lot, 100);
      await sale.bid("b", lot, 110);
    }
    const page = await phone(world);
    await page.setViewportSize({ width: 360, height: 560 });
    await sale.open("a", page);
    await sees(page, ".more", "2 more notices");
    await drawn(page);
    if (process.env.SHOTS) await page.screenshot({ path: `${process.env.SHOTS}/notices.png` });
    const [tray, tap] = await Promise.all(
      [".tray", ".tap"].map((it) => page.locator(it).boundingBox()),
    );
    assert.ok(tray && tap && (tray.y + tray.height <= tap.y || tap.y + tap.height <= tray.y));
    for (const part of [".tap", ".toasts .note", ".more"]) await isInSight(page.locator(part));
    await press(page, "2 more notices");
    await until(async () => (await page.locator(".toasts .note").count()) === 3);
    for (const note of await page.locator(".toasts .note").all()) await isInSight(note);
    if (process.env.SHOTS) await page.screenshot({ path: `${process.env.SHOTS}/notices-all.png` });
  },

  async "the room display says that the sale has ended"(world) {
    const sale = await liveSale(world, "all-over", [1]);
    const room = await world.browser.device();
    await room.goto(`${sale.home}/room`);
    for (const action of ["open", "pass"]) await sale.rostrum(1, action);
    await sees(room, ".status", "Passed. The sale has ended");
    await fits(room, "room-ended");
  },

  async "the front page of an unknown house says so"({ cluster, browser }) {
    const page = await browser.device();
    await page.goto(`${cluster.gateways[0]}/houses/nobody`);
    await sees(page, "main", "No auction house called “nobody” lists a sale here");
  },

  async "the front page counts a lot that is offered again once"(world) {
    const { staff, gateways } = world.cluster;
    const sale = await liveSale(world, "counted-once");
    const terms = { title: "Counted once", currency: "GBP", kind: "live", visibility: "public" };
    await staff.write("PUT", sale.api, terms);
    await staff.write("POST", `${sale.api}/lots/2/withdraw`);
    await staff.write("POST", `${sale.api}/lots/2/reoffer`);
    const page = await world.browser.device();
    await page.goto(`${gateways[0]}/houses/${(await staff.get("/v1/me")).house}`);
    await sees(page, ".card", /Counted once3 lots$/);
  },
};
