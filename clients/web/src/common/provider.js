// A visit to the house's identity provider. All that it needs is kept by the tab, so the address to
// return to is never sent anywhere, and can only be a page that the tab was on.

import { Http, newKey, path } from "../client/http.js";
import { readCookie, shareCookie } from "./cookies.js";

/**
 * What a sign-in hands to the page that it returns to.
 * @typedef {{token?: string, name?: string, email?: string, fault?: string}} Arrival
 */

const ATTEMPT = "gavel.attempt";
const ARRIVAL = "gavel.arrival";
/** A cookie that a sign-out sets. It names the houses whose providers have since asked who it is. */
const AFRESH = "gavel.afresh";

/** Each provider may remember the last person, whichever gateway's page sends the next one there. */
export function askWhoNextTime() {
  shareCookie(AFRESH, new URLSearchParams({ at: location.origin }), "/");
}

/** @param {string} house */
function mustAskWho(house) {
  const since = readCookie(AFRESH);
  return since !== undefined && !new URLSearchParams(since).getAll("asked").includes(house);
}

/** @param {string} house to which someone has just signed in */
export function noteAsked(house) {
  if (!mustAskWho(house)) return;
  const since = new URLSearchParams(readCookie(AFRESH));
  since.append("asked", house);
  shareCookie(AFRESH, since, "/");
}

/**
 * @param {string[]} gateways
 * @param {string} house
 * @param {boolean} afresh whether the provider must ask who it is
 */
export async function goToProvider(gateways, house, afresh = mustAskWho(house)) {
  const device = newKey();
  const body = { origin: location.origin, device, afresh };
  const target = path`/v1/houses/${house}/sign-ins/begin`;
  const { url } = await new Http(gateways).write("POST", target, body);
  const back = location.pathname + location.hash;
  sessionStorage.setItem(ATTEMPT, JSON.stringify({ device, back }));
  location.assign(url);
}

/** @param {string} name */
function take(name) {
  const saved = sessionStorage.getItem(name);
  sessionStorage.removeItem(name);
  return JSON.parse(saved ?? "null");
}

/** @returns {{device: string, back: string} | null} */
export function takeAttempt() {
  return take(ATTEMPT);
}

/**
 * @param {string} back
 * @param {Arrival} arrival
 */
export function returnTo(back, arrival) {
  sessionStorage.setItem(ARRIVAL, JSON.stringify(arrival));
  location.replace(location.origin + back);
}

export function holdsArrival() {
  return sessionStorage.getItem(ARRIVAL) !== null;
}

/** @returns {Arrival | null} */
export function takeArrival() {
  return take(ARRIVAL);
}
