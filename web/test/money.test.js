import assert from "node:assert/strict";
import { test } from "node:test";
import { Money, parseDecimal } from "../src/common/money.js";

/** @param {[from: number, bps: number][]} tiers */
function pounds(tiers, tax_bps = 2000) {
  return new Money({
    currency: "GBP",
    minor_digits: 2,
    premium: tiers.map(([from, bps]) => ({ from, bps })),
    tax_bps,
    tax_codes: [{ code: "all", hammer_bps: 2000, premium_bps: 2000 }],
  });
}

test("the total shown before a bid is the one that would be charged", () => {
  assert.equal(pounds([[0, 2400]]).owed(100_00).total, 128_80);
  assert.equal(pounds([[0, 1800]]).owed(100_00, "all").total, 141_60);
  assert.equal(
    pounds([
      [0, 2500],
      [450_000_00, 2000],
    ]).owed(500_000_00).total,
    647_000_00,
  );
  assert.equal(pounds([[0, 1225]], 0).owed(110_00).premium, 13_48);
});

test("amounts are read exactly, or not at all", () => {
  const good = { 1200: 120_000, "£1,200.50": 120_050, "12,5": 1250, "1 200": 120_000, 19.99: 1999 };
  for (const [text, minor] of Object.entries(good)) assert.equal(parseDecimal(text, 2), minor);
  for (const text of ["", "1.200", "1,2,3", "-5", "1e3", "ten", "99999999999999999"]) {
    assert.throws(() => parseDecimal(text, 2), /is not an amount/, text);
  }
  assert.equal(pounds([]).plain(Number.MAX_SAFE_INTEGER), "90071992547409.91");
  assert.equal(pounds([]).plain(5), "0.05");
});
