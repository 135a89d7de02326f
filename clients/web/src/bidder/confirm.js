import { ask, fill, h } from "../common/dom.js";
import { LARGE_JUMP } from "../common/money.js";
import { noticeLine } from "../common/notice.js";
import { count, lotNumber, whole } from "../common/words.js";
import { Offer } from "./offer.js";

/** @import { Bid, LotEntry, LotState } from "../client/types.js" */
/** @import { Room } from "./main.js" */

/** @param {LotEntry} entry */
const heading = (entry) => `Lot ${lotNumber(entry)}: ${entry.title}`;

/**
 * Shows what a bid could come to, and places it if the bidder agrees. If that or the lot's entry
 * changes meanwhile, they are shown the change and must agree again.
 * @param {Room} room
 * @param {LotEntry} entry
 * @param {LotState} state
 * @param {Bid} bid
 * @param {(shown: Pick<Bid, "lot" | "total" | "edition">, notice?: string) => void} place
 */
export function confirmBid(room, entry, state, { amount, kind }, place) {
  const { money, catalogue, sale, stream } = room;
  const offering = () => stream.board.latest(entry.lot);
  const isMax = kind === "max";
  const sum = h("dl", { class: "sum" });
  /** @param {LotEntry} entry */
  const drawSum = ({
    tax_code,
    charges,
    title,
    description,
    condition,
    quantity,
    attributes,
    notice,
  }) => {
    const owed = money.owed(whole(amount, { quantity }), tax_code, charges);
    const yours = isMax ? "Your maximum" : "Your bid";
    /** @type {[string, number][]} */
    const bid = quantity
      ? [
          [`${yours} for each piece`, amount],
          [`For all ${count(quantity, "piece")}`, owed.hammer],
        ]
      : [[yours, amount]];
    const lines = /** @type {const} */ ([
      ...bid,
      ...owed.lines.map(({ title, amount }) => /** @type {const} */ ([title, amount])),
      [isMax ? "The most you would pay" : "You would pay", owed.total],
    ]);
    fill(
      sum,
      lines.flatMap(([label, figure]) => [h("dt", {}, label), h("dd", {}, money.exact(figure))]),
    );
    return {
      total: owed.total,
      words: JSON.stringify([title, description, condition, quantity, attributes, notice]),
    };
  };
  let shown = drawSum(entry);
  const notice = noticeLine();
  notice.draw(entry);
  const offer = new Offer();
  offer.show(`${shown.total} ${shown.words}`);
  /** @param {HTMLDialogElement} dialog */
  const confirm = async (dialog) => {
    if (!offer.isTaken) throw new Error("No bid was sent yet. Check the amount, and confirm again");
    // It may be outdated again while it is read.
    while (dialog.open && !catalogue.isCurrent(offering())) await catalogue.load([offering()]);
    if (!dialog.open) return;
    // An exact bid would pay for having answered a struck one. A maximum pays only what it must.
    if (!isMax && offering() !== entry.lot)
      throw new Error(
        "No bid was sent. The bidding has just been corrected. Cancel to see the price",
      );
    const seen = shown;
    const current = catalogue.entry(offering()) ?? entry;
    shown = drawSum(current);
    notice.draw(current);
    dialog.ariaLabel = heading(current);
    dialog.querySelector("h2")?.replaceChildren(heading(current));
    offer.show(`${shown.total} ${shown.words}`);
    if (shown.words !== seen.words)
      throw new Error(
        "The lot's entry has just been corrected. Cancel to read it, or confirm again",
      );
    if (shown.total !== seen.total)
      throw new Error("The charges have just changed. Check the new total, and confirm again");
    place({ lot: current.lot, total: shown.total, edition: sale.edition }, current.notice);
  };
  const times = Math.floor(amount / state.ask);
  const warning = `Yes, I mean ${money.short(amount)}, which is ${times} times the next bid of ${money.short(state.ask)}.`;
  ask(
    heading(entry),
    [
      sum,
      isMax &&
        h(
          "p",
          { class: "quiet" },
          "We bid for you only as far as needed. Other bidders do not see your maximum.",
        ),
      times >= LARGE_JUMP &&
        h(
          "label",
          { class: "note check", "data-tone": "pending" },
          h("input", { type: "checkbox", required: true }),
          warning,
        ),
      // Beside the button, so that no screen is too small to show both.
      notice.element,
    ],
    `Confirm ${money.each(amount, entry)}`,
    confirm,
    { cancellable: true },
  );
}
