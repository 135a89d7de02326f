import { Problem } from "../client/http.js";
import { field, form, h, setText } from "../common/dom.js";
import { Resender } from "../common/resender.js";
import { isOvertaken } from "../common/revisions.js";

/** @import { Desk } from "./main.js" */

/** @param {Desk} desk */
export async function conditionsView({ http, api, may }) {
  const target = `${api}/conditions`;
  const read = () =>
    http.get(target).catch((error) => {
      if (error instanceof Problem && error.code === "no_conditions")
        return { version: 0, text: "" };
      throw error;
    });
  const saved = await read();
  let { version } = saved;
  const box = h("textarea", { rows: 16, readonly: !may("admin") }, saved.text);
  const inForce = () => (version ? `Version ${version} is in force.` : "None are in force.");
  const state = h("p", { class: "note", role: "status" }, inForce());
  const resender = new Resender(http);
  const theirs = h("textarea", { rows: 8, readonly: true });
  const rival = h("div", { hidden: true }, field("In force now", theirs));
  /** @param {unknown} error */
  const showRival = async (error) => {
    if (!isOvertaken(error)) throw error;
    ({ version, text: theirs.value } = await read());
    rival.hidden = false;
    setText(state, inForce());
    throw new Error(
      "Not saved: someone else has changed the conditions. To replace theirs, save again",
    );
  };
  const save = async () => {
    const sale = await resender.write("PUT", target, { text: box.value }, version).catch(showRival);
    rival.hidden = true;
    version = sale.conditions_version ?? 0;
    setText(state, `Saved. ${inForce()}`);
  };
  const hint =
    "After any change, even of one word, each bidder must accept them again before bidding online. Empty for none.";
  const button = may("admin") && h("div", {}, h("button", { class: "primary" }, "Save conditions"));
  const parts = [field("Conditions of sale", box, hint), button];
  return [h("section", { class: "card stack" }, form(save, parts), state, rival)];
}
