/** @import { Amounts, Sale } from "../client/types.js" */

const BASIS = 10_000n;

/** A sale's money: how it is written and read, and what a hammer price comes to. */
export class Money {
  #sale;
  #whole;
  #exact;

  /** @param {Pick<Sale, "currency" | "minor_digits" | "premium" | "tax_bps" | "tax_codes">} sale */
  constructor(sale) {
    this.#sale = sale;
    /** @param {number} digits */
    const format = (digits) =>
      new Intl.NumberFormat(undefined, {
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
    return (isWhole ? this.#whole : this.#exact).format(this.plain(minor));
  }

  /** @param {number} minor */
  exact(minor) {
    return this.#exact.format(this.plain(minor));
  }

  /**
   * In major units, for a form. It stays text so that no amount is ever a fraction in binary.
   * @param {number} minor
   */
  plain(minor) {
    const digits = this.#sale.minor_digits;
    const text = `${minor}`.padStart(digits + 1, "0");
    const point = text.length - digits;
    return /** @type {`${number}`} */ (
      digits ? `${text.slice(0, point)}.${text.slice(point)}` : text
    );
  }

  /** @param {string} text in major units */
  parse(text) {
    return parseDecimal(text, this.#sale.minor_digits);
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
 * Reads "1200", "1,200.50" or "12,5" as a whole number of its `digits`-th decimal places. Nothing is
 * rounded, and "1.200" is not guessed at.
 * @param {string} text
 * @param {number} digits
 */
export function parseDecimal(text, digits) {
  const bare = text.replace(/[\s\p{Sc}%]/gu, "");
  const isGrouped = digits < 3 && /^[1-9]\d{0,2}(,\d{3})+(\.\d+)?$/.test(bare);
  const match = /^(\d+)(?:[.,](\d+))?$/.exec(isGrouped ? bare.replaceAll(",", "") : bare);
  const fraction = match?.[2] ?? "";
  const value = Number(match?.[1] + fraction.padEnd(digits, "0"));
  if (fraction.length > digits || !Number.isSafeInteger(value)) {
    throw new Error(`“${text}” is not an amount. Write it like ${(1200).toFixed(digits)}`);
  }
  return value;
}
