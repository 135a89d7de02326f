import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { MyBids } from "../src/bidder/my-bids.js";
import { Board } from "../src/client/board.js";

test("a leader who looks at a lot learns of a maximum that was raised elsewhere", async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const bid = { standing: "leading", amount: 500, lot: { lot: "1", version: 2, status: "open" } };
  const all = t.mock.fn(async () => [bid]);
  const board = new Board();
  const mine = new MyBids(/** @type {any} */ ({ token: "token", all }), "s", board, {
    answered: [],
    take() {},
  });
  /**
   * @param {string} lot
   * @param {number} at
   */
  const look = (lot, at) => {
    now = at;
    mine.followLead(lot);
    return setImmediate();
  };
  await mine.refresh();
  bid.amount = 900;
  await look("1", 2000);
  await look("2", 3000);
  assert.equal(all.mock.callCount(), 1);
  await Promise.all([look("1", 3000), look("1", 3200)]);
  assert.equal(board.highest("1"), 900);
  assert.equal(all.mock.callCount(), 2);
});

test("on a new stream, only a page with no bid puts its read off", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  /** @type {object[]} */
  const bids = [];
  const all = t.mock.fn(async () => bids);
  const mine = new MyBids(/** @type {any} */ ({ token: "token", all }), "s", new Board(), {
    answered: [],
    take() {},
  });
  /** @param {() => void} event */
  const readsAfter = async (event) => {
    all.mock.resetCalls();
    event();
    await setImmediate();
    return all.mock.callCount();
  };
  assert.equal(await readsAfter(() => mine.refreshOnConnecting()), 1, "its first");
  assert.equal(await readsAfter(() => mine.refreshOnConnecting()), 0);
  assert.equal(await readsAfter(() => t.mock.timers.tick(19_999)), 0);
  bids.push({ standing: "leading", amount: 500, lot: { lot: "1", version: 2, status: "open" } });
  assert.equal(await readsAfter(() => t.mock.timers.tick(40_001)), 1);
  assert.equal(await readsAfter(() => mine.refreshOnConnecting()), 1);
});
