import assert from "node:assert/strict";
import { test } from "node:test";
import { Money, parseDecimal, parsePercent } from "../src/common/money.js";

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

test("a quote has the lines that the lot and the bidder's class call for", () => {
  const charge = { title: "", every_lot: false, sources: [], replaces_premium: false, tiers: [] };
  const money = new Money({
    currency: "GBP",
    minor_digits: 2,
    premium: [{ from: 0, bps: 1500 }],
    tax_bps: 0,
    tax_codes: [{ code: "all", hammer_bps: 700, premium_bps: 700 }],
    charges: [
      {
        ...charge,
        code: "least",
        replaces_premium: true,
        tiers: [{ from: 0, bps: 2000 }],
        minimum: 29_00,
      },
      {
        ...charge,
        code: "royalty",
        tiers: [{ from: 0, bps: 400 }],
        threshold: 1000_00,
        cap: 50_00,
      },
      { ...charge, code: "room", every_lot: true, sources: ["floor"], flat: 1 },
    ],
    buyer_classes: [{ code: "resale", exempt_from: ["tax"] }],
  });
  assert.equal(money.owed(100_00, "", ["least"]).total, 129_00);
  const royalty = (/** @type {number} */ price) =>
    money.owed(price, "", ["royalty"]).lines.find(({ code }) => code === "royalty")?.amount;
  assert.deepEqual([950_00, 1000_00, 2000_00].map(royalty), [undefined, 40_00, 50_00]);
  assert.equal(money.owed(1000_00, "all").total, 1230_50);
  money.buyerClass = "resale";
  assert.equal(money.owed(1000_00, "all").total, 1150_00);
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

/** @type {(currency: string, minor_digits: number, locale: string) => Money} */
const money = (currency, minor_digits, locale) =>
  new Money({ currency, minor_digits, premium: [], tax_bps: 0, tax_codes: [] }, locale);

test("an amount typed as the page writes it means that amount, in any locale and currency", () => {
  const locales = "en en-IN de de-AT de-CH fr fr-CH es pt-BR sv pl ar-EG ar-KW fa he hi bn ja";
  for (const locale of locales.split(" "))
    for (const [currency, digits] of Object.entries({ JPY: 0, GBP: 2, USD: 2, KWD: 3 })) {
      const sale = money(currency, digits, locale);
      for (const minor of [5, 1500, 150_000, 5_000_000, 1_234_567_891])
        for (const text of [sale.short(minor), sale.exact(minor), sale.plain(minor)])
          assert.equal(sale.parse(text), minor, `${text} in ${locale}`);
    }
  assert.equal(money("KWD", 3, "en").parse("5,000"), 5_000_000);
  assert.equal(money("KWD", 3, "de").parse("1.500"), 1_500_000);
  assert.equal(money("GBP", 2, "de").parse("1.500,50"), 150_050);
});

test("an amount with two readings is refused", () => {
  assert.throws(() => money("KWD", 3, "fr").parse("1.500"), /is not an amount/);
  assert.throws(() => money("GBP", 2, "de").parse("1,500"), /like 1200,00/);
  assert.throws(() => money("GBP", 2, "en").parse("12 50"), /is not an amount/);
});

test("a sign of another unit is refused, and not dropped", () => {
  for (const text of ["10%", "$5,000", "5000 €"]) {
    assert.throws(() => money("GBP", 2, "en-GB").parse(text), /is not an amount/, text);
    assert.throws(() => parseDecimal(text, 2, "GBP"), /is not an amount/, text);
  }
  assert.equal(money("USD", 2, "en-GB").parse("$5,000"), 500_000);
  assert.equal(money("JPY", 0, "ja").parse("¥500"), 500);
  assert.throws(() => parsePercent("£5"), /is not a percentage/);
  assert.throws(() => parsePercent("8.375%"), /two decimal places/);
  for (const text of ["25", "25%", " 25 % ", "%25"]) assert.equal(parsePercent(text), 2500);
});
