import { path, Problem } from "../client/http.js";
import { explain, h } from "../common/dom.js";
import { invoiceSheet } from "../common/invoice.js";
import { count } from "../common/words.js";

/** @import { Desk } from "./main.js" */

const INVOICES_SHOWN = 100;

/** @param {Desk} desk */
export async function invoicesView({ http, sale, money, api, home }) {
  const sheets = h("div", { class: "invoices" });
  const fault = h("p", { class: "fault", role: "alert" });
  const [more, printAll] = [h("button", {}, "Show more"), h("button", {})];
  /** @type {string | null} */
  let next = null;
  /** @param {number} limit */
  const read = async (limit, after = next) => {
    const page = await http.page(`${api}/invoices`, after, limit);
    if (!after) sheets.replaceChildren();
    for (const invoice of page.invoices) sheets.append(invoiceSheet(invoice, sale, money));
    next = page.next;
    more.hidden = !next;
    printAll.textContent = `Print ${next ? "all invoices" : count(sheets.children.length, "invoice")}`;
  };
  /** @param {() => Promise<void>} work */
  const alone = (work) => async () => {
    more.disabled = printAll.disabled = true;
    fault.textContent = await work().then(() => "", explain);
    more.disabled = printAll.disabled = false;
  };
  more.onclick = alone(() => read(INVOICES_SHOWN));
  printAll.onclick = alone(async () => {
    // What is on the screen is as it stood when the page was opened.
    await read(1000, null);
    while (next) await read(1000);
    print();
  });
  await read(INVOICES_SHOWN);
  if (!sheets.children.length)
    return [h("p", { class: "card quiet" }, "Nothing has been sold yet.")];
  return [
    h("div", { class: "screen-only" }, printAll, fault),
    h(
      "p",
      { class: "quiet screen-only" },
      "For one buyer's invoice, find them under ",
      h("a", { href: `${home}/bidders` }, "the bidders"),
      ".",
    ),
    sheets,
    h("div", { class: "screen-only" }, more),
  ];
}

/**
 * @param {Desk} desk
 * @param {string} bidder
 */
export async function invoiceView({ http, sale, money, api }, bidder) {
  try {
    const invoice = await http.get(api + path`/invoices/${bidder}`);
    return [
      h("div", { class: "screen-only" }, h("button", { onclick: () => print() }, "Print invoice")),
      invoiceSheet(invoice, sale, money),
    ];
  } catch (error) {
    if (!(error instanceof Problem && error.code === "no_invoice")) throw error;
    return [h("p", { class: "card quiet" }, explain(error))];
  }
}
