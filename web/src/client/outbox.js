import { newKey, path, Problem } from "./http.js";

/** @import { Http } from "./http.js" */
/** @import { Bid, KeyedBid, Receipt } from "./types.js" */

/**
 * Sends one bidder's bids. Each is saved with its key before it is sent, and sent again until it is
 * answered, so a reload or a lost reply neither loses nor repeats it. Failed bids are retried one
 * at a time, so that retries do not grow with the length of an outage.
 */
export class Outbox {
  /** @type {Map<string, KeyedBid>} */
  #sending = new Map();
  /** Resolves when every bid that has failed so far is answered. @type {Promise<unknown>} */
  #retried = Promise.resolve();
  #http;
  #storage;
  #prefix;

  /** @type {(receipt: Receipt) => void} */
  onreceipt = () => {};
  /** Only a 409 is final for the bid. @type {(bid: KeyedBid, problem: Problem) => void} */
  onproblem = () => {};

  /**
   * @param {Http} http
   * @param {Pick<Storage, "length" | "key" | "getItem" | "setItem" | "removeItem">} storage
   * @param {string[]} owner whatever tells this bidder in this sale from others on the device
   */
  constructor(http, storage, owner) {
    this.#http = http;
    this.#storage = storage;
    this.#prefix = `gavel.bid.${JSON.stringify(owner)}.`;
  }

  /** The bids that have no answer yet. */
  get pending() {
    return [...this.#sending.values()];
  }

  /** Sends whatever an earlier visit left unanswered. */
  resume() {
    const names = Array.from({ length: this.#storage.length }, (_, i) => this.#storage.key(i));
    const saved = names.flatMap((name) =>
      name?.startsWith(this.#prefix) ? [JSON.parse(this.#storage.getItem(name) ?? "")] : [],
    );
    return Promise.all(saved.map((bid) => this.#deliver(bid)));
  }

  /**
   * Throws, having sent nothing, if the bid cannot be saved.
   * @param {Bid} bid
   */
  place(bid) {
    const keyed = { ...bid, key: newKey() };
    // One item for each bid, so that two tabs never overwrite each other's.
    this.#storage.setItem(this.#prefix + keyed.key, JSON.stringify(keyed));
    return this.#deliver(keyed);
  }

  /** @param {KeyedBid} bid */
  async #deliver(bid) {
    const { sale, lot, key, amount, kind } = bid;
    this.#sending.set(key, bid);
    const target = path`/v1/sales/${sale}/lots/${lot}/bids`;
    /** @type {Promise<unknown> | undefined} */
    let turn;
    const beforeRetry = () => {
      if (!turn) [turn, this.#retried] = [this.#retried, answered];
      return turn;
    };
    /** @type {Promise<any>} */
    const answered = this.#http
      .write("POST", target, { amount, kind }, { key, attempts: Infinity, copies: 2, beforeRetry })
      .catch((/** @type {Problem} */ problem) => problem);
    const answer = await answered;
    this.#sending.delete(key);
    // After a 401 an earlier copy may have won; the bidder's next sign-in will find out.
    if (!(answer instanceof Problem && answer.status === 401)) {
      this.#storage.removeItem(this.#prefix + key);
    }
    if (answer instanceof Problem) this.onproblem(bid, answer);
    else this.onreceipt(answer);
  }
}
