/** @import { LotState, MyBid, Notice, Receipt, Standing, Status } from "./types.js" */

/** @param {Status} status */
export function isClosed(status) {
  return !["upcoming", "open", "hammered"].includes(status);
}

/**
 * What a device knows of one sale. States, receipts and notices may arrive late, twice and in any
 * order; what the board shows only moves forward.
 */
export class Board {
  /** @type {Map<string, LotState>} */
  #lots = new Map();
  /** @type {Map<string, {leading: boolean, version: number, amount: number}>} */
  #mine = new Map();
  /** Who bought a closed lot can change with no new version. @type {Map<string, Standing>} */
  #outcomes = new Map();
  #turn = 0;
  /** @type {Map<string, number | undefined>} */
  #cuts = new Map();

  /** The sale's current lot. @type {string | null} */
  current = null;

  /** Called after anything has changed. */
  onchange = () => {};

  /** @param {string} lot */
  state(lot) {
    return this.#lots.get(lot);
  }

  /** The lots on which this bidder has a saved bid. */
  get bidOn() {
    return [...this.#mine.keys()];
  }

  /**
   * The most that this bidder is known to have bid.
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
    // A maximum that has gone further since was allowed again.
    return cut !== undefined && cut >= (this.#lots.get(lot)?.price ?? 0) ? cut : undefined;
  }

  /**
   * @param {string} lot
   * @returns {Standing | null}
   */
  standing(lot) {
    const mine = this.#mine.get(lot);
    const state = this.#lots.get(lot);
    if (!mine || !state) return null;
    // A leader is overtaken exactly when the price passes their bid, so no notice is needed to know.
    const overtaken = state.version > mine.version && (state.price ?? 0) > mine.amount;
    const leading = mine.leading && !overtaken;
    if (!isClosed(state.status)) return leading ? "leading" : "outbid";
    return this.#outcomes.get(lot) ?? (leading && state.status === "sold" ? "won" : "lost");
  }

  /** @param {LotState} state */
  takeState(state) {
    if (state.turn && state.turn > this.#turn) {
      this.#turn = state.turn;
      this.current = state.lot;
    }
    if (state.version > (this.#lots.get(state.lot)?.version ?? 0)) this.#lots.set(state.lot, state);
    this.onchange();
  }

  /**
   * A receipt is history: it never sets the lot's state.
   * @param {Receipt} receipt
   */
  takeReceipt({ lot, standing, version, amount }) {
    this.#cuts.delete(lot);
    this.#stand(lot, standing === "leading", version, amount);
  }

  /** @param {Notice} notice */
  takeNotice({ type, lot, version, price }) {
    this.#stand(lot, type !== "outbid", version, type === "outbid" ? 0 : price);
  }

  /** @param {MyBid} bid */
  takeMyBid({ standing, amount, lot, cut_to }) {
    this.#cuts.set(lot.lot, cut_to);
    if (isClosed(lot.status)) this.#outcomes.set(lot.lot, standing);
    this.takeState(lot);
    this.#stand(lot.lot, standing === "leading" || standing === "won", lot.version, amount);
  }

  /**
   * Takes the whole list. A lot that has left it was given to the bidder by mistake.
   * @param {MyBid[]} bids
   */
  takeMyBids(bids) {
    for (const lot of this.#outcomes.keys()) this.#outcomes.set(lot, "lost");
    for (const bid of bids) this.takeMyBid(bid);
  }

  /**
   * @param {string} lot
   * @param {boolean} leading
   * @param {number} version
   * @param {number} amount
   */
  #stand(lot, leading, version, amount) {
    const known = this.#mine.get(lot);
    const latest = known && known.version > version ? known : { leading, version };
    this.#mine.set(lot, { ...latest, amount: Math.max(amount, known?.amount ?? 0) });
    this.onchange();
  }
}
