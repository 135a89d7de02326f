import { path } from "../client/http.js";
import { h } from "./dom.js";
import { coalesced } from "./page.js";

/** @import { Board } from "../client/board.js" */
/** @import { Http } from "../client/http.js" */
/** @import { LotEntry } from "../client/types.js" */

const FIRST_PAGE = 200;
const PAGE = 1000;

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

  #listing = unread("");
  /** @type {Map<string, LotEntry>} */
  #entries = new Map();
  /** @type {Map<string, () => Promise<void>>} */
  #fetches = new Map();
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
   * A lot's entry. If it is not here yet it is fetched, and the board then reports a change.
   * @param {string} lot
   */
  entry(lot) {
    if (!this.#entries.has(lot) && !this.#fetches.has(lot)) this.refresh(lot);
    return this.#entries.get(lot);
  }

  /** @param {string} lot */
  refresh(lot) {
    const fetch = this.#fetches.get(lot) ?? coalesced(() => this.#read(lot));
    this.#fetches.set(lot, fetch);
    return fetch();
  }

  /** Tries again for entries that could not be fetched. */
  retry() {
    for (const lot of this.#fetches.keys()) if (!this.#entries.has(lot)) this.refresh(lot);
  }

  /** The ids that the latest `find` has listed. */
  get order() {
    return this.#listing.order;
  }

  /** Has the next `find` read its list afresh. */
  forgetOrder() {
    this.#listing = unread("");
  }

  /**
   * The first lots that pass a test, up to a number.
   * @param {(entry: LotEntry) => boolean} test
   * @param {number} most
   * @param {Record<string, string>} filter has the gateway leave out lots that would not pass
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
      else
        await (listing.paging ??= this.#readPage(listing).finally(() => (listing.paging = null)));
    }
    return found;
  }

  /**
   * Makes sure that these lots' entries are here.
   * @param {string[]} lots
   */
  async load(lots) {
    await Promise.all(lots.filter((lot) => !this.#entries.has(lot)).map((lot) => this.#read(lot)));
  }

  /** @param {string} lot */
  async #read(lot) {
    this.#take(await this.#http.get(path`/v1/sales/${this.#sale}/lots/${lot}/entry`));
  }

  /** @param {Listing} listing */
  async #readPage(listing) {
    const target = path`/v1/sales/${this.#sale}/lots`;
    const limit = listing.order.length ? PAGE : FIRST_PAGE;
    const page = await this.#http.page(target, listing.next, limit, listing.filter);
    for (const entry of page.lots) {
      this.first ??= entry.lot;
      listing.order.push(entry.lot);
      this.#take(entry);
    }
    listing.next = page.next;
  }

  /** @param {LotEntry} entry */
  #take(entry) {
    this.#entries.set(entry.lot, entry);
    this.#board.takeState(entry);
  }
}

/**
 * A lot's first photograph, or its number on a tinted ground.
 * @param {LotEntry} entry
 */
export function picture(entry) {
  const frame = h("div", { class: "picture", "aria-hidden": "true" }, h("span", {}, entry.lot));
  const hue = [...entry.lot].reduce((sum, letter) => sum * 31 + letter.charCodeAt(0) * 67, 0) % 360;
  frame.style.setProperty("--hue", `${hue}`);
  const src = entry.images?.find((image) => image.startsWith("https://"));
  if (src) {
    frame.append(h("img", { loading: "lazy", alt: "", src, onerror: (e) => e.target.remove() }));
  }
  return frame;
}
