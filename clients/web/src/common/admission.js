/** @import { Registration } from "../client/types.js" */

/**
 * Whether a bidder may bid, by the word of the house and of the sale together.
 * @param {Registration} registration
 */
export function admission({ status, house_status }) {
  if (house_status === "barred") return house_status;
  return status === "pending" ? (house_status ?? status) : status;
}
