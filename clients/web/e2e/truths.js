import assert from "node:assert/strict";
import { bidUpTo, press, sees, tap } from "./browser.js";
import { intercept } from "./relay.js";
import { liveSale } from "./live-sale.js";
import { advance, drawn, holdUp, stopStopwatch, until } from "./timing.js";

/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

const HEADERS = { "access-control-allow-origin": "*" };
const EXPIRED = { status: 401, code: "token_expired", detail: "the token has expired" };

/**
 * Returns a function that gives everything that an element has said from now on.
 * @param {Page} page
 * @param {string} selector
 */
async function record(page, selector) {
  const seen = await page.evaluateHandle((selector) => {
    const seen = new Set();
    const look = () => seen.add(document.querySelector(selector)?.textContent);
    new MutationObserver(look).observe(document.body, { subtree: true, childList: true });
    return seen;
  }, selector);
  return () => seen.evaluate((seen) => [...seen].join("\n"));
}

/**
 * A live sale whose first lot is on the block, led by a with a maximum of £500.
 * @param {World} world
 * @param {string} name
 */
async function ledSale(world, name) {
  const sale = await liveSale(world, name);
  await sale.rostrum(1, "open");
  await sale.bidUpTo("a", 1, 500);
  return sale;
}

/** @param {World} world */
async function claimNoWinAfterExpiry(world) {
  const sale = await ledSale(world, "lapsed");
  const page = await world.browser.device();
  let expired = false;
  await intercept(page, (message) =>
    expired && ["standing", "outbid", "won"].includes(message.type)
      ? { type: "error", ...EXPIRED }
      : message,
  );
  await sale.open("a", page);
  await sees(page, ".standing", "You are leading, with a maximum of £500");
  const said = await recordStandingsThroughReloads(page);
  expired = true;
  await page.route(/\/my\//, (route) =>
    route.fulfill({ status: 401, json: EXPIRED, headers: HEADERS }),
  );
  await world.cluster.staff.write("PUT", `${sale.api}/bidders/a`, { limit: 15_000 });
  await sale.bidUpTo("b", 1, 300);
  await sees(page, ".obstacle", "Your sign-in has expired");
  for (const action of ["hammer", "confirm"]) await sale.rostrum(1, action);
  await page.evaluate(() => (location.hash = "lot=1"));
  await sees(page, ".clock", "Sold");
  assert.equal(await page.textContent(".standing"), "");
  assert.ok(said.length > 0, "nothing was recorded");
  assert.doesNotMatch(said.join(), /You won/);
}

/** @param {import("playwright-core").Page} page */
async function recordStandingsThroughReloads(page) {
  /** @type {string[]} */
  const said = [];
  await page.exposeFunction("noteStanding", (/** @type {string} */ text) => said.push(text));
  const watch = `new MutationObserver(() => noteStanding(document.querySelector(".standing")?.textContent))
    .observe(document, { subtree: true, childList: true, characterData: true })`;
  await page.addInitScript(watch);
  await page.evaluate(watch);
  return said;
}

/** @param {World} world */
async function followAMaximumThatChanges(world) {
  const { staff } = world.cluster;
  const sale = await ledSale(world, "raised");
  const page = await sale.open("a");
  await sees(page, ".standing", "maximum of £500");
  const said = await record(page, ".standing");
  await sale.bidUpTo("a", 1, 2000);
  await sale.bidUpTo("b", 1, 600);
  await sees(page, ".price", "£650");
  assert.doesNotMatch(await said(), /outbid/);

  await staff.write("PUT", `${sale.api}/bidders/a`, { limit: 70_000 });
  await sale.bidUpTo("b", 1, 800);
  await sees(page, ".standing", "You have been outbid");
  await staff.write("PUT", `${sale.api}/bidders/a`, { limit: 900_000 });
  await bidUpTo(page, "1000");
  await sees(page, ".standing", "You are leading, with a maximum of £1,000");
}

/** @param {World} world */
async function markARefusedWatch(world) {
  const sale = await ledSale(world, "no-room");
  const page = await world.browser.device();
  let full = true;
  const refusal = { type: "error", status: 503, code: "overloaded", sale: "no-room", lot: "3" };
  await intercept(page, (message, { tell }) => {
    if (!full || message.lot !== "3") return message;
    tell({ type: "unwatch", sale: "no-room", lot: "3" });
    return refusal;
  });
  await sale.bidUpTo("a", 3, 100);
  await sale.open("a", page);
  await page.getByRole("link", { name: "Lot 3" }).click();
  await sees(page, ".banner", "may be out of date");
  await sale.bidUpTo("b", 3, 500);
  full = false;
  await sees(page, ".standing", "You have been outbid");
  await page.locator(".banner:empty").waitFor({ state: "attached" });
}

/** @param {World} world */
async function leaveACutOffGateway(world) {
  const sale = await ledSale(world, "cut-off");
  const { port } = new URL(sale.home);
  const [page, room] = [await world.browser.device(), await world.browser.device()];
  let cut = false;
  for (const each of [page, room])
    await intercept(each, (message, { url }) => {
      if (!cut || new URL(url).port !== port || ["pong", "beat"].includes(message.type))
        return message;
      return { type: "stale", sale: "cut-off", lot: message.turn ? null : message.lot };
    });
  await sale.open("a", page);
  await room.goto(`${sale.home}/room`);
  await sees(page, ".standing", "You are leading");
  await sees(room, ".price", "£100");
  cut = true;
  await sale.bidUpTo("b", 1, 900);
  await sees(page, ".standing", /^You have been outbid/);
  await sees(room, ".price", "£550");
}

/** @param {World} world */
async function bidOnlyOnWhatWasSeen(world) {
  const sale = await liveSale(world, "unmeant");
  const page = await world.browser.device();
  await stopStopwatch(page);
  await sale.open("a", page);
  const isAskedToConfirm = async () => {
    assert.equal(await page.getByRole("dialog").count(), 1);
    await press(page, "Cancel");
  };
  await advance(page, 1000);
  await sale.rostrum(1, "open");
  await press(page, "Bid £100");
  await isAskedToConfirm();

  await advance(page, 1000);
  await page.locator(".tap").hover();
  await page.mouse.down();
  await sale.rostrum(1, "pass");
  await sale.rostrum(2, "open");
  await sees(page, ".panel h2", "Jug 2");
  await sees(page, ".tap", "Bid £100");
  await advance(page, 1000);
  await page.mouse.up();
  await isAskedToConfirm();

  await page.getByRole("link", { name: "Lot 2" }).click();
  await until(() => page.locator(".panel h2:focus").count());
  await press(page, "Bid £100");
  await isAskedToConfirm();
  for (const lot of [1, 2]) assert.equal((await sale.state(lot)).bids, 0);
  await tap(page, "Bid £100");
  await sees(page, ".answer", "is saved");
}

/** @param {World} world */
async function readThousandsOfDinars({ cluster, browser }) {
  const { staff, gateways } = cluster;
  const api = "/v1/sales/kuwait";
  const terms = { title: "Kuwait", currency: "KWD", kind: "live", registration: "open" };
  await staff.write("PUT", api, terms);
  const title = "A very long title ".repeat(13);
  await staff.write("PUT", `${api}/lots/1`, { title, opening: 12_000_500 });
  const page = await browser.device();
  await page.setViewportSize({ width: 390, height: 844 });
  await page.goto(`${gateways[0]}/sales/kuwait#token=${await cluster.token("a")}`);
  await bidUpTo(page, "15,000");
  await sees(page, ".answer", /maximum of KWD\s15,000 is saved/);

  /** @param {string} selector */
  const isWhollyShown = (selector) =>
    page.locator(selector).evaluate((part) => {
      const range = document.createRange();
      range.selectNodeContents(part);
      const { right, bottom } = range.getBoundingClientRect();
      return right <= innerWidth && bottom <= innerHeight;
    });
  assert.ok(await isWhollyShown(".panel .clock"));
  await page.setViewportSize({ width: 1920, height: 1080 });
  await page.goto(`${gateways[0]}/sales/kuwait/room`);
  await sees(page, ".price", "12,000.500");
  for (const selector of [".price", ".status"]) assert.ok(await isWhollyShown(selector), selector);
}

/** @param {World} world */
async function signOutWithNoNetwork(world) {
  const sale = await ledSale(world, "offline-out");
  const page = await sale.open("b");
  const tab = await page.context().newPage();
  await tab.goto(sale.home);
  await sees(tab, ".tap", "Bid");
  // A reload that gets no content leaves the old page in place, as one that hangs does.
  await page.context().route(sale.home, (route) => route.fulfill({ status: 204 }));
  await page.bringToFront();
  /** @type {(string | undefined)[]} */
  const tokens = [];
  await page.route(/bids$/, (route) => {
    tokens.push(route.request().headers().authorization);
    return route.abort();
  });
  await bidUpTo(page, "300");
  await sees(page, ".answer", "Sending your");
  await press(page, "Sign out");
  await page.getByRole("dialog").getByRole("button", { name: "Sign out" }).click();
  for (const each of [page, tab]) {
    await sees(each, "main", "You are signed out");
    assert.equal(await each.locator(".tap").count(), 0);
  }
  await until(() => tokens.includes(undefined));
}

/** @param {World} world */
async function signOutATabThatIsLoading(world) {
  const sale = await ledSale(world, "loading-out");
  const page = await sale.open("b");
  const tab = await page.context().newPage();
  /** @type {import("playwright-core").Route[]} */
  const held = [];
  await tab.route(/v1\/me$/, (route) => void held.push(route));
  await tab.goto(sale.home);
  await until(() => held.length);
  await page.evaluate(() => localStorage.clear());
  await until(() => tab.evaluate(() => localStorage.length === 0));
  await tab.unrouteAll();
  await held[0].continue().catch(() => {});
  await sees(tab, ".account", "Watching");
}

/** @param {World} world */
async function tellOfAFailedLink(world) {
  const sale = await ledSale(world, "failed-link");
  await world.cluster.staff.write("PUT", `${sale.api}/bidders/a`, { name: "Alice Arden" });
  const page = await sale.open("a");
  await page.setViewportSize({ width: 390, height: 844 });
  for (const fragment of ["link=spent", "token=forged"]) {
    await page.goto("about:blank");
    await page.goto(`${sale.home}#${fragment}`);
    if (fragment.startsWith("link")) await press(page, "Sign in on this device");
    await sees(page, ".obstacle", /link.*still signed in as Alice Arden/);
    await sees(page, ".who", "Alice Arden");
    assert.equal(await page.getByLabel("Your maximum").isVisible(), false);
  }
  await press(page, "Continue as Alice Arden");
  await page.getByLabel("Your maximum").waitFor();
}

/** @param {World} world */
async function countNoTimeAfterASleep({ cluster, browser }) {
  const api = "/v1/sales/asleep";
  await cluster.staff.write("PUT", api, { title: "Asleep", currency: "GBP" });
  const ends_at = new Date(Date.now() + 1_800_000);
  await cluster.staff.write("PUT", `${api}/lots/1`, { title: "Clock", opening: 100, ends_at });
  const page = await browser.device();
  await stopStopwatch(page);
  let asleep = false;
  await intercept(page, (message) => (asleep ? null : message));
  await page.goto(`${cluster.gateways[0]}/sales/asleep`);
  await sees(page, ".clock", /\d:\d/);
  asleep = true;
  await page.evaluate(() => {
    const { now } = Date;
    Date.now = () => now() + 30_000;
  });
  await sees(page, ".clock", "…");
}

/** @param {World} world */
async function showNoOtherLotMeanwhile(world) {
  const sale = await ledSale(world, "meanwhile");
  const page = await sale.open("a");
  await sees(page, ".standing", "You are leading");
  const entry = await holdUp(page, "entry", "answer");
  await page.evaluate(() => (location.hash = "lot=99"));
  await entry.reached();
  await drawn(page);
  assert.equal(await page.innerText(".panel"), "Loading lot 99…");
  await entry.release();
  await sees(page, ".panel", "This sale has no lot 99");
  await page.getByRole("link", { name: "Lot 1" }).click();
  await sees(page, ".standing", "You are leading");
}

/** @param {World} world */
async function leaveAnotherTabsBidAlone(world) {
  const sale = await ledSale(world, "two-tabs");
  const page = await sale.open("b");
  const bid = await holdUp(page, "bids", "request");
  await bidUpTo(page, "300");
  await bid.reached();
  const tab = await page.context().newPage();
  await tab.goto(sale.home);
  await sees(tab, ".tap", "Bid");
  assert.doesNotMatch(await tab.innerText("body"), /no longer being sent|not placed/);
  await bid.release();
  await sees(page, ".answer", "Your maximum of £300 is saved");
}

/** @param {World} world */
async function followARegistration(world) {
  const sale = await ledSale(world, "readmitted");
  /** @param {object} changes */
  const save = (changes) => world.cluster.staff.write("PUT", `${sale.api}/bidders/b`, changes);
  await save({ status: "declined" });
  const page = await world.browser.device();
  await stopStopwatch(page);
  await page.addInitScript(() => {
    const every = setInterval;
    /** @type {(task: () => void, millis: number) => unknown} */
    const often = (task, millis) => every(task, Math.min(millis, 500));
    Object.assign(window, { setInterval: often });
  });
  // Reading the bidder's bids would have the registration read too.
  await page.route(/my\/bids/, (route) => route.fulfill({ status: 404, json: {} }));
  await page.route(/my\/bids/, (route) => route.continue(), { times: 1 });
  await sale.open("b", page);
  await sees(page, ".obstacle", "declined");
  await save({ status: "approved", limit: 50_000 });
  await sees(page, ".tap", "Bid £110");
  await save({ limit: 90_000 });
  await sees(page, ".account", "Limit £900");
}

/** The bidder's page says only what is so, and does only what was meant. */
export const TRUTHS = {
  "a leader whose token has expired is told so, and not that they won": claimNoWinAfterExpiry,
  "a maximum that was raised elsewhere, or cut, is not misreported": followAMaximumThatChanges,
  "a refused watch is marked, and asked for again": markARefusedWatch,
  "pages leave a gateway that has lost the ledgers": leaveACutOffGateway,
  "a button that appears, changes or moves under a finger places no bid": bidOnlyOnWhatWasSeen,
  "thousands of dinars are read as such, and fit on the screen": readThousandsOfDinars,
  "a sign-out needs no network": signOutWithNoNetwork,
  "a sign-out reaches a tab that is still loading": signOutATabThatIsLoading,
  "a link that fails says so, although someone is signed in": tellOfAFailedLink,
  "a countdown is not trusted after a sleep": countNoTimeAfterASleep,
  "the panel shows no other lot while its own is fetched": showNoOtherLotMeanwhile,
  "a second tab leaves the first tab's waiting bid alone": leaveAnotherTabsBidAlone,
  "a declined bidder's page shows an approval, and then a new limit": followARegistration,
};
