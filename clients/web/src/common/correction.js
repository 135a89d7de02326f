import { isPassing, newKey, path, Problem } from "../client/http.js";
import { nameOf } from "./paddles.js";
import { basedOn } from "./revisions.js";
import { headline, when } from "./words.js";

/** @import { Http } from "../client/http.js" */
/** @import { LotEntry } from "../client/types.js" */
/** @import { Money } from "./money.js" */

/** @typedef {{version?: number}} Body */

/** How often one press is tried against a lot on which bids keep arriving. */
export const TRIES = 5;

/** @param {unknown} error */
export const isStale = (error) => error instanceof Problem && error.code === "stale_version";

/**
 * Sends one dialog's correction of a lot. If the lot has changed since it was shown, the first try
 * says so. A later one goes ahead despite further bids, but never despite a hammer or a new status,
 * and lowers no maximum but that of the leader who was shown.
 */
export class Correction {
  #despiteBids = false;
  /** The requests that got no answer, by what was typed. @type {Map<string, {key: string, body: Body}>} */
  #inDoubt = new Map();
  #http;
  #money;
  #shown;
  #route;
  #verb;
  #revision;

  /**
   * @param {Http} http
   * @param {Money} money
   * @param {LotEntry} shown
   * @param {string} route
   * @param {string} verb on the button that confirms
   * @param {number | undefined} revision the sale's, from before the lot was read
   */
  constructor(http, money, shown, route, verb, revision) {
    this.#http = http;
    this.#money = money;
    this.#shown = shown;
    this.#route = route;
    this.#verb = verb;
    this.#revision = revision;
  }

  get #target() {
    return path`/v1/sales/${this.#shown.sale}/lots/${this.#shown.lot}`;
  }

  /** @returns {Promise<LotEntry>} */
  readLot() {
    return this.#http.get(`${this.#target}/entry`);
  }

  /** @param {Body} typed with the version that was shown, if the route takes one */
  async send(typed) {
    const what = JSON.stringify(typed);
    let request = this.#inDoubt.get(what) ?? { key: newKey(), body: typed };
    for (let tries = 1; ; tries++) {
      try {
        const target = basedOn(`${this.#target}/${this.#route}`, this.#revision);
        return await this.#http.write("POST", target, request.body, { key: request.key });
      } catch (error) {
        if (isPassing(error)) this.#inDoubt.set(what, request);
        if (!isStale(error)) throw error;
        const now = await this.readLot();
        const upset = await this.#upset(now);
        if (upset) throw new Error(`${upset}. Cancel, and look at the lot again`, { cause: error });
        if (!this.#despiteBids || tries === TRIES) {
          this.#despiteBids = true;
          const { label, figure } = headline(now, this.#money);
          const again = `To go ahead whatever else is bid, press ${this.#verb} again`;
          const until = now.ends_at && !now.paused_at ? ` until ${when(now.ends_at)}` : "";
          const undone =
            now.status === "open" ? `Not done, and the lot is still selling${until}` : "Not done";
          const words = `${undone}. The lot has changed. ${label} ${figure}. ${again}`;
          throw new Error(words, { cause: error });
        }
        // A timed lot has no hammer to undo, and in a storm no version of it lasts a round trip.
        const version = now.ends_at && tries === TRIES - 1 ? undefined : now.version;
        request = { key: newKey(), body: { ...typed, version } };
      }
    }
  }

  /**
   * What has happened since the lot was shown that the correction was not meant for, or "".
   * @param {LotEntry} now
   */
  async #upset(now) {
    const who = () => nameOf(this.#http, now.sale, now.leader);
    const price = this.#money.each(now.price ?? now.opening, now);
    if (now.status !== this.#shown.status)
      return now.status === "hammered"
        ? `The hammer has fallen meanwhile, to ${await who()} at ${price}`
        : `The lot has changed, and is now ${now.status}`;
    const { leader, price: shownPrice, bids } = this.#shown;
    const isSameBid = now.price === shownPrice && now.bids === bids;
    if (now.status === "hammered" && !(isSameBid && now.leader === leader))
      return isSameBid
        ? `The lot is hammered to ${await who()} at ${price}`
        : `The hammer has fallen again meanwhile, to ${await who()} at ${price}`;
    if (this.#route === "maximum" && now.leader !== this.#shown.leader)
      return `The lead has passed to ${await who()}, at ${price}`;
    return "";
  }
}
