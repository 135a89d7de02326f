import { readFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { sees, startBrowser } from "../e2e/browser.js";
import { startCluster } from "../e2e/cluster.js";
import { caller, forAll } from "./wire.js";

const SCREENFUL = 48;
const ARRIVALS = 2000;
/** A gateway paces the reads of one page that follow each other more closely, as it does a crowd's. */
const REST_MS = 25;
const TICK_MS = 10;
const WORDS = [
  ["A George III", "A Victorian", "A Regency", "A child’s", "A Sèvres", "An Irish", "A Louis XV"],
  ["mahogany", "oak", "silver", "porcelain", "gilt bronze"],
  ["longcase clock", "chest of drawers", "vase", "armchair", "tea caddy", "mirror"],
];

/** @type {(figures: number[], share: number) => string} */
const at = (figures, share) =>
  figures.sort((a, b) => a - b)[Math.floor(share * figures.length)].toFixed(1);

/** @param {() => Promise<unknown>} work */
async function timed(work) {
  const start = performance.now();
  await work();
  return performance.now() - start;
}

/**
 * A sale whose last lot is a narwhal's tusk, and whose last but one has closed.
 * @param {string} api
 * @param {number} size
 */
async function stock(api, size) {
  const increments = [{ from: 0, step: 100 }];
  await staff.send("PUT", api, {
    title: "Sale",
    currency: "GBP",
    registration: "open",
    increments,
  });
  const lots = Array.from({ length: size }, (_, i) => ({
    lot: `${i + 1}`,
    title: `${WORDS.map((words) => words[i % words.length]).join(" ")}, circa ${1751 + (i % 150)}`,
    description: "The moulded top above graduated drawers, on bracket feet. ".repeat(5),
    opening: 100,
    ends_at: new Date(Date.now() + 86_400_000 + i * 1000),
  }));
  lots[size - 1].title = "A narwhal tusk";
  while (lots.length) await cluster.staff.write("POST", `${api}/lots`, lots.splice(0, 2000));
  await staff.send("POST", `${api}/lots/${size - 1}/withdraw`, {});
}

/**
 * Reads a screenful of matches.
 * @param {string} api
 * @param {Record<string, string>} filter
 */
async function search(api, filter) {
  let [found, requests] = [0, 0];
  for (let after = ""; after !== null && found < SCREENFUL; requests++) {
    const query = new URLSearchParams({ ...filter, limit: `${SCREENFUL - found}`, after });
    const page = await reader.get(`${api}/lots?${query}`);
    [found, after] = [found + page.lots.length, page.next];
  }
  return `${found} in ${requests}`;
}

/**
 * @param {string} api
 * @param {number} size
 */
async function timeSearches(api, size) {
  console.log(`first search: ${at([await timed(() => search(api, { search: "narwhal" }))], 0)}`);
  const words = ["narwhal", `${size}`, "mahogany", "mahogany clock", "mahogany oak"];
  for (const filter of [...words.map((search) => ({ search })), { closed: "true" }]) {
    const times = [];
    for (let i = 0; i < 21; i++, await sleep(REST_MS))
      times.push(await timed(() => search(api, filter)));
    console.log(`${new URLSearchParams(filter)}: ${at(times, 0.5)}, ${await search(api, filter)}`);
  }
  const hasty = [];
  while (hasty.length < 21) hasty.push(await timed(() => search(api, { search: "narwhal" })));
  console.log(`search=narwhal with no rest: ${at(hasty, 0.5)}`);
}

/**
 * @param {string} api
 * @param {number} searchers who each search without a pause
 */
async function timeBids(api, searchers) {
  const bidders = [await staff.as("a"), await staff.as("b")];
  const end = performance.now() + 3000;
  let searches = 0;
  const searching = Array.from({ length: searchers }, async () => {
    for (; performance.now() < end; searches++) await search(api, { search: "narwhal" });
  });
  const times = [];
  for (let n = 1; performance.now() < end; n++, await sleep(5)) {
    const target = `${api}/lots/${searchers + 1}/bids`;
    times.push(await timed(() => bidders[n % 2].send("POST", target, { amount: n * 100 })));
  }
  await Promise.all(searching);
  const rate = Math.round(searches / 3);
  console.log(`bids beside ${rate} searches/s: p50 ${at(times, 0.5)}, p99 ${at(times, 0.99)}`);
}

/**
 * Returns what the page asked for as it loaded.
 * @param {string} sale
 */
async function timePage(sale) {
  const page = await browser.device({ steered: true });
  await page.setViewportSize({ width: 390, height: 720 });
  /** @type {URL[]} */
  const asked = [];
  page.on("request", (request) => asked.push(new URL(request.url())));
  await page.goto(`${cluster.gateways[0]}/sales/${sale}#token=${reader.token}`);
  await sees(page, ".lots li", "Lot 1:");
  const loading = asked.map(({ pathname, search }) => pathname + search);
  const times = [];
  for (let i = 0; i < 5; i++) {
    await page.getByLabel("Search lots").fill("mahogany");
    await sees(page, ".lots li", "mahogany");
    await page.getByLabel("Search lots").fill("narwhal");
    const shown = () => document.querySelector(".lots li")?.textContent?.includes("narwhal");
    times.push(await timed(() => page.waitForFunction(shown)));
  }
  console.log(`page, last key to result: ${at(times, 0.5)}`);
  await browser.reset();
  return loading;
}

/** @param {string[]} targets */
async function timeLoading(targets) {
  const { nodes } = JSON.parse(readFileSync(join(cluster.dir, "cluster.json"), "utf8"));
  const { pid } = nodes.find((/** @type {any} */ node) => node.name === "gateway-1");
  const cpu = () => {
    const fields = readFileSync(`/proc/${pid}/stat`, "utf8").split(" ");
    return (Number(fields[13]) + Number(fields[14])) * TICK_MS;
  };
  const headers = { authorization: `Bearer ${reader.token}` };
  const load = async () => {
    let bytes = 0;
    for (const target of targets) {
      const response = await fetch(cluster.gateways[0] + target, { headers });
      await response.arrayBuffer();
      bytes += Number(response.headers.get("content-length"));
    }
    return bytes;
  };
  const crowd = Array.from({ length: ARRIVALS });
  await forAll(crowd.slice(ARRIVALS / 2), load);
  const before = cpu();
  const [bytes] = await forAll(crowd, load);
  const each = ((cpu() - before) / ARRIVALS).toFixed(2);
  console.log(`loading: ${targets.length} requests, ${bytes} bytes, gateway's CPU ${each}`);
}

const browser = await startBrowser();
const cluster = await startCluster();
const staff = caller(cluster.gateways[0], `${cluster.staff.token}`);
const reader = await staff.as("reader");
try {
  for (const size of process.argv.slice(2).map(Number)) {
    console.log(`== ${size} lots. Times in ms; then lots found, in how many requests`);
    const api = `/v1/sales/of-${size}`;
    await stock(api, size);
    await timeSearches(api, size);
    for (const searchers of [0, 4]) await timeBids(api, searchers);
    await timeLoading(await timePage(`of-${size}`));
  }
} finally {
  cluster.stop();
  await browser.stop();
}
