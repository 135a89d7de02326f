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
    this.#lots = await this.#catalogue.find(() => true, FIRST_LOTS);
    this.whole = this.#lots.length < FIRST_LOTS;
  }

  /** The old order stands until the whole of the new one is here. */
  async read() {
    this.#catalogue.forgetOrder();
    this.#lots = await this.#catalogue.find(() => true, Infinity);
    this.whole = true;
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
