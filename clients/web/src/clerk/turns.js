import { isClosed } from "../client/board.js";
import { h, setText } from "../common/dom.js";
import { lotNumber } from "../common/words.js";

/** @import { Known, View } from "./glances.js" */

const MOST_WAITING = 4;
const MOST_STEPS = 20;
export const UNANSWERED = "An earlier command had yet to be answered";
export const CHANGED = "The lot changed just before. Look again.";

/** Says that a command was not sent, because one before it did not end as the clerk expected. */
export class Dropped extends Error {
  constructor() {
    super("Not done: a key before this one did not go as expected. Cancel, and look again");
  }
}

/**
 * Has commands go one at a time, and lists those that wait. Each acts on the lot and version of its
 * view, moved on by the clerk's own commands and by nothing else.
 */
export class Turns {
  element = h("p", { class: "note waiting", role: "status", "data-tone": "pending" });

  /** @type {string[]} */
  #waiting = [];
  /** @type {Promise<unknown>} */
  #last = Promise.resolve();
  /** What the clerk's commands have done as expected, oldest first. @type {{from: Known, to: Known}[]} */
  #steps = [];
  #breaks = 0;

  get isIdle() {
    return this.#waiting.length === 0;
  }

  /**
   * Waits for a command's turn. If it fails, those behind it drop.
   * @template T
   * @param {string} name
   * @param {() => T | Promise<T>} act
   */
  take(name, act) {
    if (this.#waiting.length === MOST_WAITING) throw new Error(UNANSWERED);
    const breaks = this.#breaks;
    const turn = this.#last.then(async () => {
      if (breaks !== this.#breaks) throw new Dropped();
      try {
        return await act();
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

  /** For a dialog that opens now. Resolves once the commands before it are answered. */
  reserve() {
    const turn = this.take("", () => {});
    // A dialog that is cancelled never asks.
    turn.catch(() => {});
    return turn;
  }

  /**
   * The lot that a command names. Its version is older than the one shown if someone else's change
   * came too late for the clerk to react.
   * @param {View} view
   * @returns {Known}
   */
  bound({ earlier, shown }) {
    let lot = earlier;
    for (const { from, to } of this.#steps) {
      // The screen may have shown a state between the two, such as a sale that the step confirmed.
      const closedByIt = from.status !== "upcoming" && isClosed(lot.status);
      const isOnTheWay = to.lot === from.lot ? lot.version < to.version : closedByIt;
      const follows = lot.version === from.version || (lot.version > from.version && isOnTheWay);
      if (lot.lot === from.lot && follows) lot = to;
    }
    if (lot.lot !== shown.lot)
      throw new Error(
        lot.lot === earlier.lot
          ? `Lot ${lotNumber(shown)} has only just come up`
          : `Lot ${lotNumber(lot)} was not yet on the screen`,
      );
    const isShown = lot.version === shown.version && shown.leaderKnown;
    return isShown ? { ...shown, askTyped: lot.askTyped } : lot;
  }

  /**
   * The same, but it throws if the ledger is sure to refuse that version.
   * @param {View} view
   */
  unchanged(view) {
    const lot = this.bound(view);
    if (lot.version < view.shown.version) throw new Error(CHANGED);
    return lot;
  }

  /**
   * Notes that a command has left a lot just as the clerk would expect.
   * @param {Known} from
   * @param {Known} to
   */
  step(from, to) {
    this.#steps = [...this.#steps, { from, to }].slice(-MOST_STEPS);
  }

  /** Drops every command that has yet to have its turn. */
  breakOff() {
    this.#breaks++;
  }

  /** @param {string[]} waiting */
  #list(waiting) {
    this.#waiting = waiting;
    const names = waiting.filter(Boolean).join("; ");
    setText(this.element, names && `Waiting for an answer. Not yet confirmed: ${names}`);
  }
}
