import { path } from "../client/http.js";
import { readByNumber, sayHowItClosed } from "../common/closed-lots.js";
import { isStale, TRIES } from "../common/correction.js";
import { ask, explain, field, h } from "../common/dom.js";
import { messageFields } from "../common/message-form.js";
import { LARGE_JUMP } from "../common/money.js";
import { lotNumber } from "../common/words.js";
import { outcomeOf } from "./log.js";
import { CHANGED, Dropped, Turns } from "./turns.js";

/** @import { Board } from "../client/board.js" */
/** @import { Http } from "../client/http.js" */
/** @import { LotEntry, LotState } from "../client/types.js" */
/** @import { Turn } from "../common/lot-actions.js" */
/** @import { Money } from "../common/money.js" */
/** @import { Known, View } from "./glances.js" */
/** @import { Log } from "./log.js" */
/** @import { Pauses } from "./pauses.js" */

/** @typedef {{action: string, amount?: number, paddle?: number, source?: string, override?: boolean}} Command */

/** @param {Known} lot */
export function checkLeaderKnown({ price, leaderKnown }) {
  if (price !== null && !leaderKnown) throw new Error("The screen had yet to say who leads");
}

/** Sends the clerk's commands, each about the lot as the clerk saw it, and logs what comes of them. */
export class Commands {
  turns = new Turns();

  /** Called when a command has failed. @type {(why: string) => void} */
  onfail = () => {};
  /** Called when a bid is recorded, but does not lead at its amount. */
  onbeaten = () => {};
  /** Called for each command that is dropped after either. */
  ondrop = () => {};

  #http;
  #api;
  #money;
  #board;
  #pauses;
  #log;

  /**
   * @param {Http} http
   * @param {string} api the sale's path
   * @param {Money} money
   * @param {Board} board
   * @param {Pauses} pauses
   * @param {Log} log
   */
  constructor(http, api, money, board, pauses, log) {
    this.#http = http;
    this.#api = api;
    this.#money = money;
    this.#board = board;
    this.#pauses = pauses;
    this.#log = log;
  }

  /**
   * @param {View} view
   * @param {string} what
   * @param {Command} command
   */
  send(view, what, command) {
    const { action, paddle } = command;
    this.#take(this.#describe(view.shown, what, command), async () => {
      const lot = this.turns.unchanged(view);
      if (action === "confirm" || (action === "hammer" && !paddle)) checkLeaderKnown(lot);
      const after = await this.#write(lot, command);
      const leaderKnown = lot.leaderKnown || action === "hammer" || command.override;
      // A reopening may replay the bidding under another id.
      if (after.lot === lot.lot)
        this.turns.step(lot, { ...after, leaderKnown, askTyped: ["ask", "step"].includes(action) });
    });
  }

  /**
   * With no amount, it is at the ask that was on the screen, or that the clerk has just set. A typed
   * amount takes nothing from the screen but its lot, so it is the one command not held to a version.
   * @param {View} view
   * @param {string} what
   * @param {Command} command
   */
  bid(view, what, command) {
    const { shown } = view;
    const { amount: typed, paddle } = command;
    const expected = typed ?? (this.turns.isIdle ? shown.ask : undefined);
    this.#take(this.#describe(shown, what, { amount: expected, paddle }), async () => {
      const lot = typed ? this.turns.bound(view) : this.turns.unchanged(view);
      if (!typed && lot.ask !== shown.ask && !lot.askTyped)
        throw new Error(`The ask had moved on to ${this.#money.short(lot.ask)}`);
      const amount = typed ?? lot.ask;
      const after = await (typed
        ? this.#writeAtAnyVersion(lot, command)
        : this.#write(lot, { ...command, amount }));
      if (after.price === amount && (await this.#isLedBy(after, paddle))) {
        this.turns.step(lot, { ...after, leaderKnown: true });
      } else {
        this.turns.breakOff();
        this.onbeaten();
      }
      return this.#describe(lot, what, { amount, paddle });
    });
  }

  /**
   * Sends a command, but first asks whether an amount that is far above the ask was meant.
   * @param {View} view
   * @param {number | undefined} amount
   * @param {() => void} send
   */
  checkJump({ shown }, amount, send) {
    if (!amount || amount <= LARGE_JUMP * shown.ask) return send();
    const [typed, asked] = [amount, shown.ask].map((each) => this.#money.short(each));
    const notes = [
      `The ask is ${asked}, and you typed ${typed}.`,
      "Enter records it. To type it again, press Escape.",
    ];
    this.#confirm(shown, "A large jump", notes, `Record ${typed}`, send);
  }

  /**
   * Opening a lot confirms a hammer on the last, so this names them both.
   * @param {View | undefined} view
   * @param {LotState} lot
   */
  open(view, lot) {
    this.#take(`Lot ${lotNumber(lot)}: Opened`, async () => {
      const last = view && this.turns.bound(view);
      if (last?.status === "hammered") checkLeaderKnown(last);
      const named = last && this.#pauses.revision !== undefined;
      const guard = named && { last_lot: last.lot, last_version: last.version };
      const after = await this.#write(lot, { action: "open", ...guard });
      // A price that the book has made is news, as anyone else's bid would be.
      const seen = last?.lot === lot.lot ? last.price : null;
      if (last) this.turns.step(last, after.price === seen ? after : { ...after, ...lot });
    });
  }

  /**
   * With no lot left to open, there may still be a hammer to confirm.
   * @param {View | undefined} view
   */
  finish(view) {
    this.#take("Last lot sold", async () => {
      const last = view && this.turns.unchanged(view);
      if (last?.status !== "hammered") throw new Error("No lots are left to offer");
      checkLeaderKnown(last);
      this.turns.step(last, await this.#write(last, { action: "confirm" }));
    });
  }

  /**
   * A pass closes the lot, and its key is the one that Pause might have had.
   * @param {View} view
   */
  askToPass(view) {
    const notes = [
      "Enter closes the lot unsold.",
      "To pause the sale instead, press Escape and then S.",
    ];
    const pass = () => this.send(view, "Passed", { action: "pass" });
    this.#confirm(view.shown, "Pass", notes, "Pass", pass);
  }

  /**
   * Asks a question that Enter answers.
   * @param {LotState} lot
   * @param {string} title
   * @param {string[]} notes
   * @param {string} verb
   * @param {() => void} send
   */
  #confirm(lot, title, notes, verb, send) {
    const turn = this.turns.reserve();
    /** @param {HTMLDialogElement} dialog */
    const act = async (dialog) => {
      await turn;
      if (dialog.open) send();
    };
    const body = notes.map((note) => h("p", {}, note));
    const dialog = ask(`${title}: lot ${lotNumber(lot)}`, body, verb, act, { cancellable: true });
    /** @type {HTMLElement} */ (dialog.querySelector(".primary")).focus();
  }

  /**
   * @param {View | undefined} view
   * @param {(typed: string) => string | undefined} spell gives a number as the catalogue has it
   */
  chooseLot(view, spell) {
    const id = h("input", { required: true, autocomplete: "off" });
    const turn = this.turns.reserve();
    /** @param {HTMLDialogElement} dialog */
    const open = async (dialog) => {
      await turn;
      const typed = id.value.trim();
      const lot = await readByNumber(this.#http, this.#api, spell(typed) ?? typed);
      if (dialog.open) this.open(view, lot);
    };
    ask("Open a lot out of turn", [field("Lot", id)], "Open", open, { cancellable: true });
  }

  /** @param {boolean} paused */
  setPaused(paused) {
    this.#take(paused ? "Sale paused" : "Sale resumed", this.#pauses.setter(paused));
  }

  /** @param {import("../client/types.js").Sale} sale */
  announce(sale) {
    const { fields, read, requireSeen } = messageFields(sale);
    const pause = h("input", { type: "checkbox" });
    const pausing = h(
      "label",
      { class: "check" },
      pause,
      " Pause the sale, and show it until that resumes",
    );
    const turn = this.turns.reserve();
    /** @param {HTMLDialogElement} dialog */
    const send = async (dialog) => {
      await turn;
      const { text, to } = read();
      if (pause.checked && (to !== "everyone" || !text))
        throw new Error("A pause needs a message for everyone");
      // A pause must not wait for a read.
      if (!pause.checked) requireSeen(await this.#http.get(this.#api));
      if (!dialog.open) return;
      const post = () => this.#http.write("POST", `${this.#api}/message`, { text, to });
      if (pause.checked)
        this.#take(`Sale paused: ${text}`, this.#pauses.setter(true, { message: text }));
      else
        this.#take(text ? `Message: ${text}` : "Message taken down", () => post().then(() => {}));
    };
    ask("Show a message", [fields, pausing], "Show", send, { cancellable: true });
  }

  /**
   * The lot and the turn of a correction whose dialog opens now. The dialog shows what goes wrong.
   * @param {View} view
   * @returns {{lot: Known, turn: Turn}}
   */
  correction(view) {
    // Until its answer comes, the clerk's own command looks like someone else's.
    const lot = this.turns.isIdle ? this.turns.bound(view) : view.shown;
    const reserved = this.turns.reserve();
    /** @param {() => Promise<LotEntry>} send */
    const act = async (send) => {
      await reserved;
      if (this.turns.bound(view).version < lot.version)
        throw new Error("The lot changed just before. Cancel, and look again");
      const after = await send();
      const isAsItWas = after.lot === lot.lot && after.price === lot.price;
      if (after.bids === 0 || (isAsItWas && after.bids === lot.bids)) this.turns.step(lot, after);
    };
    return {
      lot,
      turn: (what, send) => this.#log.follow(`Lot ${lotNumber(lot)}: ${what}`, act(send)),
    };
  }

  /**
   * @param {string} text
   * @param {() => Promise<string | void>} act
   */
  #take(text, act) {
    this.#log.follow(text, this.turns.take(text, act)).catch((error) => {
      if (error instanceof Dropped) this.ondrop();
      else this.onfail(`${outcomeOf(error)}. ${explain(error)}`);
    });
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
  async #write(lot, command) {
    const target = this.#api + path`/lots/${lot.lot}/rostrum`;
    const after = await this.#http
      .write("POST", target, { ...command, version: lot.version })
      .catch((error) => {
        const words = this.#reword(error, lot, command);
        if (words) throw new Error(words, { cause: error });
        return sayHowItClosed(this.#http, lot, error);
      });
    this.#board.takeState(after);
    return after;
  }

  /**
   * The rostrum needs a version, so this names the newest, and catches up if a bid gets in first.
   * @param {LotState} bound
   * @param {Command} command
   */
  async #writeAtAnyVersion(bound, command) {
    const known = this.#board.state(bound.lot);
    let lot = known?.lot === bound.lot && known.version > bound.version ? known : bound;
    for (let tries = 1; ; tries++) {
      try {
        return await this.#write(lot, command);
      } catch (error) {
        if (tries === TRIES || !(error instanceof Error && isStale(error.cause))) throw error;
        // A failed read leaves the bid refused, and in no doubt.
        lot = await this.#http
          .get(this.#api + path`/lots/${bound.lot}/entry`)
          .catch(() => Promise.reject(error));
      }
    }
  }

  /**
   * A refusal in the room's terms, where the ledger's has ids or no remedy.
   * @param {{code?: string, message: string}} refusal
   * @param {LotState} lot
   * @param {Command} command
   */
  #reword({ code, message }, { price }, { action, amount = 0, paddle }) {
    if (code === "stale_version") return CHANGED;
    if (code === "block_occupied")
      return `Lot ${this.#board.number(this.#board.current ?? "")} is still on the block`;
    if (code === "buyer_needed" && paddle && !message.includes("whose paddles"))
      return `The leading bid is not paddle ${paddle}'s`;
    const isSplit = action === "bid" && (code === "too_low" || code === "off_increment");
    if (isSplit && amount > (price ?? 0))
      return `${message}. To take ${this.#money.short(amount)}, first set the ask to it with A`;
    return "";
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
