import { path, Problem } from "../client/http.js";
import { explain, fill, h } from "../common/dom.js";
import { caveatNote, invoiceSheet, readCaveat } from "../common/invoice.js";
import { count } from "../common/words.js";

/** @import { Desk } from "./main.js" */

const INVOICES_SHOWN = 100;
/** A phone lays out its paper after `print` has returned. */
const PRINTABLE_MS = 30_000;

// The browser's own Print cannot wait for a read, so its key presses the page's button.
addEventListener("keydown", (event) => {
  const button = document.querySelector("button.print");
  // A layout without Latin letters has the shortcut where P would be.
  const isP = /^[ -~]$/.test(event.key) ? /^p$/i.test(event.key) : event.code === "KeyP";
  const isPrint = isP && (event.ctrlKey || event.metaKey);
  if (!isPrint || !(button instanceof HTMLElement)) return;
  event.preventDefault();
  button.click();
});

/**
 * What the button has just printed, which the browser may lay out again while it is unchanged.
 * @type {{sheets: HTMLElement, unchanged: () => boolean, lapse: ReturnType<typeof setTimeout>} | null}
 */
let printed = null;

addEventListener("beforeprint", () => {
  if (printed && !(printed.sheets.isConnected && printed.unchanged())) keepOffPaper();
});

function keepOffPaper() {
  clearTimeout(printed?.lapse);
  printed?.sheets.classList.add("unprintable");
  printed = null;
}

/** @param {unknown} body */
function asText(body) {
  return JSON.stringify(body, (_, value) => (typeof value === "bigint" ? `${value}` : value));
}

/**
 * Prints invoices that have just been read. At other times the class keeps them off paper.
 * @param {HTMLElement} sheets
 * @param {Desk["http"]} http
 * @param {string} target whose answer changes whenever these invoices do
 * @param {unknown} answer as it was no later than they were read
 */
function printFresh(sheets, http, target, answer) {
  if (!sheets.isConnected) return;
  keepOffPaper();
  sheets.classList.remove("unprintable");
  print();
  const unchanged = () => asText(http.getBlocking(target)) === asText(answer);
  printed = { sheets, unchanged, lapse: setTimeout(keepOffPaper, PRINTABLE_MS) };
}

/** @param {Desk} desk */
export async function invoicesView({ http, sale, money, api, home }) {
  const sheets = h("div", { class: "invoices unprintable" });
  const fault = h("p", { class: "fault", role: "alert" });
  const [more, printAll] = [h("button", {}, "Show more"), h("button", { class: "print" })];
  /** @type {string | null} */
  let next = null;
  let caveat = "";
  /** @param {number} limit */
  const read = async (limit, after = next) => {
    // Later pages are as of the first one's moment.
    if (!after) caveat = await readCaveat(http, sale.sale);
    const page = await http.page(`${api}/invoices`, after, limit);
    if (!after) sheets.replaceChildren();
    for (const invoice of page.invoices) sheets.append(invoiceSheet(invoice, sale, money, caveat));
    next = page.next;
    more.hidden = !next;
    printAll.textContent = `Print ${next ? "all invoices" : count(sheets.children.length, "invoice")}`;
  };
  /** @param {() => Promise<void>} work */
  const alone = (work) => async () => {
    keepOffPaper();
    more.disabled = printAll.disabled = true;
    fault.textContent = await work().then(() => "", explain);
    more.disabled = printAll.disabled = false;
  };
  more.onclick = alone(() => read(INVOICES_SHOWN));
  printAll.onclick = alone(async () => {
    const summary = await http.get(`${api}/summary`);
    // What is on the screen is as it stood when the page was opened.
    await read(1000, null);
    while (next) await read(1000);
    printFresh(sheets, http, `${api}/summary`, summary);
  });
  await read(INVOICES_SHOWN);
  if (!sheets.children.length)
    return [h("p", { class: "card quiet" }, "Nothing has been sold yet."), caveatNote(caveat)];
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
  const sheet = h("div", { class: "unprintable" });
  const fault = h("p", { class: "fault", role: "alert" });
  const button = h("button", { class: "print" }, "Print invoice");
  const target = api + path`/invoices/${bidder}`;
  /** Gives the bidder's invoice, if they have one. */
  const read = async () => {
    const caveat = await readCaveat(http, sale.sale);
    try {
      const invoice = await http.get(target);
      fill(sheet, invoiceSheet(invoice, sale, money, caveat));
      return invoice;
    } catch (error) {
      if (!(error instanceof Problem && error.code === "no_invoice")) throw error;
      fill(sheet, h("p", { class: "card quiet" }, explain(error)), caveatNote(caveat));
      button.remove();
      return null;
    }
  };
  const tools = h("div", { class: "screen-only" }, button, fault);
  button.onclick = async () => {
    button.disabled = true;
    fault.textContent = "";
    try {
      const invoice = await read();
      if (invoice) printFresh(sheet, http, target, invoice);
    } catch (error) {
      fault.textContent = explain(error);
    }
    button.disabled = false;
  };
  await read();
  return [tools, sheet];
}
