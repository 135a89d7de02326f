import { h, setText } from "../common/dom.js";

/** @import { LotState } from "../client/types.js" */

/**
 * A lot as the clerk knows it, from the screen or from their own commands since.
 * @typedef {LotState & Sight} Known
 *
 * @typedef {object} Sight
 * @property {boolean} [leaderKnown]
 * @property {LotState} [earlier] what the screen showed too short a time ago for anyone to react
 * @property {boolean} [justChanged] whether someone else has changed the bidding since then
 */

const MOST_WAITING = 4;
export const UNANSWERED = "An earlier command had yet to be answered";
const BIDDING = /** @type {const} */ (["status", "price", "ask", "bids"]);

/** Says that a command was not sent, because one before it did not end as the clerk expected. */
export class Dropped extends Error {
  constructor() {
    super("Not done: a key before this one did not go as expected. Cancel, and look again");
  }
}

/**
 * Has commands go one at a time, and lists those that wait. A command that is given before earlier
 * ones were answered follows on from them only if nothing else has changed the lot.
 */
export class Turns {
  element = h("p", { class: "note waiting", role: "status", "data-tone": "pending" });

  /** @type {string[]} */
  #waiting = [];
  /** @type {Promise<unknown>} */
  #last = Promise.resolve();
  /**
   * The latest unbroken run of this clerk's own commands: the version before it, and the lot after.
   * @type {{from: number, lot: Known} | undefined}
   */
  #run;
  #breaks = 0;

  /**
   * Waits for a command's turn, and gives it the lot to act on. If it fails, those behind it drop.
   * @template T
   * @param {string} name
   * @param {Known | undefined} seen on the screen, if the command depends on that
   * @param {(lot: Known) => Promise<T>} act
   */
  take(name, seen, act) {
    if (this.#waiting.length === MOST_WAITING) throw new Error(UNANSWERED);
    if (!this.#waiting.length && !this.#covers(seen)) this.#run = undefined;
    const breaks = this.#breaks;
    const turn = this.#last.then(async () => {
      if (breaks !== this.#breaks) throw new Dropped();
      try {
        return await act(/** @type {Known} */ (seen && this.#follow(seen)));
      } catch (error) {
        this.breakOff();
        throw error;
      }
    });
    this.#list([...this.#waiting, name]);
    const leave = () => this.#list(this.#waiting.slice(1));
    this.#last = turn.then(leave, leave);
    return turn;
  }

  /**
   * For a dialog that opens now: the lot to act on, once the commands before it are answered.
   * @param {Known | undefined} seen
   */
  reserve(seen) {
    const turn = this.take("", seen, async (lot) => lot);
    // A dialog that is cancelled never asks.
    turn.catch(() => {});
    return turn;
  }

  /**
   * Whether the screen has yet to show all that the clerk's commands will have done.
   * @param {Known} seen
   */
  isAhead(seen) {
    return (
      this.#waiting.length > 0 || (this.#covers(seen) && seen.version !== this.#run?.lot.version)
    );
  }

  /**
   * Notes that a command has left a lot just as the clerk would expect.
   * @param {Known} before
   * @param {Known} after
   */
  extend(before, after) {
    const from = this.#run && this.#covers(before) ? this.#run.from : before.version;
    this.#run = { from, lot: after };
  }

  /** Drops every command that has yet to have its turn. */
  breakOff() {
    this.#breaks++;
    this.#run = undefined;
  }

  /** @param {Known} seen */
  #follow(seen) {
    const lot = this.#run?.lot ?? seen;
    if (lot.lot !== seen.lot) throw new Error(`Lot ${lot.lot} was not yet on the screen`);
    const own = this.#covers(seen);
    const { justChanged } = this.inSight(seen);
    const leaderKnown = seen.leaderKnown || (own && lot.leaderKnown);
    return { ...(own ? lot : seen), leaderKnown, justChanged };
  }

  /**
   * The lot as the clerk had time to see it: without what someone else has only just changed.
   * @template {Known} Lot
   * @param {Lot} seen
   * @returns {Lot}
   */
  inSight(seen) {
    const { earlier = seen } = seen;
    const own = this.#covers(seen);
    if (earlier.lot !== seen.lot && !own) throw new Error(`Lot ${seen.lot} has only just come up`);
    const justChanged =
      earlier.lot === seen.lot &&
      BIDDING.some((part) => earlier[part] !== seen[part]) &&
      !(own && this.#covers(earlier));
    return justChanged ? { ...seen, ...earlier, justChanged } : seen;
  }

  /** @param {Known | undefined} seen */
  #covers(seen) {
    const run = this.#run;
    if (!run || seen?.lot !== run.lot.lot) return false;
    return run.from <= seen.version && seen.version <= run.lot.version;
  }

  /** @param {string[]} waiting */
  #list(waiting) {
    this.#waiting = waiting;
    const names = waiting.filter(Boolean).join("; ");
    setText(this.element, names && `Waiting for an answer. Not yet confirmed: ${names}`);
  }
}
