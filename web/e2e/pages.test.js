import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Http } from "../src/client/http.js";
import { bidUpTo, fits, holdUp, press, sees, startBrowser, tap } from "./browser.js";
import { startCluster } from "./cluster.js";
import { runEvening } from "./evening.js";
import { importThroughFaults, importWorkbook } from "./imports.js";
import { listLotsClosedOutOfSight, searchLargeSale } from "./searches.js";

/** @import { Page } from "playwright-core" */
/** @typedef {{cluster: typeof cluster, browser: typeof browser}} World */

const browser = await startBrowser();
const cluster = await startCluster();
const { staff, gateways } = cluster;
afterEach(() => browser.reset());
after(async () => {
  cluster.stop();
  await browser.stop();
});

const HOUR = 3_600_000;

/**
 * A timed sale whose one lot opens at £100. It is paused until `start`, so that loading pages
 * takes none of its time.
 * @param {string} sale
 */
async function timedSale(sale, millis = HOUR, soft_close_ms = 0) {
  const target = `/v1/sales/${sale}/lots/1`;
  const terms = { title: sale, currency: "GBP", registration: "open", time_zone: "Europe/London" };
  await staff.write("PUT", `/v1/sales/${sale}`, { ...terms, soft_close_ms });
  const ends_at = new Date(Date.now() + millis);
  await staff.write("PUT", target, { title: "Clock", opening: 10_000, ends_at });
  await staff.write("POST", `/v1/sales/${sale}/pause`);
  return {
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
      const http = new Http(gateways, await cluster.token(bidder));
      return http.write("POST", `${target}/bids`, { amount: pounds * 100, kind: "max" });
    },
  };
}

test("two guests on different gateways bid against each other in the demo", async () => {
  const [one, two] = [await browser.device(), await browser.device()];
  await one.goto(gateways[0]);
  await two.goto(gateways[1]);
  await tap(one, "Bid £800");
  await sees(one, ".standing", "You are leading");
  await tap(two, await one.locator(".tap").innerText());
  await sees(two, ".standing", "You are leading");
  await sees(one, ".standing", "You have been outbid");
  await sees(one, ".price", await two.locator(".price").innerText());
  await fits(two, "bidder");
  await two.emulateMedia({ colorScheme: "dark" });
  await fits(two, "bidder-dark");
});

test("a house runs an evening, from catalogue to invoices", () => runEvening({ cluster, browser }));

test("a workbook gives the same lots in the browser and by command", () =>
  importWorkbook({ cluster, browser }));

test("a long import is all or none when its gateway or owner dies, and shows its progress", () =>
  importThroughFaults({ cluster, browser }));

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
  // The page's stopwatch moves only when this test moves it.
  await page.addInitScript(() => void (performance.now = () => 10_000));
  /** @param {number} millis */
  const setStopwatch = (millis) =>
    page.evaluate((now) => void (performance.now = () => now), 10_000 + millis);
  /** @type {Set<number>} */
  const sent = new Set();
  page.on("request", (request) => {
    if (request.method() === "POST" && request.url().endsWith("/bids"))
      sent.add(request.postDataJSON().amount);
  });
  /** @param {string} amount */
  const isAskedToConfirm = async (amount) => {
    await press(page, `Bid ${amount}`);
    assert.equal(await page.getByRole("button", { name: `Confirm ${amount}` }).count(), 1);
    await press(page, "Cancel");
  };

  await lot.open(page, "a");
  await sees(page, ".tap", "Bid £100");
  await setStopwatch(399);
  await isAskedToConfirm("£100");

  await setStopwatch(1000);
  await lot.bidUpTo("b", 100);
  await sees(page, ".tap", "Bid £110");
  await setStopwatch(1399);
  await isAskedToConfirm("£110");
  assert.deepEqual([...sent], []);

  await setStopwatch(1400);
  await press(page, "Bid £110");
  assert.equal(await page.getByRole("dialog").count(), 0);
  await sees(page, ".standing", "You are leading");
  assert.deepEqual([...sent], [11_000]);
});

test("old states and a late receipt never take the screen back", async () => {
  const lot = await timedSale("disorder");
  const page = await browser.device();
  /** @type {string[]} */
  const states = [];
  /** @type {(message: string) => void} */
  let deliver = () => {};
  await page.routeWebSocket(/stream/, (socket) => {
    deliver = (message) => socket.send(message);
    socket.connectToServer().onMessage((message) => {
      if (JSON.parse(`${message}`).type === "lot") states.push(`${message}`);
      socket.send(message);
    });
  });
  await lot.start();
  await lot.open(page, "a");
  const receipt = await holdUp(page, "bids", "answer");
  await bidUpTo(page, "200");
  await sees(page, ".figures", "1 bid");
  await lot.bidUpTo("b", 300);
  await sees(page, ".price", "£220");
  await sees(page, ".standing", "outbid");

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
  states.toReversed().concat(states).forEach(deliver);
  receipt.release();
  await sees(page, ".answer", "Your maximum of £200 is saved");
  assert.deepEqual(await shown.evaluate((seen) => [...seen]), ["£220 You have been outbid."]);
});

test("a losing bid is saved and outbid, and nobody has won before the close", async () => {
  const lot = await timedSale("last-seconds", 20_000);
  const a = await lot.open(await browser.device(), "a");
  const b = await lot.open(await browser.device(), "b", 1);
  const end = await lot.start();
  await bidUpTo(a, "450");
  await sees(a, ".standing", "You are leading");
  await bidUpTo(b, "200");
  await sees(b, ".answer", "Your maximum of £200 is saved");
  await sees(b, ".standing", "You have been outbid");
  await sees(a, ".price", "£220");
  await sees(a, ".standing", "You are leading");
  await sees(a, ".standing", "You won this lot for £220");
  assert.ok(Date.now() >= end);
  await sees(b, ".standing", "This lot went to another bidder");
});

test("an extended lot is open after its old end, through another gateway", async () => {
  const lot = await timedSale("extended", 10_000, 600_000);
  const page = await lot.open(await browser.device(), "a");
  const oldEnd = await lot.start();
  await tap(page, "Bid £100");
  await sees(page, ".answer", "is saved");
  await sleep(oldEnd + 1000 - Date.now());
  await lot.open(page, "a", 1);
  await sees(page, ".panel .clock", /^[89]:\d\d$/);
  await sees(page, ".lots li .badge", /^[89]:\d\d$/);
  await sees(page, ".standing", "You are leading");
});

test("slow and fast devices show one countdown, and a late refusal gives both times", async () => {
  const lot = await timedSale("skewed", 20_000);
  const pages = [await browser.device(), await browser.device()];
  for (const [i, page] of pages.entries()) {
    await page.clock.setSystemTime(Date.now() + (i ? 10_000 : -10_000));
    await lot.open(page, `b${i}`, i);
  }
  const end = await lot.start();
  const late = await holdUp(pages[0], "bids", "request");
  await tap(pages[0], "Bid £100");
  for (const page of pages) {
    await sees(page, ".clock", /^0:/);
    const shown = Number((await page.locator(".clock").innerText()).slice(2));
    const left = (end - Date.now()) / 1000;
    assert.ok(Math.abs(shown - left) < 5, `${shown} s shown with ${left} s left`);
  }
  await sees(pages[0], ".clock", "Passed");
  late.release();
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
  await page.getByRole("link", { name: "Import" }).click();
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
  cluster.kill("gateway-2");
  await tap(page, "Bid £100");
  await sees(page, ".answer", "Your bid of £100 is saved");
  await lot.bidUpTo("b", 300);
  await sees(page, ".price", "£110");
  await sees(page, ".standing", "You have been outbid");
  await page.locator(".banner:empty").waitFor({ state: "attached" });
  cluster.start("gateway-2");
});

test("bidders and staff find their way in a sale too large to read whole", () =>
  searchLargeSale({ cluster, browser }));

test("the Closed tab lists lots that closed out of sight", () =>
  listLotsClosedOutOfSight({ cluster, browser }));
