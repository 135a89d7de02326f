import assert from "node:assert/strict";
import { until } from "./timing.js";
import { BID_MS, realPage, simulatedPage } from "./visitors.js";
import { Wiretap } from "./wiretap.js";

/** @import { IncomingMessage } from "node:http" */
/** @import { World } from "./pages.test.js" */
/** @import { Visitor } from "./visitors.js" */

/**
 * @typedef {object} Stage
 * @property {Visitor} page
 * @property {Wiretap} tap
 * @property {string} sale
 * @property {(pounds: number) => Promise<unknown>} rivalBids
 * @property {() => Promise<unknown>} closeLot
 */

const LOTS = 60;
const WATCHED = 48;
/** The load tool's pages are loaded before its run, so it leaves these requests out. */
const FILES = /^\/(?!v1\/)/;
const LOADING = /^\/v1\/(tokens|gateways|me|sales\/[^/]+(\/lots\?.*)?)$/;
/** These vary with the browser's version, so only their size is compared. */
const BROWSERS_OWN =
  /^(sec-.*|user-agent|accept-.*|host|connection|upgrade|pragma|cache-control|content-length|priority)$/;

/** @type {(gateway: string) => (...lines: string[]) => string[]} */
const to =
  (gateway) =>
  (...lines) =>
    lines.map((line) => `${gateway} ${line}`);
const [A, B] = [to("A"), to("B")];

const DIAL = "GET /v1/stream?one_house&clocks&touch | origin: A";
const OUTAGE = { type: "out_of_touch", lot: "1" };
const PING = '{"type":"ping","id":ID}';
/** @param {string} [fields] */
const joinSale = (fields) => `{"type":"join","sale":"S"${fields ? `,${fields}` : ""}}`;
/** @type {(first: string, version: number) => string} */
const watches = (first, version) => {
  const quiet = Array.from({ length: WATCHED - 1 }, (_, i) => `${i + 2}`);
  const [lots, versions] = [
    [first, ...quiet],
    [version, ...quiet.map(() => 1)],
  ];
  return JSON.stringify({ lots, versions, editions: true }).slice(1, -1);
};
/** @param {number} version of the first lot */
const join = (version) => joinSale(`${watches("1", version)},"token":"TOKEN","id":ID`);

const MINE = ["/v1/sales/S/my/bids?limit=1000&after=", "/v1/sales/S/my/registration"];
const [BIDS, REGISTRATION] = MINE.map((path) => `{"type":"read","id":ID,"path":"${path}"}`);
/** @type {(amount: number, total: number) => string} */
const bid = (amount, total) =>
  `{"type":"bid","sale":"S","lot":"1","key":"KEY","amount":${amount},"kind":"max","edition":EDITION,"max_total":${total}}`;

/**
 * Each step is an occasion, and everything that a page then sends. Gateway A served the page.
 * When the pages change, change this script and `gavel.load.page` with them.
 * @param {Stage} stage
 * @returns {[string, () => unknown, string[]][]}
 */
function script({ page, tap, sale, rivalBids, closeLot }) {
  /** @param {number} millis */
  const wait = (millis) => page.wait(millis).then(() => (tap.now += millis));
  /** @param {number} pounds */
  const bids = (pounds) => {
    tap.now += BID_MS;
    return page.bid(pounds);
  };
  /** @param {number} lateBy */
  const beat = (lateBy = 0) => tap.beat(tap.now - lateBy);
  return [
    ["it is loaded", () => {}, A(DIAL)],
    ["its stream opens", () => (tap.stalled = []), A(join(1), BIDS)],
    ["2 s pass", () => wait(2000), []],
    ["it hears a beat", () => beat(), []],

    ["its stream lags", () => tap.hold(), []],
    ["it bids", () => bids(200), A(bid(20_000, 25_880), REGISTRATION)],
    ["it hears the lot's state", () => tap.release(), []],
    ["it leads, and read its bids 2.9 s ago", () => wait(500), []],
    ["it read them 3 s ago", () => wait(100), A(BIDS)],
    ["it is outbid", () => rivalBids(500), A(BIDS, BIDS)],
    ["its stream lags again", () => tap.hold(), []],
    ["it bids again, too low to lead", () => bids(300), A(bid(30_000, 38_820))],
    ["it hears the price", () => tap.release(), []],
    ["its bid is too old for a ping to date it", () => wait(500), []],
    ["a beat is a little late", () => beat(250), []],
    ["a beat is later", () => beat(350), A(PING)],
    ["another is as late", () => beat(350), []],

    ["the gateways are slow to open streams", () => (tap.stalled = [0, 1]), []],
    ["its stream is cut", () => tap.cut(), []],
    ["it has backed off", () => wait(200), B(DIAL)],
    ["that dial may be in a queue", () => wait(1790), []],
    ["it has waited for 4 s", () => wait(2210), A(DIAL)],
    ["both dials wait, since one is at its own gateway", () => wait(12_000), []],
    ["one opens", () => (tap.stalled = [0]), B(join(4), BIDS)],

    ["its gateway falls silent", () => tap.hold(), []],
    ["2.4 s of silence", () => wait(2400), []],
    ["2.5 s of silence", () => wait(100), B(PING)],
    ["2.7 s of silence", () => wait(200), []],
    ["2.9 s of silence", () => wait(200), []],
    ["3 s of silence", () => wait(100), []],
    ["it has lately lost another stream, so it waits", () => wait(990), []],
    ["it has waited for 2 s more", () => wait(1010), A(DIAL)],
    ["the other gateway answers", () => (tap.stalled = []), A(join(4), BIDS)],

    ["a lot goes stale", () => tap.say({ type: "stale", sale, lot: "1" }), []],
    ["it notices", () => wait(100), []],
    ["the lot has been stale for 1.9 s", () => wait(1800), []],
    ["it hears a beat meanwhile", () => beat(), []],
    ["the other gateway is slow", () => (tap.stalled = [1]), []],
    ["the lot has been stale for over 4 s", () => wait(2200), B(DIAL)],
    ["that gateway has it", () => (tap.stalled = []), B(joinSale('"lots":["1"]'))],
    ["its own gateway still lacks it", () => beat(), []],
    ["its own has had a second more", () => wait(1100), B(joinSale(), join(4), BIDS)],

    ["the sale is out of touch", () => tap.say({ ...OUTAGE, sale, look: false }), []],
    ["it has not been told to look", () => wait(2200), []],
    ["it is told the same again", () => tap.say({ ...OUTAGE, sale, look: false }), []],
    ["it has still not been told", () => wait(2200), []],
    ["the sale is in touch", () => tap.say({ type: "in_touch", sale }), []],

    ["a minute passes", () => wait(60_000), B(PING, REGISTRATION)],
    ["the lot closes", closeLot, []],
    // Otherwise the answer to the join would race with the ping for the silence.
    ["it hears no more", () => tap.hold(), []],
    [
      "it closed 5 s ago",
      () => {
        tap.expectState("2");
        return wait(5000);
      },
      B(joinSale(watches("", 0)), PING),
    ],
    ["it hears which lot is current", () => tap.release(), []],
  ];
}

/**
 * Keeps the order of a stream's messages. Pings, reads and dials race with them, and are sorted.
 * @param {string[]} lines
 */
function inFixedOrder(lines) {
  const races = (/** @type {string} */ line) => line[2] !== "{" || /"(ping|read)"/.test(line);
  return [...lines.filter((line) => !races(line)), ...lines.filter(races).sort()];
}

/**
 * @param {IncomingMessage} request
 * @param {string} body
 */
function describe({ method, url, headers }, body) {
  const chosen = Object.entries(headers).filter(([name]) => !BROWSERS_OWN.test(name));
  const lines = chosen.map(([name, value]) => `${name}: ${value}`).sort();
  return [`${method} ${url}`, ...lines, body].filter(Boolean).join(" | ");
}

/**
 * A sale on the load tool's terms. Returns its edition.
 * @param {World["cluster"]["staff"]} staff
 * @param {string} sale
 */
async function createSale(staff, sale) {
  const charges = { premium: [{ from: 0, bps: 2450 }], tax_bps: 2000 };
  const terms = { title: sale, currency: "GBP", registration: "open", ...charges };
  await staff.write("PUT", `/v1/sales/${sale}`, terms);
  const lots = Array.from({ length: LOTS }, (_, i) => {
    const ends_at = new Date(Date.now() + (i + 1) * 86_400_000);
    return { lot: `${i + 1}`, title: "Clock", opening: 10_000, ends_at };
  });
  await staff.write("POST", `/v1/sales/${sale}/lots`, lots);
  return (await staff.get(`/v1/sales/${sale}`)).edition;
}

/**
 * Holds one page to the script. Returns the bytes of all the headers that it sent.
 * @param {World["cluster"]} cluster
 * @param {string} sale
 * @param {(tap: Wiretap) => Promise<Visitor>} open
 */
async function follow(cluster, sale, open) {
  const edition = await createSale(cluster.staff, sale);
  const rival = await cluster.bidder("rival");
  const lot = `/v1/sales/${sale}/lots/1`;
  /** @type {Stage["rivalBids"]} */
  const rivalBids = (pounds) =>
    rival.write("POST", `${lot}/bids`, { amount: pounds * 100, kind: "max" });
  const closeLot = () => {
    tap.expectState("1");
    return cluster.staff.write("POST", `${lot}/withdraw`, { reason: "A test" });
  };

  const tap = new Wiretap();
  await tap.start(cluster.gateways);
  /** @type {string[]} */
  const sent = [];
  let headerBytes = 0;
  tap.onmessage = (gateway, text) => {
    const line = text
      .replace(/eyJ[\w.-]+/, "TOKEN")
      .replace(sale, "S")
      .replace(tap.urls[0], "A")
      .replace(`"edition":${edition},`, '"edition":EDITION,')
      .replace(/"id":[\d.]+/, '"id":ID')
      .replace(/"key":"\w+"/, '"key":"KEY"');
    sent.push(...[A, B][gateway](line));
  };
  let loading = true;
  tap.onrequest = (gateway, request, body) => {
    if (FILES.test(`${request.url}`) || (loading && LOADING.test(`${request.url}`))) return;
    headerBytes += request.rawHeaders.join("").length;
    tap.onmessage(gateway, describe(request, body));
  };

  // A stream that opened before the catalogue was read would watch the current lot meanwhile.
  tap.stalled = [0];
  /** @type {Visitor | undefined} */
  let page;
  try {
    page = await open(tap);
    for (const [occasion, happen, expected] of script({ page, tap, sale, rivalBids, closeLot })) {
      await happen();
      // What is missing shows in the comparison.
      await until(() => sent.length >= expected.length && tap.idle).catch(() => {});
      await page.wait(0);
      assert.deepEqual(
        { occasion, sent: inFixedOrder(sent.splice(0)) },
        { occasion, sent: inFixedOrder(expected) },
      );
      loading = false;
    }
  } finally {
    await page?.leave();
    await tap.stop();
  }
  return headerBytes;
}

/** @param {World} world */
export async function sendWhatTheLoadToolSends({ cluster, browser }) {
  const [device, token] = [await browser.device(), await cluster.token("visitor")];
  const real = await follow(cluster, "browsed", (tap) =>
    realPage(device, tap, `${tap.urls[0]}/sales/browsed#token=${token}`),
  );
  const simulated = await follow(cluster, "load-stepped-hot", (tap) =>
    simulatedPage(tap, "stepped", `${cluster.staff.token}`),
  );
  const sizes = `${simulated} bytes of headers from the load tool, and ${real} from the browser`;
  assert.ok(Math.abs(simulated / real - 1) < 0.25, sizes);
}
