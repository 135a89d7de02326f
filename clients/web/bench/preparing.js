import assert from "node:assert/strict";
import { csv } from "./files.js";
import { NEVER, STEP, TERMS, upTo } from "./plan.js";

/** @import { Rig } from "./main.js" */

export const AUTUMN = "/v1/sales/autumn";
export const MOST_BIDS_IN_A_FILE = 2000;
const MOST_WATCHED = 500;
const MOST_IN_A_GROUP = 100;
const SOFT_CLOSE_MS = 30 * 60_000;

/**
 * Takes another sale from a draft to its first bids.
 * @param {Rig} rig
 */
export async function timePreparing(rig) {
  for (const part of [draft, takeCommissions, watchLots, extendTogether]) await part(rig);
}

/** @param {Rig} rig */
async function draft({ staff, plan, watch }) {
  const terms = { ...TERMS, soft_close_ms: SOFT_CLOSE_MS };
  await staff.send("PUT", AUTUMN, { ...terms, visibility: "draft" });
  await staff.send("POST", `${AUTUMN}/bidders/import`, csv(plan.bidderList()));
  const [header, ...rows] = plan.catalogue(NEVER);
  const first = csv([header, ...rows.map((row) => row.with(header.indexOf("Opening"), 50))]);
  const corrected = csv([header, ...rows]);
  /** @type {(name: string, file: Buffer, dry: boolean) => Promise<any>} */
  const send = (name, file, dry) =>
    watch.time(name, () => staff.send("POST", `${AUTUMN}/catalogue?dry_run=${dry}`, file));

  const { preview } = await send("Preview a draft's catalogue", first, true);
  assert.match(JSON.stringify(preview), /narwhal/);
  assert.equal((await send("Import it", first, false)).created, rows.length);
  const { changes } = await send("Preview a change to every lot", corrected, true);
  assert.deepEqual([changes[0].field, Number(changes[0].to)], ["opening", STEP]);
  assert.equal((await send("Import that change", corrected, false)).updated, rows.length);
  assert.equal((await send("Import it again", corrected, false)).unchanged, rows.length);

  await staff.send("PUT", `${AUTUMN}/lots/0`, { title: "Stray", opening: STEP, ends_at: NEVER });
  const renumber = () => staff.send("POST", `${AUTUMN}/lots/0/renumber`, { new_lot: "7A" });
  assert.equal((await watch.time("Renumber a lot", renumber)).lot, "7A");
  const remove = () => staff.send("DELETE", `${AUTUMN}/lots/7A`);
  assert.equal((await watch.time("Delete a lot", remove)).lots, rows.length);
  const publish = () => staff.send("PUT", AUTUMN, { ...terms, visibility: "public" });
  assert.equal((await watch.time("Publish the draft", publish)).visibility, "public");
}

/** @param {Rig} rig */
async function takeCommissions({ staff, plan, watch }) {
  const bid = { bidder: "dealer", amount: 9 * STEP, source: "commission" };
  const enter = () => staff.send("POST", `${AUTUMN}/lots/2/bids`, bid);
  assert.equal((await watch.time("Enter a commission bid", enter)).standing, "leading");
  await watch.time("Lower its maximum", () =>
    staff.send("POST", `${AUTUMN}/lots/2/maximum`, { amount: 5 * STEP }),
  );

  const lots = plan.lots.filter((lot) => lot % 25 === 0).slice(0, MOST_BIDS_IN_A_FILE);
  const bids = lots.map((lot, n) => [lot, plan.approved(n), (5 * STEP) / 100]);
  const file = csv([["Lot", "Bidder", "Amount"], ...bids]);
  for (const dry of [true, false]) {
    const name = `${dry ? "Check" : "Import"} a file of them, for one lot in 25`;
    const placed = await watch.time(name, () =>
      staff.send("POST", `${AUTUMN}/bids/import?dry_run=${dry}`, file),
    );
    assert.deepEqual([placed.accepted, placed.refused], [lots.length, []]);
  }
  const book = await watch.time("Read the whole book", () => staff.all(`${AUTUMN}/book`, "book"));
  assert.deepEqual(
    book.map(({ lot, maximum }) => [Number(lot), maximum]),
    [2, ...lots].map((lot) => [lot, 5 * STEP]),
  );
}

/** @param {Rig} rig */
async function watchLots({ staff, plan, watch }) {
  const dealer = await staff.as("dealer");
  const list = `${AUTUMN}/my/watchlist`;
  const lots = plan.lots.filter((lot) => lot % 100 === 0).slice(0, MOST_WATCHED);
  for (const lot of lots.slice(1)) await dealer.send("PUT", `${list}/${lot}`);
  await watch.time("Add a lot to a watch list", () => dealer.send("PUT", `${list}/${lots[0]}`));
  const watched = await watch.time("Read that list, of one lot in 100", () =>
    dealer.all(list, "lots"),
  );
  assert.deepEqual(new Set(watched.map(({ lot }) => Number(lot))), new Set(lots));
}

/** @param {Rig} rig */
async function extendTogether({ staff, watch }) {
  const ends_at = new Date(Date.now() + SOFT_CLOSE_MS / 2).toISOString();
  const plate = { title: "Plate", opening: STEP, ends_at, closing_group: "service" };
  const lots = upTo(MOST_IN_A_GROUP).map((n) => ({ ...plate, lot: `P${n}` }));
  await staff.send("POST", `${AUTUMN}/lots`, lots);
  const dealer = await staff.as("dealer");
  const receipt = await watch.time("A bid that extends 100 linked lots", () =>
    dealer.send("POST", `${AUTUMN}/lots/P1/bids`, { amount: STEP }),
  );
  assert.ok(receipt.ends_at > ends_at);
  assert.equal((await staff.get(`${AUTUMN}/lots/P${MOST_IN_A_GROUP}`)).ends_at, receipt.ends_at);
}
