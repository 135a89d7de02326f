import { coalesced } from "./page.js";

/** @import { Stream } from "../client/stream.js" */
/** @import { Edition, Sale } from "../client/types.js" */
/** @import { Catalogue } from "./catalogue.js" */

/** Terms that an edition leaves out when the sale has none. */
const UNSET = {
  bidding_opens_at: undefined,
  conditions_version: undefined,
  room_message: undefined,
  bidders_message: undefined,
  running_order: undefined,
  starts_at: undefined,
  venue: undefined,
  book: undefined,
  charges: undefined,
  buyer_classes: undefined,
  description: undefined,
  default_limit: undefined,
  first_online_paddle: undefined,
  time_zone: undefined,
};

/**
 * Keeps a page's sale and catalogue up to date. New terms come with the news and apply at once.
 * Lots must be read again, so a crowd's pages each wait a random time first.
 */
export class Editions {
  /** Called after the sale has changed. */
  onchange = () => {};
  /**
   * Reads again whatever the page needs to. It is repeated if an outage makes it fail.
   * @type {(lots: string[] | null) => Promise<unknown>} null if any lot may have changed
   */
  catchUp = async () => {};

  /** What has changed since the page last caught up. @type {(string[] | null)[]} */
  #changes = [];
  #waiting = false;
  #read = coalesced(() => this.#readChanges());
  #sale;
  #catalogue;
  #inCrowd;

  /**
   * @param {Pick<Stream, "watchSale">} stream
   * @param {Sale} sale read before any of the catalogue, and changed in place
   * @param {Catalogue} catalogue
   * @param {{inCrowd: boolean}} page
   */
  constructor(stream, sale, catalogue, { inCrowd }) {
    this.#sale = sale;
    this.#catalogue = catalogue;
    this.#inCrowd = inCrowd;
    stream.watchSale((edition) => this.#take(edition));
  }

  /** Whether the page has yet to catch up. */
  get behind() {
    return this.#changes.length > 0;
  }

  /** @param {Edition} edition */
  #take({ revised, read_within_ms, ...terms }) {
    const sale = this.#sale;
    const missed = terms.edition - sale.edition;
    if (missed === 0) return;
    if (terms.currency !== sale.currency || terms.kind !== sale.kind) return location.reload();
    const named = missed > 0 && missed <= revised.length;
    const lots = named ? revised.slice(-missed).filter(Boolean) : null;
    Object.assign(sale, UNSET, terms);
    this.#catalogue.outdate(lots);
    this.#catalogue.resting = true;
    this.#changes.push(lots);
    this.onchange();
    if (this.#waiting) return;
    this.#waiting = true;
    const wait = this.#inCrowd ? Math.random() * read_within_ms : 0;
    setTimeout(() => {
      this.#waiting = false;
      this.#read();
    }, wait);
  }

  async #readChanges() {
    const changes = [...this.#changes];
    await this.catchUp(changes.includes(null) ? null : changes.flatMap((lots) => lots ?? []));
    this.#changes.splice(0, changes.length);
    this.#catalogue.resting = this.behind;
  }
}
