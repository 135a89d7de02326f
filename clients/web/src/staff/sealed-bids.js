import { path } from "../client/http.js";
import { ask, h, table } from "../common/dom.js";
import { Resender } from "../common/resender.js";
import { aboutBid, lotNumber } from "../common/words.js";
import { aliases, listing, smallButton } from "./parts.js";

/** @import { LotState } from "../client/types.js" */
/** @import { Desk } from "./main.js" */
/** @typedef {{bidder: string, name?: string, paddle?: number, amount: number, source: string}} SealedBid */

/**
 * A lot's sealed bids, each of which can be cancelled.
 * @param {Desk} desk
 * @param {LotState} lot
 * @param {() => Promise<void>} changed
 */
export function sealedBids({ http, money, api, sale }, lot, changed) {
  const target = api + path`/lots/${lot.lot}/sealed-bids`;
  const title = `${sale.kind === "timed" ? "Waiting" : "Sealed"} bids on lot ${lotNumber(lot)}`;
  /** @param {SealedBid} bid */
  const cancel = ({ bidder, name, amount }) => {
    const resender = new Resender(http);
    const words = `The maximum of ${money.each(amount, lot)} from ${name ?? bidder} will no longer count. The others stand.`;
    ask(`Lot ${lotNumber(lot)}: ${lot.title}`, [h("p", {}, words)], "Cancel the bid", () =>
      resender.write("POST", `${target}/cancel`, { bidder, amount }).finally(changed),
    );
  };
  /** @param {SealedBid} bid */
  const row = (bid) => [
    [bid.name ?? bid.bidder, aliases(bid)],
    aboutBid(bid),
    money.each(bid.amount, lot),
    smallButton("Cancel bid", () => cancel(bid)),
  ];
  /** @param {SealedBid[]} bids */
  const draw = (bids) => [
    h("h3", {}, title),
    table(title, ["Bidder", "Source", ">Maximum", ">Actions"], bids.map(row)),
  ];
  return listing({
    http,
    target,
    name: "bids",
    none: `Lot ${lotNumber(lot)} has no such bid.`,
    draw,
  });
}
