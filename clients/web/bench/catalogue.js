import assert from "node:assert/strict";
import { csv } from "./files.js";
import { TERMS, upTo } from "./plan.js";

/** @import { Rig } from "./main.js" */

const PAGES = 100;

/**
 * Filters and sorts a catalogue with four attributes a lot, one of which is different for each.
 * @param {Rig} rig
 */
export async function timeCatalogue({ staff, plan, watch }) {
  const sale = "/v1/sales/coins";
  await staff.send("PUT", sale, { ...TERMS, kind: "live" });
  const coins = upTo(plan.lots.length).map((n) => ({
    n,
    opening: 100 + ((n * 7919) % 899),
    mint: `Mint ${n % 20}`,
  }));
  const rows = coins.map(({ n, opening, mint }) => [
    n,
    `Silver penny of type ${n}`,
    opening,
    mint,
    `Moneyer ${n % 400}`,
    `Reign ${n % 31}`,
    `${n} mm`,
    `S-${n}`,
  ]);
  const headings = [
    "Lot",
    "Title",
    "Opening",
    "Origin",
    "Creator",
    "Category",
    "Dimensions",
    "SKU",
  ];
  await watch.time("Import lots with attributes", () =>
    staff.send("POST", `${sale}/catalogue`, csv([headings, ...rows])),
  );
  const attributes = () => staff.all(`${sale}/attributes`, "attributes");
  await watch.time("List the attributes, building the index", attributes);
  const listed = await watch.time("List them again", attributes);
  assert.equal(listed.find(({ name }) => name === "Origin").values.length, 20);

  /** @type {number[]} */
  const times = [];
  for (const turn of upTo(PAGES)) {
    const mint = turn % 2 ? `Mint ${turn % 20}` : "";
    const query = new URLSearchParams({ sort: "-estimate", search: "silver", limit: "100" });
    if (mint) query.set("attribute", `Origin:${mint}`);
    const start = performance.now();
    const { lots } = await staff.get(`${sale}/lots?${query}`);
    times.push(performance.now() - start);
    const wanted = coins.filter((coin) => !mint || coin.mint === mint);
    wanted.sort((a, b) => b.opening - a.opening);
    assert.deepEqual(
      lots.map((/** @type {{lot: string}} */ { lot }) => Number(lot)),
      wanted.slice(0, 100).map(({ n }) => n),
    );
  }
  times.sort((a, b) => a - b);
  watch.note("A searched, filtered and sorted page of 100, median", times[PAGES / 2]);
  watch.note("The slowest of 100 such pages", times[PAGES - 1]);
}
