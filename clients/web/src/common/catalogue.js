import { isClosed } from "../client/board.js";
import { path, Problem } from "../client/http.js";
import { h } from "./dom.js";
import { coalesced } from "./page.js";
import { lotNumber } from "./words.js";

/** @import { Board } from "../client/board.js" */
/** @import { Http } from "../client/http.js" */
/** @import { LotEntry, LotState } from "../client/types.js" */

/** @typedef {"small" | "medium" | "large"} Size */

/** Lots read beyond those that are wanted, to take the place of some that close. */
const SPARE = 50;
const PAGE = 1000;

/** Close to the ledger's order of lots. */
export const LOT_ORDER = new Intl.Collator("en", { numeric: true });

/**
 * Orders lots by when they will close, as far as the board knows.
 * @param {Board} board
 * @returns {(a: string, b: string) => number}
 */
export function byClosing(board) {
  const end = (/** @type {string} */ lot) => Date.parse(board.state(lot)?.ends_at ?? "");
  return (a, b) => end(a) - end(b) || LOT_ORDER.compare(a, b);
}

/**
 * As much of a list of lots as has been read.
 * @typedef {object} Listing
 * @property {string} filter as a query string
 * @property {string[]} order
 * @property {string | null} next
 * @property {Promise<void> | null} paging
 */

/** @type {(filter: string) => Listing} */
const unread = (filter) => ({ filter, order: [], next: "", paging: null });

/** A sale's lots in order, fetched only as far as they are needed. Their states go to the board. */
export class Catalogue {
  /** The first lot that any list gave. @type {string | undefined} */
  first;

  /** While this is set, `entry` gives an outdated entry without reading it again. */
  resting = false;

  /** The sale's revision as last read, on a page that writes to lots. @type {number | undefined} */
  saleRevision;

  #listing = unread("");
  /** @type {Map<string, LotEntry>} */
  #entries = new Map();
  /** @type {Map<string, number | undefined>} */
  #bases = new Map();
  /** Counts the calls of `outdate`. The next four hold its value at some moment. */
  #revision = 0;
  #allRevisedAt = 0;
  /** @type {Map<string, number>} */
  #revisedAt = new Map();
  /** @type {Map<string, number>} */
  #askedAt = new Map();
  /** @type {Map<string, number>} */
  #readAt = new Map();
  /** @type {Map<string, () => Promise<void>>} */
  #fetches = new Map();
  /** @type {Set<string>} */
  #missing = new Set();
  #http;
  #sale;
  #board;

  /**
   * @param {Http} http
   * @param {string} sale
   * @param {Board} board
   */
  constructor(http, sale, board) {
    this.#http = http;
    this.#sale = sale;
    this.#board = board;
  }

  /**
   * A lot's entry. If it is missing or outdated it is fetched, and the board then reports a change.
   * @param {string} lot
   */
  entry(lot) {
    const entry = this.#entries.get(lot);
    const wanted = !entry || (!this.resting && !this.isCurrent(lot));
    if (wanted && !this.#isSinceRevision(this.#askedAt, lot)) this.refresh(lot);
    return entry;
  }

  /**
   * The sale's revision from before a lot's entry was asked for.
   * @param {string} lot
   */
  basis(lot) {
    return this.#bases.get(lot);
  }

  /**
   * The one lot read so far that has this id, whatever its letter case.
   * @param {string} typed
   */
  spell(typed) {
    const like = [...this.#entries.keys()].filter(
      (lot) => lot.toLowerCase() === typed.toLowerCase(),
    );
    return like.length === 1 ? like[0] : undefined;
  }

  /**
   * Whether the last answer was that there is no such lot.
   * @param {string} lot
   */
  isMissing(lot) {
    return this.#missing.has(lot);
  }

  /** @param {string} lot */
  isCurrent(lot) {
    return this.#isSinceRevision(this.#readAt, lot);
  }

  /**
   * Notes that entries have changed, even any that are on their way here.
   * @param {string[] | null} lots null for all
   */
  outdate(lots) {
    this.#revision++;
    if (!lots) this.#allRevisedAt = this.#revision;
    for (const lot of lots ?? []) this.#revisedAt.set(lot, this.#revision);
  }

  /**
   * Whether any of these may be a new lot in the part of the list that has been read.
   * @param {string[] | null} lots null for any
   */
  mayLack(lots) {
    const { order, next } = this.#listing;
    // An edit may move any lot in or out of a filtered list.
    if (/(^|&)(sort|attribute|m.._estimate)=/.test(this.#listing.filter)) return true;
    const last = next ? order.at(-1) : undefined;
    const belongs = (/** @type {string} */ lot) => !last || LOT_ORDER.compare(lot, last) <= 0;
    return !lots || lots.some((lot) => belongs(lot) && !order.includes(lot));
  }

  /** @param {string} lot */
  refresh(lot) {
    const fetch = this.#fetches.get(lot) ?? coalesced(() => this.read(lot));
    this.#fetches.set(lot, fetch);
    this.#askedAt.set(lot, this.#revision);
    return fetch();
  }

  /** Tries again for entries that could not be fetched. */
  retry() {
    for (const lot of this.#fetches.keys()) if (!this.#entries.has(lot)) this.refresh(lot);
  }

  /** Has the next `find` read its list afresh. */
  forgetOrder() {
    this.#listing = unread("");
  }

  /**
   * The first lots that pass a test, up to a number.
   * @param {(entry: LotEntry) => boolean} test
   * @param {number} most
   * @param {Record<string, string> | string[][]} filter has the gateway leave out lots that would not pass
   */
  async find(test, most, filter = {}) {
    const wanted = `${new URLSearchParams(filter)}`;
    if (wanted !== this.#listing.filter) this.#listing = unread(wanted);
    const listing = this.#listing;
    const found = [];
    // A search that a newer one has replaced stops reading.
    for (let at = 0; found.length < most && listing === this.#listing;) {
      if (at < listing.order.length) {
        const lot = listing.order[at++];
        if (test(/** @type {LotEntry} */ (this.#entries.get(lot)))) found.push(lot);
      } else if (listing.next === null) break;
      else {
        const limit = Math.min(PAGE, most - found.length + SPARE);
        listing.paging ??= this.#readPage(listing, limit).finally(() => (listing.paging = null));
        await listing.paging;
      }
    }
    return found;
  }

  /**
   * Makes sure that these lots' entries are here, and current.
   * @param {string[]} lots
   */
  async load(lots) {
    await Promise.all(lots.filter((lot) => !this.isCurrent(lot)).map((lot) => this.read(lot)));
  }

  /**
   * @param {Map<string, number>} moments
   * @param {string} lot
   */
  #isSinceRevision(moments, lot) {
    return (moments.get(lot) ?? -1) >= Math.max(this.#allRevisedAt, this.#revisedAt.get(lot) ?? 0);
  }

  /** @param {string} lot */
  async read(lot) {
    const [asked, basis] = [this.#revision, this.saleRevision];
    const known = this.#board.state(lot);
    try {
      const entry = await this.#http.get(path`/v1/sales/${this.#sale}/lots/${lot}/entry`);
      this.#take(entry, asked, basis);
    } catch (error) {
      if (error instanceof Problem && !error.passing) this.#missing.add(lot);
      const isLost = error instanceof Problem && error.code === "no_such_lot" && known;
      if (!isLost) throw error;
      await this.#forget(known);
    }
  }

  /**
   * Only a recovery takes a lot from a published sale.
   * @param {LotState} known the lot's state when it was asked for
   */
  async #forget(known) {
    if (this.#board.state(known.lot) !== known) return;
    this.#board.forget(known.lot);
    if (known.reoffer_of) await this.read(known.reoffer_of);
  }

  /**
   * Takes in every entry of another list of the sale's lots.
   * @param {string} target
   */
  async readAll(target) {
    const [asked, basis] = [this.#revision, this.saleRevision];
    for (const entry of await this.#http.all(target, "lots")) this.#take(entry, asked, basis);
  }

  /**
   * @param {Listing} listing
   * @param {number} limit
   */
  async #readPage(listing, limit) {
    const target = path`/v1/sales/${this.#sale}/lots`;
    const [asked, basis] = [this.#revision, this.saleRevision];
    const page = await this.#http.page(target, listing.next, limit, listing.filter);
    for (const entry of page.lots) {
      this.first ??= entry.lot;
      listing.order.push(entry.lot);
      this.#take(entry, asked, basis);
    }
    listing.next = page.next;
  }

  /**
   * @param {LotEntry} entry
   * @param {number} asked
   * @param {number | undefined} basis
   */
  #take(entry, asked, basis) {
    this.#missing.delete(entry.lot);
    const readAt = this.#readAt.get(entry.lot) ?? 0;
    if (asked > readAt || (asked === readAt && (basis ?? 0) >= (this.basis(entry.lot) ?? 0))) {
      this.#entries.set(entry.lot, entry);
      this.#readAt.set(entry.lot, asked);
      this.#bases.set(entry.lot, basis);
    }
    this.#board.takeState(entry);
    // Nobody watches a closed lot, and no edition names it when it is offered again.
    const earlier = this.#board.state(entry.reoffer_of ?? "");
    if (earlier && isClosed(earlier.status) && !earlier.reoffered_as) this.refresh(earlier.lot);
  }
}

/**
 * The addresses of a lot's photographs. A catalogue may also give bare names of files.
 * @param {Pick<LotEntry, "images">} entry
 * @param {Size} size of those that were uploaded
 */
export function photographsOf({ images = [] }, size = "large") {
  return images.flatMap((image) => {
    const [uploaded] = /^\/photographs\/\w+\//.exec(image) ?? [];
    if (uploaded) return `${uploaded}${size}.jpg`;
    return image.startsWith("https://") ? image : [];
  });
}

/**
 * A lot's first photograph, or its number on a tinted ground.
 * @param {LotEntry} entry
 * @param {Size} size
 */
export function picture(entry, size = "small") {
  const number = lotNumber(entry);
  const frame = h("div", { class: "picture", "aria-hidden": "true" }, h("span", {}, number));
  const hue = [...number].reduce((sum, letter) => sum * 31 + letter.charCodeAt(0) * 67, 0) % 360;
  frame.style.setProperty("--hue", `${hue}`);
  const [src] = photographsOf(entry, size);
  if (src) {
    frame.append(h("img", { loading: "lazy", alt: "", src, onerror: (e) => e.target.remove() }));
  }
  return frame;
}
