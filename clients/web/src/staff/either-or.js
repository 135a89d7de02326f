import { path } from "../client/http.js";
import { ask, h } from "../common/dom.js";
import { Resender } from "../common/resender.js";
import { smallButton } from "./parts.js";

/** @import { Desk } from "./main.js" */

/**
 * A bidder's either/or groups, each of which a clerk can end.
 * @param {Desk} desk
 * @param {{bidder: string, either_or?: {name: string, buy: number, lots: string[]}[]}} registration
 */
export function eitherOrGroups({ http, api, may, redraw }, { bidder, either_or = [] }) {
  return either_or.map(({ name, buy, lots }) => {
    const words = `${buy} of lots ${lots.join(", ")}`;
    const end = () => {
      const resender = new Resender(http);
      const effect = `They asked for ${words}, and may then buy any number. Their sealed or waiting bids on those lots are cancelled. Bids that lead stand.`;
      ask(`End the either/or group “${name}”`, [h("p", {}, effect)], "End the group", async () => {
        await resender.write("DELETE", api + path`/bidders/${bidder}/either-or/${name}`, {});
        await redraw();
      });
    };
    return h(
      "div",
      { class: "quiet" },
      `Either/or “${name}”: ${words} `,
      may("clerk") && smallButton("End", end),
    );
  });
}
