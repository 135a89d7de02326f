import { field, fill, h, select } from "../common/dom.js";
import { parsePercent } from "../common/money.js";
import { smallButton } from "./parts.js";

/** @import { Sale } from "../client/types.js" */
/** @typedef {Record<string, string>} Row */
/** @typedef {[label: string, make: () => HTMLInputElement | HTMLSelectElement | HTMLTextAreaElement, hint?: string]} Column */

const code = () => h("input", { required: true, pattern: "[a-z0-9_\\-]{1,32}" });
const figure = () => h("input", { inputmode: "decimal" });
const AMOUNTS = /** @type {const} */ (["flat", "threshold", "minimum", "cap"]);

/** @type {Record<string, Column>} */
const CHARGE = {
  title: ["Name", () => h("input", { required: true, maxlength: 60 }), "As buyers see it."],
  code: ["Code", code, "In small letters, such as royalty."],
  lots: ["Lots", () => select({ named: "Those that name its code", every: "Every lot" })],
  place: [
    "Charged",
    () => select({ beside: "On top of the premium", instead: "In place of the premium" }),
  ],
  tiers: ["Rates, in %", () => h("textarea", { rows: 2 }), "“4”, then “3 from 50000”."],
  flat: ["Flat fee", figure],
  minimum: ["Minimum", figure],
  cap: ["Cap", figure],
  threshold: ["Threshold", figure, "Nothing is due on a lower price."],
  tax: ["Its tax, in %", figure],
  sources: [
    "Only for bids from",
    () => h("input", {}),
    "Any of internet, floor, telephone, commission and the platforms' codes.",
  ],
};

/** @type {Record<string, Column>} */
const BUYER_CLASS = {
  code: ["Class", code, "In small letters, such as export."],
  exempt: ["Exempt from", () => h("input", {}), "Any of tax, premium and the charges' codes."],
};

const paddle = () => h("input", { type: "number", min: 1, required: true });

/** @type {Record<string, Column>} */
const PLATFORM = {
  title: ["Platform", () => h("input", { required: true, maxlength: 60 })],
  code: ["Its code", code, "In small letters, such as marketplace."],
  first_paddle: ["First paddle", paddle, "Nobody else gets one in its range."],
  last_paddle: ["Last paddle", paddle],
};

const SOURCES = ["internet", "floor", "telephone", "commission"];

/**
 * A list of like rows, which the form of terms reads and sets as it does a single box.
 * @param {string} noun
 * @param {Record<string, Column>} columns
 */
function rowsEditor(noun, columns) {
  const list = h("div", { class: "stack" });
  /** @type {Map<HTMLElement, () => Row>} */
  const readers = new Map();
  /** @param {Row} row */
  const add = (row) => {
    const boxes = Object.entries(columns).map(([name, [label, make, hint]]) => {
      const box = make();
      box.value = row[name] ?? box.value;
      return { name, box, element: field(label, box, hint) };
    });
    const remove = () => {
      readers.delete(group);
      group.remove();
    };
    const group = h(
      "div",
      { class: "card stack", role: "group", "aria-label": noun },
      h(
        "div",
        { class: "fields" },
        boxes.map(({ element }) => element),
      ),
      h("div", {}, Object.assign(smallButton(`Remove this ${noun}`, remove), { type: "button" })),
    );
    readers.set(group, () => Object.fromEntries(boxes.map(({ name, box }) => [name, box.value])));
    list.append(group);
  };
  const adder = h("button", { type: "button", onclick: () => add({}) }, `Add a ${noun}`);
  const rows = () => [...readers.values()].map((read) => read());
  return {
    element: h("div", { class: "stack" }, list, h("div", {}, adder)),
    rows,
    get value() {
      return JSON.stringify(rows());
    },
    set value(text) {
      readers.clear();
      fill(list);
      JSON.parse(text).forEach(add);
    },
  };
}

export const chargesEditor = () => rowsEditor("charge", CHARGE);
export const platformsEditor = () => rowsEditor("platform", PLATFORM);
export const classesEditor = () => rowsEditor("buyer class", BUYER_CLASS);

/**
 * A sale's charges, classes and platforms as the editors show them.
 * @param {Sale} sale
 * @param {(amount: number) => string} plain
 * @param {(tiers: Sale["premium"]) => string} tiers
 */
export function chargesAsText({ charges = [], buyer_classes = [], platforms = [] }, plain, tiers) {
  const rows = charges.map((charge) => ({
    title: charge.title,
    code: charge.code,
    lots: charge.every_lot ? "every" : "named",
    place: charge.replaces_premium ? "instead" : "beside",
    tiers: tiers(charge.tiers),
    ...Object.fromEntries(AMOUNTS.map((name) => [name, charge[name] ? plain(charge[name]) : ""])),
    tax: charge.tax_bps ? `${charge.tax_bps / 100}` : "",
    sources: [...charge.sources, ...(charge.platforms ?? [])].join(", "),
  }));
  const classes = buyer_classes.map(({ code, exempt_from }) => ({
    code,
    exempt: exempt_from.join(", "),
  }));
  return {
    charges: JSON.stringify(rows),
    buyer_classes: JSON.stringify(classes),
    platforms: JSON.stringify(platforms),
  };
}

/** @param {string} text */
const words = (text) =>
  text
    .toLowerCase()
    .split(/[\s,;]+/)
    .filter(Boolean);

/**
 * @param {Row} row
 * @param {(text: string) => number} amount
 * @param {(text: string) => Sale["premium"]} tiers
 */
export function readCharge(row, amount, tiers) {
  const platforms = words(row.sources).filter((word) => !SOURCES.includes(word));
  return {
    title: row.title,
    code: row.code,
    every_lot: row.lots === "every",
    replaces_premium: row.place === "instead",
    tiers: tiers(row.tiers),
    ...Object.fromEntries(
      AMOUNTS.filter((name) => row[name]).map((name) => [name, amount(row[name])]),
    ),
    tax_bps: row.tax ? parsePercent(row.tax) : 0,
    sources: words(row.sources).filter((word) => SOURCES.includes(word)),
    platforms: platforms.length ? platforms : undefined,
  };
}

/** @param {Row} row */
export function readBuyerClass({ code, exempt }) {
  return { code, exempt_from: words(exempt) };
}

/** @param {Row} row */
export function readPlatform({ title, code, first_paddle, last_paddle }) {
  return { title, code, first_paddle: Number(first_paddle), last_paddle: Number(last_paddle) };
}
