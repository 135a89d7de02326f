import assert from "node:assert/strict";
import { sees, startBrowser } from "../e2e/browser.js";
import { csv } from "./files.js";
import { STEP, upTo } from "./plan.js";
import { besideTimed } from "./running.js";

/** @import { Rig } from "./main.js" */

const MOST_ORDERED = 2000;
const CALLS = 500;
const CLIENTS = 50;

/**
 * Uses each of the rostrum's aids at its largest, on the owner that the watched neighbour has.
 * @param {Rig} rig
 */
export async function timeRostrumAids(rig) {
  const { cluster, staff, plan, watch } = rig;
  const sale = await besideTimed(rig, "aids", { kind: "live" });
  const lots = plan.lots.map((n) => [n, `Item ${n}`, STEP / 100]);
  await staff.send("POST", `${sale}/catalogue`, csv([["Lot", "Title", "Opening"], ...lots]));
  await staff.send(
    "POST",
    `${sale}/bidders`,
    upTo(CLIENTS).map((paddle) => ({ bidder: `caller-${paddle}`, paddle })),
  );

  const order = plan.lots.toReversed().slice(0, MOST_ORDERED).map(String);
  const target = `${sale}/running-order`;
  await watch.time(`Import a running order of ${order.length} lots`, () =>
    staff.send(
      "POST",
      `${target}/import`,
      csv([["Lot"], ...order.toReversed().map((lot) => [lot])]),
    ),
  );
  await watch.time("Replace it", () => staff.send("PUT", target, { lots: order }));
  assert.deepEqual((await watch.time("Read it", () => staff.get(target))).lots, order);

  const rows = upTo(CALLS).map((n) => [
    order[(n - 1) % order.length],
    1 + ((n + Math.floor((n - 1) / order.length)) % CLIENTS),
  ]);
  await watch.time(`Import ${CALLS} calls`, () =>
    staff.send("POST", `${sale}/calls/import`, csv([["Lot", "Paddle"], ...rows])),
  );
  const lot = `${sale}/lots/${order[0]}`;
  await watch.time("Book one", () =>
    staff.send("POST", `${lot}/calls`, { paddle: 1, telephone: "020 7946 0000" }),
  );
  const sheet = await watch.time("List them", () => staff.all(`${sale}/calls`, "lots"));
  assert.equal(sheet.flatMap(({ calls }) => calls).length, CALLS + 1);

  const browser = await startBrowser();
  try {
    const [auctioneer, room] = [await browser.device(), await browser.device()];
    const home = cluster.gateways[0] + sale.replace("/v1", "");
    await room.goto(`${home}/room`);
    await watch.time("Open the auctioneer's screen, with its next lots", async () => {
      await auctioneer.goto(`${home}/auctioneer#token=${cluster.staff.token}`);
      await sees(auctioneer, ".queue", `Item ${order[1]}`);
    });
    let state = await staff.get(lot);
    /** @param {object} body */
    const act = async (body) =>
      (state = await staff.send("POST", `${lot}/rostrum`, { ...body, version: state.version }));
    await act({ action: "open" });
    await watch.time("A telephone bid, until both screens name its channel", async () => {
      await act({ action: "bid", amount: STEP, source: "telephone" });
      await Promise.all([
        sees(auctioneer, ".source", "Telephone"),
        sees(room, ".eyebrow", "Telephone"),
      ]);
    });
    await watch.time("Set a step", () => act({ action: "step", amount: 7 }));
    assert.equal(state.ask, STEP + 7);
    await watch.time("A message, until the room shows it", async () => {
      await staff.send("POST", `${sale}/message`, { text: "Back at 15:00" });
      await sees(room, ".message", "Back at 15:00");
    });
  } finally {
    await browser.stop();
  }
}
