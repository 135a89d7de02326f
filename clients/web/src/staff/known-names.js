// Gavel keeps no list of those who hold tokens, so a name can be checked only against the records.

import { path } from "../client/http.js";

/** @import { Http } from "../client/http.js" */
/** @import { Registration } from "../client/types.js" */

const LATEST_SALES = 20;
const MOST_NAMED = 10;

/**
 * The items on the first page of a list in each of the latest sales that answers.
 * @param {Http} http
 * @param {string} list
 * @param {string} name the member that holds a page's items
 * @returns {Promise<any[]>}
 */
async function inLatestSales(http, list, name, filter = "") {
  const none = () => ({ sales: [], [name]: [] });
  /** @type {{sales: {sale: string}[]}} */
  const { sales } = await http.page("/v1/sales", "", LATEST_SALES, "order=newest").catch(none);
  const pages = sales.map(({ sale }) =>
    http.page(path`/v1/sales/${sale}/${list}`, "", undefined, filter).catch(none),
  );
  return (await Promise.all(pages)).flatMap((page) => page[name]);
}

/** @param {string[]} names */
const listOf = (names) => [...new Set(names)].slice(0, MOST_NAMED).join(", ");

/**
 * Why a bidder's id may be nobody's, or "".
 * @param {Http} http
 * @param {string} id
 */
export async function doubtBidder(http, id) {
  /** @type {Registration[]} */
  const like = await inLatestSales(
    http,
    "bidders",
    "bidders",
    `${new URLSearchParams({ search: id })}`,
  );
  if (like.some(({ bidder }) => bidder === id)) return "";
  const others = listOf(like.map(({ bidder, name }) => `“${bidder}”${name ? ` (${name})` : ""}`));
  return `No bidder with the id “${id}” was found in the latest sales.${others && ` These ids match: ${others}.`}`;
}

/**
 * Why a name may be no member of staff's, or "".
 * @param {Http} http
 * @param {string} name
 */
export async function doubtStaff(http, name) {
  /** @type {string[]} */
  const names = (await inLatestSales(http, "history", "events")).flatMap(({ by }) => by ?? []);
  if (names.includes(name)) return "";
  const like = names.filter((each) => each.toLowerCase() === name.toLowerCase());
  const others = listOf([...like, ...names].map((each) => `“${each}”`));
  return `No member of staff called “${name}” was found in the latest sales' histories.${others && ` These were: ${others}.`}`;
}
