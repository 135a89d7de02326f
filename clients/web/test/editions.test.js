import assert from "node:assert/strict";
import { test } from "node:test";
import { Board } from "../src/client/board.js";
import { Http, Problem } from "../src/client/http.js";
import { Catalogue } from "../src/common/catalogue.js";
import { Editions } from "../src/common/editions.js";

const settled = () => new Promise(setImmediate);

/**
 * A page in a crowd, which has read edition 5 and lots 1 and 2. Each answer is numbered.
 * @param {import("node:test").TestContext} t
 */
async function page(t) {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(Math, "random", () => 0.5);
  const http = new Http([]);
  /** @type {string[]} */
  const read = [];
  t.mock.method(http, "get", async (/** @type {string} */ target) => {
    const lot = target.split("/")[5];
    return { lot, version: 1, description: `reading ${read.push(lot)}` };
  });
  const catalogue = new Catalogue(http, "s", new Board());
  await catalogue.load(["1", "2"]);
  /** @type {any} */
  const sale = { edition: 5, tax_bps: 0, default_limit: 100 };
  /** @type {(edition: any) => void} */
  let tell = () => {};
  const editions = new Editions({ watchSale: (hear) => (tell = hear) }, sale, catalogue, {
    inCrowd: true,
  });
  /** @type {(string[] | null)[]} */
  const caughtUp = [];
  editions.catchUp = async (lots) => caughtUp.push(lots);
  return {
    sale,
    catalogue,
    editions,
    read,
    caughtUp,
    /** @type {(edition: number, revised: string[]) => void} */
    publish: (edition, revised) =>
      tell({ edition, revised, tax_bps: 2000, read_within_ms: 60_000 }),
    /** Lets time pass, and then draws both lots. @param {number} millis */
    async pass(millis) {
      t.mock.timers.tick(millis);
      await settled();
      for (const lot of ["1", "2", "1", "2"]) catalogue.entry(lot);
      await settled();
    },
  };
}

test("new terms apply at once, and only the revised lots are read, once, after a random wait", async (t) => {
  const { sale, catalogue, read, caughtUp, publish, pass } = await page(t);
  publish(5, ["1"]);
  publish(7, ["1", "", "2"]);
  assert.deepEqual([sale.tax_bps, sale.default_limit], [2000, undefined]);
  assert.deepEqual([catalogue.isCurrent("1"), catalogue.isCurrent("2")], [true, false]);
  await pass(29_999);
  publish(8, ["1", "", "2", "2"]);
  assert.deepEqual([read, caughtUp], [["1", "2"], []]);
  await pass(1);
  assert.deepEqual([read, caughtUp], [["1", "2", "2"], [["2", "2"]]]);
  assert.equal(catalogue.entry("2")?.description, "reading 3");
});

test("after more changes than are named, or a restore, any lot may have changed", async (t) => {
  const { read, caughtUp, publish, pass } = await page(t);
  for (const edition of [8, 6]) {
    publish(edition, ["2", "2"]);
    await pass(30_000);
  }
  assert.deepEqual([read.length, caughtUp], [6, [null, null]]);
});

test("an entry that was on its way when its lot was revised is not current", async (t) => {
  const { catalogue, publish } = await page(t);
  const reading = catalogue.read("3");
  publish(6, ["3"]);
  await reading;
  assert.equal(catalogue.isCurrent("3"), false);
});

test("catching up is tried again after an outage", async (t) => {
  const { editions, caughtUp, publish, pass } = await page(t);
  t.mock.method(console, "warn", () => {});
  const outage = new Problem({ status: 503, code: "no_quorum", detail: "" });
  t.mock.method(editions, "catchUp", () => Promise.reject(outage), { times: 1 });
  publish(6, ["2"]);
  await pass(30_000);
  assert.equal(editions.behind, true);
  await pass(10_000);
  assert.deepEqual([editions.behind, caughtUp], [false, [["2"]]]);
});
