import { path } from "../client/http.js";
import { explain, h, setText } from "../common/dom.js";

/**
 * The running order. A crowd's pages read it only while it is unfolded.
 * @param {import("./main.js").Room} room
 */
export function orderOfSale({ http, sale, stream: { board } }) {
  const text = h("p", { class: "prose" });
  const element = h("details", {}, h("summary", {}, "Lots are not in number order"), text);
  /** @type {number | undefined} */
  let asked;
  const read = async () => {
    /** @type {{lots: string[]}} */
    const { lots } = await http.get(path`/v1/sales/${sale.sale}/running-order`);
    const numbers = lots.map((lot) => board.number(lot)).join(", ");
    return lots.length
      ? `First ${numbers}, and then the rest by number.`
      : "The rest go by number.";
  };
  const draw = () => {
    element.hidden = !sale.running_order;
    const wanted = element.open ? sale.running_order : undefined;
    if (wanted && wanted !== asked)
      read()
        .catch(explain)
        .then((words) => asked === wanted && setText(text, words));
    asked = wanted;
  };
  return { element, draw };
}
