import { decimalMark, readDecimal } from "./numerals.js";

/** @import { Amounts, Sale } from "../client/types.js" */

/** A bid of this many times the ask may be a slip of the finger. */
export const LARGE_JUMP = 5;

const BASIS = 10_000n;

/** A sale's money: how it is written and read, and what a hammer price comes to. */
export class Money {
  #sale;
  #whole;
  #exact;

  /**
   * @param {Pick<Sale, "currency" | "minor_digits" | "premium" | "tax_bps" | "tax_codes">} sale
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
   * What the buyer would owe. The ledger works out the real charge in the same way.
   * @param {number} price
   * @param {string} [taxCode]
   * @returns {Amounts}
   */
  owed(price, taxCode) {
    const { premium: tiers, tax_bps, tax_codes } = this.#sale;
    const shares = tiers.map(({ from, bps }, i) => {
      const within = Math.min(price, tiers[i + 1]?.from ?? price) - from;
      return BigInt(Math.max(0, within)) * BigInt(bps);
    });
    const premium = rounded(shares.reduce((sum, share) => sum + share, 0n));
    const rates = tax_codes.find(({ code }) => code === taxCode);
    const tax = rounded(
      BigInt(price) * BigInt(rates?.hammer_bps ?? 0) +
        BigInt(premium) * BigInt(rates?.premium_bps ?? tax_bps),
    );
    return { hammer: price, premium, tax, total: price + premium + tax };
  }
}

/** @param {bigint} inBasisPoints */
function rounded(inBasisPoints) {
  return Number((inBasisPoints + BASIS / 2n) / BASIS);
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
  return parseDecimal(text.replace(/^\s*[%％]|[%％]\s*$/, ""), 2);
}
