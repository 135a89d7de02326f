import { path } from "../client/http.js";
import { explain, fill, h } from "./dom.js";

/** @import { Http } from "../client/http.js" */
/** @import { LotEntry } from "../client/types.js" */
/** @import { Money } from "./money.js" */

/**
 * An accepted bid, or with no source, an ask.
 * @typedef {{sequence: number, version?: number, amount?: number, kind?: string, source?: string,
 *   bidder?: string, price?: number, step?: number, platform?: string}} Move
 */

const MOST_LISTED = 1000;
/** How many of the latest bidders have their paddles looked up. */
const MOST_NAMED = 12;

/**
 * A list of a lot's latest bids and asks. It chooses the last that staff entered on the lot as it was seen,
 * and never one from the internet, which cannot be a clerk's slip. It chooses no ask that a later
 * bid may stand on, and a bid's ask only if that was a rise. Once the hammer has fallen, a wrong
 * paddle is the buyer's, so it chooses no losing bid for that.
 * @param {Http} http
 * @param {Money} money
 * @param {LotEntry} state
 * @param {{staffOnly: boolean, atRostrum: boolean}} which the rostrum enters no commission bids
 */
export function bidChooser(http, money, state, { staffOnly, atRostrum }) {
  const { sale, lot } = state;
  const prompt = h("option", { value: "" }, "Loading…");
  const chooser = h("select", {}, prompt);
  let isRead = false;
  /** @type {Map<string | undefined, Promise<number | null>>} */
  const paddles = new Map();
  /**
   * The paddle is added when it comes, since the room is waiting for the list.
   * @param {Move} move
   * @param {string} value
   */
  const option = ({ amount, kind, source, platform, bidder, step }, value, more = "") => {
    const figure = (kind === "max" ? "Maximum " : "") + (amount ? money.each(amount, state) : "");
    const words = source
      ? `${figure}, ${platform ?? source}, ${bidder ?? "no paddle"}`
      : `The ${step === undefined ? "ask" : "change of step, to an ask"} of ${figure}`;
    const element = h("option", { value }, words + more);
    if (bidder && !paddles.has(bidder) && paddles.size < MOST_NAMED) {
      const read = http.get(path`/v1/sales/${sale}/bidders/${bidder}`);
      paddles.set(
        bidder,
        read.then(({ paddle }) => paddle, console.warn),
      );
    }
    paddles
      .get(bidder)
      ?.then((paddle) => paddle && fill(element, `${words}, paddle ${paddle}${more}`));
    return element;
  };
  /**
   * Maximums that staff have lowered can only be struck together.
   * @param {Move[]} moves
   */
  const allMaximums = (moves) => {
    const maximums = moves.filter(({ kind }) => kind === "max");
    return [...new Set(maximums.map(({ bidder }) => bidder))]
      .map((bidder) => maximums.filter((move) => move.bidder === bidder))
      .filter((own) => own.length > 1)
      .map((own) =>
        option(own[0], own.map(({ sequence }) => sequence).join(), ", and their earlier maximums"),
      );
  };
  /** @param {Move} move */
  const mayBeTheSlip = ({ source, version = 0 }) =>
    version <= state.version &&
    source !== "internet" &&
    source !== "platform" &&
    !(atRostrum && source === "commission");
  /** @param {Move} move */
  const hasLost = ({ bidder, source }) =>
    state.status !== "open" && (bidder ? bidder !== state.leader : source !== state.leader_source);
  /**
   * Returns whether it chose the lot's last move, which made what the screen showed.
   * @param {{events: Move[]}} page
   */
  const list = ({ events }) => {
    const moves = staffOnly
      ? events.filter(({ source }) => source && source !== "internet")
      : events;
    const options = moves.map((move, at) => {
      const alone = option(move, `${move.sequence}`);
      const before = moves.at(at + 1);
      if (
        !move.source ||
        !before ||
        before.step !== undefined ||
        before.source ||
        before.amount !== move.amount
      )
        return [alone];
      const value = `${move.sequence},${before.sequence}`;
      return [option(move, value, ", and its ask"), alone];
    });
    prompt.textContent = moves.length ? "Choose a bid" : "There is no such bid";
    fill(chooser, prompt, options.flat(), staffOnly ? [] : allMaximums(moves));
    const at = moves.findIndex(mayBeTheSlip);
    if (staffOnly && at >= 0 && hasLost(moves[at])) return false;
    const [, ask, earlier] = moves;
    const stood = earlier?.source ? earlier.price : earlier?.amount;
    const rose = (ask?.amount ?? 0) > (stood ?? state.opening);
    if (at === 0 && rose) chooser.value = options[0][0].value;
    else chooser.value = at === 0 || moves[at]?.source ? `${moves[at].sequence}` : "";
    return moves[at] === events[0];
  };
  const choseLast = http
    .page(path`/v1/sales/${sale}/lots/${lot}/bids`, "", MOST_LISTED)
    .then(list, (error) => void (prompt.textContent = explain(error)))
    .finally(() => (isRead = chooser.required = true));
  /** The choice. One who confirms before the list has come can mean only the last move. */
  const read = async () => {
    if (!isRead && !((await choseLast) && chooser.value))
      throw new Error("Not done. Check the bid that is chosen, and confirm again");
    const sequences = chooser.value.split(",").map(Number);
    return { sequences, words: chooser.selectedOptions[0].text };
  };
  return { element: chooser, read };
}
