/** @typedef {{group: string, decimal: string}} Marks */

/** What people type wherever they are. @type {Marks[]} */
const COMMON = [
  { group: ",", decimal: "." },
  { group: ".", decimal: "," },
  { group: " ", decimal: "." },
  { group: " ", decimal: "," },
];

/**
 * Gives every kind of space and apostrophe one form, and drops the invisible marks of direction.
 * @param {string} text
 */
function tidy(text) {
  return text
    .normalize("NFKC")
    .replace(/\p{Cf}/gu, "")
    .replaceAll("’", "'");
}

/**
 * The marks, digits and currency sign that a format writes, and whether it groups by lakhs.
 * @param {Intl.NumberFormat} format
 */
function notation(format) {
  const { locale, currency } = format.resolvedOptions();
  const options = { currency, minimumFractionDigits: 1, maximumFractionDigits: 1 };
  const parts = new Intl.NumberFormat(locale, { style: "currency", ...options }).formatToParts(
    9876543210,
  );
  const all = (/** @type {string} */ type) =>
    parts.filter((part) => part.type === type).map(({ value }) => tidy(value));
  return {
    group: all("group")[0] ?? " ",
    decimal: all("decimal")[0],
    digits: [...all("integer").join("")].reverse(),
    signs: [...all("currency"), `${currency}`],
    lakhs: all("integer").some((run) => [...run].length === 2),
  };
}

/**
 * Whether a sign may stand for a format's currency, as $ does for any dollar. XXX is any currency.
 * @param {string} sign
 * @param {Intl.NumberFormat} format
 */
function isOwnSign(sign, format) {
  const { currency } = format.resolvedOptions();
  const narrow = { style: "currency", currency, currencyDisplay: "narrowSymbol" };
  const written = (0).toLocaleString("en", /** @type {Intl.NumberFormatOptions} */ (narrow));
  return currency === "XXX" || tidy(written + format.format(0)).includes(sign);
}

/** @param {Intl.NumberFormat} format */
export function decimalMark(format) {
  return notation(format).decimal;
}

/**
 * The digits before and after the point, if the text is a number with these marks.
 * @param {string} text
 * @param {Marks & {lakhs?: boolean}} marks
 */
function split(text, { group, decimal, lakhs }) {
  const [whole, fraction, ...more] = text.split(decimal);
  const middle = lakhs ? "{2,3}" : "{3}";
  const grouped = new RegExp(`^[1-9]\\d{0,2}([${group}]\\d${middle})*[${group}]\\d{3}$`);
  if (more.length || !/^\d+$/.test(fraction ?? "0")) return [];
  if (!/^\d+$/.test(whole) && !grouped.test(whole)) return [];
  return [{ whole: whole.replaceAll(group, ""), fraction: fraction ?? "" }];
}

/**
 * Reads a number as a whole count of its `digits`-th decimal places. What the format would write
 * means what it means there. Anything else is taken only if it has one reading: "12,5" in Britain,
 * but not "1.200". Nothing is rounded.
 * @param {string} text
 * @param {number} digits
 * @param {Intl.NumberFormat} format of a currency
 */
export function readDecimal(text, digits, format) {
  const local = notation(format);
  const unsigned = local.signs.reduce((rest, sign) => rest.replace(sign, " "), tidy(text));
  const bare = unsigned
    .replace(
      /\p{Nd}/gu,
      (digit) => `${local.digits.includes(digit) ? local.digits.indexOf(digit) : digit}`,
    )
    .replace(/^[\s\p{Sc}]+|[\s\p{Sc}]+$/gu, (edge) =>
      [...edge].filter((sign) => sign.trim() && !isOwnSign(sign, format)).join(""),
    );
  const own = split(bare, local);
  const readings = own.length ? own : COMMON.flatMap((marks) => split(bare, marks));
  const values = new Set(
    readings.map(({ whole, fraction }) =>
      fraction.length > digits ? NaN : Number(whole + fraction.padEnd(digits, "0")),
    ),
  );
  const [value] = values;
  if (values.size !== 1 || !Number.isSafeInteger(value)) {
    const example = (1200).toFixed(digits).replace(".", local.decimal);
    throw new Error(`“${text}” is not an amount. Write it like ${example}`);
  }
  return value;
}
