import { coalesced } from "../common/page.js";

/** @import { Http } from "../client/http.js" */
/** @import { LotState } from "../client/types.js" */

/** @typedef {LotState & {maximum: number, reserve?: number, leader?: string, paddle?: number, name?: string, source?: string, sealed_bids?: number, calls?: Call[]}} BookLine */
/** @typedef {{lot: string, bidder: string, paddle?: number, name?: string, telephone?: string, caller?: string}} Call */

/** The auctioneer's book. A raised maximum is on no stream, so it has to be read again and again. */
export class Book {
  /** @type {Map<string, BookLine>} */
  #lines = new Map();
  refresh;

  /**
   * @param {Http} http
   * @param {string} api the sale's path
   * @param {import("../client/board.js").Board} board
   * @param {() => string[]} next the lots to read besides the current one
   */
  constructor(http, api, board, next) {
    this.refresh = coalesced(async () => {
      if (!board.current) return;
      const lots = [...new Set([board.current, ...next()])].map((lot) => ["lot", lot]);
      const from = ["from", board.current];
      const read = (/** @type {string[][]} */ which) =>
        http.page(`${api}/book`, "", lots.length, `${new URLSearchParams(which)}`);
      // Before format 6 a ledger ignores the lots and a gateway refuses them, but they go by number.
      /** @type {{book: BookLine[]}} */
      const { book } = await read([from, ...lots]).catch((error) =>
        error.status === 400 ? read([from]) : Promise.reject(error),
      );
      this.#lines = new Map(book.map((line) => [line.lot, line]));
      board.onchange();
    });
  }

  /** @param {LotState} state */
  calls({ lot }) {
    return this.#lines.get(lot)?.calls ?? [];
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
