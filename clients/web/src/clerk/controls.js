import { isClosed } from "../client/board.js";
import { outcome } from "../common/words.js";
import { checkLeaderKnown } from "./commands.js";
import { UNANSWERED } from "./turns.js";

/** @import { LotEntry, LotState, Status } from "../client/types.js" */
/** @import { Catalogue } from "../common/catalogue.js" */
/** @import { LotActions, Turn } from "../common/lot-actions.js" */
/** @import { Figures } from "./boxes.js" */
/** @import { Commands } from "./commands.js" */
/** @import { Known, View } from "./glances.js" */

/**
 * @typedef {object} Control
 * @property {string} label
 * @property {Status[]} [statuses] those in which it is of use, if it acts on the lot
 * @property {(keyof Figures)[]} [takes]
 * @property {boolean} [takesZero] as its amount
 * @property {boolean} [isOfSale] whether it means the same whichever lot is on the block
 * @property {(view: View, figures: Figures) => void} run
 */

/** @param {LotEntry} lot */
function checkUnsold(lot) {
  if (outcome(lot, lot) === "sold")
    throw new Error("The lot is sold. An admin can adjust or cancel that on its staff page");
}

/**
 * What each of the console's keys does.
 * @param {Commands} commands
 * @param {LotActions} actions
 * @param {Catalogue} catalogue
 * @param {() => LotState | undefined} next gives the lot to offer next
 * @param {import("../client/types.js").Sale} sale
 * @returns {Record<string, Control>} by key
 */
export function listControls(commands, actions, catalogue, next, sale) {
  /** @type {(label: string, source: string) => Control} */
  const bid = (label, source) => ({
    label,
    statuses: ["open"],
    takes: ["amount", "paddle"],
    run: (view, figures) =>
      commands.checkJump(view, figures.amount, () =>
        commands.bid(view, label, { action: "bid", source, ...figures }),
      ),
  });
  /** @type {(label: string, status: Status, action: string, done?: string) => Control} */
  const plain = (label, status, action, done = label) => ({
    label,
    statuses: [status],
    run: (view, figures) => commands.send(view, done, { action, ...figures }),
  });
  /** @type {(open: (lot: Known, turn: Turn, figures: Figures) => void) => Control["run"]} */
  const correction = (open) => (view, figures) => {
    const { lot, turn } = commands.correction(view);
    open(lot, turn, figures);
  };
  /** A list of bids must have the clerk's own last one. @type {typeof correction} */
  const correctionOfBid = (open) => (view, figures) => {
    if (!commands.turns.isIdle) throw new Error(UNANSWERED);
    correction(open)(view, figures);
  };
  return {
    B: bid("Floor bid", "floor"),
    T: bid("Telephone bid", "telephone"),
    O: {
      label: "Room takes it",
      statuses: ["open"],
      takes: ["paddle"],
      run: (view, { paddle }) =>
        commands.send(view, "Room takes it", { action: "bid", override: true, paddle }),
    },
    Z: {
      label: "Undo",
      statuses: ["open", "hammered", "passed", "withdrawn"],
      run: correctionOfBid((lot, turn) => {
        checkUnsold(lot);
        if (isClosed(lot.status)) actions.offerAgain(lot, turn);
        else actions.strike(lot, turn);
      }),
    },
    X: {
      label: "Correct paddle",
      statuses: ["open", "hammered"],
      takes: ["paddle"],
      run: correctionOfBid((lot, turn, { paddle }) => actions.correctPaddle(lot, turn, paddle)),
    },
    A: {
      label: "Set ask",
      statuses: ["open"],
      takes: ["amount"],
      run(view, { amount }) {
        if (amount === undefined) throw new Error("Type the amount first");
        commands.checkJump(view, amount, () =>
          commands.send(view, "Ask", { action: "ask", amount }),
        );
      },
    },
    I: {
      label: "Set step",
      statuses: ["open"],
      takes: ["amount"],
      takesZero: true,
      run(view, { amount }) {
        if (amount === undefined) throw new Error("Type the step first, or 0 for the usual steps");
        commands.checkJump(view, amount, () =>
          commands.send(view, amount ? "Step" : "Usual steps", { action: "step", amount }),
        );
      },
    },
    F: plain("Fair warning", "open", "fair_warning"),
    H: { ...plain("Hammer", "open", "hammer"), takes: ["paddle"] },
    P: { label: "Pass", statuses: ["open"], run: (view) => commands.askToPass(view) },
    R: plain("Reopen", "hammered", "reopen", "Reopened"),
    C: plain("Confirm sale", "hammered", "confirm", "Sold"),
    N: {
      label: "Next lot",
      run(view) {
        const lot = next();
        if (lot) commands.open(view, lot);
        else commands.finish(view);
      },
    },
    G: {
      label: "Go to lot",
      run: (view) => commands.chooseLot(view, (typed) => catalogue.spell(typed)),
    },
    K: plain("Put back", "open", "put_back"),
    L: {
      label: "Lower reserve",
      takesZero: true,
      statuses: ["open"],
      takes: ["amount"],
      run: correction((lot, turn, { amount }) => actions.lowerReserve(lot, turn, amount)),
    },
    M: {
      label: "Lower maximum",
      statuses: ["open"],
      takes: ["amount"],
      run: correction((lot, turn, { amount }) => {
        checkLeaderKnown(lot);
        actions.lowerMaximum(lot, turn, amount);
      }),
    },
    V: {
      label: "Void, re-offer",
      statuses: ["open", "hammered"],
      takes: ["amount"],
      run: correction((lot, turn, { amount }) => {
        checkUnsold(lot);
        actions.reoffer(lot, turn, amount);
      }),
    },
    W: {
      label: "Withdraw",
      statuses: ["open", "hammered"],
      run: correction((lot, turn) => actions.withdraw(lot, turn)),
    },
    D: { label: "Message", isOfSale: true, run: () => commands.announce(sale) },
    S: { label: "Pause", isOfSale: true, run: () => commands.setPaused(true) },
    U: { label: "Resume", isOfSale: true, run: () => commands.setPaused(false) },
  };
}
