/** @import { DroppedBid, LotState, MyBid, Notice, Receipt, Standing, Status, Word } from "./types.js" */

/** A version's high bits count the cluster's recoveries. */
const epochOf = (version = 0) => Math.floor(version / 2 ** 32);

/** @param {Status} status */
export function isClosed(status) {
  return !["upcoming", "open", "hammered"].includes(status);
}

/**
 * What a device knows of one sale. States, receipts and notices may arrive late, twice and in any
 * order; what the board shows only moves forward. Where the bidder stands is never worked out from
 * prices: a maximum may have been raised elsewhere, or cut.
 */
export class Board {
  /** @type {Map<string, LotState>} */
  #lots = new Map();
  /**
   * The server's latest word on whether this bidder leads.
   * @type {Map<string, Word & {adjustments: number}>}
   */
  #words = new Map();
  /** The bidder's latest bid on each lot. @type {Map<string, {version: number, amount?: number}>} */
  #mine = new Map();
  /** Lots that may have changed hands with no new version. @type {Set<string>} */
  #doubted = new Set();
  /** Lots that have been sold to this bidder, though their state may say "passed". @type {Set<string>} */
  #boughtAfter = new Set();
  #turn = 0;
  /** @type {Map<string, number | undefined>} */
  #cuts = new Map();
  /** The lot to which each one's bidding has moved. @type {Map<string, string>} */
  #successors = new Map();
  /** The lots that have offered the same goods share a set. @type {Map<string, Set<string>>} */
  #offerings = new Map();
  /** The lot as which each was offered again, with or without its bids. @type {Map<string, string>} */
  #reoffers = new Map();
  /** @type {Map<string, DroppedBid>} */
  #dropped = new Map();

  /** The bidder's maximum in each sealed book. @type {Map<string, number>} */
  #held = new Map();
  /** Lots on which their only bid has left a sealed book unplayed. @type {Set<string>} */
  #unplayed = new Set();
  /** Lots that a recovery has lost, and what each offered again. @type {Map<string, string | undefined>} */
  #gone = new Map();
  /** The sale's current lot. @type {string | null} */
  current = null;

  /** Called after anything has changed. */
  onchange = () => {};

  /** @param {string} lot */
  state(lot) {
    return this.#lots.get(lot);
  }

  /**
   * The offering at which a lot's bidding goes on, after any struck bids or lost re-offers.
   * @param {string} lot
   */
  latest(lot) {
    for (let left = this.#gone.size; left > 0; left--) lot = this.#gone.get(lot) ?? lot;
    for (let left = this.#successors.size; left > 0; left--) lot = this.#successors.get(lot) ?? lot;
    return lot;
  }

  /**
   * The newest lot that is known to offer this one's goods.
   * @param {string} lot
   */
  lastOffering(lot) {
    for (let left = this.#offerings.get(lot)?.size ?? 0; left > 0; left--)
      lot = this.#reoffers.get(lot) ?? lot;
    return lot;
  }

  /**
   * All the lots that are known to have offered this one's goods.
   * @param {string} lot
   */
  offerings(lot) {
    return [...(this.#offerings.get(lot) ?? [lot])];
  }

  /**
   * @param {string} earlier
   * @param {string} later
   */
  #noteReoffer(earlier, later) {
    if (this.#reoffers.has(earlier)) return;
    this.#reoffers.set(earlier, later);
    const all = new Set([...this.offerings(earlier), ...this.offerings(later)]);
    for (const lot of all) this.#offerings.set(lot, all);
  }

  /**
   * A recovery has lost the lot's re-offer.
   * @param {string} lot
   */
  #forgetReoffer(lot) {
    this.#successors.delete(lot);
    this.#dropped.delete(lot);
    const others = [...this.#reoffers].filter(([earlier]) => earlier !== lot);
    this.#reoffers.clear();
    this.#offerings.clear();
    for (const [earlier, later] of others) this.#noteReoffer(earlier, later);
  }

  /**
   * Forgets a lot that a recovery has lost. The next list tells what became of a bid on it.
   * @param {string} lot
   */
  forget(lot) {
    this.#gone.set(lot, this.#lots.get(lot)?.reoffer_of);
    for (const facts of [this.#lots, this.#words, this.#boughtAfter]) facts.delete(lot);
    for (const [earlier, later] of [...this.#reoffers])
      if (lot === earlier || lot === later) this.#forgetReoffer(earlier);
    this.onchange();
  }

  /**
   * The number by which people know a lot.
   * @param {string} lot
   */
  number(lot) {
    return this.#lots.get(lot)?.number ?? lot;
  }

  /**
   * This bidder's last bid on a lot that its re-offer did not carry over.
   * @param {string} lot
   */
  dropped(lot) {
    return this.#dropped.get(lot);
  }

  /**
   * This bidder's maximum in the lot's sealed book until the lot opens, or their either/or bid that waits.
   * @param {string} lot
   */
  held(lot) {
    const state = this.#lots.get(lot);
    const waits = state?.status === "open" && state.ends_at && !this.#words.get(lot)?.leads;
    return waits || state?.status === "upcoming" ? this.#held.get(lot) : undefined;
  }

  /** The lots on which this bidder has a saved bid. */
  get bidOn() {
    return [...this.#mine.keys()];
  }

  /** Those of them that have sold. */
  get sold() {
    return this.bidOn.filter((lot) => this.#isSold(lot));
  }

  /** @param {string} lot */
  #isSold(lot) {
    return this.#lots.get(lot)?.status === "sold" || this.#boughtAfter.has(lot);
  }

  /**
   * The amount of this bidder's standing bid, if it is known.
   * @param {string} lot
   */
  highest(lot) {
    return this.#mine.get(lot)?.amount;
  }

  /**
   * What is left of this bidder's maximum, if they may no longer bid all of it.
   * @param {string} lot
   */
  cutTo(lot) {
    const cut = this.#cuts.get(lot);
    // A maximum that leads at more than that was allowed again.
    const isPassed = this.#words.get(lot)?.leads && (cut ?? 0) < (this.#lots.get(lot)?.price ?? 0);
    return isPassed ? undefined : cut;
  }

  /**
   * Null without a bid, and "unknown" if the server has not said of the state that is shown.
   * @param {string} lot
   * @returns {Standing | "unknown" | null}
   */
  standing(lot) {
    const word = this.#words.get(lot);
    const state = this.#lots.get(lot);
    if (!this.#mine.has(lot) || !word || !state) return null;
    if (state.bids_carried) return this.dropped(lot) ? "dropped" : "carried";
    if (this.held(lot)) return "held";
    if (this.#unplayed.has(lot) && !word.leads && !isClosed(state.status)) return "dropped";
    // The opening may have dropped a sealed bid, which only the bidder's list tells.
    if (this.#held.has(lot) && !word.leads) return "unknown";
    if (word.version < state.version || this.#doubted.has(lot)) return "unknown";
    if (!isClosed(state.status)) return word.leads ? "leading" : (word.reason ?? "outbid");
    return word.leads && this.#isSold(lot) ? "won" : "lost";
  }

  /**
   * Notes that these lots may have been adjusted, until the bidder's list is taken again.
   * @param {string[] | null} lots null for any
   */
  doubt(lots) {
    for (const lot of this.sold) if (!lots || lots.includes(lot)) this.#doubted.add(lot);
    this.onchange();
  }

  /** @param {LotState} state */
  takeState(state) {
    if (state.turn && state.turn >= this.#turn) {
      this.#turn = state.turn;
      this.current = state.lot;
    }
    const { lot, reoffered_as, reoffer_of } = state;
    const known = this.#lots.get(lot);
    const isNewer = state.version > (known?.version ?? 0);
    if (isNewer && known?.reoffered_as && known.reoffered_as !== reoffered_as)
      this.#forgetReoffer(lot);
    if (reoffered_as) this.#noteReoffer(lot, reoffered_as);
    if (reoffer_of) this.#noteReoffer(reoffer_of, lot);
    if (reoffered_as && state.bids_carried) this.#successors.set(lot, reoffered_as);
    else if (reoffered_as) this.#successors.delete(lot);
    // Until the earlier lot says, one that was open and has passed its number on seems carried.
    if (reoffer_of && state.number && !isClosed(this.#lots.get(reoffer_of)?.status ?? "open"))
      this.#successors.set(reoffer_of, lot);
    if (isNewer) this.#lots.set(lot, state);
    this.#gone.delete(lot);
    this.onchange();
  }

  /**
   * Whether a bid that is already known may be later than this one, which only the ledger can say.
   * A leader's new maximum can leave the lot's version as it was.
   * @param {Receipt} receipt
   */
  mayBeOvertaken({ lot, version }) {
    return version <= (this.#mine.get(lot)?.version ?? 0);
  }

  /**
   * A receipt is history: it never sets the lot's state.
   * @param {Receipt} receipt
   */
  takeReceipt({ lot, standing, version, amount }) {
    this.#takeHeld(lot, standing === "held" ? amount : undefined, false);
    this.#cuts.delete(lot);
    this.#takeAmount(lot, version, amount);
    this.takeWord({ lot, version, leads: standing === "leading" });
  }

  /** @param {Notice} notice */
  takeNotice(notice) {
    const { type, lot, version, reason } = notice;
    if (type === "bid_dropped") {
      this.#dropped.set(lot, /** @type {DroppedBid} */ (notice));
      return this.onchange();
    }
    this.takeWord({ lot, version, leads: type !== "outbid", reason });
  }

  /**
   * Takes the server's word on whether the bidder leads at a version.
   * @param {Word} word
   */
  takeWord({ lot, version, leads, adjustments = 0, reason }) {
    const known = this.#words.get(lot);
    if (!known || (version - known.version || adjustments - known.adjustments) > 0) {
      this.#words.set(lot, { lot, version, leads, adjustments });
      if (leads && adjustments) this.#boughtAfter.add(lot);
      if (leads && !this.#mine.has(lot)) this.#mine.set(lot, { version: 0 });
    }
    const word = this.#words.get(lot);
    // The bidder's list gives no reason, and may have told of this version first.
    if (reason && word?.version === version) word.reason = reason;
    this.onchange();
  }

  /** @param {MyBid} bid */
  takeMyBid({ standing, amount, lot: state, cut_to, dropped, held }) {
    const { lot, version } = state;
    const leads = standing === "leading" || standing === "won";
    // The list counts no adjustments, but has every one that was made before it was read.
    const known = this.#words.get(lot);
    if (known?.version === version) known.leads = leads;
    if (standing === "won") this.#boughtAfter.add(lot);
    this.#cuts.set(lot, cut_to);
    this.#takeHeld(lot, held, standing === "dropped");
    if (dropped) this.#dropped.set(lot, dropped);
    this.#takeAmount(lot, version, amount);
    this.takeWord({ lot, version, leads });
    this.takeState(state);
  }

  /**
   * Takes the whole list. A lot that has left it was given to the bidder by mistake, or a recovery
   * has lost their bid. Returns the lots of those lost bids.
   * @param {MyBid[]} bids
   * @param {string[]} sold the lots that were known to be sold when the list was asked for
   */
  takeMyBids(bids, sold = this.sold) {
    for (const word of sold.flatMap((lot) => this.#words.get(lot) ?? [])) {
      Object.assign(word, { leads: false, version: this.#lots.get(word.lot)?.version });
    }
    this.#doubted.clear();
    for (const bid of bids) this.takeMyBid(bid);
    const listed = new Set(bids.flatMap(({ lot }) => this.offerings(lot.lot)));
    const lost = this.bidOn.filter((lot) => !listed.has(lot) && this.#predatesRecovery(lot));
    const news = lost.filter((lot) => !this.#standsOnEarlier(lot, listed));
    for (const facts of [this.#mine, this.#held, this.#cuts, this.#unplayed, this.#dropped])
      for (const lot of lost) facts.delete(lot);
    this.onchange();
    return news;
  }

  /**
   * Whether a bid on a lost re-offer was only carried there, from a lot that still has it.
   * @param {string} lot
   * @param {Set<string>} listed
   */
  #standsOnEarlier(lot, listed) {
    const earlier = this.latest(lot);
    return listed.has(earlier) && this.highest(earlier) === this.highest(lot);
  }

  /**
   * Whether the bidder's bid was last heard of before a recovery that changed the lot or lost it.
   * @param {string} lot
   */
  #predatesRecovery(lot) {
    const { version, amount } = this.#mine.get(lot) ?? {};
    if (this.#gone.has(lot)) return true;
    return Boolean(amount) && epochOf(version) < epochOf(this.#lots.get(lot)?.version);
  }

  /**
   * @param {string} lot
   * @param {number} version
   * @param {number} amount
   */
  #takeAmount(lot, version, amount) {
    if (version >= (this.#mine.get(lot)?.version ?? 0)) this.#mine.set(lot, { version, amount });
  }

  /**
   * @param {string} lot
   * @param {number | undefined} amount
   * @param {boolean} unplayed
   */
  #takeHeld(lot, amount, unplayed) {
    if (amount) this.#held.set(lot, amount);
    else this.#held.delete(lot);
    if (unplayed) this.#unplayed.add(lot);
    else this.#unplayed.delete(lot);
  }
}
