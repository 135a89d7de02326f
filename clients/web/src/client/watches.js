import { isClosed } from "./board.js";
import { patience } from "./scout.js";

/** @import { Board } from "./board.js" */

/** Stands for the sale's current lot in a list of lots to watch. */
export const CURRENT = "";

/** A lot whose watch has had no answer for this long is stale. */
const ANSWER_MS = 2000;
/** A gateway that is out of touch says so. One that says nothing is given so long, as it is busy. */
const BUSY_MS = 8000;
/** A lot or a sale that is not there is asked for again after this long. */
const ABSENT_MS = 2000;
/** How many lots a full gateway still lets a stream watch, beside its sale's editions. */
const ASSURED = 15;
/** One name that no lot can have would spoil the whole message. */
const ID = /^(?!\.\.?$)[^\p{Cc}\p{Cs}]{0,128}$/u;
/** What one message has room for beside a token, counting 12 for a lot's version and punctuation. */
const MOST_CHARS = 10_000;

/**
 * As many of these lots as fit in a message, and the rest.
 * @param {Iterable<string>} lots
 */
function split(lots) {
  const all = [...lots];
  let chars = 0;
  const fitting = all.filter((lot) => (chars += encodeURIComponent(lot).length + 12) <= MOST_CHARS);
  return [fitting, all.slice(fitting.length)];
}

/** What a stream wants of its sale, and which of that the gateway has yet to give. */
export class Watches {
  /** Whether the sale's editions are wanted. */
  editions = false;
  /**
   * Set while the server is out of touch with the sale, so that any lot may be out of date. It names
   * one of them, and says whether to `look` for it elsewhere.
   * @type {{lot: string, look: boolean} | null}
   */
  outage = null;

  /** @type {Set<string>} */
  #watched = new Set();
  /** For a hidden tab, the lots of which it wants only notices. @type {string[] | null} */
  #followed = null;
  /** The lots that the gateway is watching, as far as is known. @type {Set<string>} */
  #started = new Set();
  /** Lots not heard of since their owner, or the connection, was lost. @type {Set<string>} */
  #stale = new Set();
  /** When each unanswered watch was sent. @type {Map<string, number>} */
  #asked = new Map();
  /** The version that each of those named. @type {Map<string, number>} */
  #named = new Map();
  /** Lots for which the gateway had no room. @type {Set<string>} */
  #refused = new Set();
  #editionsRefused = false;
  #refusals = 0;
  #askAgainAt = Infinity;
  #board;
  #send;

  /**
   * @param {Board} board
   * @param {(type: string, fields: object) => void} send sends a message about the sale
   */
  constructor(board, send) {
    this.#board = board;
    this.#send = send;
  }

  get any() {
    return this.#watched.size > 0;
  }

  get stale() {
    return this.#stale.size > 0 || this.#editionsRefused || this.outage !== null;
  }

  /** Whether the gateway has said that it has lost touch with a lot. */
  get outOfTouch() {
    if (this.outage) return true;
    return [...this.#stale].some((lot) => this.#started.has(lot) && !this.#asked.has(lot));
  }

  /** A stale lot that another gateway may have. */
  get lost() {
    if (this.outage) return this.outage.lot;
    const overdue = performance.now() - BUSY_MS;
    return [...this.#stale].find(
      (lot) => this.#started.has(lot) && (this.#asked.get(lot) ?? overdue) <= overdue,
    );
  }

  /** @param {(lot: string) => boolean} test */
  someStale(test) {
    return [...(this.outage ? this.#watched : this.#stale)].some(test);
  }

  /** @param {string} lot */
  has(lot) {
    return this.#watched.has(lot);
  }

  /**
   * As `want`, for a hidden tab. Only a join can follow, so lots that do not fit in one are watched.
   * @param {string[]} lots
   */
  follow(lots) {
    const [followed, rest] = split(lots.filter((lot) => lot !== CURRENT && ID.test(lot)));
    return this.want(rest, followed);
  }

  /**
   * Returns whether that is a change, which is then to be declared. Giving up a closed lot is none:
   * its watch costs nothing until the next `join`, and all its watchers would send one at once.
   * @param {Iterable<string>} lots
   * @param {string[] | null} followed
   */
  want(lots = this.#watched, followed = this.#followed) {
    const [before, followedBefore] = [this.#watched, JSON.stringify(this.#followed)];
    this.#watched = new Set([...lots].filter((lot) => ID.test(lot)));
    this.#followed = followed;
    // Editions are never said to be stale, so only a lot can show that the sale is out of reach.
    if (!this.any && this.editions && !followed) this.#watched.add(CURRENT);
    const dropped = [...before].filter((lot) => !this.has(lot));
    for (const lot of dropped) this.#settle(lot);
    if (dropped.includes(CURRENT) && !followed) this.#board.current = null;
    const isSame =
      before.size - dropped.length === this.#watched.size &&
      dropped.every((lot) => isClosed(this.#board.state(lot)?.status ?? "open"));
    return !isSame || followedBefore !== JSON.stringify(followed);
  }

  /** Tells the gateway all that is wanted. It starts what is new, and what it refused before. */
  declare(more = {}) {
    const [lots, rest] = this.#followed ? [[], [...this.#watched]] : split(this.#watched);
    /** @param {string} lot */
    const versionOf = (lot) => this.#board.state(lot)?.version ?? 0;
    // A join ends the watches that it has no room to name, so each of those is started again.
    for (const lot of [...lots.filter((lot) => !this.#started.has(lot)), ...rest]) {
      this.#asked.set(lot, performance.now());
      // An answer to an earlier watch of the lot may be on its way, and confirms no more than that.
      if (!this.#named.has(lot)) this.#named.set(lot, versionOf(lot));
    }
    this.#started = new Set(this.#watched);
    this.#editionsRefused = false;
    const wanted = this.#followed
      ? { follow: this.#followed }
      : { lots, versions: lots.map(versionOf), editions: this.editions };
    this.#send("join", { ...wanted, ...more });
    for (const lot of rest) this.#send("watch", lot === CURRENT ? {} : { lot });
  }

  /** The gateway is watching nothing, and every lot is stale until it has been asked afresh. */
  reset() {
    for (const lots of [this.#started, this.#asked, this.#named, this.#refused]) lots.clear();
    this.#stale = new Set(this.#watched);
    this.outage = null;
    this.#askAgainAt = Infinity;
  }

  /**
   * Notes an answer. Returns whether the lot was stale, and the version that its watch named.
   * @param {string} lot
   */
  answered(lot) {
    const was = { stale: this.#stale.has(lot), version: this.#named.get(lot) ?? 0 };
    this.#named.delete(lot);
    this.#settle(lot);
    return was;
  }

  /** @param {string} lot */
  takeStale(lot) {
    this.#asked.delete(lot);
    if (this.has(lot)) this.#stale.add(lot);
  }

  /**
   * An error names no lot for the current one and for the editions alike.
   * @param {string} lot
   * @param {number} status
   */
  takeError(lot, status) {
    this.answered(lot);
    this.#started.delete(lot);
    const soon = performance.now() + (status === 404 ? ABSENT_MS : patience(this.#refusals - 1));
    if (status !== 404) {
      this.#refusals += this.#askAgainAt === Infinity ? 1 : 0;
      this.#editionsRefused ||= lot === CURRENT && this.editions;
      if (this.has(lot)) for (const lots of [this.#refused, this.#stale]) lots.add(lot);
    } else if (this.has(lot) && this.#board.state(lot)) {
      // The board shows a lot that the ledger no longer has.
      this.#stale.add(lot);
    }
    if (this.#askAgainAt === Infinity) this.#askAgainAt = soon;
  }

  /** Called often. Asks again for what was refused, and returns whether a lot has become stale. */
  chase() {
    const now = performance.now();
    if (now >= this.#askAgainAt) this.#askAgain();
    const before = this.#stale.size;
    for (const [lot, at] of this.#asked) if (now - at >= ANSWER_MS) this.#stale.add(lot);
    return this.#stale.size > before;
  }

  /** The lots that matter least give way, if those that matter most have no room. */
  #askAgain() {
    this.#askAgainAt = Infinity;
    const lots = [...this.#watched];
    if (this.#editionsRefused || lots.slice(0, ASSURED).some((lot) => this.#refused.has(lot))) {
      const spare = lots.slice(ASSURED).filter((lot) => this.#started.delete(lot));
      for (const lot of spare) this.#stale.add(lot);
      if (spare.length) this.#send("join", { lots: [...this.#started], editions: this.editions });
    }
    if (this.#refused.size === 0 && !this.#editionsRefused) this.#refusals = 0;
    this.declare();
  }

  /**
   * Nothing more is awaited of this lot.
   * @param {string} lot
   */
  #settle(lot) {
    for (const lots of [this.#stale, this.#asked, this.#refused]) lots.delete(lot);
  }
}
