import { h, setText } from "./dom.js";
import { readersTime } from "./words.js";

/** @import { LotEntry } from "../client/types.js" */

/** A line that shows a lot's saleroom notice, and is hidden if it has none. */
export function noticeLine() {
  const element = h("p", { class: "note notice", "data-tone": "pending", hidden: true });
  return {
    element,
    /** @param {LotEntry | undefined} entry */
    draw(entry) {
      const { notice, notice_at: at } = entry ?? {};
      element.hidden = !notice;
      setText(
        element,
        notice ? `Saleroom notice${at ? `, ${readersTime(at)}` : ""}: ${notice}` : "",
      );
    },
  };
}
