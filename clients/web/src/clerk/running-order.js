/** @import { Board } from "../client/board.js" */
/** @import { Catalogue } from "../common/catalogue.js" */

/** All of a live sale's lots, in the order in which they are offered. */
export class RunningOrder {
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

  /** The old order stands until the whole of the new one is here. */
  async read() {
    this.#catalogue.forgetOrder();
    this.#lots = await this.#catalogue.find(() => true, Infinity);
  }

  /** @param {string} lot */
  has(lot) {
    return this.#lots.includes(lot);
  }

  /** The lots still to be offered, from the current one onwards. */
  get upcoming() {
    const start = Math.max(0, this.#lots.indexOf(this.#board.current ?? ""));
    return [...this.#lots.slice(start), ...this.#lots.slice(0, start)].flatMap((lot) => {
      const state = this.#board.state(lot);
      return state?.status === "upcoming" ? [state] : [];
    });
  }
}
