import { explain, fill, h, select, setText } from "../common/dom.js";

/** @import { Http } from "../client/http.js" */
/** @import { Child } from "../common/dom.js" */

/**
 * A list of the interface, and how to show it.
 * @typedef {object} List
 * @property {Http} http
 * @property {string} target
 * @property {string} name the member that holds a page's items
 * @property {string} none what to say if it is empty
 * @property {(item: any) => boolean} [shows] whether an item belongs on the page
 * @property {(items: any[], complete: boolean) => Child | Child[]} draw
 */

const ROWS = 200;

/** What was last asked of each list, so that it outlasts a redraw. @type {Map<string, string>} */
const filters = new Map();

/**
 * A card that shows the start of a list, and more on request.
 * @param {List} list
 * @param {number} rows how many at a time
 * @param {string} filter as a query string
 * @param {() => boolean} wanted whether to go on reading
 */
export async function listing(list, rows = ROWS, filter = "", wanted = () => true) {
  const { http, target, name, none, draw, shows = () => true } = list;
  const card = h("section", { class: "card stack" });
  const fault = h("p", { class: "fault", role: "alert" });
  const more = h("button", {}, "Show more");
  /** @type {any[]} */
  const items = [];
  /** @type {string | null} */
  let next = "";
  const read = async () => {
    for (const enough = items.length + rows; items.length < enough && next !== null && wanted();) {
      const page = await http.page(target, next, Math.min(enough - items.length, 1000), filter);
      items.push(...page[name].filter(shows));
      next = page.next;
    }
    fault.textContent = "";
    const nothing = h(
      "p",
      { class: "quiet" },
      /(search|closed|status|finished)=/.test(filter) ? "Nothing matches." : none,
    );
    fill(card, items.length ? draw(items, next === null) : nothing, next !== null && more, fault);
  };
  more.onclick = async () => {
    more.disabled = true;
    await read().catch((error) => setText(fault, explain(error)));
    more.disabled = false;
  };
  await read();
  return card;
}

/**
 * A listing under a search box and one choice.
 * @param {List} list
 * @param {string} parameter that the choice sets
 * @param {Record<string, string>} choices their labels, by value
 * @param {HTMLElement} [action] to stand beside them
 */
export async function searchable(list, parameter, choices, action) {
  const last = new URLSearchParams(filters.get(list.target));
  const label = `Search ${list.name}`;
  const value = last.get("search") ?? "";
  const search = h("input", { type: "search", placeholder: label, "aria-label": label, value });
  const choice = select(choices, last.get(parameter) ?? "");
  choice.ariaLabel = "Show";
  const found = h("div", {});
  let asks = 0;
  const find = async () => {
    const ask = ++asks;
    const given = Object.entries({ search: search.value.trim(), [parameter]: choice.value });
    const filter = `${new URLSearchParams(given.filter(([, value]) => value))}`;
    filters.set(list.target, filter);
    const card = await listing(list, ROWS, filter, () => ask === asks).catch((error) =>
      h("p", { class: "note", role: "alert", "data-tone": "bad" }, explain(error)),
    );
    if (ask === asks) fill(found, card);
  };
  search.oninput = choice.onchange = find;
  await find();
  const finder = h("div", { class: "finder", role: "search" }, search, choice);
  return [h("div", { class: "heading screen-only" }, finder, action), found];
}

/**
 * The line under a bidder's name, or under their id if they have none.
 * @param {{bidder?: string, name?: string, paddle?: number}} who
 */
export function aliases({ bidder, name, paddle }) {
  const known = [name && bidder, paddle && `paddle ${paddle}`].filter(Boolean).join(", ");
  return known && h("div", { class: "quiet" }, known);
}

/**
 * A row of headline figures.
 * @param {Record<string, string | number>} figures by label
 */
export function tiles(figures) {
  return h(
    "dl",
    { class: "tiles" },
    Object.entries(figures).map(([label, figure]) =>
      h(
        "div",
        { class: "card" },
        h("dt", { class: "eyebrow" }, label),
        h("dd", { class: "figure" }, figure.toLocaleString()),
      ),
    ),
  );
}

/**
 * @param {string} label
 * @param {() => unknown} onclick
 */
export function smallButton(label, onclick) {
  return h("button", { class: "small", onclick }, label);
}
