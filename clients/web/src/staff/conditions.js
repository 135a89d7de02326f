import { Problem } from "../client/http.js";
import { field, form, h, setText } from "../common/dom.js";
import { Resender } from "../common/resender.js";

/** @import { Desk } from "./main.js" */

/** @param {Desk} desk */
export async function conditionsView({ http, api, may }) {
  const target = `${api}/conditions`;
  const saved = await http.get(target).catch((error) => {
    if (error instanceof Problem && error.code === "no_conditions") return { version: 0, text: "" };
    throw error;
  });
  let { version } = saved;
  const box = h("textarea", { rows: 16, readonly: !may("admin") }, saved.text);
  const inForce = () => (version ? `Version ${version} is in force.` : "None are in force.");
  const state = h("p", { class: "note", role: "status" }, inForce());
  const resender = new Resender(http);
  const save = async () => {
    const sale = await resender.write("PUT", target, { text: box.value }, version);
    version = sale.conditions_version ?? 0;
    setText(state, `Saved. ${inForce()}`);
  };
  const hint =
    "After any change, even of one word, each bidder must accept them again before bidding online. Empty for none.";
  const button = may("admin") && h("div", {}, h("button", { class: "primary" }, "Save conditions"));
  const parts = [field("Conditions of sale", box, hint), button];
  return [h("section", { class: "card stack" }, form(save, parts), state)];
}
