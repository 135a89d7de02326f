import { path, Problem } from "../client/http.js";
import { LOT_ORDER } from "../common/catalogue.js";
import { ask, field, h, select } from "../common/dom.js";
import { basedOn, doubtGuard, newestRevision, unlessChanged } from "../common/revisions.js";

/** @import { LotEntry } from "../client/types.js" */
/** @import { Desk } from "./main.js" */

/**
 * A control for one member of an entry.
 * @typedef {{element: HTMLElement, typed: () => string, value: () => unknown}} Control
 */

/** What tells one lot's goods from another's. Many lots may share a title. */
const GOODS = ["title", "description", "attributes", "metadata", "opening"];

/** @param {string} text */
const lines = (text) => text.split("\n").flatMap((line) => line.trim() || []);

/** @param {string} text */
function namedValues(text) {
  return lines(text).map((line) => {
    const [, name, value] = /^([^:]+):(.+)$/.exec(line) ?? [];
    if (!value) throw new Error(`Write "${line}" as a name, a colon and a value`);
    return { name, value };
  });
}

/**
 * @param {string} label
 * @param {any} input
 * @param {string | number | undefined} initial
 * @param {(text: string) => unknown} read is given text that is not blank
 * @param {string} [hint]
 * @returns {Control}
 */
function control(label, input, initial, read = (text) => text, hint) {
  input.value = initial ?? "";
  const typed = () => input.value.trim();
  return {
    element: field(label, input, hint),
    typed,
    value: () => (typed() ? read(typed()) : null),
  };
}

/**
 * @param {{code: string, title: string}[]} charges
 * @param {string[]} borne
 * @returns {Control}
 */
function chargeBoxes(charges, borne) {
  const boxes = charges.map(({ code }) => {
    const box = h("input", { type: "checkbox", value: code });
    box.checked = borne.includes(code);
    return box;
  });
  const value = () => boxes.filter((box) => box.checked).map((box) => box.value);
  const labels = charges.map(({ title }, i) =>
    h("label", { class: "check" }, boxes[i], ` ${title}`),
  );
  const element = h("fieldset", {}, h("legend", {}, "This lot's charges"), labels);
  return { element, typed: () => `${value()}`, value };
}

/**
 * @param {Desk} desk
 * @param {Record<string, any>} lot
 * @returns {Record<string, Control | false>}
 */
function controlsOf({ sale, money }, lot) {
  const line = (required = false) => h("input", { required });
  const area = () => h("textarea", { rows: 3 });
  /** @type {(label: string, name: string, required?: boolean) => Control} */
  const amount = (label, name, required) =>
    control(label, line(required), lot[name] && money.plain(lot[name]), (text) =>
      money.parse(text),
    );
  /** @type {(label: string, name: string, hint: string) => Control} */
  const named = (label, name, hint) => {
    const text = lot[name]?.map((/** @type {any} */ each) => `${each.name}: ${each.value}`);
    return control(label, area(), text?.join("\n"), namedValues, hint);
  };
  const timed = sale.kind === "timed";
  const end = h("input", { type: "datetime-local", step: 1, required: !lot.lot });
  const zone = sale.time_zone;
  const endHint = `In ${zone ?? "your own zone"}.${lot.lot ? " Empty to keep its time." : ""}`;
  const readEnd = (/** @type {string} */ text) => (zone ? text : new Date(text).toISOString());
  const codes = (sale.tax_codes ?? []).map(({ code }) => [code, code]);
  const charges = (sale.charges ?? []).filter((charge) => !charge.every_lot);
  return {
    title: control("Title", line(true), lot.title),
    notice: control(
      "Saleroom notice",
      area(),
      lot.notice,
      undefined,
      "Flagged to bidders, the clerk and the room.",
    ),
    opening: amount("Opening", "opening", true),
    reserve: amount("Reserve", "reserve"),
    low_estimate: amount("Low estimate", "low_estimate"),
    high_estimate: amount("High estimate", "high_estimate"),
    ends_at: timed && control("Closes", end, "", readEnd, endHint),
    description: control("Description", area(), lot.description),
    condition: control("Condition", area(), lot.condition),
    attributes: named("Attributes", "attributes", "One a line, as in Artist: Gwen John."),
    metadata: named("Private metadata", "metadata", "Likewise. Settlements repeat it."),
    consignor: control("Consignor", line(), lot.consignor),
    quantity: control(
      "Pieces",
      h("input", { type: "number", min: 1 }),
      lot.quantity,
      Number,
      "Only if bids are for each piece.",
    ),
    closing_group: timed && control("Closing group", line(), lot.closing_group),
    tax_code:
      codes.length > 0 &&
      control(
        "Tax code",
        select({ "": "The sale's rate", ...Object.fromEntries(codes) }),
        lot.tax_code,
      ),
    charges: charges.length > 0 && chargeBoxes(charges, lot.charges ?? []),
    images: control(
      "Images",
      h("textarea", { rows: 3, wrap: "off" }),
      lot.images?.join("\n"),
      lines,
      "One a line, in order.",
    ),
  };
}

/**
 * The form's fields, and a function that gives those which staff have changed.
 * @param {Desk} desk
 * @param {Partial<LotEntry>} lot
 */
function entryForm(desk, lot) {
  const controls = Object.entries(controlsOf(desk, lot)).flatMap(([name, each]) =>
    each ? { name, ...each, initial: each.typed() } : [],
  );
  const changes = () =>
    Object.fromEntries(
      controls
        .filter(({ typed, initial }) => typed() !== initial)
        .map(({ name, value }) => [name, value()]),
    );
  return { fields: controls.map(({ element }) => element), changes };
}

/**
 * Sends only what was changed, and is refused if a colleague has changed those fields since
 * they were shown, or any that may mean other goods.
 * @param {Desk} desk
 * @param {LotEntry} lot
 */
export function editLot(desk, lot) {
  const { fields, changes } = entryForm(desk, lot);
  const sameGoods = h("input", { type: "checkbox" });
  const vouch = h(
    "label",
    { class: "check" },
    sameGoods,
    " If it has bids, these are the same goods",
  );
  const guarded = doubtGuard(desk.redraw);
  ask(`Edit lot ${lot.lot}`, [fields, vouch], "Save lot", async () => {
    const target = desk.api + path`/lots/${lot.lot}`;
    const edit = `${target}/edit?same_goods=${sameGoods.checked}`;
    const edits = changes();
    const compared = [...new Set([...GOODS, ...Object.keys(edits)])];
    // After a refusal too, so that the next try starts from the lot as it is.
    await guarded(edits, () =>
      unlessChanged(desk, `${target}/entry`, lot, compared, edits, (revision) =>
        desk.http.write("POST", basedOn(edit, revision), edits),
      ).finally(desk.redraw),
    );
  });
}

/**
 * The sale's first open lot, if a later number would close before it.
 * @param {Desk} desk
 * @param {string} lot
 * @param {string} end as the form gives it
 * @returns {Promise<LotEntry | undefined>}
 */
async function overtaken({ http, api, sale: { time_zone: timeZone } }, lot, end) {
  const [first] = (await http.get(`${api}/lots?closed=false&limit=1`)).lots;
  if (!first || LOT_ORDER.compare(first.lot, lot) > 0) return undefined;
  // Swedes write times as the form does. Both are then read in one zone.
  const firstEnd = timeZone
    ? new Date(first.ends_at).toLocaleString("sv", { timeZone }).replace(" ", "T")
    : first.ends_at;
  return Date.parse(end) < Date.parse(firstEnd) ? first : undefined;
}

/** @param {Desk} desk */
export function addLot(desk) {
  const { fields, changes } = entryForm(desk, {});
  const number = h("input", { required: true });
  let warnedOf = "";
  ask("Add a lot", [field("Lot number", number), fields], "Save lot", async () => {
    const target = desk.api + path`/lots/${number.value.trim()}`;
    const revision = await newestRevision(desk);
    const taken = await desk.http.get(`${target}/entry`).catch((error) => {
      if (!(error instanceof Problem && error.status === 404)) throw error;
    });
    if (taken) throw new Error(`The sale already has that number, for "${taken.title}"`);
    const spec = changes();
    const end = /** @type {string | undefined} */ (spec.ends_at);
    const first = end && end !== warnedOf && (await overtaken(desk, number.value.trim(), end));
    if (first) {
      warnedOf = end;
      throw new Error(
        `Not saved yet. It would close before lot ${first.lot}. Save again to go ahead`,
      );
    }
    await desk.http.write("PUT", basedOn(target, revision), spec);
    await desk.redraw();
  });
}
