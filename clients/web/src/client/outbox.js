import { COPIES, newKey, path, Problem } from "./http.js";

/** @import { Http, Retrying } from "./http.js" */
/** @import { Bid, KeyedBid, Receipt } from "./types.js" */

/** After this long, a bidder no longer expects a bid to be placed. */
const PATIENCE_MS = 60_000;

/**
 * @typedef {KeyedBid & {waited: number, abandoned: boolean}} Waiting
 * @typedef {{bid: KeyedBid, since: number, offer: AbortController}} Attempt
 */

/**
 * Runs a task once no other tab is sending this bid. A page served without TLS cannot tell.
 * @template T
 * @param {string} name
 * @param {() => T} task
 */
function holding(name, task) {
  const locks = globalThis.navigator?.locks;
  return locks ? locks.request(name, task) : task();
}

/**
 * Sends one bidder's bids. Each is saved with its key before it is sent, and sent again until it is
 * answered, so a reload or a lost reply neither hides nor repeats it. Failed bids are retried one
 * at a time, so that retries do not grow with the length of an outage. Once any bid has its answer
 * all the others go, since their lots stay open only briefly.
 *
 * A bid is offered only in the visit that made it, and for a minute. Then it is abandoned: it gets
 * its answer if an earlier copy arrived, and is otherwise refused for good.
 */
export class Outbox {
  /** @type {Map<string, Attempt>} */
  #sending = new Map();
  /** What earlier visits left, until it is resumed. @type {Attempt[]} */
  #left = [];
  /** The bids whose token was refused, until they are resumed. @type {Attempt[]} */
  #signedOut = [];
  #resumed = false;
  /** The key of the one failed bid that is being retried. @type {string | null} */
  #retrying = null;
  /** Lets each of the other failed bids go. @type {((go: unknown) => void)[]} */
  #heldBack = [];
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
    const names = Array.from({ length: storage.length }, (_, i) => storage.key(i) ?? "");
    for (const name of names)
      if (name.startsWith(this.#prefix)) holding(name, () => this.#inherit(name));
  }

  /**
   * The bids that have no answer yet.
   * @returns {Waiting[]}
   */
  get pending() {
    return [...this.#left, ...this.#sending.values()].map((attempt) => ({
      ...attempt.bid,
      waited: Date.now() - attempt.since,
      abandoned: this.#isAbandoned(attempt),
    }));
  }

  /** Finds out what became of the bids that earlier visits or tokens left unanswered. It places none. */
  resume() {
    this.#resumed = true;
    const unanswered = [...this.#left.splice(0), ...this.#signedOut.splice(0)];
    return Promise.all(unanswered.map((attempt) => this.#deliver(attempt)));
  }

  /**
   * Stops offering a bid, and cancels copies that the browser still holds. One that has left it
   * may still be placed.
   * @param {string} key
   */
  abandon(key) {
    this.#sending.get(key)?.offer.abort();
  }

  /**
   * Throws, having sent nothing, if the bid cannot be saved.
   * @param {Bid} bid
   */
  place(bid) {
    const keyed = { ...bid, key: newKey() };
    // One item for each bid, so that two tabs never overwrite each other's.
    this.#storage.setItem(this.#prefix + keyed.key, JSON.stringify(keyed));
    const delivered = this.#deliver({
      bid: keyed,
      since: Date.now(),
      offer: new AbortController(),
    });
    holding(this.#prefix + keyed.key, () => delivered);
    return delivered;
  }

  /**
   * Takes over an earlier visit's bid, and marks it in case that visit is a tab that is still open.
   * @param {string} name
   */
  #inherit(name) {
    const bid = JSON.parse(this.#storage.getItem(name) ?? "null");
    if (!bid) return;
    this.#storage.setItem(name, JSON.stringify({ ...bid, abandoned: true }));
    const offer = new AbortController();
    offer.abort();
    this.#left.push({ bid, since: 0, offer });
    if (this.#resumed) this.resume();
  }

  /**
   * Goes by the wall clock, which unlike the page's stopwatch runs while a device sleeps.
   * @param {Attempt} attempt
   */
  #isAbandoned(attempt) {
    const saved = JSON.parse(this.#storage.getItem(this.#prefix + attempt.bid.key) ?? "{}");
    const expired = Math.abs(Date.now() - attempt.since) >= PATIENCE_MS;
    if (expired || saved.abandoned) attempt.offer.abort();
    return attempt.offer.signal.aborted;
  }

  /** @param {Attempt} attempt */
  async #deliver(attempt) {
    const { bid } = attempt;
    const { sale, lot, key, amount, kind, total, edition } = bid;
    this.#sending.set(key, attempt);
    const body = () => ({ amount, kind, abandon: this.#isAbandoned(attempt) || undefined });
    const target = path`/v1/sales/${sale}/lots/${lot}/bids`;
    const named = Object.entries({ edition, max_total: total }).filter(([, value]) =>
      Number.isSafeInteger(value),
    );
    // An older gateway would not let these through its preflight as headers.
    const conditions = named.map(([name, value]) => `; ${name.replace("_", "-")}=${value}`);
    const more = { accept: `application/json${conditions.join("")}` };
    const beforeRetry = async () => {
      this.#retrying ??= key;
      if (this.#retrying !== key) await new Promise((go) => this.#heldBack.push(go));
    };
    /** @type {Retrying} */
    const retrying = {
      attempts: Infinity,
      copies: COPIES,
      beforeRetry,
      outdated: attempt.offer.signal,
      onStream: (stream, signal) =>
        stream.bid({ sale, lot, key, ...body(), ...Object.fromEntries(named) }, signal),
    };
    const answer = await this.#http
      .write("POST", target, body, { key, more, ...retrying })
      .catch((/** @type {Problem} */ problem) => problem);
    this.#retrying = null;
    this.#heldBack.splice(0).forEach((go) => go(null));
    this.#sending.delete(key);
    // After a 401 an earlier copy may have won; the bidder's next sign-in will find out.
    if (answer instanceof Problem && answer.status === 401) {
      attempt.offer.abort();
      this.#signedOut.push(attempt);
    } else this.#storage.removeItem(this.#prefix + key);
    if (answer instanceof Problem) this.onproblem(bid, answer);
    else this.onreceipt(answer);
  }
}
