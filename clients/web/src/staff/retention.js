import { ask, field, h } from "../common/dom.js";
import { Resender } from "../common/resender.js";

/** @import { Http } from "../client/http.js" */
/** @import { Desk } from "./main.js" */

const RETENTION = "/v1/house/retention";

/** @param {Desk} desk of a draft */
export function deleteDraft({ http, sale, summary, api }) {
  const words = `“${sale.title}” goes for good, with its lots and bidders. Its id cannot be used again.`;
  const resender = new Resender(http);
  ask("Delete the draft", [h("p", {}, words)], "Delete draft", async () => {
    await resender.write("DELETE", api, {}, summary.revision);
    location.hash = "#/";
  });
}

/**
 * Sets how long the house keeps its finished sales, and its bidders' details in them.
 * @param {Http} http
 */
export async function retention(http) {
  const kept = await http.get(RETENTION);
  /** @param {number | null} value */
  const days = (value) => h("input", { type: "number", min: 1, max: 36500, value: value ?? "" });
  const sales = days(kept.sales_days);
  const details = days(kept.bidder_details_days);
  const resender = new Resender(http);
  const words =
    "Both count from when a sale finished. What is deleted cannot be brought back, so a change deletes nothing for a day.";
  ask(
    "How long to keep records",
    [
      h("p", {}, words),
      field("Finished sales, in days", sales, "With their bids and invoices. Empty for good."),
      field("Bidders' names and emails, in days", details, "Empty for as long as the sale."),
    ],
    "Save",
    async () => {
      const periods = {
        sales_days: sales.valueAsNumber || null,
        bidder_details_days: details.valueAsNumber || null,
      };
      await resender.write("PUT", RETENTION, periods, kept.revision);
    },
  );
}
