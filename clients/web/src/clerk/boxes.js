import { field, h } from "../common/dom.js";

/** @import { Money } from "../common/money.js" */
/** @import { Glances, View } from "./glances.js" */

/** @typedef {{amount?: number, paddle?: number}} Figures */

/**
 * The command that is being typed: its two boxes, and the screen as it was at its first key. What
 * is typed in them is used by that command, or has it refused.
 */
export class Boxes {
  #amount = h("input", { inputmode: "decimal", autocomplete: "off", placeholder: "The ask" });
  #paddle = h("input", { inputmode: "numeric", autocomplete: "off", placeholder: "None" });
  /** @type {{view: View | undefined} | undefined} */
  #begun;
  /** How many Tabs have come since the last figure. */
  #tabs = 0;
  /** Why the figures may not be what the clerk meant. */
  #doubt = "";
  #money;
  #glances;

  /**
   * @param {Money} money
   * @param {string} currency
   * @param {Glances} glances
   */
  constructor(money, currency, glances) {
    this.#money = money;
    this.#glances = glances;
    this.element = h(
      "div",
      {
        class: "boxes",
        // A paste or a tablet's keyboard names no key.
        onbeforeinput: () => this.begin(),
        oninput: () => this.isEmpty && (this.#doubt = ""),
      },
      field(`Amount, in ${currency}`, this.#amount),
      field("Paddle", this.#paddle),
    );
  }

  get isEmpty() {
    return !this.#amount.value && !this.#paddle.value;
  }

  /** What is typed, for the log of a command that was not done. */
  get typed() {
    return [this.#amount.value, this.#paddle.value && `paddle ${this.#paddle.value}`].filter(
      Boolean,
    );
  }

  get hasFocus() {
    return this.element.contains(document.activeElement);
  }

  /** Call at each key of a command. The first binds it to the screen, and this returns that view. */
  begin() {
    this.#begun ??= { view: this.#glances.view };
    return this.#begun.view;
  }

  clear() {
    this.#amount.value = this.#paddle.value = this.#doubt = "";
    this.#begun = undefined;
    this.#tabs = 0;
    this.#amount.focus();
  }

  /**
   * Has the next command refused.
   * @param {string} why
   */
  doubt(why) {
    this.#doubt ||= why;
  }

  /**
   * From a paddle it goes back to Amount, and from an empty Paddle on to the buttons.
   * @param {KeyboardEvent} event
   */
  catchTab(event) {
    this.#catchKey();
    this.#tabs++;
    if (document.activeElement !== this.#paddle || !this.#paddle.value) return;
    event.preventDefault();
    this.#amount.focus();
    this.#amount.select();
  }

  /** Call before a figure is typed. */
  catchFigure() {
    this.#catchKey();
    if (!this.hasFocus || this.#tabs > 1) this.doubt("A figure missed its box");
    this.#tabs = 0;
  }

  /** A command starts in Amount, unless the clerk has chosen Paddle. */
  #catchKey() {
    if (!this.#begun && !this.hasFocus) this.#amount.focus();
    this.begin();
  }

  /**
   * Adds to Amount while a dialog has the focus.
   * @param {string} figure
   */
  append(figure) {
    this.begin();
    this.#amount.value += figure;
  }

  /**
   * @param {string} command its name
   * @param {(keyof Figures)[]} wanted the figures that it can use
   * @returns {Figures}
   */
  read(command, wanted) {
    const [amount, paddle] = [this.#amount.value.trim(), this.#paddle.value.trim()];
    if (this.#doubt) throw new Error(`${this.#doubt}. Type it again`);
    if (amount && !wanted.includes("amount")) {
      const hint = wanted.includes("paddle") ? ". For a paddle, press Tab first" : "";
      throw new Error(`${command} takes no amount${hint}`);
    }
    if (paddle && !wanted.includes("paddle")) throw new Error(`${command} takes no paddle`);
    if (!/^\d*$/.test(paddle)) throw new Error("A paddle is a whole number");
    return {
      amount: amount ? this.#money.parse(amount) : undefined,
      paddle: paddle ? Number(paddle) : undefined,
    };
  }
}
