import { decimalMark, readDecimal } from "./numerals.js";

/** @import { Amounts, Charge, ChargeLine, Sale } from "../client/types.js" */

/** A bid of this many times the ask may be a slip of the finger. */
export const LARGE_JUMP = 5;

const BASIS = 10_000n;

/** A sale's money: how it is written and read, and what a hammer price comes to. */
export class Money {
  /** That of the bidder whose page this is. @type {string | undefined} */
  buyerClass;
  #sale;
  #whole;
  #exact;

  /**
   * @param {Pick<Sale, "currency" | "minor_digits" | "premium" | "tax_bps" | "tax_codes" |
   *   "charges" | "buyer_classes">} sale
   * @param {string} [locale] the device's, unless given
   */
  constructor(sale, locale) {
    this.#sale = sale;
    /** @param {number} digits */
    const format = (digits) =>
      new Intl.NumberFormat(locale, {
        style: "currency",
        currency: sale.currency,
        minimumFractionDigits: digits,
        maximumFractionDigits: digits,
      });
    this.#whole = format(0);
    this.#exact = format(sale.minor_digits);
  }

  /**
   * As an auctioneer would say it: £110, but £112.50.
   * @param {number} minor
   */
  short(minor) {
    const isWhole = minor % 10 ** this.#sale.minor_digits === 0;
    return (isWhole ? this.#whole : this.#exact).format(this.#major(minor));
  }

  /**
   * A bid or a price, marked if its lot is priced by the piece: £20 each.
   * @param {number} minor
   * @param {{quantity?: number} | null} [lot]
   */
  each(minor, lot) {
    return this.short(minor) + (lot?.quantity ? " each" : "");
  }

  /** @param {number | bigint} minor */
  exact(minor) {
    return this.#exact.format(this.#major(minor));
  }

  /**
   * In major units, for a form.
   * @param {number} minor
   */
  plain(minor) {
    return this.#major(minor).replace(".", decimalMark(this.#exact));
  }

  /**
   * It stays text so that no amount is ever a fraction in binary.
   * @param {number | bigint} minor
   */
  #major(minor) {
    const digits = this.#sale.minor_digits;
    const text = `${minor}`.padStart(digits + 1, "0");
    const point = text.length - digits;
    return /** @type {`${number}`} */ (
      digits ? `${text.slice(0, point)}.${text.slice(point)}` : text
    );
  }

  /** @param {string} text in major units */
  parse(text) {
    return readDecimal(text, this.#sale.minor_digits, this.#exact);
  }

  /**
   * What the buyer would owe after a bid online. The ledger's ChargeLines works in the same way.
   * @param {number} price
   * @param {string} [taxCode]
   * @param {string[]} named the lot's charges
   * @returns {Required<Amounts>}
   */
  owed(price, taxCode, named = []) {
    const { premium: tiers, tax_bps, tax_codes, charges = [], buyer_classes = [] } = this.#sale;
    const exempt = buyer_classes.find(({ code }) => code === this.buyerClass)?.exempt_from ?? [];
    const due = charges
      .filter(
        ({ code, every_lot }) => (every_lot || named.includes(code)) && !exempt.includes(code),
      )
      .filter(
        ({ sources, platforms }) => !(sources.length || platforms) || sources.includes("internet"),
      )
      .filter(({ threshold = 0 }) => price >= threshold)
      .map((charge) => ({ ...charge, amount: amountOf(charge, price) }));
    const own = due.findLast((charge) => charge.replaces_premium)?.amount ?? byTiers(tiers, price);
    const premium = exempt.includes("premium") ? 0 : own;
    const others = due.filter((charge) => !charge.replaces_premium && charge.amount);
    const rates = tax_codes.find(({ code }) => code === taxCode);
    const taxed = [
      [price, rates?.hammer_bps ?? 0],
      [premium, rates?.premium_bps ?? tax_bps],
      ...others.map(({ amount, tax_bps = 0 }) => [amount, tax_bps]),
    ];
    const tax = exempt.includes("tax") ? 0 : sumOfShares(taxed);
    const all = others.reduce((sum, { amount }) => sum + amount, premium);
    return {
      hammer: price,
      premium: all,
      tax,
      total: price + all + tax,
      lines: lines(premium, others, tax),
    };
  }
}

/**
 * What is owed on top of the hammer price, whether or not the sale lists it.
 * @param {Amounts} amounts
 */
export function linesOf(amounts) {
  return amounts.lines ?? lines(amounts.premium, [], amounts.tax);
}

/**
 * @param {number} premium
 * @param {ChargeLine[]} others
 * @param {number} tax
 * @returns {ChargeLine[]}
 */
function lines(premium, others, tax) {
  return [
    { code: "premium", title: "Buyer's premium", amount: premium },
    ...others.map(({ code, title, amount }) => ({ code, title, amount })),
    { code: "tax", title: "Tax", amount: tax },
  ];
}

/**
 * @param {Charge} charge
 * @param {number} price
 */
function amountOf({ tiers, flat = 0, minimum = 0, cap = Infinity }, price) {
  return Math.min(cap, Math.max(minimum, byTiers(tiers, price) + flat));
}

/**
 * @param {Sale["premium"]} tiers
 * @param {number} price
 */
function byTiers(tiers, price) {
  return sumOfShares(
    tiers.map(({ from, bps }, i) => [
      Math.max(0, Math.min(price, tiers[i + 1]?.from ?? price) - from),
      bps,
    ]),
  );
}

/**
 * Rounded once, half up.
 * @param {number[][]} shares each an amount and a rate in basis points
 */
function sumOfShares(shares) {
  const sum = shares.reduce((sum, [amount, bps]) => sum + BigInt(amount) * BigInt(bps), 0n);
  return Number((sum + BASIS / 2n) / BASIS);
}

/**
 * Reads a number as this device writes money, for a form that has no sale yet.
 * @param {string} text
 * @param {number} digits
 */
export function parseDecimal(text, digits, currency = "XXX") {
  const format = new Intl.NumberFormat(undefined, { style: "currency", currency });
  return readDecimal(text, digits, format);
}

/**
 * In basis points.
 * @param {string} text
 */
export function parsePercent(text) {
  if (/\p{Sc}/u.test(text)) throw new Error(`“${text}” is not a percentage. Write it like 25`);
  if (/[.,]\d{3}/.test(text)) {
    throw new Error(`“${text}” is too precise. A rate may have two decimal places`);
  }
  return parseDecimal(text.replace(/^\s*[%％]|[%％]\s*$/, ""), 2);
}
