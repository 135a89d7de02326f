// Pages that stay open through a recovery. A real one would stop the cluster that the tests share,
// so the page is given the answers that follow one.

import assert from "node:assert/strict";
import { fits, PHONE, press, sees, tap } from "./browser.js";
import { liveSale } from "./live-sale.js";
import { intercept } from "./relay.js";
import { linger } from "./timing.js";

/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

/** What a recovery adds to every version and edition. */
const EPOCH = 2 ** 32;
const headers = { "access-control-allow-origin": "*" };

/** @param {any} lot */
const recovered = (lot) => ({ ...lot, version: lot.version + EPOCH });

/**
 * A phone, and a function that takes its sale back to how it is now.
 * @param {World} world
 * @param {Awaited<ReturnType<typeof liveSale>>} sale
 * @param {string} bidder
 */
async function beforeTheLoss({ cluster, browser }, sale, bidder) {
  const http = await cluster.bidder(bidder);
  const [{ lots }, { bids }] = await Promise.all(
    ["lots", "my/bids"].map((list) => http.get(`${sale.api}/${list}`)),
  );
  const page = await browser.device();
  await page.setViewportSize(PHONE);
  let isRecovered = false;
  /** @type {(message: object) => void} */
  let deliver = () => {};
  await intercept(page, (message, stream) => {
    deliver = stream.deliver;
    return isRecovered && ["lot", "standing"].includes(message.type) ? null : message;
  });
  /** @param {(lot: string) => boolean} isListed */
  const recover = async (isListed = () => true) => {
    const now = lots.map(recovered);
    const mine = bids.map((/** @type {any} */ bid) => ({ ...bid, lot: recovered(bid.lot) }));
    await page.route(/\/my\/bids/, (route) =>
      route.fulfill({ headers, json: { bids: mine, next: null } }),
    );
    await page.route(/\/entry$/, (route) => {
      const id = route.request().url().split("/").at(-2);
      const json = now.find((/** @type {any} */ { lot }) => lot === id);
      const absent = { code: "no_such_lot", detail: `the sale has no lot "${id}"` };
      return route.fulfill({ headers, status: json ? 200 : 404, json: json ?? absent });
    });
    await page.route(/\/lots\?/, (route) => {
      const open = now.filter((/** @type {any} */ { lot }) => isListed(lot));
      return route.fulfill({ headers, json: { lots: open, next: null } });
    });
    isRecovered = true;
    const terms = await http.get(sale.api);
    const edition = terms.edition + EPOCH;
    deliver({ ...terms, type: "sale", edition, revised: [], read_within_ms: 0 });
  };
  return { page, recover };
}

/**
 * Ben's bid on lot 1 is struck, and the page follows the bidding to lot 1-R.
 * @param {World} world
 * @param {Awaited<ReturnType<typeof liveSale>>} sale
 * @param {Page} page
 */
async function strikeBen({ cluster: { staff } }, sale, page) {
  await page.evaluate(() => (location.hash = "lot=1"));
  const { events } = await staff.get(`${sale.api}/lots/1/bids`);
  const { sequence } = events.find((/** @type {any} */ { bidder }) => bidder === "ben");
  const { version } = await sale.state(1);
  await staff.write("POST", `${sale.api}/lots/1/reoffer`, {
    carry_bids: true,
    strike: [sequence],
    version,
  });
  await sees(page, ".panel .price", "£100");
}

/** @type {Record<string, (world: World) => Promise<void>>} */
export const RECOVERIES = {
  async "a page gives up a re-offer that a recovery lost, and says that its bid was lost"(world) {
    const sale = await liveSale(world, "lost-reoffer");
    await sale.rostrum(1, "open");
    await sale.bidUpTo("ben", 1, 100);
    const { page, recover } = await beforeTheLoss(world, sale, "ada");
    await sale.open("ada", page);
    await strikeBen(world, sale, page);
    await tap(page, "Bid £100");
    await sees(page, ".standing", "You are leading");
    await recover();
    await sees(page, ".answer", /^The auction house's records .* your bid was lost/);
    await sees(page, ".tap", "Bid £110");
    assert.equal(await page.textContent(".standing"), "");
    await fits(page, "bidder-lost-lot");
    await press(page, "My bids");
    await sees(page, ".lots", "No lots here.");
  },

  async "a bid that was only carried to a lost re-offer is not said to be lost"(world) {
    const sale = await liveSale(world, "lost-carry");
    await sale.rostrum(1, "open");
    await sale.bidUpTo("ada", 1, 200);
    await sale.bidUpTo("ben", 1, 500);
    const { page, recover } = await beforeTheLoss(world, sale, "ada");
    await sale.open("ada", page);
    await strikeBen(world, sale, page);
    await sees(page, ".standing", "You are leading, with a maximum of £200");
    await recover();
    await sees(page, ".standing", "You have been outbid");
    assert.doesNotMatch(await page.innerText("body"), /was lost|leading/);
  },

  async "a bid that a recovery lost is told of, though its lot has closed out of sight"(world) {
    const sale = await liveSale(world, "lost-closed");
    await sale.rostrum(1, "open");
    await sale.bidUpTo("ben", 1, 500);
    const { page, recover } = await beforeTheLoss(world, sale, "ada");
    await sale.bidUpTo("ada", 1, 200);
    for (const action of ["hammer", "confirm"]) await sale.rostrum(1, action);
    await sale.rostrum(2, "open");
    await sale.open("ada", page);
    await sees(page, ".toasts", "Lot 1: This lot went to another bidder");
    await press(page, "Dismiss");
    await recover((lot) => lot !== "1");
    await sees(page, ".toasts", /Lot 1: .* your bid was lost/);
  },

  async "conditions are not accepted by a version that has come to mean another text"(world) {
    const { staff } = world.cluster;
    const sale = await liveSale(world, "lost-conditions");
    await staff.write("PUT", `${sale.api}/bidders/a`, {});
    await staff.write("PUT", `${sale.api}/conditions`, { text: "No returns" });
    const page = await sale.open("a");
    await page.setViewportSize(PHONE);
    const lost = { headers, json: { version: 1, text: "Free returns" } };
    await page.route(/\/conditions$/, (route) => route.fulfill(lost));
    await press(page, "Read the conditions");
    await sees(page, "dialog", "Free returns");
    await page.unrouteAll();
    await linger(page, 1000);
    await press(page, "I accept");
    await sees(page, "dialog .fault", "have just changed");
    assert.ok(!(await staff.get(`${sale.api}/bidders/a`)).accepted_conditions);
  },
};
