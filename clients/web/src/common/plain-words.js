// Refusals are worded for programs. This rewords them for someone who is filling in a form.

import { Money } from "./money.js";

/** The interface's fields, as the forms call them. @type {Record<string, string>} */
const FIELDS = {
  bidding_opens_at: "the opening of bidding",
  "charges.platforms": "a charge's “Only for bids from”, beside the four sources,",
  closing_group: "the closing group",
  default_limit: "the spending limit",
  ends_at: "the end",
  first_online_paddle: "the first online paddle",
  high_estimate: "the high estimate",
  "increments.from": "the start of a band of increments",
  "increments.step": "an increment",
  low_estimate: "the low estimate",
  new_lot: "the new number",
  either_or: "an either/or group",
  plus_one: "plus one",
  "platforms.code": "a platform's code",
  "platforms.first_paddle": "a platform's first paddle",
  "platforms.last_paddle": "a platform's last paddle",
  "premium.bps": "the buyer's premium",
  "premium.from": "the start of a tier of the premium",
  soft_close_ms: "the soft close",
  starts_at: "the start",
  tax_bps: "the tax on the premium",
  tax_code: "the tax code",
  tax_codes: "the tax codes",
  "tax_codes.code": "a tax code",
  "tax_codes.hammer_bps": "the tax on the hammer price",
  "tax_codes.premium_bps": "the tax on the premium",
  time_zone: "the time zone",
};

/** A field begins a refusal, or follows the id that it is about. */
const FIELD = /^((?:"[^"]*": )?)([a-z][\w.[\]]*)(?= )/;
const RANGE = /must be (?:a whole number )?from (\d+) to (\d+)/;
/** What is quoted was typed by someone, and is left alone. */
const QUOTE_OR_AMOUNT = /"[^"]*"|(?<=^| )(\d+)(?:\.(\d+))? ([A-Z]{3})\b/g;

/** @type {[RegExp, string][]} */
const PHRASES = [
  [/^this gateway has lost its lease.*/, "this may or may not have been done; try again"],
  [/^this gateway has lost most of its leases.*/, "this gateway is out of touch; try again"],
  [/^the ledgers have no quorum/, "the saleroom is not answering"],
  [/; to leave less, cancel that first$/, "; to leave the same or less, cancel that first"],
  [/; retry with the same key$/, "; try again"],
  [/ \((same_goods|edits)\)/g, ""],
];

/**
 * @param {string} field
 * @param {number} least
 * @param {number} most
 */
function range(field, least, most) {
  if (most === Number.MAX_SAFE_INTEGER) return least ? "must be more than 0" : "must be 0 or more";
  if (field.endsWith("bps")) return `must be from ${least / 100}% to ${most / 100}%`;
  if (field.endsWith("_ms")) return `must be from ${least / 1000} to ${most / 1000} seconds`;
  return `must be from ${least} to ${most}`;
}

/**
 * Writes "1400.00 GBP" as the page's other amounts are written.
 * @param {string} text
 */
function withSigns(text) {
  return text.replace(QUOTE_OR_AMOUNT, (all, figure, fraction = "", currency) => {
    if (!figure || !Intl.supportedValuesOf("currency").includes(currency)) return all;
    const money = new Money({
      currency,
      minor_digits: fraction.length,
      premium: [],
      tax_bps: 0,
      tax_codes: [],
    });
    const minor = Number(figure + fraction);
    return Number.isSafeInteger(minor) ? money.short(minor) : all;
  });
}

/** @param {string} detail */
export function inPlainWords(detail) {
  const field = FIELD.exec(detail)?.[2].replace(/\[\d+\]/, "") ?? "";
  const named = Object.hasOwn(FIELDS, field) ? detail.replace(FIELD, `$1${FIELDS[field]}`) : detail;
  return PHRASES.reduce(
    (text, [phrase, plain]) => text.replace(phrase, plain),
    withSigns(named).replace(RANGE, (_, least, most) => range(field, Number(least), Number(most))),
  );
}
