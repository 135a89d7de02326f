import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { pipeline } from "node:stream";
import { bidUpTo, sees } from "./browser.js";
import { liveSale } from "./live-sale.js";
import { until } from "./timing.js";

/** @import { AddressInfo, Socket } from "node:net" */
/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

/**
 * Records what a page sends on its streams.
 * @param {Page} page
 */
function record(page) {
  /** @type {any[]} */
  const sent = [];
  page.on("websocket", (socket) =>
    socket.on("framesent", ({ payload }) =>
      sent.push({ ...JSON.parse(`${payload}`), to: new URL(socket.url()).host }),
    ),
  );
  return sent;
}

/** @type {(page: Page, hidden: boolean) => Promise<unknown>} */
const setHidden = (page, hidden) =>
  page.evaluate((value) => {
    Object.defineProperty(document, "hidden", { value, configurable: true });
    document.dispatchEvent(new Event("visibilitychange"));
  }, hidden);

/** @param {World} world */
async function followWhileHidden(world) {
  const sale = await liveSale(world, "out-of-sight");
  await sale.rostrum(1, "open");
  const page = await world.browser.device();
  const sent = record(page);
  await sale.open("a", page);
  await bidUpTo(page, "200");
  await sees(page, ".standing", "You are leading");
  await setHidden(page, true);
  const join = await until(() => sent.find(({ follow }) => follow));
  assert.deepEqual([join.follow, join.lots], [["1"], undefined]);
  await sale.bidUpTo("b", 1, 300);
  await sees(page, ".standing", "You have been outbid");
  await sale.bidUpTo("c", 1, 500);
  await setHidden(page, false);
  await sees(page, ".price", "£320");
}

/** @param {World} world */
async function goWhereSteered(world) {
  const sale = await liveSale(world, "steered");
  await sale.rostrum(1, "open");
  const { staff, gateways } = world.cluster;
  const listed = await until(async () => {
    const answer = await staff.get("/v1/gateways?sale=steered");
    return answer.weights?.length === gateways.length && answer;
  });
  const page = await world.browser.device({ steered: true });
  const other = listed.gateways.find((/** @type {string} */ url) => !sale.home.startsWith(url));
  // Each gateway gets a draw, and the lowest for its weight wins.
  const [first, factor] = listed.gateways.indexOf(other) === 0 ? [1e-14, 8] : [0.5, 1 / 8];
  await page.addInitScript(
    ([draw, factor]) => void (Math.random = () => (draw = Math.min(0.5, draw * factor))),
    [first, factor],
  );
  const sent = record(page);
  await sale.open("a", page);
  await until(() => sent.some(({ type }) => type === "read"));
  assert.equal(sent[0].to, new URL(other).host);
}

/** @param {World} world */
async function passAFrozenGateway(world) {
  const sale = await liveSale(world, "frozen");
  await sale.rostrum(1, "open");
  const page = await world.browser.device();
  const sent = record(page);
  await sale.open("a", page);
  await until(() => sent.some(({ type }) => type === "read"));
  world.cluster.freeze("gateway-1");
  try {
    await bidUpTo(page, "200");
    await sees(page, ".answer", "is saved");
    await sees(page, ".standing", "You are leading");
  } finally {
    world.cluster.thaw("gateway-1");
  }
}

/** @param {World} world */
async function restOnOneConnection(world) {
  const sale = await liveSale(world, "at-rest");
  await sale.rostrum(1, "open");
  const { port } = new URL(sale.home);
  /** @type {Set<Socket>} */
  const open = new Set();
  const proxy = createServer((client) => {
    open.add(client.on("close", () => open.delete(client)));
    pipeline(client, connect(Number(port), "127.0.0.1"), client, () => client.destroy());
  });
  await once(proxy.listen(0, "127.0.0.1").unref(), "listening");
  const page = await world.browser.device();
  /** @type {string[]} */
  const scripts = [];
  page.on("request", (request) => /\.(js|css)$/.test(request.url()) && scripts.push(request.url()));
  const through = `${/** @type {AddressInfo} */ (proxy.address()).port}`;
  await page.goto(`${sale.home.replace(port, through)}#token=${await world.cluster.token("a")}`);
  await sees(page, ".tap", "Bid");
  await until(() => open.size === 1);
  await sale.bidUpTo("b", 1, 300);
  await sees(page, ".tap", "Bid £110");
  assert.deepEqual(scripts, []);
  proxy.close();
}

/** @type {Record<string, (world: World) => Promise<void>>} */
export const STREAMS = {
  "a hidden tab watches nothing, hears that it is outbid, and catches up when shown":
    followWhileHidden,
  "a page loads as one file, and rests on one connection": restOnOneConnection,
  "a page opens its stream at the gateway that it is steered to": goWhereSteered,
  "a bid whose gateway has frozen is saved through another": passAFrozenGateway,
};
