import { path } from "../client/http.js";
import { nameOrId } from "./words.js";

/** @import { Http } from "../client/http.js" */

/**
 * A bidder as the room knows them, or their id if that cannot be read.
 * @param {Http} http
 * @param {string} sale
 * @param {string | undefined} bidder
 */
export async function nameOf(http, sale, bidder) {
  if (!bidder) return "a bid with no paddle";
  const found = await http.get(path`/v1/sales/${sale}/bidders/${bidder}`).catch(console.warn);
  return found?.paddle ? `paddle ${found.paddle} (${nameOrId(found)})` : bidder;
}
