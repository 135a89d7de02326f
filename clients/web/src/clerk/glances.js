import { REACTION_MS } from "../common/dom.js";

/** @import { LotEntry } from "../client/types.js" */

/**
 * A lot as the clerk knows it, from the screen or from the answers to their own commands.
 * @typedef {LotEntry & Knowledge} Known
 *
 * @typedef {object} Knowledge
 * @property {boolean} [leaderKnown]
 * @property {boolean} [askTyped] whether its ask is the one that the clerk has just set
 * @property {number} [basis] the sale's revision from before its entry was read
 *
 * What a command is bound to: the screen at its first key.
 * @typedef {object} View
 * @property {Known} shown
 * @property {Known} earlier what was shown long enough before that for the clerk to react
 */

const BIDDING = /** @type {const} */ (["lot", "status", "price", "ask", "bids"]);

/** Remembers what the screen has lately shown. */
export class Glances {
  /** Oldest first. @type {{at: number, lot: Known}[]} */
  #drawn = [];

  /**
   * Only a change in the bidding takes time to notice.
   * @param {Known} lot as it is being drawn
   */
  note(lot) {
    this.#forget();
    const last = this.#drawn.at(-1);
    if (last && BIDDING.every((part) => last.lot[part] === lot[part])) last.lot = lot;
    else this.#drawn.push({ at: performance.now(), lot });
  }

  /** @returns {View | undefined} */
  get view() {
    this.#forget();
    const last = this.#drawn.at(-1);
    return last && { shown: last.lot, earlier: this.#drawn[0].lot };
  }

  #forget() {
    while (this.#drawn[1]?.at <= performance.now() - REACTION_MS) this.#drawn.shift();
  }
}
