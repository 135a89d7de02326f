import { path } from "../client/http.js";
import { explain, FAULT, h, setText } from "../common/dom.js";
import { LotActions } from "../common/lot-actions.js";
import { nameOf } from "../common/paddles.js";
import { lotNumber } from "../common/words.js";
import { Boxes } from "./boxes.js";
import { Commands } from "./commands.js";
import { listControls } from "./controls.js";
import { Glances, isSameBidding } from "./glances.js";
import { Log } from "./log.js";
import { UNANSWERED } from "./turns.js";

/** @import { Board } from "../client/board.js" */
/** @import { Http } from "../client/http.js" */
/** @import { LotEntry, LotState, Sale } from "../client/types.js" */
/** @import { Catalogue } from "../common/catalogue.js" */
/** @import { Money } from "../common/money.js" */
/** @import { Control } from "./controls.js" */
/** @import { Known, View } from "./glances.js" */
/** @import { Pauses } from "./pauses.js" */

const MISSED_TAP = "That tap fell on a warning, and did nothing. Scroll down for what it covers.";
const FIGURE = /^[\d.,]$/;
/** Keys that open a dialog, and so are followed by words. */
const DIALOG_KEYS = ["D", "G", "L", "M", "V", "W", "X"];
/** After an upset, keys are dropped until typing pauses for this long. */
const LOOK_MS = 500;
/** A key that comes this soon after the console appears may follow some that no script heard. */
const START_MS = 1000;
/** The reasons for a dropped bid that the clerk gave, and so need not be told. */
const MEANT = ["struck", "wrong_paddle"];
const UNSEEN = "That figure was begun before you could see the screen as it is";
const DIALOG_WAS_OPEN = "Not done. A dialog was open, so your last keys were not used.";

/** After a refusal the reason needs no more words, and its box would take commands for some. */
function leaveReason() {
  const form = document.activeElement?.closest("[name=reason]")?.closest("form");
  /** @type {HTMLElement | null | undefined} */ (form?.querySelector(".primary"))?.focus();
}

/**
 * The clerk's controls. The two boxes take only figures, so wherever the focus is, a letter is a
 * command and a figure goes in a box.
 *
 * A command is bound to the screen at its first key. It counts only if the console heard the whole
 * run of keys that it belongs to, and nothing in that run failed. The clerk is told of every
 * command that does not count.
 */
export class Rostrum {
  #fault = h("p", { class: "note", role: "alert", "data-tone": "bad" });
  /** Goes into a dialog, which covers the fault. */
  #unused = h("p", { class: "note unused", role: "alert", "data-tone": "bad" });
  /** The sale's revision, as of the view of the command that is being run. @type {number | undefined} */
  #basis;
  #glances = new Glances(isSameBidding);
  /** What last went otherwise than the clerk expected. */
  #upset = "";
  #dropUntil = -Infinity;
  #lastKey = "";
  /** Whether keys are going astray: words for a dialog that did not open, or commands into one. */
  #locked = false;
  #boxes;
  #board;
  #catalogue;
  #commands;
  #controls;
  #log;

  /**
   * @param {Http} http
   * @param {Sale} sale
   * @param {Money} money
   * @param {Board} board
   * @param {Catalogue} catalogue
   * @param {Pauses} pauses
   * @param {() => LotState | undefined} next gives the lot to offer next
   */
  constructor(http, sale, money, board, catalogue, pauses, next) {
    const api = path`/v1/sales/${sale.sale}`;
    this.#board = board;
    this.#catalogue = catalogue;
    this.#boxes = new Boxes(money, sale.currency, this.#glances);
    this.#log = new Log(sale.sale);
    this.log = this.#log.element;
    this.#commands = new Commands(http, api, money, board, pauses, this.#log);
    this.#commands.onfail = (why) => this.#halt(why);
    this.#commands.onbeaten = () => this.#warn("The bid is recorded, but look at who leads.");
    this.#commands.ondrop = () => {
      this.#halt(this.#upset);
      this.#drop();
    };
    /** The next correction must find this one on the screen. @param {LotEntry} entry */
    const done = async (entry) => {
      board.takeState(entry);
      this.#nameFallen(http, entry);
      await pauses.read();
      await catalogue.read(entry.lot).catch(console.warn);
      board.onchange();
      if (!document.hidden) await new Promise(requestAnimationFrame);
    };
    const actions = new LotActions(http, money, done, (lot) => {
      if (!catalogue.entry(lot))
        throw new Error(`Lot ${board.number(lot)} was not yet on the screen`);
      return this.#basis;
    });
    const controls = listControls(this.#commands, actions, catalogue, next, sale);
    this.#controls = Object.entries(controls).map(([key, control]) => {
      const button = h(
        "button",
        {
          "aria-keyshortcuts": key,
          onpointerdown: () => this.#boxes.begin(),
          onclick: () => this.#run(control),
        },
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
      if (meant) this.#log.fail(meant.label);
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
   * Warns of the bids that a correction has cost without the clerk asking.
   * @param {Http} http
   * @param {LotEntry} entry
   */
  async #nameFallen(http, { sale, carried }) {
    const fallen = carried?.dropped_bids.filter(({ code }) => !MEANT.includes(code)) ?? [];
    const reasons = new Map(fallen.map(({ bidder, code }) => [bidder, code.replace("_", " ")]));
    const names = await Promise.all(
      [...reasons].map(async ([bidder, why]) => `${await nameOf(http, sale, bidder)}, ${why}`),
    );
    if (names.length) setText(this.#fault, `These bids no longer stand: ${names.join("; ")}.`);
  }

  /**
   * Takes keys from now on. Call it once the console is on the screen.
   * @param {KeyboardEvent[]} early those that were pressed while it loaded
   */
  start(early) {
    this.#boxes.clear();
    this.#upset = "Not done. The page had only just been loaded.";
    this.#dropUntil = performance.now() + START_MS;
    if (this.#log.wasCutShort)
      this.#warn("The page was reloaded before every command was answered. See “What you did”.");
    for (const event of early) this.#press(event);
    addEventListener("keydown", (event) => this.#press(event));
    for (const type of ["invalid", FAULT]) addEventListener(type, () => this.#balk(), true);
    addEventListener(FAULT, leaveReason, true);
    // Figures typed ahead of a dialog's answer were not meant for whatever follows a Cancel.
    addEventListener("click", () => document.querySelector("dialog") && this.#startAfresh(), true);
  }

  /** A clerk with a mouse may have meant both clicks. */
  noteDoubleClick() {
    this.#log.fail("A quick second click");
  }

  /** Returns the state that the page must draw now, and that the next command will name. */
  show() {
    const state = this.#board.state(this.#board.current ?? "");
    if (state) {
      const entry = this.#catalogue.entry(state.lot);
      const leaderKnown = entry?.version === state.version;
      const basis = this.#catalogue.basis(state.lot);
      this.#glances.note(/** @type {Known} */ ({ ...entry, ...state, leaderKnown, basis }));
    }
    for (const { statuses, button } of this.#controls)
      button.classList.toggle("idle", !!statuses && !(state && statuses.includes(state.status)));
    return state;
  }

  /** @param {() => LotState} chosen gives the lot, or throws if that is in doubt */
  open(chosen) {
    this.#run({ label: "Open", run: (view) => this.#commands.open(view, chosen()) });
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
    // A command that is given again is another try, and not the rest of a run.
    const isRetry = control && key === this.#lastKey;
    this.#lastKey = key;
    if (this.#dropping && !isRetry)
      this.#dropUntil = Math.max(this.#dropUntil, performance.now() + LOOK_MS);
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
    } else if (key === "Tab") {
      if (this.#dropping) this.#boxes.doubt(UNSEEN);
      this.#boxes.catchTab(event);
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
    if (control) this.#log.fail(control.label);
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
      this.#discard(control);
      this.#drop();
      return false;
    }
    try {
      const figures = this.#boxes.read(label, takes);
      const view = this.#boxes.begin();
      if (!control.isOfSale && view?.shown.lot !== this.#glances.view?.shown.lot)
        throw new Error("That was begun on another lot. Type it again");
      if (statuses && !view?.shown.opening) throw new Error("No lot is on the block");
      if (figures.amount === 0 && !control.takesZero)
        throw new Error("The amount must be more than 0");
      this.#startAfresh();
      setText(this.#fault, "");
      this.#basis = view?.shown.basis;
      run(/** @type {View} */ (view), figures);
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
  #refuse(control, why) {
    this.#discard(control);
    this.#halt(`Not done. ${explain(why)}`);
  }

  /**
   * Logs a command that is not sent, with all that the clerk needs to give it again.
   * @param {Control} control
   */
  #discard({ label, statuses }) {
    const lot = statuses && this.#boxes.begin()?.shown;
    const command = [label, ...this.#boxes.typed].join(", ");
    this.#log.fail(lot ? `Lot ${lotNumber(lot)}: ${command}` : command);
    this.#boxes.clear();
  }

  /**
   * A clerk who is typing has yet to read this, so the rest of the run of keys is dropped.
   * @param {string} why
   */
  #halt(why) {
    this.#dropUntil = performance.now() + LOOK_MS;
    if (!this.#boxes.isEmpty) this.#boxes.doubt(UNSEEN);
    this.#warn(why);
  }

  /** @param {string} why */
  #warn(why) {
    this.#upset = why;
    setText(this.#fault, why);
  }

  #drop() {
    setText(this.#fault, `${this.#upset} The keys typed after it were not used.`);
  }
}
