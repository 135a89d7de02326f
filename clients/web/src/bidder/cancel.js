import { path } from "../client/http.js";
import { ask, h } from "../common/dom.js";
import { Resender } from "../common/resender.js";
import { lotNumber } from "../common/words.js";

/** @import { LotState } from "../client/types.js" */
/** @import { Room } from "./main.js" */

/**
 * Asks whether to take the bidder's maximum out of a lot's sealed book, and does so.
 * @param {Room} room
 * @param {LotState} state
 * @param {() => void} done
 */
export function askToCancel({ http, money, stream, mine }, state, done) {
  const amount = stream.board.held(state.lot);
  if (!amount) return;
  const resender = new Resender(http);
  const target = path`/v1/sales/${state.sale}/my/bids/${state.lot}/cancel`;
  const words = `Your maximum of ${money.each(amount, state)} will no longer count.`;
  ask(
    `Lot ${lotNumber(state)}: ${state.title}`,
    [h("p", {}, words)],
    "Cancel the maximum",
    async () => {
      await resender.write("POST", target, { amount }).finally(mine.refresh);
      done();
    },
  );
}
