// A page whose stream is at a broadcaster, beside a cluster of real processes.

import assert from "node:assert/strict";
import { sees, startBrowser, tap } from "./browser.js";
import { startBroadcaster, startCluster } from "./cluster.js";
import { test } from "./part.js";
import { until } from "./timing.js";

/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

/**
 * Notes what a page's streams hear from one address.
 * @param {Page} page
 * @param {string} host
 */
function listen(page, host) {
  const heard = { via: "stream", receipts: 0, answers: 0 };
  page.on("websocket", (socket) => {
    if (new URL(socket.url()).host !== host) return;
    socket.on("framereceived", ({ payload }) => {
      const { type, via, status } = typeof payload === "string" ? JSON.parse(payload) : payload;
      if (type === "bidding") heard.via = via;
      heard.receipts += type === "receipt" ? 1 : 0;
      heard.answers += type === "answer" && status === 200 ? 1 : 0;
    });
  });
  return heard;
}

/**
 * @param {World} world
 * @param {ReturnType<typeof startBroadcaster>} broadcaster
 */
async function bidThroughFaults({ cluster, browser }, { host, process }) {
  const { staff, gateways } = cluster;
  const lot = "/v1/sales/art/lots/1";
  const increments = [{ from: 0, step: 1000 }];
  const terms = { title: "Art", currency: "GBP", registration: "open", increments };
  await staff.write("PUT", "/v1/sales/art", terms);
  const ends_at = new Date(Date.now() + 3_600_000);
  await staff.write("PUT", lot, { title: "Jug", opening: 10_000, ends_at });
  const list = async () => {
    const answer = await staff.get("/v1/gateways?sale=art");
    return answer.broadcasters && answer;
  };
  const listed = await until(list);
  assert.deepEqual(listed.broadcasters, [`http://${host}`]);
  assert.ok(!JSON.stringify([listed.gateways, listed.peers]).includes(host), "an old client's");

  const rival = await cluster.bidder("rival");
  const page = await browser.device({ steered: true });
  const heard = listen(page, host);
  /** @param {number} pounds */
  const leadsAt = async (pounds) => {
    await tap(page, `Bid £${pounds}`);
    await sees(page, ".standing", "You are leading");
    await rival.write("POST", `${lot}/bids`, { amount: (pounds + 10) * 100 });
    await sees(page, ".standing", "outbid");
  };
  await page.goto(`${gateways[0]}/sales/art#token=${await cluster.token("ann")}`);
  await until(() => heard.answers > 0 && heard.via === "stream");
  await cluster.kill("gateway-1");
  await leadsAt(100);
  await until(() => heard.receipts > 0);

  // The copy goes through the gateway that is left, and the page then moves its stream there.
  process.kill("SIGSTOP");
  await leadsAt(120);
  process.kill("SIGCONT");
  await sees(page, ".tap", "Bid £140");
  assert.equal((await staff.get(lot)).bids, 4, "the bid that it read on waking is a copy");

  // It has lost its lease, so for a while it shows prices but invites no bids.
  await cluster.start("gateway-1");
  await until(list);
  heard.answers = 0;
  await page.reload();
  await until(() => heard.answers > 0);
  await leadsAt(140);

  process.kill("SIGKILL");
  await leadsAt(160);
  assert.equal((await staff.get(lot)).bids, 8);
}

test("a page bids at a broadcaster, and through gateways while that is frozen or dead", async () => {
  const [browser, cluster] = [await startBrowser(), await startCluster()];
  const broadcaster = startBroadcaster(cluster);
  try {
    await bidThroughFaults({ cluster, browser }, broadcaster);
    await browser.reset();
  } finally {
    broadcaster.process.kill("SIGKILL");
    cluster.stop();
    await browser.stop();
  }
});
