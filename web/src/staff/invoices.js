import { path, Problem } from "../client/http.js";
import { explain, fill, h } from "../common/dom.js";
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
    if (sheets.isConnected) print();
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
  const sheet = h("div", {});
  const fault = h("p", { class: "fault", role: "alert" });
  const button = h("button", {}, "Print invoice");
  /** Says whether the bidder has an invoice. */
  const read = async () => {
    try {
      fill(sheet, invoiceSheet(await http.get(api + path`/invoices/${bidder}`), sale, money));
      return true;
    } catch (error) {
      if (!(error instanceof Problem && error.code === "no_invoice")) throw error;
      fill(sheet, h("p", { class: "card quiet" }, explain(error)));
      button.remove();
      return false;
    }
  };
  const tools = h("div", { class: "screen-only" }, button, fault);
  button.onclick = async () => {
    button.disabled = true;
    fault.textContent = "";
    try {
      if ((await read()) && sheet.isConnected) print();
    } catch (error) {
      fault.textContent = explain(error);
    }
    button.disabled = false;
  };
  await read();
  return [tools, sheet];
}
