import { path } from "../client/http.js";
import { debt } from "./invoice.js";

/** @import { Http } from "../client/http.js" */
/** @import { LotEntry, Registration } from "../client/types.js" */
/** @import { Money } from "./money.js" */

/**
 * The ledger lets staff put a buyer over their limit. The function that this returns throws a
 * warning the first time that it is given such an adjustment.
 * @param {Http} http
 * @param {Money} money
 * @param {LotEntry} lot
 * @returns {(adjustment: {paddle?: number, hammer?: number}) => Promise<void>}
 */
export function limitWarning(http, money, lot) {
  const owed = debt(lot);
  let checked = "";
  return async ({ paddle = owed?.paddle, hammer = owed?.hammer ?? 0 }) => {
    const more = hammer - (paddle === owed?.paddle ? (owed?.hammer ?? 0) : 0);
    if (!paddle || more <= 0 || checked === `${paddle} ${hammer}`) return;
    const { name, bidder, limit, committed = 0 } = (await holder(http, lot.sale, paddle)) ?? {};
    checked = `${paddle} ${hammer}`;
    if (limit === undefined || committed + more <= limit) return;
    const [total, most] = [committed + more, limit].map((amount) => money.short(amount));
    throw new Error(
      `Not saved yet. This takes ${name ?? bidder} to ${total}, over their limit of ${most}. Confirm again to go ahead`,
    );
  };
}

/**
 * @param {Http} http
 * @param {string} sale
 * @param {number} paddle
 * @returns {Promise<Registration | undefined>}
 */
async function holder(http, sale, paddle) {
  for (let next = ""; next !== null;) {
    const page = await http.page(path`/v1/sales/${sale}/bidders`, next, 1000, `search=${paddle}`);
    const found = page.bidders.find((/** @type {Registration} */ each) => each.paddle === paddle);
    if (found) return found;
    next = page.next;
  }
  return undefined;
}
