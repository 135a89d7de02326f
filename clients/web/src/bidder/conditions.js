import { path, Problem } from "../client/http.js";
import { ask, explain, h } from "../common/dom.js";
import { Offer } from "./offer.js";

/** @import { Registration } from "../client/types.js" */
/** @import { Room } from "./main.js" */

const CHANGED = "The conditions have just changed. Cancel, and read them again";

/** @typedef {{version: number, text: string}} Conditions */

/** @type {(room: Room) => Promise<Conditions>} */
const read = ({ http, sale }) => http.get(path`/v1/sales/${sale.sale}/conditions`);

/**
 * A button that reads the conditions of sale, and shows them in a dialog.
 * @param {Room} room
 * @param {Record<string, string>} attributes
 * @param {string} label
 * @param {string} verb
 * @param {(shown: Conditions, offer: Offer) => unknown} confirm
 */
function opener(room, attributes, label, verb, confirm) {
  const show = async () => {
    const { version, text } = await read(room);
    // A second press may have come while the first was being answered.
    if (document.querySelector("dialog")) return;
    const region = { class: "conditions", role: "region", "aria-label": "Text", tabindex: 0 };
    const body = [h("p", { class: "quiet" }, `Version ${version}`), h("div", region, text)];
    const offer = new Offer();
    offer.show(version);
    ask("Conditions of sale", body, verb, () => confirm({ version, text }, offer));
  };
  const onclick = () => show().catch((error) => alert(explain(error)));
  return h("button", { ...attributes, onclick }, label);
}

/** @param {Room} room */
export function conditionsButton(room) {
  return opener(room, { class: "small" }, "Conditions of sale", "Close", () => {});
}

/**
 * What stands in place of the bid button until the conditions in force are accepted.
 * @param {Room} room
 * @param {boolean} again whether the bidder accepted an earlier version
 * @param {(registration: Registration) => void} done
 */
export function acceptancePrompt(room, again, done) {
  /**
   * @param {Conditions} shown
   * @param {Offer} offer
   */
  const accept = async ({ version: accepts_conditions, text }, offer) => {
    if (!offer.isTaken) throw new Error("Nothing was accepted yet. Read them, and press again");
    // A recovery may have lost the version, and its number been used again.
    if ((await read(room)).text !== text) throw new Error(CHANGED);
    return room.http
      .write("PUT", path`/v1/sales/${room.sale.sale}/my/registration`, { accepts_conditions })
      .then(done, (error) => {
        if (!(error instanceof Problem) || error.code !== "conditions_changed") throw error;
        throw new Error(CHANGED);
      });
  };
  const words = again
    ? "The conditions of sale have changed. Your bids stand. To bid again, accept the new ones."
    : "To bid, accept the conditions of sale.";
  return [
    h("p", { class: "note", role: "status", "data-tone": "pending" }, words),
    opener(room, { class: "primary" }, "Read the conditions", "I accept", accept),
  ];
}
