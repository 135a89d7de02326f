import { h } from "../common/dom.js";
import { isNarrow } from "./layout.js";

/** Room for the tray's own margin. */
const MARGIN_PX = 8;

/** Holds notices at the foot of the screen. The page grows by as much, so that its end can be reached. */
export class Tray {
  /** @param {HTMLElement[]} notices */
  constructor(...notices) {
    const element = h("aside", { class: "tray", "aria-label": "Notices" }, notices);
    const makeRoom = () => document.body.style.setProperty("--tray", `${element.offsetHeight}px`);
    new ResizeObserver(makeRoom).observe(element);
    this.element = element;
  }

  /**
   * Goes to the top of the screen while it would cover a button, if it fits above that.
   * @param {DOMRect} button
   * @param {number} banner the height of any warning that is there already
   */
  keepClear({ top, bottom }, banner) {
    const height = this.element.offsetHeight + MARGIN_PX;
    const covers = isNarrow() && top < innerHeight && bottom > innerHeight - height;
    this.element.classList.toggle("raised", covers && banner + height <= top);
    this.element.style.setProperty("--banner", `${banner}px`);
  }
}
