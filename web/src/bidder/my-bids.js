import { path, Problem } from "../client/http.js";
import { coalesced } from "../common/page.js";

/** @import { Http } from "../client/http.js" */
/** @import { Board } from "../client/board.js" */

/** Brings the board the bidder's own bids, from whichever device they were made. */
export class MyBids {
  /** Whether they have been read. Until then, the board's having none means nothing. */
  known = false;
  refresh = coalesced(() => this.read());
  onread = () => {};
  onexpired = () => {};

  #http;
  #target;
  #board;

  /**
   * @param {Http} http
   * @param {string} sale
   * @param {Board} board
   */
  constructor(http, sale, board) {
    this.#http = http;
    this.#target = path`/v1/sales/${sale}/my/bids`;
    this.#board = board;
  }

  async read() {
    if (!this.#http.token) return;
    try {
      this.#board.takeMyBids(await this.#http.all(this.#target, "bids"));
    } catch (error) {
      if (error instanceof Problem && error.status === 401) this.onexpired();
      throw error;
    }
    this.known = true;
    this.onread();
  }
}
