// The sign-ins that a browser holds. It keeps a store for each gateway's address, and a page can
// reach another's only through a frame from that gateway, or a window if it is on another domain.

import { backoff } from "../client/backoff.js";
import { Http, Problem } from "../client/http.js";
import { h } from "../common/dom.js";
import { askWhoNextTime } from "../common/provider.js";
import { Memory } from "./memory.js";

/** @typedef {{house: string, name: string}} Person */

/** Followed by a sale's id, the name under which its token is saved. */
export const TOKENS = "gavel.bidder.";
/** Likewise by a house's id, for all its sales. No sale's id has a line break. */
export const HOUSE_TOKENS = `${TOKENS}\n`;
/** A frame that has loaded and not answered for this long is loaded again. */
const ANSWER_MS = 2000;
/** A window that has not answered for this long is sent on to the next gateway. */
const WINDOW_MS = 10_000;
const SIGN_OUT = "/web/bidder/sign-out.html";

/** The tokens that are saved for this address, by name. */
export function savedTokens() {
  return new Map(Object.entries(localStorage).filter(([name]) => name.startsWith(TOKENS)));
}

/** Those of the saved tokens that serve a whole house. */
export function houseTokens() {
  return [...savedTokens()].filter(([name]) => name.startsWith(HOUSE_TOKENS));
}

/**
 * Saves a token for all of a house's sales, and in place of its holder's older ones.
 * @param {Person} person
 * @param {string} token
 */
export function keepForHouse({ house, name }, token) {
  for (const [place, older] of savedTokens()) {
    const holder = bidderOf(older);
    if (holder?.house === house && holder.name === name) localStorage.setItem(place, token);
  }
  localStorage.setItem(HOUSE_TOKENS + house, token);
}

/** Signs everyone out of every sale at this address. */
export function signOutHere() {
  if (houseTokens().length) askWhoNextTime();
  for (const name of savedTokens().keys()) localStorage.removeItem(name);
  Memory.erase(localStorage);
}

/**
 * Signs the house's other bidders out at this address, and returns whether there were any.
 * @param {string[]} gateways
 * @param {Person} person
 */
export async function signOutOthersHere(gateways, person, tokens = savedTokens()) {
  const ended = [...tokens].map(async ([name, token]) => {
    if (!(await mayBeAnothers(new Http(gateways, token), person))) return false;
    if (localStorage.getItem(name) !== token) return true;
    localStorage.removeItem(name);
    if (name.startsWith(HOUSE_TOKENS)) askWhoNextTime();
    return true;
  });
  return (await Promise.all(ended)).includes(true);
}

/**
 * Houses give one person different ids, so another house's token says nothing.
 * @param {Http} holder
 * @param {Person} person
 */
async function mayBeAnothers(holder, person) {
  try {
    const { house, name } = await holder.get("/v1/me");
    return house === person.house && name !== person.name;
  } catch (error) {
    if (!(error instanceof Problem && error.status === 401)) return true;
    // Its tab may still show its holder's bids and invoice.
    const bidder = bidderOf(`${holder.token}`);
    return bidder?.house === person.house && bidder.name !== person.name;
  }
}

/**
 * The bidder whom a saved token names, though it may no longer work.
 * @param {string} token
 * @returns {Person | undefined}
 */
export function bidderOf(token) {
  const base64 = token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/");
  const bytes = Uint8Array.from(atob(base64), (char) => char.charCodeAt(0));
  const { house, sub, role } = JSON.parse(new TextDecoder().decode(bytes));
  return role === "bidder" ? { house, name: sub } : undefined;
}

/** @param {string[]} gateways */
export function otherOrigins(gateways) {
  const origins = new Set(gateways.map((gateway) => new URL(gateway).origin));
  origins.delete(location.origin);
  return origins;
}

/**
 * Signs out at another gateway's address, trying until it is done.
 * @param {string} origin
 * @param {Person | null} except who stays signed in
 * @returns {Promise<void>}
 */
export function signOutAt(origin, except) {
  const src = origin + SIGN_OUT;
  const frame = h("iframe", { src, hidden: true });
  let loads = 0;
  return new Promise((done) => {
    frame.onload = () => {
      const { port1, port2 } = new MessageChannel();
      const again = setTimeout(() => (frame.src = src), ANSWER_MS * ++loads + backoff(loads));
      port1.onmessage = () => {
        clearTimeout(again);
        frame.remove();
        done();
      };
      frame.contentWindow?.postMessage(except, origin, [port2]);
    };
    // The body's children are replaced as the page goes on.
    document.head.append(frame);
  });
}

/**
 * Signs out at gateways on other domains, where a frame would get a store of its own. One window
 * visits each in turn. A browser opens it only just after a press.
 * @param {string[]} origins
 * @param {(origin: string) => void} reached
 */
export async function signOutInWindow(origins, reached) {
  const visitor = origins.length ? open("", "_blank", "popup,width=360,height=120") : null;
  if (!visitor) return;
  for (const origin of origins) {
    const visit = new AbortController();
    const isDone = await new Promise((answer) => {
      /** @param {MessageEvent} event */
      const hear = (event) => {
        if (event.source !== visitor || event.origin !== origin) return;
        if (event.data === "ready") visitor.postMessage(null, origin);
        else answer(event.data === "done");
      };
      addEventListener("message", hear, { signal: visit.signal });
      setTimeout(answer, WINDOW_MS, false);
      visitor.location.href = origin + SIGN_OUT;
    });
    visit.abort();
    if (isDone) reached(origin);
  }
  visitor.close();
}
