import { path, Problem } from "../client/http.js";
import { lotNumber, outcome } from "./words.js";

/** @import { Http } from "../client/http.js" */

/** @type {Record<string, string>} */
const FATES = {
  sold: "was sold",
  passed: "was passed",
  withdrawn: "was withdrawn",
  void: "was voided",
  cancelled: "was sold, and its sale cancelled",
};

/**
 * Throws what a command of staff's failed with. If its lot had closed, it says how.
 * @param {Http} http
 * @param {{sale: string, lot: string}} lot
 * @param {unknown} error
 * @returns {Promise<never>}
 */
export async function sayHowItClosed(http, { sale, lot }, error) {
  if (!(error instanceof Problem && error.code === "closed")) throw error;
  const entry = await http.get(path`/v1/sales/${sale}/lots/${lot}/entry`).catch(() => ({ lot }));
  if (entry.status === "void" && entry.bids_carried)
    throw new Problem({ ...error.body, detail: `Lot ${lotNumber(entry)} has just been corrected` });
  const fate = FATES[outcome(entry, entry)] ?? "has closed";
  const again = entry.reoffered_as ? `, and is offered again as lot ${entry.reoffered_as}` : "";
  throw new Problem({ ...error.body, detail: `Lot ${lotNumber(entry)} ${fate}${again}` });
}

/**
 * Reads the latest offering that has this lot's number, which a re-offer may keep under a new id.
 * @param {Http} http
 * @param {string} api the sale's path
 * @param {string} lot
 */
export async function readByNumber(http, api, lot) {
  const read = (/** @type {string} */ id) => http.get(api + path`/lots/${id}`);
  let state = await read(lot);
  while (state.reoffered_as) {
    const next = await read(state.reoffered_as);
    if (!state.bids_carried && lotNumber(next) !== lotNumber(state)) break;
    state = next;
  }
  return state;
}
