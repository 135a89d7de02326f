import { path } from "../client/http.js";
import { ask, badge, explain, fill, h, ignoreDoubleClicks } from "../common/dom.js";
import { messageFields, messagesShowing } from "../common/message-form.js";
import { Money } from "../common/money.js";
import { boot, masthead, signInStaff, staffSignOut } from "../common/page.js";
import { basedOn } from "../common/revisions.js";
import { count } from "../common/words.js";
import { auditView, historyView } from "./audit.js";
import { biddersView } from "./bidders.js";
import { bookView } from "./book.js";
import { callsView } from "./calls.js";
import { clusterView } from "./cluster.js";
import { holdView } from "./hold.js";
import { importView } from "./import.js";
import { invite } from "./invite.js";
import { invoicesView, invoiceView } from "./invoices.js";
import { lotsView, resultsView } from "./lots.js";
import { smallButton } from "./parts.js";
import { photographsView } from "./photographs.js";
import { platformsView } from "./platforms.js";
import { deleteDraft, retention } from "./retention.js";
import { revoke } from "./revoke.js";
import { runningOrderView } from "./running-order.js";
import { conditionsView } from "./conditions.js";
import { endSale, publish, salesView, termsView } from "./sales.js";

/** @import { Http } from "../client/http.js" */
/** @import { Child } from "../common/dom.js" */

/**
 * What a view of one sale works with.
 * @typedef {object} Desk
 * @property {Http} http
 * @property {import("../client/types.js").Sale} sale
 * @property {any} summary
 * @property {Money} money
 * @property {string} api the sale's path in the interface
 * @property {string} home the sale's address among these pages
 * @property {(role: "clerk" | "admin") => boolean} may whether the token can do what this role can
 * @property {() => Promise<void>} redraw
 * @property {() => Promise<void>} redrawHeading brings only the heading's title and number of lots up to date
 */

/** @type {Record<string, [string, (desk: Desk) => Child[] | Promise<Child[]>]>} */
const TABS = {
  lots: ["Lots", lotsView],
  import: ["Import", importView],
  photographs: ["Photographs", photographsView],
  bidders: ["Bidders", biddersView],
  book: ["Book", bookView],
  calls: ["Calls", callsView],
  order: ["Order", runningOrderView],
  platforms: ["Platforms", platformsView],
  results: ["Results", resultsView],
  invoices: ["Invoices", invoicesView],
  history: ["History", historyView],
  terms: ["Terms", termsView],
  conditions: ["Conditions", conditionsView],
};

/**
 * @param {Desk} desk
 * @param {string} tab
 * @param {{eyebrow: HTMLElement, title: HTMLElement}} names
 */
function saleHeading(desk, tab, { eyebrow, title }) {
  const { http, sale, summary, api, home, redraw, may } = desk;
  const page = path`/sales/${sale.sale}`;
  const togglePause = () =>
    http
      .write("POST", basedOn(`${api}/${sale.paused ? "resume" : "pause"}`, summary.revision))
      .catch((error) => alert(explain(error)))
      .then(redraw);
  const announce = () => {
    const { fields, read, requireSeen } = messageFields(sale);
    const send = async () => {
      requireSeen(await http.get(api));
      await http.write("POST", `${api}/message`, read()).then(redraw);
    };
    ask("Show a message", fields, "Show", send);
  };
  const draft = sale.visibility === "draft";
  const live = sale.kind === "live";
  const tools = draft
    ? [
        may("admin") && smallButton("Publish", () => publish(desk)),
        may("admin") && smallButton("Delete draft", () => deleteDraft(desk)),
      ]
    : [
        h("a", { href: page }, "Bidders' page"),
        // The console shares this tab's sign-in.
        live && h("a", { href: `${page}/clerk` }, "Clerk's console"),
        live && h("a", { href: `${page}/auctioneer` }, "Auctioneer's screen"),
        h("a", { href: `${page}/room` }, "Room display"),
        may("clerk") && smallButton("Message", announce),
        may("clerk") && smallButton(sale.paused ? "Resume sale" : "Pause sale", togglePause),
        may("clerk") && live && sale.open_lots > 0 && smallButton("End sale", () => endSale(desk)),
      ];
  const showing = messagesShowing(sale);
  const state = draft ? badge("draft", "pending") : sale.paused && badge("paused");
  const tabs = Object.entries(TABS)
    .filter(([name]) => may("clerk") || !["import", "book", "calls", "order"].includes(name))
    .filter(([name]) => live || !["calls", "order"].includes(name))
    .filter(([name]) => may("admin") || !["photographs", "platforms"].includes(name))
    .map(([name, [label]]) =>
      h("a", { href: `${home}/${name}`, "aria-current": name === tab && "page" }, label),
    );
  return [
    h(
      "header",
      { class: "heading screen-only" },
      h("div", {}, eyebrow, h("h2", {}, title, " ", state)),
      h("div", { class: "tools" }, tools),
    ),
    showing && h("p", { class: "note screen-only", "data-tone": "pending" }, showing),
    h("nav", { class: "tabs", "aria-label": "This sale" }, tabs),
  ];
}

/**
 * The view that the address names.
 * @param {Http} http
 * @param {Desk["may"]} may
 * @param {() => Promise<void>} redraw
 */
async function view(http, may, redraw) {
  const [, section, id, tab = "lots", item] = location.hash.split("/").map(decodeURIComponent);
  if (section === "cluster") return clusterView(http);
  if (section !== "sales" || !id || !Object.hasOwn(TABS, tab)) return salesView(http, may);
  const api = path`/v1/sales/${id}`;
  const summary = await http.get(`${api}/summary`);
  const { sale } = summary;
  const eyebrow = h("p", { class: "eyebrow" });
  const title = h("span");
  /** @param {{title: string, lots: number}} latest */
  const describe = (latest) => {
    fill(
      eyebrow,
      `${sale.kind} sale · ${count(latest.lots - summary.void, "lot")}`,
      summary.void > 0 && `, and ${summary.void} void`,
    );
    fill(title, latest.title);
  };
  describe(sale);
  const desk = {
    http,
    sale,
    summary,
    money: new Money(sale),
    api,
    home: path`#/sales/${id}`,
    may,
    redraw,
    redrawHeading: () => http.get(api).then(describe, () => {}),
  };
  const itemView = tab === "invoices" ? invoiceView : auditView;
  return [
    ...saleHeading(desk, tab, { eyebrow, title }),
    summary.charges_held && (await holdView(desk)),
    ...(await (item ? itemView(desk, item) : TABS[tab][1](desk))),
  ];
}

boot(async (http) => {
  ignoreDoubleClicks();
  const me = await signInStaff(http);
  const main = h("main", { class: "page desk", tabindex: -1 });
  const may = (/** @type {string} */ role) => me.role === role || me.role === "admin";
  let draws = 0;
  /** @returns {Promise<void>} */
  const redraw = async () => {
    const draw = ++draws;
    const content = await view(http, may, redraw).catch((error) =>
      h("p", { class: "note", role: "alert", "data-tone": "bad" }, explain(error)),
    );
    if (draw === draws) fill(main, content);
  };
  const tools = [
    h("a", { href: "#/" }, "Sales"),
    h("a", { href: "#/cluster" }, "Cluster"),
    me.role === "admin" && smallButton("Invite", () => invite(http)),
    me.role === "admin" && smallButton("Revoke", () => revoke(http)),
    me.role === "admin" &&
      smallButton("Retention", () => retention(http).catch((error) => alert(explain(error)))),
    staffSignOut(me),
  ];
  fill(document.body, masthead(me.house, ...tools), main);
  addEventListener("hashchange", async () => {
    await redraw();
    main.focus({ preventScroll: true });
  });
  await redraw();
});
