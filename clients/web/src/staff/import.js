import { explain, field, fill, form, h, select, table } from "../common/dom.js";
import { basedOn, newestRevision } from "../common/revisions.js";
import { count } from "../common/words.js";
import { changeList } from "./changes.js";
import { columnChoices } from "./columns.js";
import { encodingChoices } from "./encodings.js";
import { progressMeter } from "./progress.js";
import { upload } from "./upload.js";

/** @import { Desk } from "./main.js" */

/** The routes whose dry runs count their changes, but do not name them. */
const UNLISTED = ["running-order/import", "calls/import"];

/** @param {Desk} desk */
export function importView(desk) {
  const { sale } = desk;
  const firstClose = h("input", { type: "datetime-local", step: 1 });
  const gap = h("input", {});
  const zone = sale.time_zone ?? Intl.DateTimeFormat().resolvedOptions().timeZone;
  const closing = [
    field(
      "First lot closes",
      firstClose,
      `In ${zone}. Empty to keep the lots' times, or if the file gives them.`,
    ),
    field("Gap between lots", gap, "Such as 2m. Empty to keep it; 30s if none was ever given."),
  ];
  const timed = sale.kind === "timed";
  const schedule = () => (timed ? { zone, first_close: firstClose.value, gap: gap.value } : {});
  return [
    desk.may("admin") &&
      importer(desk, "Catalogue", "lot", "catalogue", timed ? closing : [], schedule),
    importer(desk, "Bidders", "bidder", "bidders/import", [], () => ({})),
  ];
}

/** @param {Desk} desk */
export function bidImporter(desk) {
  return listImporter(desk, "Bids", "bid", "bids/import");
}

/** For a file that needs no options of its own. @type {(desk: Desk, title: string, noun: string, route: string) => HTMLElement} */
export function listImporter(desk, title, noun, route) {
  return importer(desk, title, noun, route, [], () => ({}));
}

/**
 * @param {Desk} desk
 * @param {string} platform its name
 * @param {string} route
 */
export function resultsImporter(desk, platform, route) {
  return importer(desk, `Results from ${platform}`, "result", route, [], () => ({}));
}

/**
 * A file is always checked by a dry run first, and imported only as it was checked.
 * @param {Desk} desk
 * @param {string} title
 * @param {string} noun
 * @param {string} route
 * @param {HTMLElement[]} fields
 * @param {() => object} options
 */
function importer(desk, title, noun, route, fields, options) {
  const { http, api, redrawHeading } = desk;
  const file = h("input", { type: "file", required: true, accept: ".csv,.tsv,.txt,.xlsx" });
  const decimal = select({ "": "Work it out", point: "1,200.50", comma: "1.200,50" });
  const dates = select({ "": "Work it out", dmy: "Day first", mdy: "Month first" });
  const sheet = h("input", {});
  const hidden = select({ "": "Stop and list them", skip: "Skip them", import: "Import them" });
  const encoding = h("input", {});
  const columns = columnChoices(`${desk.sale.house}/${route}`, () => recheck());
  const sameGoods = h("input", { type: "checkbox" });
  const retitling = h(
    "div",
    { hidden: true },
    h("label", { class: "check" }, sameGoods, " These are the same goods, under new titles"),
  );
  const handEdits = select({
    "": "Stop and list them",
    keep: "Keep the edit",
    replace: "Take the file's cell",
  });
  const doubting = h("div", { hidden: true }, field("Where an edit may be newer", handEdits));
  const byThePiece = h("input", { type: "checkbox" });
  const pricing = h(
    "div",
    { hidden: true },
    h(
      "label",
      { class: "check" },
      byThePiece,
      " Bids are for each piece, times the Quantity column",
    ),
  );
  const check = h("button", {}, `Check ${title[0].toLowerCase()}${title.slice(1)}`);
  const meter = progressMeter(http, api, noun);
  const report = h("div", { class: "stack", role: "status" });

  let edits = 0;
  /** The encoding that staff last chose from those that were offered. */
  let picked = "";

  /**
   * @param {string} target
   * @param {Blob} content
   */
  const send = (target, content) => {
    fill(report);
    check.ariaDisabled = "true";
    return meter
      .during((onSent) => upload(http, target, content, onSent))
      .finally(() => (check.ariaDisabled = null));
  };
  const recheck = () => {
    edits++;
    element.requestSubmit();
  };
  /** @param {string} name */
  const reread = (name) => {
    encoding.value = picked = name;
    recheck();
  };
  /** @param {any} answer */
  const summary = (answer) => [
    h(
      "p",
      { class: "note", "data-tone": toneOf(answer) },
      noun === "result"
        ? resultsOutcome(answer)
        : answer.refused
          ? bidsOutcome(answer)
          : outcome(answer, noun),
    ),
    answer.refused?.length > 0 && refusedBids(desk, answer.refused, noun),
    answer.ignored_rows && ignoredRows(answer.ignored_rows),
    answer.preview && preview(answer.preview),
    answer.updated > 0 &&
      answer.dry_run &&
      !UNLISTED.includes(route) &&
      changeList(desk, answer.changes, noun),
    answer.ignored_columns?.length > 0 &&
      h("p", { class: "quiet" }, `Columns not used: ${answer.ignored_columns.join(", ")}.`),
    answer.ignored_sheets &&
      h("p", { class: "quiet" }, `Sheets not used: ${answer.ignored_sheets.join(", ")}.`),
    answer.kept_edits &&
      h("p", {}, `Kept ${count(answer.kept_edits, "edit")} by hand, over older cells.`),
    answer.encoding &&
      h("p", { class: "quiet" }, `The file is not Unicode, and was read as ${answer.encoding}.`),
  ];
  /**
   * @param {string} target
   * @param {Blob} content
   * @param {() => void} onImported
   */
  const commit = async (target, content, onImported) => {
    const editsAtStart = edits;
    element.ariaBusy = "true";
    const { ok, answer } = await send(target, content);
    if (ok) {
      onImported();
      await redrawHeading();
    }
    fill(report, ...(ok ? summary(answer) : faults(answer)));
    // What was imported may have lengthened the page above.
    report.firstElementChild?.scrollIntoView({ block: "center" });
    if (ok && edits !== editsAtStart) {
      const late = "The form changed during the import. That change is not imported.";
      report.append(h("p", { class: "note", "data-tone": "pending" }, late));
    }
    element.ariaBusy = "false";
  };
  const checkFile = async () => {
    const editsAtStart = edits;
    const hints = Object.entries({ decimal, dates, sheet, hidden, encoding, edits: handEdits }).map(
      ([name, { value }]) => [name, value],
    );
    const given = [...Object.entries(options()), ...hints, ...columns.parameters()].filter(
      ([, value]) => value,
    );
    if (sameGoods.checked) given.push(["same_goods", "true"]);
    if (byThePiece.checked) given.push(["map", "Quantity:Quantity"]);
    const keep = columns.keeper();
    /** @param {boolean} dryRun */
    const target = (dryRun) =>
      `${api}/${route}?${new URLSearchParams([...given, ["dry_run", `${dryRun}`]])}`;
    fill(report);
    const bytes = await copyOf(file);
    const content = new Blob([bytes]);
    const revision = await newestRevision(desk);
    const { ok, answer } = await send(target(true), content);
    if (edits !== editsAtStart) throw new Error("The form changed during the check. Check again");
    const encodings = answer.encoding && encodingChoices(bytes, reread);
    columns.ask(answer.questions ?? []);
    if (answer.needs_same_goods) retitling.hidden = false;
    /** @type {{message?: string, detail?: string}[]} */
    const objections = answer.errors ?? answer.refused ?? [];
    if (objections.some(({ message, detail }) => (message ?? detail)?.endsWith("(edits)")))
      doubting.hidden = false;
    /** @type {string[]} */
    const unused = answer.ignored_columns ?? [];
    if (unused.some((name) => /^quantity ?\*?$/i.test(name))) pricing.hidden = false;
    if (!ok) return fill(report, faults(answer), encodings);
    const onImported = () => {
      keep();
      // This file's times would move the next one's lots. What was typed since is for that one.
      if (edits === editsAtStart) for (const box of boxesOf(fields)) box.value = "";
    };
    const onclick = () => commit(basedOn(target(false), revision), content, onImported);
    const label = `Import ${count(answer.rows, noun)}`;
    const button = h("button", { type: "button", class: "primary", onclick }, label);
    fill(report, ...summary(answer), encodings, h("div", {}, button));
  };
  const element = form(
    checkFile,
    h("h3", {}, title),
    h("div", { class: "fields" }, field(`${title} file`, file, "CSV, TSV or xlsx."), fields),
    h(
      "details",
      {},
      h("summary", {}, "How to read the file"),
      h(
        "div",
        { class: "fields" },
        field("Amounts", decimal),
        fields.length > 0 && field("Dates", dates),
        field("Sheet", sheet, "If a workbook has several."),
        field("Hidden rows", hidden),
        field("Encoding", encoding, "Of a file that is not Unicode, such as windows-1250."),
      ),
    ),
    columns.element,
    retitling,
    doubting,
    route === "catalogue" && pricing,
    h("div", { class: "buttons" }, check),
    meter.element,
    report,
  );
  // What was said of one file may be untrue of the next.
  file.onchange = () => {
    columns.reset();
    sameGoods.checked = byThePiece.checked = false;
    retitling.hidden = pricing.hidden = doubting.hidden = true;
    handEdits.value = "";
    if (encoding.value === picked) encoding.value = "";
  };
  element.oninput = () => edits++;
  element.onchange = () => {
    edits++;
    fill(report);
  };
  return h("section", { class: "card" }, element);
}

/** @param {HTMLElement[]} fields */
function boxesOf(fields) {
  return fields.flatMap((each) => [...each.querySelectorAll("input")]);
}

/** @param {{dry_run: boolean, refused?: unknown[]}} answer */
function toneOf({ dry_run, refused }) {
  if (refused?.length) return dry_run ? "pending" : "bad";
  return dry_run ? "plain" : "good";
}

/**
 * The chosen file as it is now. A browser cannot read one that has been saved since it was chosen.
 * @param {HTMLInputElement} input
 */
async function copyOf(input) {
  const [file] = input.files ?? [];
  try {
    return new Uint8Array(await file.arrayBuffer());
  } catch (error) {
    input.value = "";
    throw new Error("The file has changed since it was chosen. Choose it again", { cause: error });
  }
}

/**
 * @param {any} answer
 * @param {string} noun
 */
function outcome(answer, noun) {
  const { rows, created, updated, unchanged, approved, still_declined, still_erased } = answer;
  const start = answer.dry_run
    ? `Nothing is saved yet. The file has ${count(rows, noun)}`
    : `Imported ${count(rows, noun)}`;
  const [made, changed, same] = [created, updated, unchanged].map((n) => n.toLocaleString());
  const able = approved === undefined ? "" : ` ${approved.toLocaleString()} can bid.`;
  const barred = still_declined
    ? ` The file does not lift the decline of ${count(still_declined, noun)}.`
    : "";
  const nameless = still_erased
    ? ` It gives no ${noun === "call" ? "number" : "name or email"} to ${count(still_erased, noun)}, since those were erased.`
    : "";
  return `${start}: ${made} new, ${changed} changed, ${same} unchanged.${able}${barred}${nameless}`;
}

/** @param {{rows: number, accepted: number, unchanged?: number, dry_run: boolean}} answer */
function resultsOutcome({ rows, accepted, unchanged = 0, dry_run }) {
  const start = dry_run ? "Nothing is saved yet. The file would name" : "Named";
  return `${start} the buyer of ${count(accepted - unchanged, "lot")}: ${unchanged.toLocaleString()} named already, ${(rows - accepted).toLocaleString()} refused.`;
}

/** @param {{rows: number, accepted: number, dry_run: boolean, refused: {detail: string}[]}} answer */
function bidsOutcome({ rows, accepted, dry_run, refused: reasons }) {
  const refused = (rows - accepted).toLocaleString();
  const known = reasons.filter(({ detail }) => detail === "the client has this bid already").length;
  const repeats = known > 0 ? ` Of those, the sale has ${known.toLocaleString()} already.` : "";
  return dry_run
    ? `Nothing is saved yet. The file has ${count(rows, "bid")}, of which ${refused} would be refused as the sale stands.${repeats}`
    : `Placed ${count(accepted, "bid")}, and refused ${refused}.${repeats}`;
}

/**
 * @param {Desk} desk
 * @param {{row: number, lot: string, bidder: string, amount: number, detail: string}[]} bids
 * @param {string} noun
 */
function refusedBids({ money }, bids, noun) {
  const rows = bids.map(({ row, lot, bidder, amount, detail }) => [
    row,
    lot,
    bidder,
    money.short(amount),
    explain(detail),
  ]);
  return table(`Refused ${noun}s`, ["Row", "Lot", "Bidder", ">Amount", "Why"], rows);
}

/** @param {{row: number}[]} rows */
function ignoredRows(rows) {
  const numbers = rows.map(({ row }) => row).join(", ");
  const text = `Rows that name no buyer are left out: ${numbers}.`;
  return h("p", { class: "note", "data-tone": "pending" }, text);
}

/** @param {{row: number, about: string, text: string}[]} lines */
function preview(lines) {
  const rows = lines.map(({ row, about, text }) => [row, about, text]);
  return table("Preview", ["Row", "Why it is shown", "As it was read"], rows);
}

/** @param {{code: string, detail: string, errors?: {row: number, column: string, message: string}[]}} problem */
function faults({ code, detail, errors = [] }) {
  const advice = code === "edited_meanwhile" && " Check the file again.";
  const rows = errors.map(({ row, column, message }) => [row || "", column, explain(message)]);
  return [
    h("p", { class: "note", "data-tone": "bad" }, explain(detail), advice),
    rows.length > 0 && table("Errors", ["Row", "Column", "What is wrong"], rows),
  ];
}
