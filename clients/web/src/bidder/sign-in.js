import { newKey, path, Problem } from "../client/http.js";
import { explain, h, setText } from "../common/dom.js";
import {
  alone,
  EXPIRED,
  holdsSignIn,
  introduced,
  leave,
  patiently,
  signIn,
  signInOf,
  takeFragment,
  takeRefusal,
  useToken,
  peers,
} from "../common/page.js";
import {
  bidderOf,
  HOUSE_TOKENS,
  houseTokens,
  keepForHouse,
  otherOrigins,
  savedTokens,
  signOutAt,
  signOutHere,
  signOutInWindow,
  signOutOthersHere,
  TOKENS,
} from "./device.js";
import { lastSignIn, noteSignIn } from "./last-sign-in.js";
import { Memory } from "./memory.js";

/** @import { Http } from "../client/http.js" */

/**
 * @typedef {object} Visitor
 * @property {import("../client/types.js").Me | null} me
 * @property {Storage} storage where their unanswered bids are kept
 * @property {string} fault why their link or saved sign-in did not work, or ""
 * @property {boolean} pressed whether they signed in by a button, which has gone with the focus
 * @property {() => void} signOut
 * @property {() => boolean} hasLeft whether the page has given up its sign-in, and awaits a reload
 */

const holdsLink = () => Boolean(new URLSearchParams(location.hash.slice(1)).get("link"));

/**
 * A mail scanner may load a link and run its scripts, but presses nothing.
 * @param {Http} http
 */
async function awaitPerson(http) {
  // After Back there is no link to use, and a press would show whoever was signed in before.
  const withdraw = () => leave(http);
  addEventListener("hashchange", withdraw);
  await new Promise((pressed) => {
    const button = h("button", { class: "primary", onclick: pressed }, "Sign in on this device");
    const why = "This link works once. Use it on the device from which you will bid.";
    alone(h("h1", {}, "Sign in to bid"), h("p", {}, why), button);
    button.focus();
  });
  removeEventListener("hashchange", withdraw);
  alone(h("h1", {}, "Signing in"));
}

/**
 * Exchanges a `#link=` for a token, and returns why it could not, or "". The link is spent by the
 * first request to arrive, so the tab keeps what it sent until it has the answer.
 * @param {Http} http
 * @param {string} sale
 * @param {string} name under which the token is saved
 */
async function useLink(http, sale, name) {
  const unanswered = `gavel.link.${sale}`;
  if (holdsLink()) await awaitPerson(http);
  const link = takeFragment("link");
  const earlier = JSON.parse(sessionStorage.getItem(unanswered) ?? "null");
  const body = link ? { link, device: earlier?.device ?? newKey() } : earlier;
  if (!body) return "";
  sessionStorage.setItem(unanswered, JSON.stringify(body));
  try {
    const target = path`/v1/sales/${sale}/sign-ins`;
    const { token, email } = await patiently(() => http.write("POST", target, body));
    localStorage.setItem(name, token);
    if (email) introduced.person = { email };
    return "";
  } catch (error) {
    if (!(error instanceof Problem)) throw error;
    return explain(error);
  } finally {
    sessionStorage.removeItem(unanswered);
  }
}

/**
 * Takes up the device's sign-in to the whole house, in a sale that has none of its own yet.
 * @param {Http} http
 * @param {string} sale
 * @param {string} name under which the sale's token is saved
 */
async function useHouseToken(http, sale, name) {
  const { house } = await patiently(() => http.get(path`/v1/sales/${sale}`));
  const token = localStorage.getItem(HOUSE_TOKENS + house);
  if (token && !localStorage.getItem(name)) localStorage.setItem(name, token);
}

/**
 * In the demo each tab is a guest of its own, so that one person can bid against themselves.
 * @param {Http} http
 * @param {string} sale
 * @param {string} name under which the token is saved
 */
async function signInGuest(http, sale, name) {
  const guest = await signIn(http, sessionStorage, name);
  if (guest) return guest;
  sessionStorage.setItem(name, (await http.write("POST", "/v1/demo/tokens", { sale })).token);
  return signIn(http, sessionStorage, name);
}

/**
 * Whether someone else has signed in since this person, or they have signed out, at any address.
 * @param {import("./device.js").Person} person
 */
function isReplaced({ house, name }) {
  return (lastSignIn(house, otherOrigins(peers).add(location.origin)) ?? name) !== name;
}

/**
 * Ends the sign-ins of whoever had the device before. Other gateways are asked only if there was
 * such a person, or each arrival in a crowd would call on them all.
 * @param {Http} http
 * @param {import("./device.js").Person} person
 * @param {[string, string][]} saved names and tokens, with any that theirs has replaced
 * @param {boolean} wasAnothers whether the device's last sign-in, at any address, was
 */
async function takeOver({ gateways, token }, { house, name }, saved, wasAnothers) {
  const earlier = new Map(saved.filter(([, each]) => each !== token));
  if ((await signOutOthersHere(gateways, { house, name }, earlier)) || wasAnothers)
    for (const origin of otherOrigins(peers)) signOutAt(origin, { house, name });
}

/**
 * Signs out at the other gateways' addresses, and names those that remain meanwhile.
 * @param {Http} http
 * @param {string} domain outside which a frame gets a store of its own, and so clears nothing
 */
async function signOutElsewhere(http, domain) {
  const remaining = otherOrigins(peers);
  const foreign = [...remaining].filter(
    (origin) => !`.${new URL(origin).hostname}`.endsWith(`.${domain}`),
  );
  const status = h("p", { role: "status" });
  const links = h("ul", {});
  const advice = h("div", {}, "If you signed in at one of these too, open it and sign out:", links);
  const draw = () => {
    const hosts = [...remaining].map((origin) => new URL(origin).host).join(", ");
    setText(
      status,
      hosts && `This device may still be signed in at ${hosts}. Signing out there too…`,
    );
    const unreached = foreign.filter((origin) => remaining.has(origin));
    advice.hidden = !unreached.length;
    links.replaceChildren(
      ...unreached.map((origin) =>
        h("li", {}, h("a", { href: origin + location.pathname }, new URL(origin).host)),
      ),
    );
  };
  const finish = () => leave(http, "You are signed out");
  /** @param {string} origin */
  const reached = (origin) => {
    remaining.delete(origin);
    draw();
  };
  draw();
  alone(
    h("h1", {}, "You are signed out here"),
    status,
    advice,
    h("button", { onclick: finish }, foreign.length ? "Done" : "Stop waiting"),
  );
  const framed = [...remaining].filter((origin) => !foreign.includes(origin));
  await Promise.all([
    signOutInWindow(foreign, reached),
    ...framed.map((origin) => signOutAt(origin, null).then(() => reached(origin))),
  ]);
  if (remaining.size) setText(status, "");
  else finish();
}

/**
 * Finds who is bidding. A sign-out or another sign-in then reaches every tab of the device.
 * @param {Http} http
 * @param {string} sale
 * @param {boolean} demo
 * @returns {Promise<Visitor>}
 */
export async function signInBidder(http, sale, demo) {
  let [storage, name] = [localStorage, TOKENS + sale];
  if (houseTokens().length && !storage.getItem(name) && !holdsSignIn())
    await useHouseToken(http, sale, name);
  const earlier = savedTokens();
  const [linked, pressed] = [holdsSignIn(), holdsLink()];
  let fault = (await useLink(http, sale, name)) || (await useToken(http, storage, name, sale));
  const saved = storage.getItem(name);
  // A good link is a sign-in, even if its token is the one that was left here before.
  const arrived = (linked && !fault) || saved !== earlier.get(name);
  const newcomer = saved && arrived ? bidderOf(saved) : undefined;
  const wasAnothers = Boolean(newcomer && isReplaced(newcomer));
  // At once, since other tabs are already loading again with this token.
  if (newcomer) noteSignIn(newcomer);
  let me = await signIn(http, storage, name);
  let { token } = http;
  const refusal = takeRefusal(saved);
  if (saved && !me) {
    fault ||= refusal || EXPIRED;
    const holder = bidderOf(saved);
    if (holder) new Memory(storage, sale, holder.name).erase();
  }
  if (me?.role !== "bidder") me = http.token = null;
  if (me && token && arrived && !me.sale && signInOf(me.house)) keepForHouse(me, token);
  // A sign-in link may have waited for its press while other tabs signed in.
  if (me && (arrived || token !== earlier.get(name)))
    await takeOver(http, me, [...earlier, ...savedTokens()], wasAnothers);
  if (me && isReplaced(me)) {
    storage.removeItem(name);
    me = token = http.token = null;
  }
  if (!me) for (const [place, each] of houseTokens()) if (each === saved) storage.removeItem(place);
  if (me && refusal && !linked) [me, http.token, fault] = [null, null, refusal];
  /** A guest's tab is no concern of the device's. */
  const person = me;
  if (person) noteSignIn(person);
  if (!me && demo && ["demo", "demo-live"].includes(sale)) {
    [storage, name] = [sessionStorage, `gavel.guest.${sale}`];
    me = await signInGuest(http, sale, name);
    token = http.token;
  }
  let left = false;
  const follow = () => {
    if (person && isReplaced(person) && storage.getItem(name) === token) storage.removeItem(name);
    if (storage.getItem(name) === token && !holdsSignIn()) return;
    left = true;
    leave(http, storage.getItem(name) || holdsSignIn() ? undefined : "You are signed out");
  };
  follow();
  for (const type of ["storage", "pageshow", "hashchange", "focus", "visibilitychange"])
    addEventListener(type, follow);
  const signOut = () => {
    storage.removeItem(name);
    signOutHere();
    const domain = person ? noteSignIn({ house: person.house, name: "" }) : location.hostname;
    token = http.token = null;
    left = true;
    signOutElsewhere(http, domain);
  };
  return { me, storage, fault, pressed, signOut, hasLeft: () => left };
}
