import { h } from "../common/dom.js";
import { count } from "../common/words.js";

/** @import { Memory } from "./memory.js" */
/** @import { WatchList } from "./watch-list.js" */

/**
 * Offers a bidder what was starred on the device while nobody was signed in. It may be another's.
 * @param {WatchList} watchList
 * @param {Memory} anonymous
 */
export function leftStars(watchList, anonymous) {
  const lots = watchList.leftIn(anonymous);
  if (!lots.length) return null;
  /** @type {(label: string, keep: boolean) => HTMLElement} */
  const choice = (label, keep) => {
    const onclick = () => {
      watchList.clearLeft(anonymous, keep);
      element.remove();
    };
    return h("button", { class: "small", onclick }, label);
  };
  const element = h(
    "div",
    { class: "note left-stars", "data-tone": "pending" },
    h("p", {}, `Someone starred ${count(lots.length, "lot")} here while signed out.`),
    choice("Add to my list", true),
    choice("Forget", false),
  );
  return element;
}
