import { h, setText } from "../common/dom.js";
import { occasion } from "../common/words.js";
import { conditionsButton } from "./conditions.js";
import { orderOfSale } from "./order-of-sale.js";

/** @import { Room } from "./main.js" */

/** The sale's date, venue, description and conditions, at the head of its list of lots. */
export class About {
  #occasion = h("p", { class: "occasion" });
  #text = h("p", { class: "prose" });
  #description = h("details", {}, h("summary", {}, "About this sale"), this.#text);
  #conditions;
  #order;
  #sale;

  /** @param {Room} room */
  constructor(room) {
    this.#sale = room.sale;
    this.#conditions = conditionsButton(room);
    this.#order = orderOfSale(room);
    this.element = h(
      "div",
      { class: "about" },
      this.#occasion,
      this.#description,
      this.#order.element,
      this.#conditions,
    );
  }

  draw() {
    const { description, conditions_version } = this.#sale;
    const when = occasion(this.#sale);
    setText(this.#occasion, when);
    setText(this.#text, description ?? "");
    this.#occasion.hidden = !when;
    this.#description.hidden = !description;
    this.#conditions.hidden = !conditions_version;
    this.#order.draw();
    this.element.hidden =
      this.#order.element.hidden && !when && !description && !conditions_version;
  }
}
