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
  return async ({ paddle, hammer = owed?.hammer ?? 0 }) => {
    const raise = hammer - (owed?.hammer ?? 0);
    const chargesSomeone = paddle ?? (raise > 0 && owed?.paddle);
    if (!chargesSomeone || checked === `${paddle} ${hammer}`) return;
    /** @type {Registration | undefined} */
    const buyer = await (paddle
      ? holder(http, lot.sale, paddle)
      : http.get(path`/v1/sales/${lot.sale}/bidders/${owed?.buyer ?? ""}`));
    const { name, bidder, limit, committed = 0 } = buyer ?? {};
    const more = bidder === owed?.buyer ? raise : hammer;
    checked = `${paddle} ${hammer}`;
    if (limit === undefined || more <= 0 || committed + more <= limit) return;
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
export async function holder(http, sale, paddle) {
  for (let next = ""; next !== null;) {
    const page = await http.page(path`/v1/sales/${sale}/bidders`, next, 1000, `search=${paddle}`);
    const found = page.bidders.find((/** @type {Registration} */ each) => each.paddle === paddle);
    if (found) return found;
    next = page.next;
  }
  return undefined;
}
