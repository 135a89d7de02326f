import { path } from "../client/http.js";
import { h, setText } from "../common/dom.js";
import { lotNumber } from "../common/words.js";

/** @import { LotEntry } from "../client/types.js" */
/** @import { Room } from "./main.js" */

/** Keys that fall closer together than this make one search. */
const TYPING_MS = 120;
const MOST_NAMED = 3;

/** The search box, and a pointer to matches under the other of Open and Closed. */
export class Search {
  box = h("input", {
    type: "search",
    placeholder: "Search by words or lot number",
    "aria-label": "Search lots",
    enterkeyhint: "search",
    maxlength: 200,
  });
  hint = h("button", { class: "hint", hidden: true });

  #asks = 0;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #pause;
  #room;

  /**
   * @param {Room} room
   * @param {() => void} onchange
   */
  constructor(room, onchange) {
    this.#room = room;
    this.box.oninput = () => {
      clearTimeout(this.#pause);
      this.#pause = setTimeout(onchange, TYPING_MS);
    };
    // That puts a phone's keyboard away.
    this.box.onkeydown = ({ key }) => {
      if (key === "Enter" && matchMedia("(pointer: coarse)").matches) this.box.blur();
    };
  }

  get words() {
    return this.box.value.trim();
  }

  clear() {
    clearTimeout(this.#pause);
    this.box.value = "";
  }

  /** @param {boolean} closed which lots to point to */
  async pointTo(closed) {
    const { http, sale } = this.#room;
    const ask = ++this.#asks;
    const filter = `${new URLSearchParams({ closed: `${closed}`, search: this.words })}`;
    this.hint.hidden = true;
    /** @type {LotEntry[]} */
    let found = [];
    for (let next = this.words ? "" : null; next !== null && found.length <= MOST_NAMED;) {
      const page = await http.page(path`/v1/sales/${sale.sale}/lots`, next, MOST_NAMED + 1, filter);
      if (ask !== this.#asks) return;
      found = [...found, ...page.lots].filter((entry) => !entry.bids_carried);
      next = page.next;
    }
    const numbers = found.slice(0, MOST_NAMED).map(lotNumber).join(", ");
    const more = found.length > MOST_NAMED ? " and more" : "";
    const lots = found.length > 1 ? `Lots ${numbers}${more} match` : `Lot ${numbers} matches`;
    setText(this.hint, `${lots} under ${closed ? "Closed" : "Open"}`);
    this.hint.hidden = !found.length;
  }
}
