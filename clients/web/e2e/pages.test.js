import assert from "node:assert/strict";
import { after, afterEach } from "node:test";
import { ABSENCES } from "./absences.js";
import { BIDDER_NEWS } from "./bidder-news.js";
import { BINDINGS } from "./bindings.js";
import { bidUpTo, fits, press, sees, startBrowser, tap } from "./browser.js";
import {
  followAnAdjustment,
  followTheCatalogue,
  followThePremium,
  keepOutbidInSight,
  listMyBids,
  tellTheWinner,
  raiseOnlyALowTierUnderABid,
  raiseThePremiumUnderABid,
} from "./changes.js";
import { startCluster } from "./cluster.js";
import { keepEveryFigure, offerNewLotsInTurn, withdrawDespiteBids } from "./console.js";
import { CHARGES } from "./charges.js";
import { COMMISSIONS } from "./commissions.js";
import { CONDITIONS } from "./conditions.js";
import { AIDS } from "./aids.js";
import { PLATFORMS } from "./platforms.js";
import { HASTE } from "./haste.js";
import { LEAVINGS } from "./leavings.js";
import { SEALED } from "./sealed.js";
import { CONFIRMATIONS } from "./confirmations.js";
import { PHONES } from "./phones.js";
import { PIECES } from "./pieces.js";
import { CORRECTIONS } from "./corrections.js";
import { CROSSINGS } from "./crossings.js";
import { DELAYS } from "./delays.js";
import { DETAILS } from "./details.js";
import { runEvening } from "./evening.js";
import { releaseHeldCharges } from "./holds.js";
import { IDENTITIES } from "./identities.js";
import { NOTICES } from "./notices.js";
import { OFFICE } from "./office.js";
import { test } from "./part.js";
import { CATALOGUES } from "./catalogues.js";
import { OTHER_GOODS } from "./other-goods.js";
import { PHOTOGRAPHS } from "./photographs.js";
import {
  askWhatTheFileHolds,
  editOnlyWhatWasAsked,
  importInDoubt,
  importThroughFaults,
  importWorkbook,
} from "./imports.js";
import { warnOfUnclosedLots } from "./invoices.js";
import { KEYS } from "./keys.js";
import { PRINTING } from "./printing.js";
import { outlastAProvidersToken, startProvider } from "./provider.js";
import { RECOVERIES } from "./recoveries.js";
import { intercept } from "./relay.js";
import { SAVES } from "./saves.js";
import { listLotsClosedOutOfSight, searchLargeSale } from "./searches.js";
import { SLIPS } from "./slips.js";
import { STREAMS } from "./streams.js";
import {
  advance,
  countsDown,
  drawn,
  holdUp,
  stopCountdown,
  stopStopwatch,
  until,
} from "./timing.js";
import { sendWhatTheLoadToolSends } from "./traffic.js";
import { TRAILS } from "./trails.js";
import { TRUTHS } from "./truths.js";
import { UNSEEN } from "./unseen.js";
import {
  placeNothingAfterAReload,
  placeNothingAtSignIn,
  revokeASignIn,
  signOutForGood,
} from "./visits.js";
import { WATCH_LISTS } from "./watch-lists.js";

/** @import { Page } from "playwright-core" */
/** @typedef {{cluster: typeof cluster, browser: typeof browser}} World */

const browser = await startBrowser();
const issueToken = await startProvider();
const cluster = await startCluster();
const { staff, gateways } = cluster;
afterEach(() => browser.reset());
after(async () => {
  cluster.stop();
  await browser.stop();
});

const HOUR = 3_600_000;
/**
 * For a lot whose real end a test waits for. Its clock is stopped for all but a few requests, since
 * the ledgers' time is not the test's to move.
 */
const SHORT = 20_000;

/**
 * A timed sale whose one lot opens at £100. It is paused until `start`, so that loading pages
 * takes none of its time.
 * @param {string} sale
 */
async function timedSale(sale, millis = HOUR, soft_close_ms = 0) {
  const target = `/v1/sales/${sale}/lots/1`;
  const terms = { title: sale, currency: "GBP", registration: "open", time_zone: "Europe/London" };
  const pause = () => staff.write("POST", `/v1/sales/${sale}/pause`);
  await staff.write("PUT", `/v1/sales/${sale}`, { ...terms, soft_close_ms });
  await pause();
  const ends_at = new Date(Date.now() + millis);
  await staff.write("PUT", target, { title: "Clock", opening: 10_000, ends_at });
  return {
    pause,
    /** Starts the lot's clock, and returns its end. */
    async start() {
      await staff.write("POST", `/v1/sales/${sale}/resume`);
      return Date.parse((await staff.get(target)).ends_at);
    },
    /**
     * @param {Page} page
     * @param {string} bidder
     */
    async open(page, bidder, gateway = 0) {
      await page.goto(`${gateways[gateway]}/sales/${sale}#token=${await cluster.token(bidder)}`);
      await sees(page, ".clock", /\d|Paused/);
      return page;
    },
    /**
     * @param {string} bidder
     * @param {number} pounds
     */
    async bidUpTo(bidder, pounds) {
      const http = await cluster.bidder(bidder);
      return http.write("POST", `${target}/bids`, { amount: pounds * 100, kind: "max" });
    },
  };
}

/**
 * Enters a maximum, which leaves the page only when it is released.
 * @param {Page} page
 * @param {string} amount
 */
async function readyToBidUpTo(page, amount) {
  const bid = await holdUp(page, "bids", "request");
  await bidUpTo(page, amount);
  await bid.reached();
  return bid;
}

test("two guests on different gateways bid against each other in the demo", async () => {
  const [one, two] = [await browser.device(), await browser.device()];
  await one.goto(gateways[0]);
  await two.goto(gateways[1]);
  await tap(one, "Bid £800");
  await sees(one, ".standing", "You are leading");
  await sees(one, ".tap", "Bid £850");
  await tap(two, "Bid £850");
  await sees(two, ".standing", "You are leading");
  await sees(one, ".standing", "You have been outbid");
  for (const page of [one, two]) await sees(page, ".price", "£850");
  await sees(two, ".answer", "Your bid of £850 is saved");
  await fits(two, "bidder");
  await two.emulateMedia({ colorScheme: "dark" });
  await fits(two, "bidder-dark");
});

test("staff see both sides of a dispute, and release the charges", () =>
  releaseHeldCharges({ cluster, browser }));

test("a house runs an evening, from catalogue to invoices", () => runEvening({ cluster, browser }));

test("a workbook gives the same lots in the browser and by command", () =>
  importWorkbook({ cluster, browser }));

test("an import asks what a file holds, and remembers", () =>
  askWhatTheFileHolds({ cluster, browser }));

test("imports and edits change only what was asked", () =>
  editOnlyWhatWasAsked({ cluster, browser }));

test("later failures do not hide that an import may have been saved", () =>
  importInDoubt({ cluster, browser }));

test("nor does a proxy's timeout", () => importInDoubt({ cluster, browser }, true));

test("a long import is all or none when its gateway or owner dies, and shows its progress", () =>
  importThroughFaults({ cluster, browser }));

test("the console keeps every figure, whatever became of the focus", () =>
  keepEveryFigure({ cluster, browser }));

test("the console offers added and re-offered lots in their turn", () =>
  offerNewLotsInTurn({ cluster, browser }));

test("the console can withdraw a lot on which bids keep arriving", () =>
  withdrawDespiteBids({ cluster, browser }));

test("an open page takes a new premium, and confirms no bid at the old total", () =>
  followThePremium({ cluster, browser }));

test("an open page takes corrections and new lots", () => followTheCatalogue({ cluster, browser }));

test("an open page shows an adjusted lot's buyer and price, whichever page it is", () =>
  followAnAdjustment({ cluster, browser }));

test("a bidder is told of a win although the clerk has moved on", () =>
  tellTheWinner({ cluster, browser }));

test("a bidder is told of being outbid although the panel's line is off the screen", () =>
  keepOutbidInSight({ cluster, browser }));

test("a bid that waits is not charged more than was confirmed", () =>
  raiseThePremiumUnderABid({ cluster, browser }));

test("a maximum that waits is not charged more at a lower price", () =>
  raiseOnlyALowTierUnderABid({ cluster, browser }));

test("a bidder is told of no bids only if there are none", () => listMyBids({ cluster, browser }));

test("a waiting bid is shown, and is not placed after a reload or a Stop", () =>
  placeNothingAfterAReload({ cluster, browser }));

test("a waiting bid whose token expired is not placed at the next sign-in", () =>
  placeNothingAtSignIn({ cluster, browser }));

test("a sign-in link works once, and a sign-out reaches every tab", () =>
  signOutForGood({ cluster, browser }));

test("an invoice says, on paper too, that lots have yet to close", () =>
  warnOfUnclosedLots({ cluster, browser }));

for (const group of [
  KEYS,
  BINDINGS,
  BIDDER_NEWS,
  UNSEEN,
  SLIPS,
  TRUTHS,
  DELAYS,
  CROSSINGS,
  SAVES,
  PRINTING,
  ABSENCES,
  IDENTITIES,
  CORRECTIONS,
  COMMISSIONS,
  CONDITIONS,
  PLATFORMS,
  SEALED,
  HASTE,
  LEAVINGS,
  DETAILS,
  RECOVERIES,
  AIDS,
  CHARGES,
  OFFICE,
  PHOTOGRAPHS,
  OTHER_GOODS,
  CATALOGUES,
  PIECES,
  PHONES,
  WATCH_LISTS,
  TRAILS,
  NOTICES,
  CONFIRMATIONS,
])
  for (const [name, check] of Object.entries(group)) test(name, () => check({ cluster, browser }));

test("a bid needs only the keyboard, and what comes of it is announced", async () => {
  const lot = await timedSale("keyboard");
  await lot.start();
  const page = await lot.open(await browser.device(), "a");
  /** @param {import("playwright-core").Locator} control */
  const tabTo = async (control) => {
    await control.waitFor();
    for (let stops = 0; !(await control.evaluate((it) => it.matches(":focus"))); stops++) {
      assert.ok(stops < 10, `Tab does not reach ${control}`);
      await page.keyboard.press("Tab");
    }
  };
  await tabTo(page.getByLabel("Your maximum"));
  await page.keyboard.type("200\n");
  await tabTo(page.getByRole("button", { name: "Confirm" }));
  await advance(page, 400);
  await page.keyboard.press("Enter");
  await sees(page, "[role=status]", "Your maximum of £200 is saved");
  await lot.bidUpTo("b", 300);
  await sees(page, "[role=status]", "You have been outbid");
  await sees(page, "[aria-live]", "£220");
});

test("a tap within 400 ms of the button appearing or changing must be confirmed", async () => {
  const lot = await timedSale("stray-tap");
  await lot.start();
  const page = await browser.device();
  await stopStopwatch(page);
  /** @type {Set<number>} */
  const sent = new Set();
  await page.route(/\/1\/bids$/, (route) => {
    sent.add(route.request().postDataJSON().amount);
    return route.continue();
  });
  /** @param {string} amount */
  const isAskedToConfirm = async (amount) => {
    await press(page, `Bid ${amount}`);
    assert.equal(await page.getByRole("button", { name: `Confirm ${amount}` }).count(), 1);
    await press(page, "Cancel");
  };

  await lot.open(page, "a");
  await sees(page, ".tap", "Bid £100");
  await advance(page, 399);
  await isAskedToConfirm("£100");

  await advance(page, 601);
  await lot.bidUpTo("b", 100);
  await sees(page, ".tap", "Bid £110");
  await advance(page, 399);
  await isAskedToConfirm("£110");
  assert.deepEqual([...sent], []);

  // Cancel uncovered the button, so it has appeared anew.
  await advance(page, 399);
  await isAskedToConfirm("£110");
  await advance(page, 400);
  await press(page, "Bid £110");
  assert.equal(await page.getByRole("dialog").count(), 0);
  await sees(page, ".standing", "You are leading");
  assert.deepEqual([...sent], [11_000]);
});

test("old states and a late receipt never take the screen back", async () => {
  const lot = await timedSale("disorder");
  const page = await browser.device();
  /** @type {{price: number}[]} */
  const states = [];
  /** @type {(message: object) => void} */
  let deliver = () => {};
  // Neither silence nor a failover may put the page in doubt, which would change its words.
  await stopStopwatch(page);
  await intercept(page, (message, stream) => {
    deliver = stream.deliver;
    if (message.type === "lot") states.push(message);
    return message.type === "stale" ? null : message;
  });
  await lot.start();
  await lot.open(page, "a");
  const receipt = await holdUp(page, "bids", "answer");
  await bidUpTo(page, "200");
  await sees(page, ".figures", "1 bid");
  await lot.bidUpTo("b", 300);
  await sees(page, ".price", "£220");
  await sees(page, ".standing", /^You have been outbid/);
  await until(() => states.some((state) => state.price === 22_000));
  await receipt.reached();

  const shown = await page.evaluateHandle(() => {
    const seen = new Set();
    const look = () =>
      seen.add(
        [...document.querySelectorAll(".price, .standing")]
          .map((part) => part.textContent)
          .join(" "),
      );
    new MutationObserver(look).observe(document.body, { subtree: true, childList: true });
    return seen;
  });
  for (const state of states.toReversed().concat(states)) {
    deliver(state);
    await drawn(page);
  }
  await receipt.release();
  await sees(page, ".answer", "Your maximum of £200 is saved");
  assert.deepEqual(await shown.evaluate((seen) => [...seen]), ["£220 You have been outbid."]);
});

test("a losing bid is saved and outbid, and nobody has won before the close", async () => {
  const lot = await timedSale("last-seconds", SHORT);
  const a = await lot.open(await browser.device(), "a");
  const b = await lot.open(await browser.device(), "b", 1);
  const [high, low] = [await readyToBidUpTo(a, "450"), await readyToBidUpTo(b, "200")];
  await lot.start();
  await high.release();
  await sees(a, ".standing", "You are leading");
  await low.release();
  await sees(b, ".answer", "Your maximum of £200 is saved");
  await sees(b, ".standing", "You have been outbid");
  await sees(a, ".price", "£220");
  await lot.pause();
  await sees(b, ".clock", "Paused");
  await sees(a, ".standing", "You are leading");
  const end = await lot.start();
  await sees(a, ".standing", "You won this lot for £220");
  assert.ok(Date.now() >= end);
  await sees(b, ".standing", "This lot went to another bidder");
});

test("an extended lot is open after its old end, through another gateway", async () => {
  const lot = await timedSale("extended", SHORT, 600_000);
  const page = await browser.device();
  const told = await stopCountdown(page);
  await lot.open(page, "a");
  const bid = await readyToBidUpTo(page, "100");
  const oldEnd = await lot.start();
  await bid.release();
  await sees(page, ".answer", "is saved");
  const events = await staff.all("/v1/sales/extended/lots/1/history", "events");
  const end = Date.parse(events.find(({ type }) => type === "bid_accepted").at) + 600_000;
  await until(() => Date.now() >= oldEnd + 1000);
  await lot.open(page, "a", 1);
  await countsDown(page, ".panel .clock", () => end - told());
  await countsDown(page, ".lots li .badge:last-child", () => end - told());
  await sees(page, ".standing", "You are leading");
});

test("slow and fast devices show one countdown, and a late refusal gives both times", async () => {
  const long = await timedSale("skewed", HOUR / 2);
  const end = await long.start();
  const pages = [await browser.device(), await browser.device()];
  for (const [i, page] of pages.entries()) {
    await page.clock.setSystemTime(Date.now() + (i ? 10_000 : -10_000));
    const told = await stopCountdown(page);
    const opened = Date.now();
    await long.open(page, `b${i}`, i);
    await countsDown(page, ".clock", () => end - told());
    assert.ok(opened - 5000 < told() && told() < Date.now() + 5000, "the gateway's time is wrong");
    await advance(page, 1000);
    await countsDown(page, ".clock", () => end - told() - 1000);
  }

  const short = await timedSale("late", SHORT);
  await short.open(pages[0], "b0");
  const late = await readyToBidUpTo(pages[0], "100");
  await short.start();
  await sees(pages[0], ".clock", "Passed");
  await late.release();
  await sees(
    pages[0],
    ".answer",
    /refused. It arrived at [\d:.]{12}, and bidding ended at [\d:.]{12}/,
  );
});

test("a London sale typed as ending at 19:00 in July ends at 18:00 UTC", async () => {
  await timedSale("london");
  const page = await browser.device();
  await page.goto(`${gateways[0]}/staff#token=${staff.token}`);
  await page.getByRole("link", { name: "london" }).click();
  await page.getByRole("link", { name: "Import", exact: true }).click();
  const buffer = Buffer.from("Lot,Title,Starting Bid\n2,Vase,100\n");
  await page
    .getByLabel("Catalogue file")
    .setInputFiles({ name: "a.csv", mimeType: "text/csv", buffer });
  await page.getByLabel("First lot closes").fill("2099-10-25T01:30");
  await press(page, "Check catalogue");
  await sees(page, "[role=status]", "twice");
  await page.getByLabel("First lot closes").fill("2099-07-01T19:00");
  await press(page, "Check catalogue");
  await press(page, "Import 1 lot");
  await sees(page, ".note", "Imported 1 lot");
  assert.equal((await staff.get("/v1/sales/london/lots/2")).ends_at, "2099-07-01T18:00:00.000Z");
});

test("a bidder whom staff revoke is signed out, and can be signed in again", () =>
  revokeASignIn({ cluster, browser }));

test("pages stay signed in after their provider's token has expired", () =>
  outlastAProvidersToken({ cluster, browser }, issueToken));

test("amounts typed for a new sale follow the ledger's decimal places", async () => {
  const page = await browser.device();
  await page.goto(`${gateways[0]}/staff#token=${staff.token}`);
  await page.getByLabel(/^Id/).fill("dinars");
  await page.getByLabel("Title").fill("Dinars");
  await page.getByLabel("Currency").fill("IQD");
  await page.getByLabel("Spending limit").fill("5000");
  await press(page, "Create sale");
  await sees(page, "h3", "Catalogue");
  assert.equal((await staff.get("/v1/sales/dinars")).default_limit, 5_000_000);
});

test("a page whose gateway dies carries on through another", async () => {
  const lot = await timedSale("moved");
  await lot.start();
  const page = await lot.open(await browser.device(), "a", 1);
  await cluster.kill("gateway-2");
  await tap(page, "Bid £100");
  await sees(page, ".answer", "Your bid of £100 is saved");
  await lot.bidUpTo("b", 300);
  await sees(page, ".price", "£110");
  await sees(page, ".standing", "You have been outbid");
  await page.locator(".banner:empty").waitFor({ state: "attached" });
  await cluster.start("gateway-2");
});

test("bidders and staff find their way in a sale too large to read whole", () =>
  searchLargeSale({ cluster, browser }));

test("the Closed tab lists lots that closed out of sight", () =>
  listLotsClosedOutOfSight({ cluster, browser }));

test("the bidder's page and the load tool's send the same, on the same occasions", () =>
  sendWhatTheLoadToolSends({ cluster, browser }));

// The last of these leaves a gateway without its leases for a while.
for (const [name, run] of Object.entries(STREAMS)) test(name, () => run({ cluster, browser }));
