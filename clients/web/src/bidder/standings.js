/** @import { Board } from "../client/board.js" */
/** @import { Standing } from "../client/types.js" */
/** @import { Memory } from "./memory.js" */

/** @typedef {{lot: string, standing: Standing, isNews: boolean, endsLead: boolean}} Change */

/** Of a lot whose bids were carried, once a lead on its re-offer would be no surprise. */
const NOTHING_TO_ADD = "carried leading";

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
    const { bidOn } = this.#board;
    return [
      ...bidOn.flatMap((lot) => this.#change(lot)),
      ...bidOn.flatMap((lot) => this.#regainedLead(lot)),
    ];
  }

  /**
   * @param {string} lot
   * @returns {Change[]}
   */
  #change(lot) {
    const [before, standing] = [this.#told.get(lot), this.#standing(lot)];
    if (!standing || standing === "unknown") return [];
    if (
      standing === "held" ||
      (standing === "dropped" && this.#board.dropped(lot)?.code === "retracted")
    ) {
      this.#told.set(lot, "held");
      return [];
    }
    if (standing === "carried") {
      if (before?.startsWith(standing)) return [];
      this.#told.set(lot, `carried ${before ?? ""}`);
      this.markRead(lot);
      return [{ lot, standing, isNews: false, endsLead: true }];
    }
    // Being outbid on a further bid is news again, and so is a second chance at a lost lot.
    const isOfferedAgain = standing === "lost" && Boolean(this.#board.state(lot)?.reoffered_as);
    const detail = standing === "outbid" ? this.#board.highest(lot) : isOfferedAgain && "again";
    const now = detail === false ? standing : `${standing} ${detail}`;
    if (now === before) return [];
    this.#told.set(lot, now);
    const endsLead = before === "leading";
    const wasBehind = /^(outbid|reopened)/.test(before ?? "");
    const isNews = standing === "lost" ? isOfferedAgain || !wasBehind : standing !== "leading";
    // Any other loss is left unmarked, since the outbid before it may be unread.
    if (standing === "leading") this.markRead(lot);
    return [{ lot, standing, isNews, endsLead }];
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
   * A re-offer may give the lead to a bid that did not have it. Either lot may be heard of first.
   * @param {string} lot
   * @returns {Change[]}
   */
  #regainedLead(lot) {
    const earlier = this.#board.state(lot)?.reoffer_of ?? "";
    const standing = this.#board.standing(lot);
    if (!standing || standing === "unknown" || this.#board.standing(earlier) !== "carried")
      return [];
    if (this.#told.get(earlier) === NOTHING_TO_ADD) return [];
    this.#told.set(earlier, NOTHING_TO_ADD);
    if (standing === "leading") return [{ lot, standing, isNews: true, endsLead: false }];
    this.markRead(earlier);
    return [];
  }

  /** @param {string} lot */
  markRead(lot) {
    this.#memory.keep("standing", lot, this.#told.get(lot) ?? "");
    const earlier = this.#board.state(lot)?.reoffer_of ?? "";
    if (this.#told.get(earlier) === NOTHING_TO_ADD)
      this.#memory.keep("standing", earlier, NOTHING_TO_ADD);
  }
}
