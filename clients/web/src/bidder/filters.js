import { path } from "../client/http.js";
import { explain, field, fill, h, select, setText } from "../common/dom.js";

/** @import { Room } from "./main.js" */

const SORTS = { "": "Lot number", estimate: "Lowest estimate", "-estimate": "Highest estimate" };

/** Narrows and sorts the lots. It reads nothing until it is opened, so a crowd costs no more. */
export class Filters {
  /** As pairs of a query string. @type {string[][]} */
  chosen = [];

  #summary = h("summary", {}, "Filter and sort");
  #sort = select(SORTS);
  #bounds = [h("input", { inputmode: "decimal" }), h("input", { inputmode: "decimal" })];
  #attributes = h("div", { class: "attributes" });
  #fault = h("p", { class: "fault", role: "alert" });
  #room;

  /**
   * @param {Room} room
   * @param {() => void} onchange
   */
  constructor(room, onchange) {
    this.#room = room;
    const apply = () => this.#read() && onchange();
    const clear = () => {
      for (const control of form.querySelectorAll("input, select")) control.value = "";
      apply();
    };
    /** @type {any} */
    const form = h(
      "div",
      { class: "choices", onchange: apply },
      field("Sort by", this.#sort),
      this.#attributes,
      field("Estimate from", this.#bounds[0]),
      field("Estimate up to", this.#bounds[1]),
      h("button", { onclick: clear }, "Clear filters"),
    );
    const ontoggle = () => this.#offer().catch((error) => setText(this.#fault, explain(error)));
    this.element = h("details", { class: "filters", ontoggle }, this.#summary, form, this.#fault);
  }

  /** Whether the controls can be read. */
  #read() {
    try {
      const [min, max] = this.#bounds.map(({ value }) =>
        value.trim() ? `${this.#room.money.parse(value) || ""}` : "",
      );
      this.chosen = [
        ["sort", this.#sort.value],
        ["min_estimate", min],
        ["max_estimate", max],
        ...[...this.#attributes.querySelectorAll("select")].map(({ value }) => [
          "attribute",
          value,
        ]),
      ].filter(([, value]) => value);
    } catch (error) {
      setText(this.#fault, explain(error));
      return false;
    }
    setText(this.#fault, "");
    setText(
      this.#summary,
      `Filter and sort${this.chosen.length ? ` (${this.chosen.length})` : ""}`,
    );
    return true;
  }

  async #offer() {
    if (this.#attributes.hasChildNodes()) return;
    const { http, sale } = this.#room;
    /** @type {{name: string, values: {value: string, lots: number}[]}[]} */
    const attributes = await http.all(path`/v1/sales/${sale.sale}/attributes`, "attributes");
    const choices = attributes.map(({ name, values }) => {
      const options = values.map(({ value, lots }) => [`${name}:${value}`, `${value} (${lots})`]);
      return field(name, select({ "": "Any", ...Object.fromEntries(options) }));
    });
    fill(this.#attributes, choices);
  }
}
