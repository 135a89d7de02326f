import { field, finalForm, h, setText } from "../common/dom.js";
import { Resender } from "../common/resender.js";
import { count } from "../common/words.js";
import { listImporter } from "./import.js";

/** @import { Desk } from "./main.js" */

/**
 * The order in which a live sale's lots are offered.
 * @param {Desk} desk
 */
export async function runningOrderView(desk) {
  const { http, api } = desk;
  const target = `${api}/running-order`;
  const lots = h("textarea", { rows: 12 });
  const answer = h("p", { class: "note", role: "status", "data-tone": "good" });
  const resender = new Resender(http);
  let version = 0;
  const read = async () => {
    const order = await http.get(target);
    version = order.version;
    lots.value = order.lots.join("\n");
  };
  const save = async () => {
    setText(answer, "");
    const listed = lots.value.split("\n").flatMap((line) => line.trim() || []);
    await resender.write("PUT", target, { lots: listed, version });
    await read();
    setText(
      answer,
      listed.length
        ? `Saved, with ${count(listed.length, "lot")} first.`
        : "The sale runs by lot number.",
    );
  };
  await read();
  const hint = "One lot number a line. Lots that you leave out follow these, by number.";
  const parts = [
    h("h3", {}, "Running order"),
    field("Lots to offer first", lots, hint),
    h("div", {}, h("button", { class: "primary" }, "Save order")),
  ];
  const redrawHeading = () => read().catch(console.warn);
  return [
    h("section", { class: "card stack" }, finalForm(save, parts), answer),
    listImporter({ ...desk, redrawHeading }, "Order", "lot", "running-order/import"),
  ];
}
