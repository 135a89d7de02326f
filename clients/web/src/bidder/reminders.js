/** @import { Room } from "./main.js" */
/** @import { Toasts } from "./toasts.js" */

const SOON_MS = 300_000;

/**
 * Returns a function, to be called often, which says once that a watched lot's turn has come.
 * @param {Room} room
 * @param {Toasts} toasts
 */
export function reminders({ stream, watchList, catalogue }, toasts) {
  const { board, clock } = stream;
  let told = "";
  return () => {
    const state = board.state(board.current ?? "");
    // The goods may be watched under a number from several offerings ago.
    const [first] = board.offerings(state?.lot ?? "");
    if (state?.reoffer_of && !board.state(first) && watchList.lots.length) catalogue.entry(first);
    const isSoon = !state?.ends_at || Date.parse(state.ends_at) - clock.now() < SOON_MS;
    const due = state?.status === "open" && isSoon && watchList.has(state.lot) ? state.lot : "";
    if (due === told) return;
    if (told) toasts.remove("watch", told);
    told = due;
    const turn = state?.ends_at ? "closes next" : "is on the block";
    if (due) toasts.add("watch", due, () => `It is on your watch list, and ${turn}.`, "pending");
  };
}
