// Who last signed in to each house on this device. Unlike a browser's stores, a cookie is shared by
// all the addresses of one domain, so no gateway need be asked, or be up.

/** @import { Person } from "./device.js" */

const YEAR_S = 365 * 86_400;

/** @param {string} house */
const prefixOf = (house) => `gavel.last.${encodeURIComponent(house)}=`;

/**
 * The bidder's id, "" after a sign-out, or undefined if it is not known.
 * @param {string} house
 * @param {Set<string>} origins those of the house's pages. Another cluster may share the domain
 */
export function lastSignIn(house, origins) {
  const cookie = document.cookie.split("; ").find((each) => each.startsWith(prefixOf(house)));
  const fields = new URLSearchParams(cookie?.slice(prefixOf(house).length));
  return origins.has(fields.get("at") ?? "") ? (fields.get("name") ?? undefined) : undefined;
}

/**
 * Saves it for the widest domain that the browser allows, which is never a public suffix, and
 * returns that domain.
 * @param {Person} person whose name is "" for a sign-out
 */
export function noteSignIn({ house, name }) {
  const cookie = prefixOf(house) + new URLSearchParams({ at: location.origin, name });
  const secure = location.protocol === "https:" ? "; secure" : "";
  const labels = location.hostname.split(".");
  for (let count = 1; count <= labels.length; count++) {
    const domain = labels.slice(-count).join(".");
    document.cookie = `${cookie}; domain=${domain}; path=/sales/; max-age=${YEAR_S}; samesite=lax${secure}`;
    if (document.cookie.split("; ").includes(cookie)) return domain;
  }
  return location.hostname;
}
