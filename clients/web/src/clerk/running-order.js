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
   * Moves each re-offer that was given no number of its own to its first offering's place. By id,
   * 1-R would come after 1-A.
   * @param {string[]} lots
   */
  #inTurn(lots) {
    const places = new Map(lots.map((lot, place) => [lot, place]));
    /** @type {(lot: string) => number} */
    const placeOf = (lot) => {
      const earlier = this.#board.state(lot)?.reoffer_of;
      const follows = earlier && lot.startsWith(`${earlier}-R`) && places.has(earlier);
      return follows ? placeOf(earlier) : (places.get(lot) ?? 0);
    };
    return lots.sort((a, b) => placeOf(a) - placeOf(b));
  }

  /** @param {string} lot */
  has(lot) {
    return this.#lots.includes(lot);
  }

  /**
   * The next lots to be offered, from the current one onwards, as far as they are known.
   * @param {number} most
   */
  upcoming(most) {
    const lots = this.#lots;
    const current = lots.indexOf(this.#board.current ?? "");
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
