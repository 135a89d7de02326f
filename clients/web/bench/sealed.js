import assert from "node:assert/strict";
import { csv } from "./files.js";
import { STEP, upTo } from "./plan.js";
import { besideTimed } from "./running.js";
import { forAll } from "./wire.js";

/** @import { Rig } from "./main.js" */

const BIDDERS = 10_000;
const ROWS_A_FILE = 2000;
const ROYALTY = { code: "royalty", title: "Resale royalty", tiers: [{ from: 0, bps: 400 }] };

/**
 * Fills one lot's sealed book, opens it and sells it with a royalty, on the owner that the watched neighbour has.
 * @param {Rig} rig
 */
export async function timeSealedBook(rig) {
  const { staff, watch } = rig;
  const sale = await besideTimed(rig, "sealed", {
    kind: "live",
    book: "sealed",
    charges: [ROYALTY],
  });
  const lot = `${sale}/lots/1`;
  await staff.send("PUT", lot, { title: "Portrait", opening: STEP, charges: [ROYALTY.code] });
  const clients = upTo(BIDDERS).map((n) => ({ bidder: `absentee-${n}`, amount: n * STEP }));
  await staff.send(
    "POST",
    `${sale}/bidders`,
    clients.map(({ bidder }) => ({ bidder })),
  );
  const [byHand, inFile] = [clients.slice(ROWS_A_FILE), clients.slice(0, ROWS_A_FILE)];
  const rows = inFile.map(({ bidder, amount }) => [1, bidder, amount / 100]);
  const placed = await watch.time("Import 2,000 sealed bids", () =>
    staff.send("POST", `${sale}/bids/import`, csv([["Lot", "Bidder", "Maximum"], ...rows])),
  );
  assert.equal(placed.accepted, inFile.length);
  await watch.time("Enter 8,000 more on that lot, 64 at a time", () =>
    forAll(byHand, (bid) => staff.send("POST", `${lot}/bids`, { ...bid, source: "commission" })),
  );
  const listed = await watch.time("List them", () => staff.all(`${lot}/sealed-bids`, "bids"));
  assert.deepEqual(
    listed.map(({ bidder }) => bidder),
    clients.map(({ bidder }) => bidder).reverse(),
  );
  await watch.time("Cancel the highest", () =>
    staff.send("POST", `${lot}/sealed-bids/cancel`, clients[BIDDERS - 1]),
  );
  const { version, price } = await staff.get(lot);
  assert.deepEqual([version, price], [1, null]);
  const opened = await watch.time("Open the lot", () =>
    staff.send("POST", `${lot}/rostrum`, { action: "open", version }),
  );
  const { bidder, amount } = clients[BIDDERS - 2];
  assert.deepEqual(
    [opened.leader, opened.price, opened.carried.bids],
    [bidder, amount, BIDDERS - 1],
  );

  let state = opened;
  await watch.time("Hammer and confirm it, with a royalty", async () => {
    for (const action of ["hammer", "confirm"])
      state = await staff.send("POST", `${lot}/rostrum`, { action, version: state.version });
  });
  const statement = await watch.time("Its buyer's statement", () =>
    staff.get(`${sale}/invoices/${bidder}`),
  );
  assert.deepEqual(statement.lines[0].lines, state.settlement.lines);
  assert.equal(statement.totals.total, (amount * 134) / 100);
}
