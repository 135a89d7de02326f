import assert from "node:assert/strict";
import { test } from "node:test";
import { RunningOrder } from "../src/clerk/running-order.js";

/**
 * @param {number | string[]} size or the lots themselves
 * @param {string[]} upcoming all other lots are sold
 */
async function opened(size, upcoming) {
  const lots = Array.isArray(size) ? size : Array.from({ length: size }, (_, n) => `${n + 1}`);
  /** @type {any} */
  const catalogue = {
    forgetOrder() {},
    find: async (/** @type {unknown} */ _, most = 0) => lots.slice(0, most),
  };
  /** @type {any} */
  const board = {
    state: (lot = "") => ({
      lot,
      reoffer_of: /^(.*)-R$/.exec(lot)?.[1],
      status: upcoming.includes(lot) ? "upcoming" : "sold",
    }),
  };
  const order = new RunningOrder(catalogue, board);
  await order.readStart();
  /** @param {string} current */
  const after = (current) => {
    board.current = current;
    return order.upcoming(3).map(({ lot }) => lot);
  };
  return { order, after };
}

test("a short sale is whole at once, and comes round to the lots that were skipped", async () => {
  const { order, after } = await opened(999, ["2", "3", "998", "999"]);
  assert.ok(order.whole);
  assert.deepEqual(after("500"), ["998", "999", "2"]);
});

test("a long sale offers no lot out of turn while its catalogue is being read", async () => {
  const { order, after } = await opened(2500, ["2", "1000", "1001", "2400"]);
  assert.deepEqual([order.whole, after("999"), after("2000")], [false, ["1000"], []]);
  await order.read();
  assert.deepEqual(after("999"), ["1000", "1001", "2400"]);
  assert.deepEqual(after("2000"), ["2400", "2", "1000"]);
});

test("a re-offer is followed by the lots that followed its first offering", async () => {
  const { after } = await opened(["1", "1-A", "1-B", "1-R", "1-R-R", "2"], ["1-A", "1-B", "2"]);
  assert.deepEqual(after("1-R-R"), ["1-A", "1-B", "2"]);
});

test("under a running order the next lot is the first that is left, and a message reads nothing", async () => {
  const { order, after } = await opened(6, ["1", "3", "5", "6"]);
  let reads = 0;
  /** @type {any} */
  const http = { get: async () => ({ version: 7, lots: ++reads && ["5", "2", "3"] }) };
  /** @type {any} */
  const sale = { sale: "s", running_order: 7 };
  await order.readListed(http, sale, []);
  await order.readListed(http, sale, []);
  assert.deepEqual([after("4"), reads], [["5", "3", "1"], 1]);
});

test("a screen that is loaded after a lot was put back names the same next lots", async () => {
  const upcoming = ["2", "6", "7", "8", "9"];
  const [old, fresh] = [await opened(9, upcoming), await opened(9, upcoming)];
  old.after("5");
  for (const screen of [old, fresh]) assert.deepEqual(screen.after("8"), ["6", "7", "8"]);
});
