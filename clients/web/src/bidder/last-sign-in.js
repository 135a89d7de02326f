// Who last signed in to each house on this device. It is a cookie, so no gateway need be asked, or
// be up.

import { readCookie, shareCookie } from "../common/cookies.js";

/** @import { Person } from "./device.js" */

/** @param {string} house */
const cookieOf = (house) => `gavel.last.${encodeURIComponent(house)}`;

/**
 * The bidder's id, "" after a sign-out, or undefined if it is not known.
 * @param {string} house
 * @param {Set<string>} origins those of the house's pages. Another cluster may share the domain
 */
export function lastSignIn(house, origins) {
  const fields = new URLSearchParams(readCookie(cookieOf(house)));
  return origins.has(fields.get("at") ?? "") ? (fields.get("name") ?? undefined) : undefined;
}

/**
 * Returns the domain for which it is saved.
 * @param {Person} person whose name is "" for a sign-out
 */
export function noteSignIn({ house, name }) {
  const fields = new URLSearchParams({ at: location.origin, name });
  return shareCookie(cookieOf(house), fields, "/sales/");
}
