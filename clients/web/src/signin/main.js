// The page to which the house's identity provider sends the browser back.

import { path } from "../client/http.js";
import { explain, h } from "../common/dom.js";
import { alone, boot } from "../common/page.js";
import { noteAsked, returnTo, takeAttempt } from "../common/provider.js";

boot(async (http) => {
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
