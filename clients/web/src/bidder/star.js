import { h, setText } from "../common/dom.js";

/** @import { Room } from "./main.js" */

/**
 * The button that puts a lot on the watch list, or takes it off.
 * @param {Room} room
 */
export function star({ watchList, stream }) {
  let shown = "";
  const onclick = () => watchList.set(shown, !watchList.has(shown));
  const element = h("button", { class: "watch", onclick });
  /** @param {string} lot */
  const draw = (lot) => {
    if (lot !== shown) element.ariaLabel = `Watch lot ${stream.board.number(lot)}`;
    shown = lot;
    element.ariaPressed = `${watchList.has(lot)}`;
    setText(element, watchList.has(lot) ? "★" : "☆");
  };
  return { element, draw };
}
