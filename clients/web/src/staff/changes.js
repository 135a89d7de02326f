import { fill, h, table } from "../common/dom.js";
import { count, when } from "../common/words.js";

/** @import { Desk } from "./main.js" */

/**
 * @typedef {object} Change
 * @property {number} row
 * @property {string} id
 * @property {string} field
 * @property {number | string | null} from
 * @property {number | string | null} to
 */

const SHOWN_AT_ONCE = 500;

/**
 * What a dry run says that an import would change.
 * @param {Desk} desk
 * @param {Change[]} changes
 * @param {string} noun
 */
export function changeList({ sale, money }, changes, noun) {
  if (changes.length === 0) return h("p", { class: "quiet" }, "No value in force changes.");
  /** @param {Change} change */
  const cells = ({ row, id, field, from, to }) => [
    row,
    id,
    capital(field.replace("_", " ")),
    ...[from, to].map((value) => {
      if (typeof value === "number") return money.short(value);
      return value && field === "ends_at" ? when(value, sale.time_zone) : (value ?? "none");
    }),
  ];
  const headings = ["Row", capital(noun), "What", "From", "To"];
  const list = h("div", { class: "stack" });
  /** @type {(shown: number) => void} */
  const draw = (shown) =>
    fill(
      list,
      h("p", {}, `${count(changes.length, "change")}:`),
      table("Changes", headings, changes.slice(0, shown).map(cells)),
      shown < changes.length &&
        h("button", { type: "button", onclick: () => draw(shown * 4) }, "Show more"),
    );
  draw(SHOWN_AT_ONCE);
  return list;
}

/** @param {string} text */
function capital(text) {
  return text[0].toUpperCase() + text.slice(1);
}
