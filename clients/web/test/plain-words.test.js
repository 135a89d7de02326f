import assert from "node:assert/strict";
import { test } from "node:test";
import { inPlainWords } from "../src/common/plain-words.js";

test("refusals lose their field names, raw bounds and leases", () => {
  for (const [detail, plain] of [
    ["amount must be from 1 to 9007199254740991", "amount must be more than 0"],
    [
      "soft_close_ms must be a whole number from 0 to 3600000",
      "the soft close must be from 0 to 3600 seconds",
    ],
    ['"9": new_lot is already in the sale', '"9": the new number is already in the sale'],
    [
      "this gateway has lost its lease on the sale; retry with the same key at another",
      "this may or may not have been done; try again",
    ],
    ["the ask is 1400000.00 GBP, not 12.50 GBP", "the ask is £1,400,000, not £12.50"],
    [
      "the bidder has left 300.00 GBP; to leave less, cancel that first",
      "the bidder has left £300; to leave the same or less, cancel that first",
    ],
  ])
    assert.equal(inPlainWords(detail), plain);
});

test("what staff typed stays as it is", () => {
  for (const detail of [
    '"ends_at": title is required',
    'paddle belongs to "tax_code x"',
    'lot "A 50 GBP note" is 18 KAT',
  ])
    assert.equal(inPlainWords(detail), detail);
});
