import { path } from "../client/http.js";
import { explain, fill, h, setText } from "../common/dom.js";
import { boot, loaded, masthead, patiently } from "../common/page.js";
import { count, occasion, readersTime } from "../common/words.js";

/** @import { Http } from "../client/http.js" */
/** @import { Sale } from "../client/types.js" */

const SALES_A_PAGE = 48;

/** @param {Sale} listed */
function card(listed) {
  const { sale, title, kind, open_lots, bidding_opens_at: opens } = listed;
  const lots = listed.lots - (listed.void_lots ?? 0) - (listed.second_offers ?? 0);
  const early = opens && Date.parse(opens) > loaded.at;
  const left = open_lots > 0 && open_lots < lots ? `, ${open_lots.toLocaleString()} to go` : "";
  return h(
    "li",
    { class: "card" },
    h("p", { class: "eyebrow" }, `${kind} sale`),
    h("h3", {}, h("a", { href: path`/sales/${sale}` }, title)),
    occasion(listed) && h("p", {}, occasion(listed)),
    h("p", { class: "quiet" }, count(lots, "lot") + left),
    early && h("p", {}, `Bidding opens on ${readersTime(opens)}`),
  );
}

/**
 * @param {Http} http
 * @param {string} house
 * @param {boolean} finished
 */
async function section(http, house, finished) {
  const list = h("ul", { class: "sales" });
  const note = h("p", { class: "quiet", role: "status" });
  const more = h("button", {}, "Show more");
  /** @type {string | null} */
  let next = "";
  let isEmpty = false;
  const read = async () => {
    const page = await http.page(
      path`/v1/houses/${house}/sales`,
      next,
      SALES_A_PAGE,
      `finished=${finished}`,
    );
    list.append(...page.sales.map(card));
    next = page.next;
    more.hidden = !next;
    const none = list.children.length || next ? "" : "None are listed.";
    isEmpty = Boolean(none) && !page.incomplete;
    setText(
      note,
      page.incomplete ? "Some sales cannot be shown just now. Try again shortly." : none,
    );
  };
  more.onclick = async () => {
    more.disabled = true;
    await read().catch((error) => setText(note, explain(error)));
    more.disabled = false;
  };
  await patiently(read);
  const element = h(
    "section",
    {},
    h("h2", {}, finished ? "Past sales" : "Current sales"),
    list,
    note,
    h("div", {}, more),
  );
  return { element, isEmpty };
}

boot(async (http) => {
  const house = decodeURIComponent(location.pathname.split("/")[2]);
  document.title = `${house} · ${document.title}`;
  const sections = await Promise.all(
    [false, true].map((finished) => section(http, house, finished)),
  );
  const nothing = `No auction house called “${house}” lists a sale here. Check the address, or ask the house for its sale's link.`;
  const content = sections.every(({ isEmpty }) => isEmpty)
    ? h("p", { class: "note" }, nothing)
    : sections.map(({ element }) => element);
  fill(
    document.body,
    masthead(house, h("a", { href: "/staff" }, "Staff")),
    h("main", { class: "page front" }, content),
  );
});
