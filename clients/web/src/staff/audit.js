import { isClosed } from "../client/board.js";
import { path } from "../client/http.js";
import { ask, badge, explain, field, h, table } from "../common/dom.js";
import { amountCells, amountHeadings, debt } from "../common/invoice.js";
import { LotActions } from "../common/lot-actions.js";
import { Resender } from "../common/resender.js";
import { isOvertaken } from "../common/revisions.js";
import { outcome } from "../common/words.js";
import { priceChart } from "./chart.js";
import { editLot } from "./lot-form.js";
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
        desk.may("admin") &&
          !isClosed(lot.status) &&
          smallButton("Edit entry", () => editLot(desk, lot)),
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
    adjustments(desk, lot),
    await history(desk, target, (events, complete) => {
      // In a draft, a deleted lot's number can be used again.
      const start = events.findLastIndex(({ type }) => type === "lot_deleted") + 1;
      const earlier = "Earlier lots with this number";
      return [
        priceChart(events.slice(start), complete, money, sale.time_zone),
        trail(desk, events.slice(start)),
        start > 0 && h("h4", {}, earlier),
        start > 0 && trail(desk, events.slice(0, start), earlier),
      ];
    }),
  ];
}

/**
 * What was owed at the close and after each adjustment. The trail has only their hammer prices.
 * @param {Desk} desk
 * @param {LotEntry} lot
 */
function adjustments({ sale, money }, { settlement }) {
  if (!settlement?.adjustments.length) return null;
  const rows = [settlement, ...settlement.adjustments].map((owed, at) => [
    at ? `After adjustment ${at}` : "At the close",
    owed.buyer ?? "–",
    ...amountCells(owed, money),
  ]);
  return h(
    "section",
    { class: "card" },
    table("Adjustments", ["Owed", "By", ...amountHeadings(sale)], rows),
  );
}

/**
 * @param {Desk} desk
 * @param {LotEntry} lot
 */
function corrections({ http, money, home, redraw, summary, may }, lot) {
  if (!may("clerk")) return [];
  /** The goods may now be under a new id. @param {{lot?: string, reoffer_of?: string}} answer */
  const show = (answer) => {
    if (answer.reoffer_of !== lot.lot) return redraw();
    location.hash = home + path`/lots/${answer.lot ?? ""}`;
  };
  const actions = new LotActions(http, money, show, () => summary.revision);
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
function draftButtons({ http, api, home, summary, may, redraw }, { lot, title, ends_at }) {
  if (!may("admin")) return [];
  const target = api + path`/lots/${lot}`;
  const resender = new Resender(http);
  /** @type {(method: "POST" | "DELETE", target: string, body: object) => Promise<unknown>} */
  const write = (method, target, body) =>
    resender.write(method, target, body, summary.revision).catch(async (error) => {
      if (!isOvertaken(error)) throw error;
      await redraw();
      throw new Error(`${explain(error)} Cancel, and look at the lot again`, { cause: error });
    });
  const remove = () => {
    ask(`Delete lot ${lot}`, [h("p", {}, title)], "Delete", async () => {
      await write("DELETE", target, {});
      location.hash = `${home}/lots`;
    });
  };
  const renumber = () => {
    const number = h("input", { required: true, autocomplete: "off" });
    const hint = ends_at ? "The lot keeps its end, so it may close out of turn." : undefined;
    ask(`Renumber lot ${lot}`, [field("New number", number, hint)], "Renumber", async () => {
      const new_lot = number.value.trim();
      await write("POST", `${target}/renumber`, { new_lot });
      location.hash = home + path`/lots/${new_lot}`;
    });
  };
  return [smallButton("Renumber", renumber), smallButton("Delete lot", remove)];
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
