import { backoff } from "../client/backoff.js";
import { gatewaysOf, lineUp } from "../client/gateways.js";
import { Http, isPassing, path, Problem } from "../client/http.js";
import { explain, field, fill, finalForm, form, h, ignoreHeldEnter, setText } from "./dom.js";
import { askWhoNextTime, goToProvider, holdsArrival, takeArrival } from "./provider.js";

/** @import { Stream } from "../client/stream.js" */
/** @import { HouseSignIn, Me, Sale } from "../client/types.js" */
/** @import { Child } from "./dom.js" */

const STAFF_TOKEN = "gavel.staff";
const REFUSED = "gavel.refused";
/** A page of staff's may read nothing for hours, and must still learn that its sign-in has ended. */
const STAFF_CHECK_MS = 15_000;
const TICK_MS = 200;
const FIRST_CONTACT_MS = 2000;
const REFRESH_AGAIN_MS = 5000;

/** Every address from which the house serves its pages. @type {string[]} */
export const peers = [];

/** Where a crowd's pages should open their streams, if not at gateways. @type {string[]} */
export const broadcasters = [];

/** @type {HouseSignIn[]} */
const signIns = [];

/** What a provider or an emailed link has just said of them. @type {{person?: {name?: string, email?: string}}} */
export const introduced = {};

/**
 * How anyone may sign in to a house, if they may.
 * @param {string} house
 */
export function signInOf(house) {
  return signIns.find((each) => each.house === house);
}

/** The server's time when the page was loaded. A device's own clock may be wrong. */
export const loaded = { at: 0 };

/** What a member of staff's sign-out must disarm. @type {Http | undefined} */
let staffHttp;

/**
 * Starts a page, and says why if it cannot.
 * @param {(http: Http, demo: boolean) => Promise<void>} main
 */
export async function boot(main) {
  ignoreHeldEnter();
  try {
    const sale = location.pathname.startsWith("/sales/") ? saleId() : null;
    const listed = await new Http([location.origin]).get(gatewaysOf(sale));
    loaded.at = Date.parse(listed.server_time);
    peers.push(...(listed.peers ?? listed.gateways));
    broadcasters.push(...(listed.broadcasters ?? []));
    signIns.push(...(listed.sign_in ?? []));
    const http = new Http(lineUp(location.origin, listed));
    // Until its stream is open, the page needs no new connection and no preflights.
    if (listed.gateways.includes(location.origin)) http.prefer(location.origin);
    await main(http, listed.demo);
  } catch (error) {
    const retry = h("button", { onclick: () => location.reload() }, "Try again");
    alone(
      h("h1", {}, "This page cannot be shown"),
      h("p", { role: "alert" }, explain(error)),
      retry,
    );
  }
}

/**
 * Replaces the page with a card.
 * @param {Child[]} children
 */
export function alone(...children) {
  fill(document.body, h("main", { class: "alone card" }, children));
}

/**
 * Waits out an outage for something that a page cannot start without.
 * @template T
 * @param {() => Promise<T>} request
 * @param {Child} [meanwhile]
 */
export async function patiently(request, meanwhile) {
  const why = h("p", { role: "status" }, "It is not answering. This page will keep trying.");
  const show = () => alone(h("h1", {}, "Waiting for the saleroom"), why, meanwhile);
  const timer = setTimeout(show, FIRST_CONTACT_MS);
  return untilAnswered(request).finally(() => clearTimeout(timer));
}

/**
 * Waits out an outage, and leaves the screen alone.
 * @template T
 * @param {() => Promise<T>} request
 */
export async function untilAnswered(request) {
  for (let failures = 1; ; failures++) {
    try {
      return await request();
    } catch (error) {
      if (!isPassing(error)) throw error;
    }
    await new Promise((resolve) => setTimeout(resolve, backoff(failures)));
  }
}

/** Whether nobody has just touched the page, so that a read which it makes now is its own idea. */
export function isUnattended() {
  return !navigator.userActivation?.isActive;
}

/** The id of the sale that the page's address names. */
export function saleId() {
  return decodeURIComponent(location.pathname.split("/")[2]);
}

/**
 * @param {Http} http
 * @param {Child} [meanwhile] to show during an outage
 * @returns {Promise<Sale>}
 */
export async function saleOfPage(http, meanwhile) {
  const sale = await patiently(() => http.get(path`/v1/sales/${saleId()}`), meanwhile);
  document.title = `${sale.title} · ${document.title}`;
  return sale;
}

/**
 * Takes a secret out of the address. A fragment reaches no server's log.
 * @param {"token" | "link"} name
 */
export function takeFragment(name) {
  const { [name]: secret, lot } = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  const rest = lot ? `#${new URLSearchParams({ lot })}` : "";
  if (secret) history.replaceState(null, "", location.pathname + rest);
  return secret;
}

/** Whether the address or the tab holds a sign-in that has not been taken. */
export function holdsSignIn() {
  const fragment = new URLSearchParams(location.hash.slice(1));
  return Boolean(fragment.get("token") || fragment.get("link")) || holdsArrival();
}

/**
 * Loads the page again. That may never be answered, so it first stops acting for anyone.
 * @param {Http | undefined} http
 * @param {string} title
 */
export function leave(http, title = "Signing in again") {
  if (http) http.token = null;
  alone(h("h1", {}, title), h("p", { role: "status" }, "Loading the page…"));
  location.reload();
}

export const EXPIRED = "Your sign-in has expired.";

/**
 * Ends a sign-in whose token was refused. Loading the page again, as nobody's, leaves nothing of
 * theirs in any part of it.
 * @param {Http} http
 * @param {string} [more] to tell whoever is there, without saying anything private
 */
export function endSignIn(http, more) {
  if (!http.token) return;
  const fault = more ? `${EXPIRED} ${more}` : EXPIRED;
  sessionStorage.setItem(REFUSED, JSON.stringify({ token: http.token, fault }));
  leave(http, "You are signed out");
}

/**
 * What to say if the tab's last page ended the sign-in of this token, or "". This page must not
 * use it again, or one server that wrongly refused it would have the tab load for ever.
 * @param {string | null} token
 * @returns {string}
 */
export function takeRefusal(token) {
  const refused = JSON.parse(sessionStorage.getItem(REFUSED) ?? "null");
  sessionStorage.removeItem(REFUSED);
  return refused && refused.token === token ? refused.fault : "";
}

/** The token that has just been checked. @type {{token: string | null, me: Me} | undefined} */
let checked;

/**
 * Checks a token, and returns the one to keep. An identity provider's may last only minutes.
 * @param {Http} holder
 * @param {string} [sale] the only one for which it is needed
 * @returns {Promise<string>}
 */
async function lastingToken(holder, sale) {
  /** @type {Me} */
  const me = await holder.get("/v1/me");
  checked = { token: holder.token, me };
  // The caller turns away a token that is for the other kind of page.
  const fits = (me.role === "bidder") === (sale !== undefined);
  if (!me.from_provider || !fits) return `${holder.token}`;
  const body = signInOf(me.house) ? {} : { sale: me.sale ?? sale };
  return (await holder.write("POST", "/v1/sessions", body)).token;
}

/**
 * Saves the token of a `#token=` link or a provider's sign-in if it is good, and otherwise returns why not.
 * @param {Http} http
 * @param {Storage} storage
 * @param {string} name under which the token is saved
 * @param {string} [sale] for a bidder's page
 */
export async function useToken(http, storage, name, sale) {
  const arrival = takeArrival();
  const linked = arrival ? arrival.token : takeFragment("token");
  if (!linked) return arrival?.fault ?? "";
  const holder = new Http(http.gateways, linked);
  try {
    const token = await patiently(() => lastingToken(holder, sale));
    if (sale && (checked?.me.sale ?? sale) !== sale)
      return "This sign-in link is for another sale.";
    if (arrival && (checked?.me.role === "bidder") !== (sale !== undefined)) {
      askWhoNextTime();
      return sale ? "That account is for staff, who cannot bid." : "That account is not for staff.";
    }
    storage.setItem(name, token);
    if (arrival) introduced.person = { name: arrival.name, email: arrival.email };
  } catch (error) {
    if (!(error instanceof Problem)) throw error;
    if (arrival) {
      askWhoNextTime();
      return explain(error);
    }
    const ended = ["token_expired", "token_revoked"].includes(error.code);
    return `This sign-in link ${ended ? "has expired" : "is not valid"}.`;
  }
  return "";
}

/**
 * Signs in with the saved token, if there is one.
 * @param {Http} http
 * @param {Storage} storage
 * @param {string} name under which the token is saved
 * @returns {Promise<Me | null>}
 */
export async function signIn(http, storage, name) {
  http.token = storage.getItem(name);
  if (!http.token) return null;
  if (checked?.token === http.token) return checked.me;
  try {
    return await http.get("/v1/me");
  } catch (error) {
    if (!(error instanceof Problem && error.status === 401)) throw error;
    if (storage.getItem(name) === http.token) storage.removeItem(name);
    http.token = null;
    return null;
  }
}

/**
 * Signs a member of staff in, for as long as their token is taken.
 * @param {Http} http
 */
export async function signInStaff(http) {
  staffHttp = http;
  // The back button can bring a page back, token and all, after another has signed out.
  addEventListener("pageshow", ({ persisted }) => persisted && leave(http));
  addEventListener("hashchange", () => holdsSignIn() && leave(http));
  const me = await identifyStaff(http);
  http.onsignedout = () => endSignIn(http);
  const check = () => document.hidden || http.get("/v1/me").catch(console.warn);
  setInterval(check, STAFF_CHECK_MS);
  document.addEventListener("visibilitychange", check);
  return me;
}

/**
 * Asks for a staff token until it has one. It is kept only for as long as the tab.
 * @param {Http} http
 * @returns {Promise<Me>}
 */
async function identifyStaff(http) {
  const refusal = takeRefusal(sessionStorage.getItem(STAFF_TOKEN));
  if (refusal) sessionStorage.removeItem(STAFF_TOKEN);
  const fault = (await useToken(http, sessionStorage, STAFF_TOKEN)) || refusal;
  const known = !fault && (await signIn(http, sessionStorage, STAFF_TOKEN));
  if (known && known.role !== "bidder") return known;
  return new Promise((resolve) => {
    const token = h("input", { type: "password", required: true, autocomplete: "off" });
    const submit = async () => {
      http.token = token.value.trim();
      http.token = await lastingToken(http);
      const me = await http.get("/v1/me");
      if (me.role === "bidder") throw new Error("That token is a bidder's");
      sessionStorage.setItem(STAFF_TOKEN, http.token);
      resolve(me);
    };
    const hint = "On a local cluster, it is staff_token in cluster.json.";
    const button = h("button", { class: "primary" }, "Sign in");
    const providers = signIns
      .filter(({ staff }) => staff)
      .map(({ house }) =>
        form(
          // The last person may have signed out on another domain, which leaves no sign here.
          () => goToProvider(http.gateways, house, true),
          h("button", { class: "primary" }, `Use your account at ${house}`),
        ),
      );
    const why = fault && h("p", { class: "fault", role: "alert" }, fault);
    alone(
      h("h1", {}, "Staff sign-in"),
      why,
      ...providers,
      finalForm(submit, [field("Token", token, hint), button]),
    );
    (providers[0]?.querySelector("button") ?? token).focus();
  });
}

/** @param {Me} me */
export function staffSignOut({ name, role }) {
  const onclick = () => {
    sessionStorage.removeItem(STAFF_TOKEN);
    if (signIns.length) askWhoNextTime();
    leave(staffHttp, "You are signed out");
  };
  return h("button", { class: "small", title: `${name}, ${role}`, onclick }, "Sign out");
}

/**
 * The bar at the top of a page.
 * @param {string} title
 * @param {Child[]} tools
 */
export function masthead(title, ...tools) {
  return h(
    "header",
    { class: "masthead" },
    h("img", { src: "/web/common/gavel.svg", alt: "", width: 30, height: 30 }),
    h("h1", {}, title),
    h("div", { class: "tools" }, tools),
  );
}

/**
 * Draws a page whenever its board changes, at most once a frame, and as the clock ticks. Returns
 * the banner that warns when what is drawn may be out of date.
 * @param {Stream} stream
 * @param {() => void} draw
 * @param {() => string} doubt warns of whatever the page does not get from the stream
 */
export function keepDrawn(stream, draw, doubt = () => "") {
  const banner = h("p", { class: "banner", role: "alert" });
  const opened = performance.now();
  let queued = false;
  const frame = () => {
    queued = false;
    const starting = !stream.clock.known && performance.now() - opened < FIRST_CONTACT_MS;
    const stale = stream.stale && !starting;
    const cause = stream.connected ? "The saleroom is not answering" : "Connection lost";
    const slow = stream.connected && stream.lagging;
    const warning = slow
      ? "The connection is slow. Prices and clocks may be out of date."
      : `${cause}. Prices and clocks may be out of date. Reconnecting…`;
    setText(banner, stale ? warning : doubt());
    document.body.classList.toggle("stale", stale);
    draw();
  };
  stream.board.onchange = () => {
    if (!queued) requestAnimationFrame(frame);
    queued = true;
  };
  setInterval(frame, TICK_MS);
  return banner;
}

/**
 * Wraps a refresh so that only one runs at a time, and one more follows if it was asked for
 * meanwhile. After an outage it is tried again, in silence: the page's banner tells of that.
 * @param {() => Promise<unknown>} refresh
 */
export function coalesced(refresh) {
  let running = false;
  let wanted = false;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  let again;
  const run = async () => {
    wanted = true;
    if (running) return;
    running = true;
    while (wanted) {
      wanted = false;
      clearTimeout(again);
      await refresh().catch((error) => {
        console.warn(error);
        if (isPassing(error)) again = setTimeout(run, REFRESH_AGAIN_MS * (1 + Math.random()));
      });
    }
    running = false;
  };
  return run;
}
