import { explain } from "../common/dom.js";
import { headline, instant, outcome, whole } from "../common/words.js";
import { Standings } from "./standings.js";
import { Toasts } from "./toasts.js";

/** @import { Problem } from "../client/http.js" */
/** @import { Bid, DroppedBid, KeyedBid, LotState, MyBid, Receipt } from "../client/types.js" */
/** @import { Room } from "./main.js" */
/** @import { Memory } from "./memory.js" */

/** Why a bid was not carried over to a lot's new offering. @type {Record<string, string>} */
const DROPPED = {
  struck: "The auction house has struck it out.",
  retracted: "You cancelled it.",
  cancelled: "Its sale to you was cancelled, and the lot is offered again.",
  wrong_paddle: "It was another bidder's, and had been entered as yours.",
  not_approved: "The lot was offered again, and you are not approved to bid.",
  over_limit: "The lot was offered again, and it would take you over your spending limit.",
  own_lot: "The lot was offered again, and a seller may not bid on it.",
  too_low: "The lot was offered again at a higher opening price.",
  already_leading: "You already lead with a higher one.",
  either_or: "You asked for either this lot or another, and you have the other.",
};

/** Why a sealed or waiting bid was not played. @type {Record<string, string>} */
const UNPLAYED = {
  too_low: "When its turn came, it was under the ask.",
  not_approved: "When its turn came, you were not approved to bid.",
  over_limit: "When its turn came, it would have taken you over your spending limit.",
  own_lot: "A seller may not bid on their own lot.",
};

/** Why a maximum was cut. @type {Record<string, string>} */
const CUT = {
  not_approved: "you are no longer approved to bid",
  over_limit: "it would take you over your spending limit",
  own_lot: "a seller may not bid on their own lot",
  either_or: "you have bought another of your either/or lots",
};

/** Puts what happens to the bidder's bids into words. What they have not read outlasts the visit. */
export class News {
  /** The last answer to a bid on each lot. @type {Map<string, {text: string, tone: string}>} */
  answers = new Map();

  /** The changes by staff that have been announced, by kind and lot. */
  #announced;
  #standings;
  #memory;
  #room;

  /**
   * @param {Room} room
   * @param {Memory} memory
   */
  constructor(room, memory) {
    this.#room = room;
    this.#memory = memory;
    this.toasts = new Toasts(room.stream.board, (topic, lot) =>
      topic === "standing" ? this.#standings.markRead(lot) : memory.forget(topic, lot),
    );
    this.#standings = new Standings(room.stream.board, memory);
    this.#announced = memory.recall("change");
    for (const [lot, text] of memory.recall("answer")) this.answer(lot, text, "bad");
    if (memory.recall("terms").size) this.chargesChanged();
  }

  /** @param {Pick<Bid, "kind" | "amount"> & {lot?: string}} bid */
  label({ kind, amount, lot = "" }) {
    const { money, stream } = this.#room;
    return `${kind === "max" ? "maximum" : "bid"} of ${money.each(amount, stream.board.state(lot))}`;
  }

  /**
   * Says only that the bid was saved: where the bidder stands now is for the board to say.
   * @param {Receipt} receipt
   */
  saved(receipt) {
    const { lot } = receipt;
    this.answer(lot, `Your ${this.label(receipt)} is saved. Receipt ${receipt.receipt}.`, "plain");
  }

  /**
   * Tells of each price that staff have changed, and each standing maximum that they have lowered or cut.
   * @param {MyBid[]} bids
   */
  listed(bids) {
    const { money, stream } = this.#room;
    for (const bid of bids) this.#tellPrice(bid);
    for (const { lot: state, amount, lowered_from, cut_to, cut_code = "", standing } of bids) {
      const lot = stream.board.latest(state.lot);
      if (standing === "won" || stream.board.highest(lot) !== amount) continue;
      const each = (/** @type {number} */ figure) => money.each(figure, state);
      if (lowered_from) {
        const figures = `from ${each(lowered_from)} to ${each(amount)}`;
        this.#announce("lowered", lot, `The auction house has lowered your maximum ${figures}.`);
      }
      if (cut_to && cut_to === stream.board.cutTo(lot)) {
        const figures = `of ${each(amount)} was cut to ${each(cut_to)}`;
        this.#announce("cut", lot, `Your maximum ${figures}, because ${CUT[cut_code]}.`);
      }
    }
  }

  /**
   * Tells of a lot that the bidder has won at a price which staff have since changed.
   * @param {MyBid} bid
   */
  #tellPrice({ lot: state, adjusted_hammer: price }) {
    const { money, stream } = this.#room;
    const { lot, status } = state;
    if (!price || status !== "sold" || stream.board.standing(lot) !== "won") return;
    const wasTold = this.#announced.has(`price ${stream.board.number(lot)}`);
    if (wasTold || price !== whole(state.price ?? 0, state))
      this.#announce(
        "price",
        lot,
        `The auction house has changed its price to ${money.short(price)}.`,
      );
  }

  /**
   * Says it once on this device. The server keeps the fact, so any other device says it too.
   * @param {string} kind
   * @param {string} lot
   * @param {string} text
   */
  #announce(kind, lot, text) {
    const name = `${kind} ${this.#room.stream.board.number(lot)}`;
    if (this.#announced.get(name) === text) return;
    this.#announced.set(name, text);
    this.#memory.keep("change", name, text);
    this.answer(lot, text, "bad");
  }

  /**
   * @param {KeyedBid} bid
   * @param {Problem} problem
   */
  refused(bid, problem) {
    const final = problem.code === "abandoned" ? "was not placed" : "was refused";
    const outcome = problem.status === 409 ? final : "could not be confirmed";
    this.answer(bid.lot, `Your ${this.label(bid)} ${outcome}. ${this.#why(problem)}`, "bad");
  }

  /** @param {string} lot */
  lost(lot) {
    const words =
      "The auction house's records have been restored, and your bid was lost. Bid again if you still want to.";
    const { board } = this.#room.stream;
    this.toasts.withdraw("standing", lot);
    if (this.answers.get(lot)?.tone === "plain") this.answers.delete(lot);
    this.answer(board.state(lot) ? lot : board.latest(lot), words, "bad");
  }

  chargesChanged() {
    const words = "The buyer's premium or tax has changed. No bid already made will cost more.";
    this.toasts.add("terms", "", () => words, "pending");
    this.#memory.keep("terms", "", "changed");
  }

  /**
   * @param {string} lot
   * @param {unknown} error
   */
  notWatched(lot, error) {
    this.toasts.add(
      "watch",
      "",
      () => `Your watch of lot ${lot} was not changed. ${explain(error)}`,
      "bad",
    );
  }

  /** @param {unknown} error */
  detailsUnsaved(error) {
    const words = `You have registered, but your details may not have been saved. ${explain(error)} To check them, press Details.`;
    this.toasts.add("details", "", () => words, "bad");
  }

  signInExpired() {
    const words = "Your sign-in has expired, so you will not be told if you are outbid.";
    this.toasts.add("sign-in", "", () => words, "bad");
  }

  /** Announces wins and losses since the last call, and returns whether a lead has ended. */
  watchStandings() {
    const { board } = this.#room.stream;
    const changes = this.#standings.changes();
    for (const { lot, standing, isNews } of changes) {
      const earlier = board.state(board.state(lot)?.reoffer_of ?? "");
      const isSecondOffer =
        standing === "outbid" && earlier?.bids_carried && earlier.status !== "void";
      const cause =
        standing === "leading" || isSecondOffer ? "It is offered again, with your bid. " : "";
      const words = () => cause + this.standing(/** @type {LotState} */ (board.state(lot)));
      if (standing === "dropped" && this.answers.get(lot)?.tone === "plain") {
        this.answers.delete(lot);
        this.toasts.withdraw("answer", lot);
      }
      if (isNews) this.toasts.add("standing", lot, words, standing);
      else if (standing === "leading" || standing === "carried")
        this.toasts.withdraw("standing", lot);
    }
    return changes.some(({ endsLead }) => endsLead);
  }

  /**
   * Where the bidder stands on a lot, in a sentence.
   * @param {LotState} state
   */
  standing(state) {
    const { lot, price, reserve_met } = state;
    const { stream, money, catalogue } = this.#room;
    const highest = stream.board.highest(lot) ?? 0;
    const cut = stream.board.cutTo(lot);
    let spare = highest > (price ?? 0) ? `, with a maximum of ${money.each(highest, state)}` : "";
    const limited = `limited your maximum to ${money.each(cut ?? 0, state)}`;
    if (cut) spare = `, but the auction house has ${limited}`;
    /** @type {Record<string, string>} */
    const unsold = {
      passed: reserve_met
        ? "This lot was passed."
        : "This lot was passed: its reserve was not met.",
      withdrawn: "This lot was withdrawn.",
      cancelled: "The sale of this lot was cancelled, and nothing is owed for it.",
      void: "Bidding on this lot was cancelled.",
    };
    switch (stream.board.standing(lot)) {
      case "leading":
        return `You are leading${spare}.`;
      case "outbid":
        if (cut) return `You have been outbid. The auction house had ${limited}.`;
        return highest === price
          ? "You have been outbid. Another bid of the same amount came first."
          : "You have been outbid.";
      case "held":
        return `Your maximum of ${money.each(stream.board.held(lot) ?? 0, state)} ${state.ends_at ? "waits while you lead another of your either/or lots" : "is sealed until the lot opens"}.`;
      case "reopened":
        return "The auctioneer has reopened this lot, and you are not leading.";
      case "won":
        return `You won this lot for ${headline(state, money, catalogue.entry(lot)).figure}.`;
      case "lost": {
        const fate =
          unsold[outcome(state, catalogue.entry(lot))] ?? "This lot went to another bidder.";
        return state.reoffered_as ? `${fate} It is offered again, with no bid of yours.` : fate;
      }
      case "dropped": {
        const bid = /** @type {DroppedBid} */ (stream.board.dropped(lot));
        const why = (!state.bids_carried && UNPLAYED[bid.code]) || DROPPED[bid.code];
        return `Your ${this.label(bid)} no longer stands. ${why}`;
      }
      case "unknown":
        return "Checking where you stand…";
      default:
        return "";
    }
  }

  /** @param {Problem} problem */
  #why(problem) {
    const { money, sale } = this.#room;
    const { ask, at, ends_at, rung_below, rung_above } = problem.body;
    switch (problem.code) {
      case "abandoned":
        return "It did not get through. Bid again if you still want to.";
      case "charges_changed":
        return "The buyer's premium or tax rose before it arrived. Check the new total, and bid again.";
      case "lot_changed":
        return "The lot's entry changed before it arrived. Check the lot, and bid again.";
      case "too_low":
        return `The least that could be bid was ${money.short(ask)}.`;
      case "off_increment": {
        const rungs = [rung_below, rung_above].filter(Boolean).map((rung) => money.short(rung));
        return `Bids go in set steps: try ${rungs.join(" or ")}.`;
      }
      case "closed":
        if (this.#room.stream.board.state(problem.body.lot)?.bids_carried)
          return "The auction house had just corrected the bidding. Check the price, and bid again.";
        return ends_at && at >= ends_at
          ? `It arrived at ${instant(at, sale.time_zone)}, and bidding ended at ${instant(ends_at, sale.time_zone)}.`
          : "The lot had closed.";
      case "conditions_not_accepted":
        return "The conditions of sale must be accepted first.";
      case "not_open_yet":
        return "Bidding has not opened yet.";
      case "already_held":
        return "You have already left that much. To leave less, cancel your maximum first.";
      case "already_leading":
        return "You already lead. You can raise your maximum.";
      case "over_limit":
        return "It would take you over your spending limit.";
      default:
        return explain(problem);
    }
  }

  /**
   * Replaces the lot's last answer, unless that is a failure which may not have been read.
   * @param {string} lot
   * @param {string} text
   * @param {string} tone
   */
  answer(lot, text, tone) {
    const last = this.answers.get(lot);
    if (last?.tone === "bad" && this.toasts.has("answer", lot)) {
      [text, tone] = [last.text.includes(text) ? last.text : `${last.text} ${text}`, "bad"];
    }
    this.answers.set(lot, { text, tone });
    this.toasts.add("answer", lot, () => text, tone);
    if (tone === "bad") this.#memory.keep("answer", lot, text);
    else this.#memory.forget("answer", lot);
    this.#room.stream.board.onchange();
  }
}
