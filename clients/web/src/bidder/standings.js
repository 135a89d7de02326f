/** @import { Board } from "../client/board.js" */
/** @import { Standing } from "../client/types.js" */
/** @import { Memory } from "./memory.js" */

/** @typedef {{lot: string, standing: Standing, isNews: boolean, endsLead: boolean}} Change */

/** Finds where the bidder stands otherwise than they know, from this visit or an earlier one. */
export class Standings {
  /** What the bidder knows of each lot, or has a notice of on the screen. */
  #told;
  #board;
  #memory;

  /**
   * @param {Board} board
   * @param {Memory} memory
   */
  constructor(board, memory) {
    this.#board = board;
    this.#memory = memory;
    this.#told = memory.recall("standing");
  }

  /**
   * The changes since the last call. News is given again at each visit until `markRead`.
   * @returns {Change[]}
   */
  changes() {
    return this.#board.bidOn.flatMap(
      /** @returns {Change[]} */ (lot) => {
        const [before, standing] = [this.#told.get(lot), this.#board.standing(lot)];
        if (!standing || standing === "unknown") return [];
        // Being outbid on a further bid is news again.
        const now = standing === "outbid" ? `outbid ${this.#board.highest(lot)}` : standing;
        if (now === before) return [];
        this.#told.set(lot, now);
        if (standing === "carried") {
          this.markRead(lot);
          return [{ lot, standing, isNews: false, endsLead: true }];
        }
        const endsLead = before === "leading";
        const isNews = standing === "lost" ? endsLead || before === "won" : standing !== "leading";
        // Any other loss is left unmarked, since the outbid before it may be unread.
        if (standing === "leading") this.markRead(lot);
        return [{ lot, standing, isNews, endsLead }];
      },
    );
  }

  /** @param {string} lot */
  markRead(lot) {
    this.#memory.keep("standing", lot, this.#told.get(lot) ?? "");
  }
}
