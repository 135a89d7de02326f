// The page to which the house's identity provider sends the browser back, and to which an
// invitation leads.

import { newKey, path } from "../client/http.js";
import { explain, h } from "../common/dom.js";
import { alone, boot, patiently } from "../common/page.js";
import { noteAsked, returnTo, takeAttempt } from "../common/provider.js";

/** @import { Http } from "../client/http.js" */

/** The first request to arrive spends an invitation, so a reload must repeat it. */
const UNANSWERED = "gavel.invitation";

/**
 * A mail scanner may load a link and run its scripts, but presses nothing.
 * @param {Http} http
 * @param {string} invitation
 */
function offerInvitation(http, invitation) {
  const use = async () => {
    alone(h("h1", {}, "Signing in"));
    const device = sessionStorage.getItem(UNANSWERED) ?? newKey();
    sessionStorage.setItem(UNANSWERED, device);
    const arrival = await patiently(() =>
      http.write("POST", "/v1/sign-ins", { invitation, device }),
    ).catch((error) => ({ fault: explain(error) }));
    sessionStorage.removeItem(UNANSWERED);
    returnTo("/staff", arrival);
  };
  const button = h("button", { class: "primary", onclick: use }, "Sign in on this device");
  const why = "This link works once. Use it in the tab in which you will work.";
  alone(h("h1", {}, "Staff sign-in"), h("p", {}, why), button);
  button.focus();
}

boot(async (http) => {
  const invitation = new URLSearchParams(location.hash.slice(1)).get("invitation");
  if (invitation) return offerInvitation(http, invitation);
  const house = decodeURIComponent(location.pathname.split("/")[2]);
  const { code, state } = Object.fromEntries(new URLSearchParams(location.search));
  history.replaceState(null, "", location.pathname);
  const attempt = takeAttempt();
  if (!attempt) {
    const why = "It was not begun in this tab, or it is over. Open the sale, and sign in there.";
    const sales = h("a", { href: path`/houses/${house}` }, "The house's sales");
    return alone(h("h1", {}, "This sign-in cannot go on"), h("p", {}, why), sales);
  }
  if (!code || !state)
    return returnTo(attempt.back, { fault: "The sign-in was cancelled or refused." });
  alone(h("h1", {}, "Signing in"));
  const body = { origin: location.origin, device: attempt.device, code, state };
  const arrival = await http
    .write("POST", path`/v1/houses/${house}/sign-ins/finish`, body)
    .catch((error) => ({ fault: explain(error) }));
  if (arrival.token) noteAsked(house);
  returnTo(attempt.back, arrival);
});
