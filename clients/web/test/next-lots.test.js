import assert from "node:assert/strict";
import { test } from "node:test";
import { NextLots } from "../src/clerk/next-lots.js";
import { REACTION_MS } from "../src/common/dom.js";

/**
 * The clerk has seen lots 2, 3 and 4, and lot 2 has just left the list with this status.
 * @param {import("node:test").TestContext} t
 * @param {string} status
 */
function afterLeaving(t, status) {
  const clock = { now: 0 };
  t.mock.method(performance, "now", () => clock.now);
  /** @type {any[]} */
  const lots = ["2", "3", "4"].map((lot) => ({ lot, status: "upcoming" }));
  /** @type {any} */
  const board = { state: (/** @type {string} */ id) => lots.find(({ lot }) => lot === id) };
  const next = new NextLots(board);
  next.note(lots);
  clock.now = 10_000;
  lots[0].status = status;
  next.note(lots.slice(1));
  return { next, clock, three: lots[1], four: lots[2] };
}

for (const status of ["withdrawn", "void"])
  test(`a lot that is ${status} makes way only once the clerk can have seen it go`, (t) => {
    const { next, clock, three, four } = afterLeaving(t, status);
    assert.throws(() => next.seenAt(0, three), /changed just before/);
    assert.throws(() => next.seenAt(1, four), /changed just before/);
    clock.now += REACTION_MS;
    assert.equal(next.seenAt(0, three), three);
  });

for (const status of ["open", "hammered", "sold", "passed"])
  test(`a lot that is ${status} makes way at once`, (t) => {
    const { next, three } = afterLeaving(t, status);
    assert.equal(next.seenAt(0, three), three);
  });
