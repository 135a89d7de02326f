import { field, form, h, setText } from "../common/dom.js";
import { rungsAround } from "./ladder.js";

/** @import { Room } from "./main.js" */

/**
 * Throws if the ledger would refuse this amount, so that nobody is asked to confirm it.
 * @param {Pick<Room, "sale" | "money">} room
 * @param {{ask: number, opening: number}} lot
 * @param {number} amount
 * @param {boolean} mayLead a leader can raise their maximum to less than an ask that a clerk set
 * @param {number} own what the bidder leads with, if they do
 */
export function checkMaximum({ sale, money }, { ask, opening }, amount, mayLead, own = 0) {
  if (own && amount <= own)
    throw new Error(
      `You already lead with ${money.short(own)}, which only the auction house can lower`,
    );
  if (amount < (mayLead ? 1 : ask))
    throw new Error(`The least that can be bid is ${money.short(ask)}`);
  if (sale.increments !== "saleroom") return;
  const { below, above } = rungsAround(amount, sale.minor_digits);
  if ([below, ask, opening].includes(amount)) return;
  const nearest = amount < ask ? [ask] : [Math.max(below, ask), above];
  const choices = nearest.map((rung) => money.short(rung)).join(" or ");
  throw new Error(`Bids go in set steps: try ${choices}`);
}

/** The form for a maximum. An amount belongs to the lot that was on show when it was begun. */
export class MaximumForm {
  #box = h("input", {
    inputmode: "decimal",
    autocomplete: "off",
    required: true,
    onbeforeinput: () => this.#noteBeginning(),
  });
  #label = h("span", {});
  #currency;
  #shown = "";
  #begunOn = "";

  /**
   * @param {Room} room
   * @param {(amount: number) => void} offer
   */
  constructor({ money, sale }, offer) {
    this.#currency = sale.currency;
    this.element = form(
      () => offer(money.parse(this.#read())),
      field(this.#label, this.#box),
      h("button", {}, "Set maximum"),
    );
  }

  /**
   * The box is not emptied under someone who is typing, or their last digits would be an amount.
   * @param {string} lot its number, which a struck bid does not change
   * @param {number} [quantity]
   */
  show(lot, quantity) {
    setText(this.#label, `Your maximum${quantity ? " for each piece" : ""}, in ${this.#currency}`);
    if (lot !== this.#shown) setText(/** @type {Element} */ (this.element.lastChild), "");
    this.#shown = lot;
    if (lot === this.#begunOn) return;
    if (!this.#box.value || !this.element.contains(document.activeElement)) this.clear();
  }

  clear() {
    this.#box.value = "";
    this.#begunOn = this.#shown;
  }

  #noteBeginning() {
    const { selectionStart, selectionEnd, value } = this.#box;
    if (selectionStart === 0 && selectionEnd === value.length) this.#begunOn = this.#shown;
  }

  #read() {
    const begunOn = this.#begunOn;
    if (begunOn === this.#shown) return this.#box.value;
    this.clear();
    throw new Error(
      `No bid was sent. You began that amount on lot ${begunOn}, and this is lot ${this.#shown}`,
    );
  }
}
