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

/**
 * Only a change in the bidding takes time to notice.
 * @param {Known} a
 * @param {Known} b
 */
export const isSameBidding = (a, b) => BIDDING.every((part) => a[part] === b[part]);

/**
 * Remembers what a part of the screen has lately shown.
 * @template [Shown=Known]
 */
export class Glances {
  /** Oldest first. @type {{at: number, shown: Shown}[]} */
  #drawn = [];
  #looksSame;

  /** @param {(a: Shown, b: Shown) => boolean} looksSame */
  constructor(looksSame) {
    this.#looksSame = looksSame;
  }

  /** @param {Shown} shown as it is being drawn */
  note(shown) {
    this.#forget();
    const last = this.#drawn.at(-1);
    if (last && this.#looksSame(last.shown, shown)) last.shown = shown;
    else this.#drawn.push({ at: performance.now(), shown });
  }

  get view() {
    this.#forget();
    const last = this.#drawn.at(-1);
    return last && { shown: last.shown, earlier: this.#drawn[0].shown };
  }

  #forget() {
    while (this.#drawn[1]?.at <= performance.now() - REACTION_MS) this.#drawn.shift();
  }
}
