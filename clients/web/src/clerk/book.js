import { coalesced } from "../common/page.js";

/** @import { Http } from "../client/http.js" */
/** @import { LotState } from "../client/types.js" */

/** @typedef {LotState & {maximum: number, reserve?: number, leader?: string, paddle?: number, name?: string, source?: string, sealed_bids?: number}} BookLine */

/** The auctioneer's book. A raised maximum is on no stream, so it has to be read again and again. */
export class Book {
  /** @type {Map<string, BookLine>} */
  #lines = new Map();
  refresh;

  /**
   * @param {Http} http
   * @param {string} api the sale's path
   * @param {import("../client/board.js").Board} board
   * @param {number} lots how many to read, from the current one on
   */
  constructor(http, api, board, lots) {
    this.refresh = coalesced(async () => {
      if (!board.current) return;
      const from = new URLSearchParams({ from: board.current });
      /** @type {{book: BookLine[]}} */
      const { book } = await http.page(`${api}/book`, "", lots, `${from}`);
      this.#lines = new Map(book.map((line) => [line.lot, line]));
      board.onchange();
    });
  }

  /**
   * A lot's line, unless the lot has changed since that was read.
   * @param {LotState} state
   */
  line({ lot, version }) {
    const line = this.#lines.get(lot);
    return line?.version === version ? line : undefined;
  }
}
