import { field, h } from "../common/dom.js";

/** @import { Money } from "../common/money.js" */

/** @typedef {{amount?: number, paddle?: number}} Figures */

/** The two boxes. What is typed in them is used by the next command, or has it refused. */
export class Boxes {
  #amount = h("input", { inputmode: "decimal", autocomplete: "off", placeholder: "The ask" });
  #paddle = h("input", { inputmode: "numeric", autocomplete: "off", placeholder: "None" });
  /** Why the figures may not be what the clerk meant. */
  #doubt = "";
  #money;

  /**
   * @param {Money} money
   * @param {string} currency
   */
  constructor(money, currency) {
    this.#money = money;
    this.element = h(
      "div",
      { class: "boxes", oninput: () => this.isEmpty && (this.#doubt = "") },
      field(`Amount, in ${currency}`, this.#amount),
      field("Paddle", this.#paddle),
    );
    this.#paddle.onkeydown = (event) => {
      if (event.key !== "Tab" || this.isEmpty) return;
      event.preventDefault();
      this.#amount.focus();
      this.#amount.select();
    };
  }

  get isEmpty() {
    return !this.#amount.value && !this.#paddle.value;
  }

  get hasFocus() {
    return this.element.contains(document.activeElement);
  }

  clear() {
    this.#amount.value = this.#paddle.value = this.#doubt = "";
    this.#amount.focus();
  }

  /**
   * Has the next command refused.
   * @param {string} why
   */
  doubt(why) {
    this.#doubt ||= why;
  }

  /** Call before a figure is typed. Unless the focus is in a box, it goes to Amount. */
  catchFigure() {
    if (this.hasFocus) return;
    if (this.#amount.value) this.doubt("Two figures ran together");
    this.#amount.focus();
  }

  /**
   * Adds to Amount while a dialog has the focus.
   * @param {string} figure
   */
  append(figure) {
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
