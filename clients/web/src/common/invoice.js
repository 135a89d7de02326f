import { path } from "../client/http.js";
import { h, table } from "./dom.js";
import { linesOf } from "./money.js";
import { count, lotNumber, nameOrId } from "./words.js";

/** @import { Http } from "../client/http.js" */
/** @import { Amounts, Invoice, LotEntry, Sale } from "../client/types.js" */
/** @import { Money } from "./money.js" */

/**
 * The headings for `amountCells`. A sale's other charges are counted with its premium.
 * @param {Sale} sale
 */
export function amountHeadings({ charges }) {
  return [">Hammer", charges ? ">Charges" : ">Premium", ">Tax", ">Total"];
}

/**
 * Who owes what for a closed lot, after any adjustments. Only staff are told.
 * @param {LotEntry} entry
 */
export function debt({ settlement }) {
  return settlement?.adjustments.at(-1) ?? settlement;
}

/**
 * @param {Amounts} amounts
 * @param {Money} money
 */
export function amountCells({ hammer, premium, tax, total }, money) {
  return [hammer, premium, tax, total].map((amount) => money.exact(amount));
}

/**
 * Says what invoices may lack, or gives "" if every lot has closed. Read it before them, so that a
 * lot which closes in between is not missing from both.
 * @param {Http} http
 * @param {string} sale
 */
export async function readCaveat(http, sale) {
  const api = path`/v1/sales/${sale}`;
  const { open_lots, kind, current_lot } = await http.get(api);
  if (!open_lots) return "";
  const caveat = `Not final: ${count(open_lots, "lot")} of the sale had not closed when this was drawn up.`;
  const block =
    kind === "live" && current_lot && (await http.get(api + path`/lots/${current_lot}`));
  return block?.status === "hammered"
    ? `${caveat} The hammer on lot ${lotNumber(block)} was not yet confirmed.`
    : caveat;
}

/**
 * An adjustment's hammer price need not be a whole number for each piece.
 * @param {Invoice["lines"][0]} line
 * @param {Money} money
 */
function pieces({ quantity, hammer }, money) {
  if (!quantity) return "";
  const each = hammer % quantity ? "" : ` at ${money.short(hammer / quantity)}`;
  return `, ${count(quantity, "piece")}${each}`;
}

/**
 * One line for each charge that any of these lots bears, in the sale's order.
 * @param {Amounts[]} lots
 * @param {Sale} sale
 */
function chargeColumns(lots, { charges = [] }) {
  const order = ["premium", ...charges.map(({ code }) => code), "tax"];
  const byCode = new Map(lots.flatMap(linesOf).map((line) => [line.code, line]));
  return [...byCode.values()].sort((a, b) => order.indexOf(a.code) - order.indexOf(b.code));
}

/**
 * @param {string} code
 * @param {Amounts[]} lots
 */
function sumOf(code, lots) {
  const lines = lots.flatMap(linesOf).filter((line) => line.code === code);
  return lines.reduce((sum, { amount }) => sum + BigInt(amount), 0n);
}

/** @param {string} caveat */
export function caveatNote(caveat) {
  return caveat && h("p", { class: "note", "data-tone": "pending" }, caveat);
}

/**
 * One buyer's invoice. Each prints on a sheet of its own.
 * @param {Invoice & {reference?: string}} invoice
 * @param {Sale} sale
 * @param {Money} money
 * @param {string} caveat
 */
export function invoiceSheet({ reference, buyer, lines, totals }, sale, money, caveat) {
  // A gateway of 0.6.0 gives none.
  reference ??= `${sale.sale}/${buyer.paddle}`;
  const columns = chargeColumns(lines, sale);
  const exact = (/** @type {number | bigint} */ amount) => money.exact(amount);
  const headings = columns.map(({ code, title }) => `>${code === "premium" ? "Premium" : title}`);
  const rows = lines.map((line) => [
    lotNumber(line),
    line.title + pieces(line, money) + (line.adjusted ? " (adjusted)" : ""),
    ...[line.hammer, ...columns.map(({ code }) => sumOf(code, [line])), line.total].map(exact),
  ]);
  const lastClose = lines.reduce((last, line) => Math.max(last, Date.parse(line.closed_at)), 0);
  const style = /** @type {const} */ ({ dateStyle: "long", timeZone: sale.time_zone });
  const about = [buyer.email, buyer.paddle && `Paddle ${buyer.paddle}`].filter(Boolean).join(" · ");
  return h(
    "article",
    { class: "invoice card" },
    h(
      "header",
      {},
      h(
        "div",
        {},
        h("p", { class: "eyebrow" }, "Invoice"),
        h("h2", {}, nameOrId(buyer)),
        h("p", { class: "quiet" }, about),
      ),
      h(
        "div",
        {},
        h("p", { class: "eyebrow" }, sale.house),
        h("p", {}, sale.title),
        h("p", { class: "quiet" }, new Date(lastClose).toLocaleDateString(undefined, style)),
        h("p", { class: "quiet" }, `Reference ${reference}`),
      ),
    ),
    caveatNote(caveat),
    table("Lots bought", ["Lot", "Title", ">Hammer", ...headings, ">Total"], rows, [
      "All",
      "",
      ...[totals.hammer, ...columns.map(({ code }) => sumOf(code, lines)), totals.total].map(exact),
    ]),
    h("p", { class: "due" }, "Amount due ", h("strong", {}, money.exact(totals.total))),
  );
}
