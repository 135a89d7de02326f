import { Glances } from "./glances.js";

/** @import { Board } from "../client/board.js" */
/** @import { LotState } from "../client/types.js" */

/** The room has seen these lots go, unlike one that the office takes out. @type {Set<unknown>} */
const OPENED = new Set(["open", "hammered", "sold", "passed"]);

/** Holds a clerk to the list of next lots as they saw it, since an opening unseals a book for good. */
export class NextLots {
  /** @type {Glances<string[]>} */
  #glances = new Glances((a, b) => JSON.stringify(a) === JSON.stringify(b));
  #board;

  /** @param {Board} board */
  constructor(board) {
    this.#board = board;
  }

  /** @param {LotState[]} listed as they are being drawn */
  note(listed) {
    this.#glances.note(listed.map(({ lot }) => lot));
  }

  /**
   * Returns the lot, or throws if the clerk has had no time to see it in this place. Those that have
   * been opened meanwhile make way for it.
   * @template {LotState | undefined} Lot
   * @param {number} place
   * @param {Lot} lot undefined for none
   */
  seenAt(place, lot) {
    const seen = this.#glances.view?.earlier ?? [];
    const left = seen.filter((each) => !OPENED.has(this.#board.state(each)?.status));
    if (left.at(place) !== lot?.lot)
      throw new Error("The next lots changed just before. Look again");
    return lot;
  }
}
