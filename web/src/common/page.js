import { Http, path, Problem } from "../client/http.js";
import { explain, field, fill, form, h, setText } from "./dom.js";

/** @import { Stream } from "../client/stream.js" */
/** @import { Me, Sale } from "../client/types.js" */
/** @import { Child } from "./dom.js" */

const STAFF_TOKEN = "gavel.staff";
const TICK_MS = 200;
const FIRST_CONTACT_MS = 2000;

/**
 * Starts a page, and says why if it cannot.
 * @param {(http: Http, demo: boolean) => Promise<void>} main
 */
export async function boot(main) {
  try {
    const { gateways, demo } = await new Http([location.origin]).get("/v1/gateways");
    await main(new Http([...new Set([location.origin, ...gateways])]), demo);
  } catch (error) {
    const retry = h("button", { onclick: () => location.reload() }, "Try again");
    alone(
      h("h1", {}, "This page cannot be shown"),
      h("p", { role: "alert" }, explain(error)),
      retry,
    );
  }
}

/** @param {Child[]} children */
function alone(...children) {
  fill(document.body, h("main", { class: "alone card" }, children));
}

/**
 * The sale that the page's address names.
 * @param {Http} http
 * @returns {Promise<Sale>}
 */
export async function saleOfPage(http) {
  const id = decodeURIComponent(location.pathname.split("/")[2]);
  const sale = await http.get(path`/v1/sales/${id}`);
  document.title = `${sale.title} · ${document.title}`;
  return sale;
}

/**
 * Signs in with the token of a `#token=` link, or else a saved one. A fragment reaches no server's
 * log, and is taken out of the address at once.
 * @param {Http} http
 * @param {Storage} storage
 * @param {string} name under which the token is saved
 * @returns {Promise<Me | null>}
 */
export async function signIn(http, storage, name) {
  const linked = new URLSearchParams(location.hash.slice(1)).get("token");
  if (linked) {
    storage.setItem(name, linked);
    history.replaceState(null, "", location.pathname);
  }
  http.token = storage.getItem(name);
  if (!http.token) return null;
  try {
    return await http.get("/v1/me");
  } catch (error) {
    if (!(error instanceof Problem && error.status === 401)) throw error;
    storage.removeItem(name);
    http.token = null;
    return null;
  }
}

/**
 * Asks for a staff token until it has one. It is kept only for as long as the tab.
 * @param {Http} http
 * @returns {Promise<Me>}
 */
export async function signInStaff(http) {
  const known = await signIn(http, sessionStorage, STAFF_TOKEN);
  if (known && known.role !== "bidder") return known;
  return new Promise((resolve) => {
    const token = h("input", { type: "password", required: true, autocomplete: "off" });
    const submit = async () => {
      http.token = token.value.trim();
      const me = await http.get("/v1/me");
      if (me.role === "bidder") throw new Error("That token is a bidder's");
      sessionStorage.setItem(STAFF_TOKEN, http.token);
      resolve(me);
    };
    const hint = "On a local cluster, it is staff_token in cluster.json.";
    const button = h("button", { class: "primary" }, "Sign in");
    alone(h("h1", {}, "Staff sign-in"), form(submit, field("Token", token, hint), button));
    token.focus();
  });
}

export function signOutStaff() {
  sessionStorage.removeItem(STAFF_TOKEN);
  location.reload();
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
 */
export function keepDrawn(stream, draw) {
  const banner = h("p", { class: "banner", role: "alert" });
  const opened = performance.now();
  let queued = false;
  const frame = () => {
    queued = false;
    const starting = !stream.clock.known && performance.now() - opened < FIRST_CONTACT_MS;
    const stale = stream.stale && !starting;
    const cause = stream.connected ? "The saleroom is not answering" : "Connection lost";
    setText(banner, stale ? `${cause}. Prices and clocks may be out of date. Reconnecting…` : "");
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
 * meanwhile. A failure is left to the next time: the page's banner already tells of the connection.
 * @param {() => Promise<unknown>} refresh
 */
export function coalesced(refresh) {
  let running = false;
  let wanted = false;
  return async () => {
    wanted = true;
    if (running) return;
    running = true;
    while (wanted) {
      wanted = false;
      await refresh().catch((error) => console.warn(error));
    }
    running = false;
  };
}
