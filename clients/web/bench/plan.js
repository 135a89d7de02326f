export const STEP = 1000;
export const NEVER = "2099-07-01T18:00:00Z";
export const TERMS = {
  title: "Country house contents",
  currency: "GBP",
  soft_close_ms: 0,
  increments: [{ from: 0, step: STEP }],
  premium: [{ from: 0, bps: 2500 }],
  tax_bps: 2000,
};

const THINGS = ["Sèvres vase", "Oak coffer", "Kilim rug", "Silver salver", "Bracket clock"];

/** @param {number} count */
export function upTo(count) {
  return Array.from({ length: count }, (_, index) => index + 1);
}

/**
 * A sale, and how it must turn out. Each lot has four bids, except the first, which has many. One
 * dealer wins a tenth of the lots, a tenth miss their reserves, and the last tenth stay open.
 */
export class Plan {
  /** @param {number} lots */
  constructor(lots) {
    this.lots = upTo(lots);
    this.closed = upTo(lots * 0.9);
    this.sold = this.closed.filter((lot) => lot % 10 !== 0);
    this.bidders = ["dealer", ...upTo(lots * 0.4 - 1).map((n) => `client-${n}`)];
    this.otherSales = upTo(lots / 50).map((n) => `weekly-${n}`);
  }

  /** @param {number} lot */
  title(lot) {
    return lot === this.lots.length
      ? "Stuffed narwhal"
      : `${THINGS[lot % THINGS.length]} no. ${lot}`;
  }

  /**
   * Who bids on a lot, in turn. Each bid is one step above the last.
   * @param {number} lot
   */
  turns(lot) {
    const clients = this.bidders.length - 1;
    const turns = upTo(lot === 1 ? this.lots.length / 25 : 4).map(
      (turn) => this.bidders[1 + ((lot * 7 + turn) % clients)],
    );
    return lot % 10 === 1 ? turns.with(-1, "dealer") : turns;
  }

  /** @param {number} lot */
  outcome(lot) {
    const turns = this.turns(lot);
    const hammer = turns.length * STEP;
    return { buyer: turns.at(-1), hammer, total: (hammer * 13) / 10 };
  }

  /**
   * The catalogue's rows, under its header.
   * @param {string} [close] when the lots that close do so; a live sale has no times
   */
  catalogue(close) {
    const rows = this.lots.map((lot) => [
      lot,
      this.title(lot),
      `From the west wing, room ${lot % 97}. Some wear consistent with age; ${20 + (lot % 61)} cm high.`,
      STEP / 100,
      lot % 10 === 0 ? 5000 : 0,
      ...(close ? [lot <= this.closed.length ? close : NEVER] : []),
    ]);
    return [
      ["Lot", "Title", "Description", "Opening", "Reserve", ...(close ? ["Ends"] : [])],
      ...rows,
    ];
  }

  /**
   * One of those whom the list approves. Neighbouring numbers give different bidders.
   * @param {number} n
   */
  approved(n) {
    return this.bidders[(2 * n) % this.bidders.length];
  }

  /** A tenth of them are left waiting for approval. */
  bidderList() {
    const rows = this.bidders.map((id, n) => [
      id,
      `Name ${n}`,
      `${id}@example.com`,
      n % 10 === 9 ? "pending" : "yes",
    ]);
    return [["Bidder", "Name", "Email", "Status"], ...rows];
  }
}
