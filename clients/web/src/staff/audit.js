import { isClosed } from "../client/board.js";
import { newKey, path } from "../client/http.js";
import { ask, badge, field, h } from "../common/dom.js";
import { debt } from "../common/invoice.js";
import { LotActions } from "../common/lot-actions.js";
import { basedOn } from "../common/revisions.js";
import { outcome } from "../common/words.js";
import { priceChart } from "./chart.js";
import { listing, smallButton } from "./parts.js";
import { offeringLink, trail } from "./trail.js";

/** @import { LotEntry } from "../client/types.js" */
/** @import { Desk } from "./main.js" */

/**
 * One lot: what staff can do to it, its price over time, and its audit trail.
 * @param {Desk} desk
 * @param {string} id
 */
export async function auditView(desk, id) {
  const { http, sale, money, api } = desk;
  const target = api + path`/lots/${id}`;
  /** @type {LotEntry} */
  const lot = await http.get(`${target}/entry`);
  const owed = debt(lot);
  const buttons = sale.visibility === "draft" ? draftButtons(desk, lot) : corrections(desk, lot);
  return [
    h(
      "header",
      { class: "heading" },
      h("h3", {}, `Lot ${lot.lot}: ${lot.title} `, badge(outcome(lot, lot))),
      h(
        "div",
        { class: "buttons" },
        offeringLink(desk, "Offered before", lot.reoffer_of),
        offeringLink(desk, "Offered again", lot.reoffered_as),
        buttons,
      ),
    ),
    owed?.buyer &&
      h(
        "p",
        { class: "note", "data-tone": "sold" },
        `Sold to ${owed.buyer} for ${money.short(owed.hammer)}`,
        lot.adjusted_hammer === undefined ? "." : ", as adjusted.",
      ),
    await history(desk, target, (events, complete) => [
      priceChart(events, complete, money, sale.time_zone),
      trail(desk, events),
    ]),
  ];
}

/**
 * @param {Desk} desk
 * @param {LotEntry} lot
 */
function corrections({ http, money, redraw, summary, may }, lot) {
  if (!may("clerk")) return [];
  const actions = new LotActions(http, money, redraw, () => summary.revision);
  const status = outcome(lot, lot);
  if (isClosed(lot.status)) {
    const sold = status === "sold" && may("admin");
    const unsold = !lot.reoffered_as && ["passed", "withdrawn", "cancelled"].includes(status);
    const forSale = unsold && status !== "withdrawn" && may("admin");
    return [
      sold && smallButton("Adjust", () => actions.adjust(lot)),
      sold && smallButton("Cancel the sale", () => actions.cancelSale(lot)),
      forSale && smallButton("Sell", () => actions.sell(lot)),
      unsold && smallButton("Offer again", () => actions.offerAgain(lot)),
    ];
  }
  const hasBids = lot.price !== null;
  return [
    hasBids && smallButton("Strike a bid", () => actions.strike(lot)),
    hasBids && smallButton("Correct a paddle", () => actions.correctPaddle(lot)),
    hasBids && smallButton("Lower a maximum", () => actions.lowerMaximum(lot)),
    lot.reserve !== undefined && smallButton("Lower reserve", () => actions.lowerReserve(lot)),
    smallButton("Void and re-offer", () => actions.reoffer(lot)),
    smallButton("Withdraw", () => actions.withdraw(lot)),
  ];
}

/**
 * @param {Desk} desk
 * @param {LotEntry} entry
 */
function draftButtons({ http, api, home, summary, may }, { lot, title }) {
  if (!may("admin")) return [];
  const target = api + path`/lots/${lot}`;
  const remove = () => {
    const key = newKey();
    ask(`Delete lot ${lot}`, [h("p", {}, title)], "Delete", async () => {
      await http.write("DELETE", basedOn(target, summary.revision), {}, { key });
      location.hash = `${home}/lots`;
    });
  };
  const renumber = () => {
    const number = h("input", { required: true, autocomplete: "off" });
    ask(`Renumber lot ${lot}`, [field("New number", number)], "Renumber", async () => {
      const new_lot = number.value.trim();
      await http.write("POST", basedOn(`${target}/renumber`, summary.revision), { new_lot });
      location.hash = home + path`/lots/${new_lot}`;
    });
  };
  return [smallButton("Renumber", renumber), smallButton("Delete", remove)];
}

/** @param {Desk} desk */
export async function historyView(desk) {
  return [await history(desk, desk.api, (events) => trail(desk, events))];
}

/**
 * @param {Desk} desk
 * @param {string} of the path of a sale or a lot
 * @param {import("./parts.js").List["draw"]} draw
 */
function history({ http }, of, draw) {
  const none = "Nothing has happened yet.";
  /** A popular lot's watchers would bury its bids. @param {{type: string}} event */
  const shows = ({ type }) => !["watched", "unwatched"].includes(type);
  return listing(
    { http, target: `${of}/history`, name: "events", none, shows, draw },
    1000,
    "names=true",
  );
}
