import { h, table } from "./dom.js";

/** @import { Amounts, Invoice, LotEntry, Sale } from "../client/types.js" */
/** @import { Money } from "./money.js" */

export const AMOUNT_HEADINGS = [">Hammer", ">Premium", ">Tax", ">Total"];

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
 * One buyer's invoice. Each prints on a sheet of its own.
 * @param {Invoice} invoice
 * @param {Sale} sale
 * @param {Money} money
 */
export function invoiceSheet({ buyer, lines, totals }, sale, money) {
  const rows = lines.map((line) => [
    line.lot,
    line.title + (line.adjusted ? " (adjusted)" : ""),
    ...amountCells(line, money),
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
        h("h2", {}, buyer.name ?? buyer.bidder),
        h("p", { class: "quiet" }, about),
      ),
      h(
        "div",
        {},
        h("p", { class: "eyebrow" }, sale.house),
        h("p", {}, sale.title),
        h("p", { class: "quiet" }, new Date(lastClose).toLocaleDateString(undefined, style)),
        h("p", { class: "quiet" }, `Reference ${sale.sale}/${buyer.paddle ?? buyer.bidder}`),
      ),
    ),
    table("Lots bought", ["Lot", "Title", ...AMOUNT_HEADINGS], rows, [
      "All",
      "",
      ...amountCells(totals, money),
    ]),
    h("p", { class: "due" }, "Amount due ", h("strong", {}, money.exact(totals.total))),
  );
}
