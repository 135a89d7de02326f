import { h, setText } from "../common/dom.js";

/**
 * The house's message to bidders. It belongs in the tray, where it moves no bid button.
 * @param {import("../client/types.js").Sale} sale
 */
export function saleMessage(sale) {
  /** @type {string | undefined} */
  let dismissed;
  const text = h("span", { role: "status" });
  const onclick = () => (dismissed = sale.bidders_message);
  const dismiss = h("button", { class: "small", onclick }, "Dismiss");
  const element = h("div", { "data-tone": "pending" }, text, dismiss);
  const draw = () => {
    if (dismissed !== sale.bidders_message) dismissed = undefined;
    const shown = dismissed ? "" : (sale.bidders_message ?? "");
    setText(text, shown && `From the saleroom: ${shown}`);
    dismiss.hidden = !shown;
    element.className = shown ? "note sale-message" : "";
  };
  return { element, draw };
}
