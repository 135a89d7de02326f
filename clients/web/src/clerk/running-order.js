import { path } from "../client/http.js";

/** @import { Board } from "../client/board.js" */
/** @import { Catalogue } from "../common/catalogue.js" */

/** A console opens once it has this many, and reads the rest meanwhile. */
const FIRST_LOTS = 1000;

/** All of a live sale's lots, in the order in which they are offered. */
export class RunningOrder {
  /** Whether the last lot has been read. */
  whole = false;

  /** @type {string[]} */
  #lots = [];
  /** Those that staff have put first, if the sale has a running order. @type {string[] | undefined} */
  #listed;
  #listedVersion = 0;
  #catalogue;
  #board;

  /**
   * @param {Catalogue} catalogue
   * @param {Board} board
   */
  constructor(catalogue, board) {
    this.#catalogue = catalogue;
    this.#board = board;
  }

  /**
   * The ledger follows re-offers, so read this again after any new lot.
   * @param {import("../client/http.js").Http} http
   * @param {import("../client/types.js").Sale} sale
   * @param {string[] | null} revised the lots that have changed, or null for any
   */
  async readListed(http, sale, revised = null) {
    // The end of a pause's message is such an edition, and the clerk's next key may be N.
    if (revised?.length === 0 && (sale.running_order ?? 0) === this.#listedVersion) return;
    const order =
      sale.running_order && (await http.get(path`/v1/sales/${sale.sale}/running-order`));
    this.#listedVersion = order?.version ?? 0;
    this.#listed = order?.version ? order.lots : undefined;
  }

  async readStart() {
    this.#lots = this.#inTurn(await this.#catalogue.find(() => true, FIRST_LOTS));
    this.whole = this.#lots.length < FIRST_LOTS;
  }

  /** The old order stands until the whole of the new one is here. */
  async read() {
    this.#catalogue.forgetOrder();
    this.#lots = this.#inTurn(await this.#catalogue.find(() => true, Infinity));
    this.whole = true;
  }

  /**
   * Moves re-offers to their first offering's place. By id, 1-R would come after 1-A.
   * @param {string[]} lots
   */
  #inTurn(lots) {
    const places = new Map(lots.map((lot, place) => [lot, place]));
    /** @type {(lot: string) => number} */
    const placeOf = (lot) => {
      const earlier = this.#followed(lot);
      return earlier && places.has(earlier) ? placeOf(earlier) : (places.get(lot) ?? 0);
    };
    return lots.sort((a, b) => placeOf(a) - placeOf(b));
  }

  /**
   * Takes in new lots. The room is waiting after a correction, so a re-offer is read by itself.
   * @param {string[] | null} revised null for any
   */
  async catchUp(revised) {
    if (!revised) return this.read();
    const added = [...new Set(revised)].filter((lot) => !this.#lots.includes(lot));
    if (!added.every((lot) => lot.endsWith("-R"))) return this.read();
    await this.#catalogue.load(added);
    const lots = [...this.#lots, ...added];
    if (!added.every((lot) => lots.includes(this.#followed(lot) ?? ""))) return this.read();
    this.#lots = this.#inTurn(lots);
  }

  /**
   * The offering whose place a lot takes, if it is a re-offer with no number of its own.
   * @param {string} lot
   */
  #followed(lot) {
    const earlier = this.#board.state(lot)?.reoffer_of;
    return lot.startsWith(`${earlier}-R`) ? earlier : undefined;
  }

  /**
   * The place of the lot that the sale has reached. One that was put back stays current, but gives
   * way to the last before it that was offered. Every screen can work that out alike.
   */
  #reached() {
    const status = (/** @type {number} */ at) => this.#board.state(this.#lots[at])?.status ?? "";
    let at = this.#lots.indexOf(this.#board.current ?? "");
    if (status(at) !== "upcoming") return at;
    while (at > 0 && ["upcoming", "withdrawn", "void"].includes(status(at))) at--;
    return at;
  }

  /**
   * Under a running order the next lot is always the first that is left.
   * @param {string[]} listed
   * @param {number} most
   */
  #upcomingInOrder(listed, most) {
    /** @type {Map<string, import("../client/types.js").LotState>} */
    const found = new Map();
    for (const lots of [listed, this.#lots])
      for (const lot of lots) {
        const state = this.#board.state(lot);
        if (!state || found.size === most) return [...found.values()];
        if (state.status === "upcoming") found.set(lot, state);
      }
    return [...found.values()];
  }

  /**
   * The next lots to be offered, from the one reached onwards, as far as they are known.
   * @param {number} most
   */
  upcoming(most) {
    const lots = this.#lots;
    if (this.#listed) return this.#upcomingInOrder(this.#listed, most);
    const current = this.#reached();
    if (!this.whole && current < 0) return [];
    const start = Math.max(0, current);
    const end = this.whole ? start + lots.length : lots.length;
    const found = [];
    for (let at = start; at < end && found.length < most; at++) {
      const state = this.#board.state(lots[at % lots.length]);
      if (state?.status === "upcoming") found.push(state);
    }
    return found;
  }
}
