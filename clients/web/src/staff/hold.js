import { field, form, h, table } from "../common/dom.js";
import { when } from "../common/words.js";

/** @import { Desk } from "./main.js" */

/**
 * @typedef {{lot: string, outcome: string, buyer: string | null, total: number, at: string}} Booking
 * @typedef {object} Dispute
 * @property {keyof typeof MEANINGS} kind
 * @property {Booking} [ledgers]
 * @property {Booking} [books]
 * @property {string} [reoffered_as]
 * @typedef {{held: boolean, version: number, disputes: Dispute[], lost_lots: Booking[]}} Hold
 */

const MEANINGS = {
  refused: "The accounts system refuses this. Ask your operator to read its books.",
  overruled: "The lot now stands as the accounts system has it.",
  booked_twice: "Both were booked, in different books. Gavel's result still stands.",
  unfenced: "The accounts system may yet book a result of this sale from before the restore.",
};

/**
 * Both sides of each dispute, and the form that releases the sale's charges.
 * @param {Desk} desk
 */
export async function holdView({ http, sale, money, api, redraw }) {
  /** @type {Hold} */
  const hold = await http.get(`${api}/hold`);
  if (!hold.held) return false;
  /** @param {Booking} [booking] */
  const describe = (booking) => {
    if (!booking) return "–";
    const charge = booking.buyer ? ` to ${booking.buyer} for ${money.exact(booking.total)}` : "";
    return `${booking.outcome}${charge}, ${when(booking.at, sale.time_zone)}`;
  };
  const disputes = hold.disputes.map(({ kind, ledgers, books, reoffered_as }) => [
    ledgers?.lot ?? "Any",
    describe(ledgers) + (reoffered_as ? `, re-offered as lot ${reoffered_as}` : ""),
    describe(books),
    MEANINGS[kind],
  ]);
  const lost = hold.lost_lots.map((booking) => [booking.lot, describe(booking)]);
  const lots = h("textarea", { rows: 2 });
  const release = async () => {
    const withdraw = lots.value
      .split("\n")
      .map((lot) => lot.trim())
      .filter(Boolean);
    await http.write("POST", `${api}/hold/release`, { version: hold.version, withdraw });
    await redraw();
  };
  const decision = form(
    release,
    field(
      "Lots to withdraw",
      lots,
      "Name each lot that would sell the same goods a second time, one on a line.",
    ),
    h(
      "label",
      { class: "note check", "data-tone": "pending" },
      h("input", { type: "checkbox", required: true }),
      " I have checked that no other lot sells the same goods twice",
    ),
    h("p", {}, h("button", {}, "Release charges")),
  );
  decision.className = "stack";
  return h(
    "section",
    { class: "card stack screen-only", "aria-label": "Held charges" },
    h(
      "p",
      { class: "note", "data-tone": "bad" },
      "This sale's charges wait, because Gavel and the accounts system may disagree about it.",
    ),
    table("Disputes", ["Lot", "Gavel", "Accounts system", "What it means"], disputes),
    lost.length > 0 && table("Lost lots", ["Lot that Gavel has lost", "Booked as"], lost),
    decision,
  );
}
