import { isPassing, path, Problem } from "../client/http.js";
import { readByNumber, sayHowItClosed } from "../common/closed-lots.js";
import { ask, explain, field, h } from "../common/dom.js";
import { LARGE_JUMP } from "../common/money.js";
import { lotNumber } from "../common/words.js";
import { Dropped, Turns } from "./turns.js";

/** @import { Board } from "../client/board.js" */
/** @import { Http } from "../client/http.js" */
/** @import { LotEntry, LotState } from "../client/types.js" */
/** @import { Turn } from "../common/lot-actions.js" */
/** @import { Money } from "../common/money.js" */
/** @import { Pauses } from "./pauses.js" */
/** @import { Known } from "./turns.js" */

/** @typedef {{action: string, amount?: number, paddle?: number, source?: string, override?: boolean}} Command */

const LOG_LINES = 8;
export const CHANGED = "The lot changed just before. Look again.";

/** @param {unknown} error */
function outcomeOf(error) {
  const cause = error instanceof Error && error.cause ? error.cause : error;
  if (!(cause instanceof Problem)) return "Not done";
  return isPassing(cause) || cause.body.inDoubt ? "No answer, so check the lot" : "Refused";
}

/** @param {Known} lot */
export function checkLeaderKnown({ price, leaderKnown, justChanged }) {
  if (justChanged) throw new Error(CHANGED);
  if (price !== null && !leaderKnown) throw new Error("The screen had yet to say who leads");
}

/** Sends the clerk's commands, each about the lot as the clerk saw it, and logs what comes of them. */
export class Commands {
  log = h("ol", { class: "log" });
  turns = new Turns();

  /** Called when a command has not ended as the clerk would expect. @type {(why: string) => void} */
  onupset = () => {};
  /** Called for each command that is dropped for that. */
  ondrop = () => {};
  /** The lot that this console last asked to open. @type {string | undefined} */
  opened;

  /** The last ask that the clerk set, and the lot as it was then shown. @type {{seen: Known, amount?: number} | undefined} */
  #typedAsk;
  #http;
  #api;
  #money;
  #board;
  #pauses;

  /**
   * @param {Http} http
   * @param {string} api the sale's path
   * @param {Money} money
   * @param {Board} board
   * @param {Pauses} pauses
   */
  constructor(http, api, money, board, pauses) {
    this.#http = http;
    this.#api = api;
    this.#money = money;
    this.#board = board;
    this.#pauses = pauses;
  }

  /**
   * @param {Known} seen
   * @param {string} what
   * @param {Command} command
   */
  send(seen, what, command) {
    const { action, amount, paddle } = command;
    this.#take(this.#describe(seen, what, command), seen, async (lot) => {
      if ((action === "hammer" || action === "pass" || command.override) && lot.justChanged)
        throw new Error(CHANGED);
      if (action === "confirm" || (action === "hammer" && !paddle)) checkLeaderKnown(lot);
      const after = await this.#write(lot, command);
      const leaderKnown = lot.leaderKnown || action === "hammer" || command.override;
      this.turns.extend(lot, { ...after, leaderKnown });
    });
    if (action === "ask") this.#typedAsk = { seen, amount };
  }

  /**
   * With no amount, it is at the ask that was on the screen, or that the clerk has just set.
   * @param {Known} seen
   * @param {string} what
   * @param {Command} command
   */
  bid(seen, what, command) {
    const typed = this.#typedAsk;
    const unshown =
      typed?.seen.lot === seen.lot && typed.seen.ask === seen.ask && this.turns.isAhead(seen);
    const { amount = unshown ? typed.amount : seen.ask, paddle } = command;
    this.#take(this.#describe(seen, what, { amount, paddle }), seen, async (lot) => {
      if (command.amount === undefined && lot.justChanged) throw new Error(CHANGED);
      if (command.amount === undefined && amount !== lot.ask)
        throw new Error(`The ask had moved on to ${this.#money.short(lot.ask)}`);
      const after = await this.#write(lot, { ...command, amount });
      if (after.price === amount && (await this.#isLedBy(after, paddle)))
        return this.turns.extend(lot, { ...after, leaderKnown: true });
      this.turns.breakOff();
      this.onupset("The bid is recorded, but look at who leads.");
    });
  }

  /**
   * Sends a command, but first asks whether an amount that is far above the ask was meant.
   * @param {Known} seen
   * @param {number | undefined} amount
   * @param {() => void} send
   */
  checkJump(seen, amount, send) {
    if (!amount || amount <= LARGE_JUMP * seen.ask) return send();
    const [typed, asked] = [amount, seen.ask].map((each) => this.#money.short(each));
    const notes = [
      `The ask is ${asked}, and you typed ${typed}.`,
      "Enter records it. To type it again, press Escape.",
    ];
    this.#confirm(seen, "A large jump", notes, `Record ${typed}`, send);
  }

  /**
   * Opening a lot confirms a hammer on the last, so this names them both.
   * @param {Known | undefined} seen
   * @param {LotState} lot
   */
  open(seen, lot) {
    this.#take(`Lot ${lotNumber(lot)}: Opened`, seen, async (last) => {
      if (last?.status === "hammered") checkLeaderKnown(last);
      const named = last && this.#pauses.revision !== undefined;
      const guard = named && { last_lot: last.lot, last_version: last.version };
      this.opened = lot.lot;
      this.turns.extend(lot, await this.#write(lot, { action: "open", ...guard }));
    });
  }

  /**
   * With no lot left to open, there may still be a hammer to confirm.
   * @param {Known | undefined} seen
   */
  finish(seen) {
    this.#take("Last lot sold", seen, async (last) => {
      if (last?.status !== "hammered") throw new Error("No lots are left to offer");
      checkLeaderKnown(last);
      this.turns.extend(last, await this.#write(last, { action: "confirm" }));
    });
  }

  /**
   * A pass closes the lot, and its key is the one that Pause might have had.
   * @param {Known} seen
   */
  askToPass(seen) {
    const notes = [
      "Enter closes the lot unsold.",
      "To pause the sale instead, press Escape and then S.",
    ];
    this.#confirm(seen, "Pass", notes, "Pass", () => this.send(seen, "Passed", { action: "pass" }));
  }

  /**
   * Asks a question that Enter answers.
   * @param {Known} seen
   * @param {string} title
   * @param {string[]} notes
   * @param {string} verb
   * @param {() => void} send
   */
  #confirm(seen, title, notes, verb, send) {
    const turn = this.turns.reserve(seen);
    /** @param {HTMLDialogElement} dialog */
    const act = async (dialog) => {
      await turn;
      if (dialog.open) send();
    };
    const body = notes.map((note) => h("p", {}, note));
    const dialog = ask(`${title}: lot ${lotNumber(seen)}`, body, verb, act, { cancellable: true });
    /** @type {HTMLElement} */ (dialog.querySelector(".primary")).focus();
  }

  /**
   * @param {Known | undefined} seen
   * @param {(typed: string) => string | undefined} spell gives a number as the catalogue has it
   */
  chooseLot(seen, spell) {
    const id = h("input", { required: true, autocomplete: "off" });
    const turn = this.turns.reserve(seen);
    /** @param {HTMLDialogElement} dialog */
    const open = async (dialog) => {
      const last = await turn;
      const typed = id.value.trim();
      const lot = await readByNumber(this.#http, this.#api, spell(typed) ?? typed);
      if (dialog.open) this.open(last, lot);
    };
    ask("Open a lot out of turn", [field("Lot", id)], "Open", open, { cancellable: true });
  }

  /** @param {boolean} paused */
  setPaused(paused) {
    this.#take(paused ? "Sale paused" : "Sale resumed", undefined, this.#pauses.setter(paused));
  }

  /**
   * The turn of a correction whose dialog opens now. The dialog shows what goes wrong.
   * @param {Known} seen
   * @returns {Turn}
   */
  turnFor(seen) {
    const turn = this.turns.reserve(seen);
    return (what, send) => {
      const sent = turn.then(({ justChanged }) => {
        // A dialog that was opened on the lot as it was before can say what has changed.
        if (justChanged && !seen.justChanged)
          throw new Error("The lot changed just before. Cancel, and look again");
        return send();
      });
      return this.#logged(`Lot ${lotNumber(seen)}: ${what}`, sent);
    };
  }

  /**
   * @param {string} text
   * @param {Known | undefined} seen
   * @param {(lot: Known) => Promise<unknown>} act
   */
  #take(text, seen, act) {
    this.#logged(text, this.turns.take(text, seen, act)).catch((error) => {
      if (error instanceof Dropped) return this.ondrop();
      const why = error.code === "stale_version" ? CHANGED : explain(error);
      this.onupset(`${outcomeOf(error)}. ${why}`);
    });
  }

  /**
   * @param {string} text
   * @param {Promise<unknown>} outcome
   */
  async #logged(text, outcome) {
    try {
      await outcome;
      this.record(text, "open");
    } catch (error) {
      this.record(`${text}. ${outcomeOf(error)}`, "bad");
      throw error;
    }
  }

  /**
   * @param {string} text
   * @param {string} tone
   */
  record(text, tone) {
    this.log.prepend(h("li", { "data-tone": tone }, text));
    this.log.children[LOG_LINES]?.remove();
  }

  /**
   * @param {LotState} lot
   * @param {string} what
   * @param {{amount?: number, paddle?: number}} figures
   */
  #describe(lot, what, { amount, paddle }) {
    const line = [what, amount && this.#money.each(amount, lot), paddle && `paddle ${paddle}`];
    return `Lot ${lotNumber(lot)}: ${line.filter(Boolean).join(", ")}`;
  }

  /**
   * @param {LotState} lot
   * @param {Command} command
   * @returns {Promise<LotEntry>}
   */
  async #write({ sale, lot, version }, command) {
    const target = this.#api + path`/lots/${lot}/rostrum`;
    const after = await this.#http
      .write("POST", target, { ...command, version })
      .catch((error) => sayHowItClosed(this.#http, { sale, lot }, error));
    this.#board.takeState(after);
    return after;
  }

  /**
   * An earlier maximum wins a tie, so the price alone does not say. False if it cannot be told.
   * @param {LotEntry} lot
   * @param {number | undefined} paddle
   */
  async #isLedBy({ leader }, paddle) {
    if (!leader || !paddle) return !leader && !paddle;
    const found = await this.#http.get(this.#api + path`/bidders/${leader}`).catch(() => null);
    return found?.paddle === paddle;
  }
}
