import { isClosed } from "../client/board.js";
import { path } from "../client/http.js";
import { explain, h, setText } from "../common/dom.js";
import { LotActions } from "../common/lot-actions.js";
import { Boxes } from "./boxes.js";
import { Commands } from "./commands.js";
import { Glances } from "./glances.js";

/** @import { Board } from "../client/board.js" */
/** @import { Http } from "../client/http.js" */
/** @import { LotEntry, Sale, Status } from "../client/types.js" */
/** @import { Catalogue } from "../common/catalogue.js" */
/** @import { Money } from "../common/money.js" */
/** @import { Figures } from "./boxes.js" */
/** @import { Pauses } from "./pauses.js" */
/** @import { Known } from "./turns.js" */

/**
 * @typedef {object} Control
 * @property {string} label
 * @property {Status[]} [statuses] those in which it is of use, if it acts on the lot
 * @property {(keyof Figures)[]} [takes]
 * @property {(lot: LotEntry & Known, figures: Figures) => void} run
 */

const FIGURE = /^[\d.,]$/;
/** Keys that open a dialog, and so are followed by words. */
const DIALOG_KEYS = ["G", "L", "M", "V", "W", "X"];
/** After an upset, keys are dropped until none has been pressed for this long. */
const LOOK_MS = 500;
/** The reasons for a dropped bid that the clerk gave, and so need not be told. */
const MEANT = ["struck", "wrong_paddle"];
const UNSEEN = "That figure was begun before you could see the last answer";

/**
 * The clerk's controls. The two boxes take only figures, so wherever the focus is, a letter is a
 * command and a figure goes in a box. A command acts on the lot as drawn when its key was pressed.
 */
export class Rostrum {
  #fault = h("p", { class: "note", role: "alert", "data-tone": "bad" });
  /** The lot as it is drawn. @type {LotEntry & Known | undefined} */
  #seen;
  /** The sale's revision from before that was read. @type {number | undefined} */
  #basis;
  #glances = new Glances();
  /** What last went otherwise than the clerk expected. */
  #upset = "";
  #dropUntil = -Infinity;
  /** Whether a dialog did not open, so that the words meant for it must not become commands. */
  #locked = false;
  #boxes;
  #board;
  #catalogue;
  #commands;
  #controls;
  #pauses;

  /**
   * @param {Http} http
   * @param {Sale} sale
   * @param {Money} money
   * @param {Board} board
   * @param {Catalogue} catalogue
   * @param {Pauses} pauses
   * @param {() => string | undefined} next gives the lot to offer next
   */
  constructor(http, sale, money, board, catalogue, pauses, next) {
    const api = path`/v1/sales/${sale.sale}`;
    this.#board = board;
    this.#catalogue = catalogue;
    this.#boxes = new Boxes(money, sale.currency);
    this.#pauses = pauses;
    this.#commands = new Commands(http, api, money, board, pauses);
    this.#commands.onupset = (why) => this.#halt(why);
    this.#commands.ondrop = () => this.#drop();
    this.log = this.#commands.log;
    /** The next correction must find this one on the screen. @param {LotEntry} entry */
    const done = async (entry) => {
      board.takeState(entry);
      const fallen = entry.carried?.dropped_bids.filter(({ code }) => !MEANT.includes(code)) ?? [];
      const names = new Set(
        fallen.map(({ bidder, code }) => `${bidder} (${code.replace("_", " ")})`),
      );
      if (names.size) setText(this.#fault, `These bids no longer stand: ${[...names].join(", ")}.`);
      await pauses.read();
      await catalogue.read(entry.lot).catch(console.warn);
      board.onchange();
      if (!document.hidden) await new Promise(requestAnimationFrame);
    };
    const actions = new LotActions(http, money, done, (lot) => {
      if (!catalogue.entry(lot)) throw new Error(`Lot ${lot} was not yet on the screen`);
      return this.#basis;
    });
    this.#controls = Object.entries(this.#listControls(actions, next)).map(([key, control]) => {
      const button = h(
        "button",
        { "aria-keyshortcuts": key, onclick: () => this.#run(control) },
        h("kbd", { "aria-hidden": "true" }, key),
        control.label,
      );
      return { ...control, key, button };
    });
    const buttons = this.#controls.map(({ button }) => button);
    this.element = h(
      "div",
      { class: "rostrum" },
      pauses.element,
      this.#boxes.element,
      h("div", { class: "keys" }, buttons),
      this.#fault,
      this.#commands.turns.element,
    );
    addEventListener("keydown", (event) => this.#press(event));
    // Figures typed ahead of a dialog's answer were not meant for whatever follows a Cancel.
    addEventListener("click", () => document.querySelector("dialog") && this.#boxes.clear(), true);
  }

  /**
   * @param {LotActions} actions
   * @param {() => string | undefined} next
   * @returns {Record<string, Control>} by key
   */
  #listControls(actions, next) {
    const commands = this.#commands;
    /** @type {(label: string, source: string) => Control} */
    const bid = (label, source) => ({
      label,
      statuses: ["open"],
      takes: ["amount", "paddle"],
      run: (lot, figures) =>
        commands.checkJump(lot, figures.amount, () =>
          commands.bid(lot, label, { action: "bid", source, ...figures }),
        ),
    });
    /** @type {(label: string, status: Status, action: string, done?: string) => Control} */
    const plain = (label, status, action, done = label) => ({
      label,
      statuses: [status],
      run: (lot, figures) => commands.send(lot, done, { action, ...figures }),
    });
    /** A list of bids must have the clerk's own last one. @param {Known} lot */
    const turnOnceAnswered = (lot) => {
      if (commands.turns.isAhead(lot)) throw new Error("Still waiting for an answer");
      return commands.turnFor(lot);
    };
    return {
      B: bid("Floor bid", "floor"),
      T: bid("Telephone bid", "telephone"),
      O: {
        label: "Room takes it",
        statuses: ["open"],
        takes: ["paddle"],
        run: (lot, { paddle }) =>
          commands.send(lot, "Room takes it", { action: "bid", override: true, paddle }),
      },
      Z: {
        label: "Undo",
        statuses: ["open", "hammered", "passed", "withdrawn"],
        run: (lot) =>
          isClosed(lot.status)
            ? actions.offerAgain(lot, commands.turnFor(lot))
            : actions.strike(lot, turnOnceAnswered(lot)),
      },
      X: {
        label: "Correct paddle",
        statuses: ["open", "hammered"],
        takes: ["paddle"],
        run: (lot, { paddle }) => actions.correctPaddle(lot, turnOnceAnswered(lot), paddle),
      },
      A: {
        label: "Set ask",
        statuses: ["open"],
        takes: ["amount"],
        run(lot, { amount }) {
          if (amount === undefined) throw new Error("Type the amount first");
          commands.checkJump(lot, amount, () =>
            commands.send(lot, "Ask", { action: "ask", amount }),
          );
        },
      },
      F: plain("Fair warning", "open", "fair_warning"),
      H: { ...plain("Hammer", "open", "hammer"), takes: ["paddle"] },
      P: { label: "Pass", statuses: ["open"], run: (lot) => commands.askToPass(lot) },
      R: plain("Reopen", "hammered", "reopen", "Reopened"),
      C: plain("Confirm sale", "hammered", "confirm", "Sold"),
      N: { label: "Next lot", run: (seen) => this.#open(seen, next()) },
      G: { label: "Go to lot", run: (lot) => commands.chooseLot(lot) },
      L: {
        label: "Lower reserve",
        statuses: ["open"],
        takes: ["amount"],
        run: (lot, { amount }) => actions.lowerReserve(lot, commands.turnFor(lot), amount),
      },
      M: {
        label: "Lower maximum",
        statuses: ["open"],
        takes: ["amount"],
        run: (lot, { amount }) => actions.lowerMaximum(lot, commands.turnFor(lot), amount),
      },
      V: {
        label: "Void, re-offer",
        statuses: ["open", "hammered"],
        takes: ["amount"],
        run: (lot, { amount }) => actions.reoffer(lot, commands.turnFor(lot), amount),
      },
      W: {
        label: "Withdraw",
        statuses: ["open", "hammered"],
        run: (lot) => actions.withdraw(lot, commands.turnFor(lot)),
      },
      S: { label: "Pause", run: () => commands.setPaused(true) },
      U: { label: "Resume", run: () => commands.setPaused(false) },
    };
  }

  focus() {
    this.#boxes.clear();
  }

  /** A clerk with a mouse may have meant both clicks. */
  noteDoubleClick() {
    this.#commands.record("A quick second click. Not done", "bad");
  }

  /** Returns the state that the page must draw now, and that the next command will name. */
  show() {
    const state = this.#board.state(this.#board.current ?? "");
    const entry = state && this.#catalogue.entry(state.lot);
    const moved = this.#seen && state?.lot !== this.#seen.lot;
    if (moved && state?.lot !== this.#commands.opened && !this.#boxes.isEmpty)
      this.#boxes.doubt("That figure was begun on another lot");
    if (state) this.#glances.note(state);
    const leaderKnown = entry?.version === state?.version;
    this.#seen = state && /** @type {LotEntry} */ ({ ...entry, ...state, leaderKnown });
    this.#basis = state && this.#catalogue.basis(state.lot);
    for (const { statuses, button } of this.#controls)
      button.classList.toggle("idle", !!statuses && !(state && statuses.includes(state.status)));
    return state;
  }

  /** @param {string} lot */
  open(lot) {
    this.#run({ label: "Open", run: (seen) => this.#open(seen, lot) });
  }

  /**
   * @param {Known | undefined} seen
   * @param {string | undefined} lot
   */
  #open(seen, lot) {
    const state = this.#board.state(lot ?? "");
    if (state) this.#commands.open(seen, state);
    else this.#commands.finish(seen);
  }

  get #dropping() {
    return performance.now() < this.#dropUntil;
  }

  /** @param {KeyboardEvent} event */
  #press(event) {
    const { key } = event;
    if (event.ctrlKey || event.metaKey || event.altKey) return;
    const control = this.#controls.find((each) => each.key === key.toUpperCase());
    const dialog = document.querySelector("dialog");
    if (dialog && !dialog.querySelector("[aria-busy=true]")) return this.#boxes.clear();
    if (key === "Escape") return dialog ? this.#boxes.clear() : this.#startAfresh();
    if (this.#dropping) this.#dropUntil = performance.now() + LOOK_MS;
    if (control) {
      event.preventDefault();
      if (event.repeat) return;
      if (dialog) this.#refuse(control, "Still waiting for an answer");
      else if (!this.#locked && this.#run(control)) return;
      this.#locked ||= DIALOG_KEYS.includes(control.key);
      if (this.#locked) setText(this.#fault, `${this.#upset} Press Escape to go on.`);
    } else if (FIGURE.test(key)) {
      if (this.#dropping || this.#locked) this.#boxes.doubt(UNSEEN);
      if (!dialog) return this.#boxes.catchFigure();
      // Figures typed ahead of a dialog's answer are kept, or only the last of them would count.
      event.preventDefault();
      this.#boxes.append(key);
    } else if (dialog) {
      const edits = key.length === 1 || key === "Tab" || key === "Backspace";
      if (edits) this.#boxes.doubt("A key was missed");
    } else if (key === "Enter" && this.#boxes.hasFocus && !this.#boxes.isEmpty && !this.#locked) {
      this.#boxes.clear();
      this.#halt("Not done. A figure is followed by a command's letter, not by Enter.");
    }
  }

  #startAfresh() {
    if (this.#locked) setText(this.#fault, this.#upset);
    this.#locked = false;
    this.#dropUntil = -Infinity;
    this.#boxes.clear();
  }

  /**
   * Every command empties the boxes, or the next figures would be added to its own.
   * @param {Control} control
   * @returns {boolean} whether it was taken
   */
  #run(control) {
    const { label, statuses, takes = [], run } = control;
    if (this.#dropping) {
      this.#commands.record(`${label}. Not done`, "bad");
      this.#boxes.clear();
      this.#drop();
      return false;
    }
    try {
      if (this.#pauses.signedOut) throw this.#pauses.signedOut;
      if (statuses && !this.#seen?.opening) throw new Error("No lot is on the block");
      const figures = this.#boxes.read(label, takes);
      this.#startAfresh();
      setText(this.#fault, "");
      const seen = this.#seen && { ...this.#seen, earlier: this.#glances.earlier };
      run(/** @type {LotEntry} */ (seen), figures);
      return true;
    } catch (error) {
      this.#refuse(control, error);
      return false;
    }
  }

  /**
   * @param {Control} control
   * @param {unknown} why
   */
  #refuse({ label }, why) {
    this.#commands.record(`${label}. Not done`, "bad");
    this.#boxes.clear();
    this.#halt(`Not done. ${explain(why)}`);
  }

  /**
   * A clerk who is typing has yet to read this, so the rest of the run of keys is dropped.
   * @param {string} why
   */
  #halt(why) {
    this.#upset = why;
    this.#dropUntil = performance.now() + LOOK_MS;
    if (!this.#boxes.isEmpty) this.#boxes.doubt(UNSEEN);
    setText(this.#fault, why);
  }

  #drop() {
    setText(this.#fault, `${this.#upset} The keys typed after it were not used.`);
  }
}
