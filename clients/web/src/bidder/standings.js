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
        const [before, standing] = [this.#told.get(lot), this.#standing(lot)];
        if (!standing || standing === "unknown") return [];
        if (standing === "carried") {
          if (before?.startsWith(standing)) return [];
          this.#told.set(lot, `carried ${before ?? ""}`);
          this.markRead(lot);
          return [{ lot, standing, isNews: false, endsLead: true }];
        }
        // Being outbid on a further bid is news again.
        const now = standing === "outbid" ? `outbid ${this.#board.highest(lot)}` : standing;
        if (now === before) return [];
        this.#told.set(lot, now);
        const endsLead = before === "leading";
        const isNews =
          standing === "leading"
            ? !before && this.#regainsLead(lot)
            : standing !== "lost" || endsLead || before === "won";
        // Any other loss is left unmarked, since the outbid before it may be unread.
        if (standing === "leading" && !isNews) this.markRead(lot);
        return [{ lot, standing, isNews, endsLead }];
      },
    );
  }

  /**
   * A dropped bid is past history once the bidder has won the goods, or bid again after a cancelled sale.
   * @param {string} lot
   */
  #standing(lot) {
    const board = this.#board;
    const [standing, since] = [board.standing(lot), board.standing(board.latest(lot))];
    const isPast = since === "won" || (since && board.dropped(lot)?.code === "cancelled");
    return standing === "dropped" && board.latest(lot) !== lot && isPast ? "carried" : standing;
  }

  /**
   * Whether a re-offer has given the lead to a bid that was not known to have it.
   * @param {string} lot
   */
  #regainsLead(lot) {
    const earlier = this.#board.state(lot)?.reoffer_of;
    if (!earlier || this.#board.standing(earlier) !== "carried") return false;
    return !this.#told.get(earlier)?.endsWith("leading");
  }

  /** @param {string} lot */
  markRead(lot) {
    this.#memory.keep("standing", lot, this.#told.get(lot) ?? "");
  }
}
