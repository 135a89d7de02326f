import { path } from "../client/http.js";
import { coalesced } from "../common/page.js";

/** @import { Http } from "../client/http.js" */
/** @import { Board } from "../client/board.js" */
/** @import { MyBid, Registration } from "../client/types.js" */
/** @import { WatchList } from "./watch-list.js" */

const LEAD_POLL_MS = 3000;
const OTHER_LEAD_POLL_MS = 15_000;
const LIST_POLL_MS = 30_000;
/** A crowd has usually returned by then, and reads in the time after it up to thrice that. */
const AFTER_RETURN_MS = 20_000;

/** Reads the bidder's own bids and watch list, from whichever device they were made. */
export class MyBids {
  /** Whether they have been read. Until then, the board's having none means nothing. */
  known = false;
  refresh = coalesced(() => this.read());
  /** @type {(bids: MyBid[], registration?: Registration | null) => void} */
  onread = () => {};
  /** Called for each lot on which a recovery has lost their saved bid. @type {(lot: string) => void} */
  onlost = () => {};
  /** Reads lots that have left the list, to show if a recovery is why. @type {(lots: string[]) => Promise<void>} */
  readUnlisted = async () => {};

  /** The version of each lot for whose standing they were last read. @type {Map<string, unknown>} */
  #askedAt = new Map();
  #readAt = 0;
  #http;
  #target;
  #board;
  #watchList;

  /**
   * @param {Http} http
   * @param {string} sale
   * @param {Board} board
   * @param {Pick<WatchList, "answered" | "take">} watchList
   */
  constructor(http, sale, board, watchList) {
    this.#watchList = watchList;
    this.#http = http;
    this.#target = path`/v1/sales/${sale}/my/bids`;
    this.#board = board;
  }

  /** A dead server's pages all connect at once, so those with no bid to hear of read later. */
  refreshOnConnecting() {
    if (!this.known || this.#board.bidOn.length) this.refresh();
    else setTimeout(this.refresh, AFTER_RETURN_MS * (1 + 2 * Math.random()));
  }

  /** Reads them if the stream has left a standing unknown. */
  fillGaps() {
    for (const lot of this.#board.bidOn) {
      const version = this.#board.state(lot)?.version;
      if (this.#board.standing(lot) !== "unknown" || this.#askedAt.get(lot) === version) continue;
      this.#askedAt.set(lot, version);
      this.refresh();
    }
  }

  /**
   * Reads them now and then while the bidder leads a lot or has a sealed bid: a maximum that is
   * raised on another device, or lowered or cancelled by staff, changes nothing that the stream tells.
   * @param {string} shown the lot on show
   */
  followLead(shown) {
    const leads = (/** @type {string} */ lot) =>
      ["leading", "held"].includes(this.#board.standing(lot) ?? "");
    if (leads(shown)) this.#refreshAfter(LEAD_POLL_MS);
    else if (this.#board.bidOn.some(leads)) this.#refreshAfter(OTHER_LEAD_POLL_MS);
  }

  /** Likewise while they are listed: a bid from another device may never lead a watched lot. */
  followList() {
    this.#refreshAfter(LIST_POLL_MS);
  }

  /** @param {number} millis */
  #refreshAfter(millis) {
    if (performance.now() - this.#readAt < millis) return;
    this.#readAt = performance.now();
    this.refresh();
  }

  async read() {
    if (!this.#http.token) return;
    this.#readAt = performance.now();
    const { sold } = this.#board;
    const since = this.#watchList.answered.length;
    let registration;
    const bids = await this.#http.all(this.#target, "bids", (first) => {
      this.#watchList.take(first.watching ?? [], since);
      registration = first.registration;
    });
    const listed = new Set(bids.map(({ lot }) => lot.lot));
    await this.readUnlisted(this.#board.bidOn.filter((lot) => !listed.has(lot)));
    for (const lot of this.#board.takeMyBids(bids, sold)) this.onlost(lot);
    this.known = true;
    this.onread(bids, registration);
  }
}
