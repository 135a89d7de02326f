import { path } from "../client/http.js";
import { explain, fill, h, table } from "../common/dom.js";
import { readersTime } from "../common/words.js";

/** @import { LotState } from "../client/types.js" */
/** @import { Room } from "./main.js" */

/**
 * A lot's latest bids, without names. They are read only on request, so a storm brings no reads.
 * @param {Room} room
 */
export function bidList({ http, sale, money }) {
  /** @type {LotState | undefined} */
  let shown;
  let readAtBids = 0;
  const rows = h("div", { role: "status" });
  const newer = h("button", { class: "small", onclick: () => read() }, "Show newer bids");
  const read = async () => {
    const state = shown;
    if (!state || !element.open) return;
    readAtBids = state.bids;
    newer.hidden = true;
    /** @param {{at: string, price: number, earlier_bids: boolean}} bid */
    const row = ({ at, price, earlier_bids }) => [
      readersTime(at) + (earlier_bids ? ", from bids left earlier" : ""),
      money.each(price, state),
    ];
    const content = await http
      .get(path`/v1/sales/${sale.sale}/lots/${state.lot}/public-bids`)
      .then(({ bids }) => table("Latest bids", ["When", ">Price"], bids.map(row)), explain);
    if (shown?.lot === state.lot) fill(rows, content);
  };
  /** @type {HTMLDetailsElement} */
  const element = h("details", { ontoggle: read }, h("summary", {}, "Bids so far"), newer, rows);
  return {
    element,
    /** @param {LotState} state */
    draw(state) {
      if (state.lot !== shown?.lot) {
        element.open = false;
        fill(rows);
      }
      shown = state;
      element.hidden = state.bids === 0;
      newer.hidden = state.bids === readAtBids;
    },
  };
}
