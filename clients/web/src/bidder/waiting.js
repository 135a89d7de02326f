import { fill, h } from "../common/dom.js";

/** @import { Outbox, Waiting } from "../client/outbox.js" */

/** Most bids are answered sooner, and need no more than the panel's line. */
const SHOWN_AFTER_MS = 1500;
const TICK_MS = 200;

/**
 * What has become of a bid that has no answer.
 * @param {Waiting} bid
 */
export function waitingWords({ label = "bid", abandoned }) {
  return abandoned
    ? `Your ${label} is no longer being sent. Checking whether it had arrived.`
    : `Sending your ${label}. No receipt yet; it cannot be placed twice.`;
}

/**
 * Lists every bid that is kept waiting, whichever lot is on show, and even before the sale loads.
 * @param {Outbox} outbox
 */
export function waitingBids(outbox) {
  const element = h("div", { class: "waiting", role: "status" });
  /** @param {Waiting} bid */
  const row = (bid) =>
    h(
      "p",
      { class: "note", "data-tone": "pending" },
      h("span", {}, `Lot ${bid.lot}: ${waitingWords(bid)}`),
      !bid.abandoned &&
        h("button", { class: "small", onclick: () => outbox.abandon(bid.key) }, "Stop"),
    );
  let drawn = "";
  setInterval(() => {
    const bids = outbox.pending.filter((bid) => bid.abandoned || bid.waited >= SHOWN_AFTER_MS);
    const due = bids.map(({ key, abandoned }) => key + abandoned).join();
    if (due !== drawn) fill(element, bids.map(row));
    drawn = due;
  }, TICK_MS);
  return element;
}
