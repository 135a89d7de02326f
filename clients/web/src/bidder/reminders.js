import { coalesced } from "../common/page.js";

/** @import { Room } from "./main.js" */
/** @import { Toasts } from "./toasts.js" */

const SOON_MS = 300_000;

/**
 * Returns a function, to be called often, which says once of each watched lot that its turn has
 * come. It gives those lots, for the stream to keep current.
 * @param {Room} room
 * @param {Toasts} toasts
 */
export function reminders({ sale, stream, watchList, catalogue }, toasts) {
  const { board, clock } = stream;
  const readEnds = coalesced(() => watchList.read(catalogue));
  /** The lots whose ends have been asked for. */
  const asked = new Set();
  /** @type {string[]} */
  let told = [];
  /** @param {string} lot */
  const isDue = (lot) => {
    const state = board.state(lot);
    if (state?.status !== "open") return false;
    if (!state.ends_at) return lot === board.current;
    return clock.known && Date.parse(state.ends_at) - clock.now() < SOON_MS;
  };
  /** @param {string} lot */
  const turn = (lot) => {
    if (sale.kind === "live") return "is on the block";
    return lot === board.current ? "closes next" : "closes soon";
  };
  return () => {
    const { lots } = watchList;
    const state = board.state(board.current ?? "");
    // The goods may be watched under a number from several offerings ago.
    const [first] = board.offerings(state?.lot ?? "");
    if (state?.reoffer_of && !board.state(first) && lots.length) catalogue.entry(first);
    const unread = lots.filter((lot) => !board.state(lot) && !asked.has(lot));
    for (const lot of unread) asked.add(lot);
    if (unread.length && sale.kind === "timed") readEnds();
    const due = lots.filter(isDue);
    for (const lot of told) if (!due.includes(lot)) toasts.remove("watch", lot);
    for (const lot of due.filter((lot) => !told.includes(lot)))
      toasts.add("watch", lot, () => `It is on your watch list, and ${turn(lot)}.`, "pending");
    return (told = due);
  };
}
