import assert from "node:assert/strict";
import { test } from "node:test";
import { rungsAround } from "../src/bidder/ladder.js";
import { checkMaximum } from "../src/bidder/maximum.js";
import { Money } from "../src/common/money.js";

test("the ladder has the rungs that the rules give", () => {
  const rungs = [0];
  while (rungs.length < 63) rungs.push(rungsAround(rungs[rungs.length - 1], 0).above);
  assert.equal(
    rungs.join(" "),
    "0 1 2 3 4 5 6 7 8 9 10 15 20 25 30 35 40 45 50 55 60 65 70 75 80 85 90 95 100 110 120 130 140 " +
      "150 160 170 180 190 200 220 240 260 280 300 320 350 380 400 420 450 480 500 550 600 650 700 " +
      "750 800 850 900 950 1000 1100",
  );
  assert.deepEqual(rungsAround(3_300_000, 2), { below: 3_200_000, above: 3_500_000 });
});

test("a maximum is stopped only if the ledger would refuse it", () => {
  /** @type {any} */
  const sale = { currency: "GBP", minor_digits: 2, increments: "saleroom" };
  const room = { sale, money: new Money(sale, "en-GB") };
  /** @type {(pounds: number, mayLead?: boolean) => () => void} */
  const check =
    (pounds, mayLead = false) =>
    () =>
      checkMaximum(room, { ask: 13_300, opening: 10_500 }, pounds * 100, mayLead);
  assert.throws(check(0), /least that can be bid is £133/);
  assert.throws(check(0, true), /least that can be bid is £133/);
  assert.throws(check(130), /least that can be bid is £133/);
  assert.throws(check(135), /try £133 or £140/);
  assert.throws(check(333), /try £320 or £350/);
  for (const allowed of [check(133), check(320), check(130, true), check(105, true)]) allowed();
  sale.increments = [{ from: 0, step: 500 }];
  check(333)();
});
