import { isClosed } from "../client/board.js";
import { path } from "../client/http.js";
import { explain, FAULT, h, setText } from "../common/dom.js";
import { LotActions } from "../common/lot-actions.js";
import { outcome } from "../common/words.js";
import { Boxes } from "./boxes.js";
import { CHANGED, checkLeaderKnown, Commands } from "./commands.js";
import { Glances } from "./glances.js";
import { UNANSWERED } from "./turns.js";

const MISSED_TAP = "That tap fell on a warning, and did nothing. Scroll down for what it covers.";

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
 * @property {boolean} [takesZero] as its amount
 * @property {(lot: LotEntry & Known, figures: Figures) => void} run
 */

const FIGURE = /^[\d.,]$/;
/** Keys that open a dialog, and so are followed by words. */
const DIALOG_KEYS = ["G", "L", "M", "V", "W", "X"];
/** After an upset, keys are dropped until none has been pressed for this long. */
const LOOK_MS = 500;
/** A key that comes this soon after the console appears may follow some that no script heard. */
const START_MS = 1000;
/** The reasons for a dropped bid that the clerk gave, and so need not be told. */
const MEANT = ["struck", "wrong_paddle"];
const UNSEEN = "That figure was begun before you could see the screen as it is";
const DIALOG_WAS_OPEN = "Not done. A dialog was open, so your last keys were not used.";

/** @param {LotEntry} lot */
function checkUnsold(lot) {
  if (outcome(lot, lot) === "sold")
    throw new Error("The lot is sold. An admin can adjust or cancel that on its staff page");
}

/** After a refusal the reason needs no more words, and its box would take commands for some. */
function leaveReason() {
  const form = document.activeElement?.closest("[name=reason]")?.closest("form");
  /** @type {HTMLElement | null | undefined} */ (form?.querySelector(".primary"))?.focus();
}

/**
 * The clerk's controls. The two boxes take only figures, so wherever the focus is, a letter is a
 * command and a figure goes in a box.
 *
 * A key counts only if the console heard the whole run of keys that it belongs to, and nothing in
 * that run went otherwise than expected. It acts on the lot as the clerk had time to see it. The
 * clerk is told of every key that does not count.
 */
export class Rostrum {
  #fault = h("p", { class: "note", role: "alert", "data-tone": "bad" });
  /** Goes into a dialog, which covers the fault. */
  #unused = h("p", { class: "note unused", role: "alert", "data-tone": "bad" });
  /** The lot as it is drawn. @type {LotEntry & Known | undefined} */
  #seen;
  /** The sale's revision from before that was read. @type {number | undefined} */
  #basis;
  /** The lot that the clerk's last correction left, which may be a re-offer. */
  #corrected = "";
  #glances = new Glances();
  /** What last went otherwise than the clerk expected. */
  #upset = "";
  #dropUntil = -Infinity;
  /** Whether keys are going astray: words for a dialog that did not open, or commands into one. */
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
      this.#corrected = entry.lot;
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
    const warnings = h("div", { class: "warnings" }, this.#fault, this.#commands.turns.element);
    warnings.addEventListener("click", ({ clientX, clientY }) => {
      const under = document.elementsFromPoint(clientX, clientY);
      const meant = this.#controls.find(({ button }) => under.includes(button));
      if (meant) this.#commands.record(`${meant.label}. Not done`, "bad");
      const said = this.#fault.textContent?.replace(MISSED_TAP, "").trim();
      setText(this.#fault, `${said} ${MISSED_TAP}`.trim());
    });
    this.element = h(
      "div",
      { class: "rostrum" },
      pauses.element,
      this.#boxes.element,
      h("div", { class: "keys" }, buttons),
      warnings,
    );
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
      if (commands.turns.isAhead(lot)) throw new Error(lot.justChanged ? CHANGED : UNANSWERED);
      return commands.turnFor(lot);
    };
    /**
     * It names the version that the clerk had time to see, so the ledger refuses it after a change.
     * @type {(run: Control["run"]) => Control["run"]}
     */
    const correction = (run) => (lot, figures) => {
      const expected = lot.lot === this.#corrected && lot.earlier?.lot !== lot.lot;
      if (expected) return run({ ...lot, earlier: undefined }, figures);
      // Until its answer comes, the clerk's own command looks like someone else's.
      run(commands.turns.isAhead(lot) ? lot : commands.turns.inSight(lot), figures);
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
        run: correction((lot) => {
          checkUnsold(lot);
          if (isClosed(lot.status)) actions.offerAgain(lot, commands.turnFor(lot));
          else actions.strike(lot, turnOnceAnswered(lot));
        }),
      },
      X: {
        label: "Correct paddle",
        statuses: ["open", "hammered"],
        takes: ["paddle"],
        run: correction((lot, { paddle }) =>
          actions.correctPaddle(lot, turnOnceAnswered(lot), paddle),
        ),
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
      G: {
        label: "Go to lot",
        run: (lot) => commands.chooseLot(lot, (typed) => this.#catalogue.spell(typed)),
      },
      L: {
        label: "Lower reserve",
        takesZero: true,
        statuses: ["open"],
        takes: ["amount"],
        run: correction((lot, { amount }) =>
          actions.lowerReserve(lot, commands.turnFor(lot), amount),
        ),
      },
      M: {
        label: "Lower maximum",
        statuses: ["open"],
        takes: ["amount"],
        run: correction((lot, { amount }) => {
          checkLeaderKnown(lot);
          actions.lowerMaximum(lot, commands.turnFor(lot), amount);
        }),
      },
      V: {
        label: "Void, re-offer",
        statuses: ["open", "hammered"],
        takes: ["amount"],
        run: correction((lot, { amount }) => {
          checkUnsold(lot);
          actions.reoffer(lot, commands.turnFor(lot), amount);
        }),
      },
      W: {
        label: "Withdraw",
        statuses: ["open", "hammered"],
        run: correction((lot) => actions.withdraw(lot, commands.turnFor(lot))),
      },
      S: { label: "Pause", run: () => commands.setPaused(true) },
      U: { label: "Resume", run: () => commands.setPaused(false) },
    };
  }

  /**
   * Takes keys from now on. Call it once the console is on the screen.
   * @param {KeyboardEvent[]} early those that were pressed while it loaded
   */
  start(early) {
    this.#boxes.clear();
    this.#upset = "Not done. The page had only just been loaded.";
    this.#dropUntil = performance.now() + START_MS;
    for (const event of early) this.#press(event);
    addEventListener("keydown", (event) => this.#press(event));
    for (const type of ["invalid", FAULT]) addEventListener(type, () => this.#balk(), true);
    addEventListener(FAULT, leaveReason, true);
    // Figures typed ahead of a dialog's answer were not meant for whatever follows a Cancel.
    addEventListener("click", () => document.querySelector("dialog") && this.#startAfresh(), true);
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
    if (event.ctrlKey || event.metaKey || event.altKey || !this.element.isConnected) return;
    const control = this.#controls.find((each) => each.key === key.toUpperCase());
    const dialog = document.querySelector("dialog");
    const busy = dialog?.querySelector("[aria-busy=true]");
    if (key === "Escape") return busy ? this.#boxes.clear() : this.#startAfresh();
    if (this.#dropping) this.#dropUntil = Math.max(this.#dropUntil, performance.now() + LOOK_MS);
    if (dialog && !busy) return this.#pressInDialog(event, dialog, control);
    if (control) {
      event.preventDefault();
      if (event.repeat) return;
      if (dialog) this.#refuse(control, UNANSWERED);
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
    } else if (key === "Tab" && this.#dropping) {
      this.#boxes.doubt(UNSEEN);
    } else if (key === "Enter" && this.#boxes.hasFocus && !this.#boxes.isEmpty && !this.#locked) {
      this.#boxes.clear();
      this.#halt("Not done. A figure is followed by a command's letter, not by Enter.");
    }
  }

  /**
   * A clerk who types on may not know that a dialog is still open. It gets none of those keys.
   * @param {KeyboardEvent} event
   * @param {HTMLDialogElement} dialog
   * @param {Control | undefined} control
   */
  #pressInDialog(event, dialog, control) {
    this.#boxes.clear();
    const isCommand = Boolean(control) || FIGURE.test(event.key);
    const box = control ? "input:not([type=number], [inputmode=decimal])" : "input";
    // A space would press the button that has the focus, for a clerk who is still typing a reason.
    const astray =
      (isCommand || event.key === " ") &&
      !(event.target instanceof Element && event.target.matches(box));
    if (!astray && !this.#dropping && !this.#locked) return this.#unused.remove();
    event.preventDefault();
    if (control) this.#commands.record(`${control.label}. Not done`, "bad");
    this.#locked ||= isCommand;
    this.#upset = DIALOG_WAS_OPEN;
    const advice = this.#locked ? "Press Escape to go on." : "Read this first.";
    setText(this.#unused, `Your last keys were not used. ${advice}`);
    if (!dialog.contains(this.#unused)) dialog.firstElementChild?.append(this.#unused);
  }

  /** A dialog has stayed open, which a clerk who is typing has yet to see. */
  #balk() {
    this.#dropUntil = performance.now() + LOOK_MS;
    this.#locked ||= !this.#boxes.isEmpty;
    this.#upset = DIALOG_WAS_OPEN;
  }

  #startAfresh() {
    this.#unused.remove();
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
      if (figures.amount === 0 && !control.takesZero)
        throw new Error("The amount must be more than 0");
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
