import { path } from "../client/http.js";
import { badge, form, h, table } from "../common/dom.js";
import { amountCells, amountHeadings, debt } from "../common/invoice.js";
import { headline, nameOrId, outcome, when } from "../common/words.js";
import { addLot } from "./lot-form.js";
import { aliases, searchable, tiles } from "./parts.js";

/** @import { LotEntry } from "../client/types.js" */
/** @import { Desk } from "./main.js" */

const CLOSED = { "": "All lots", false: "Not closed", true: "Closed" };

/**
 * The cells that start each row of lots.
 * @param {Desk} desk
 * @param {LotEntry} entry
 */
function naming({ home }, entry) {
  const { lot, title } = entry;
  return [
    lot,
    h("a", { class: "title", href: home + path`/lots/${lot}` }, title),
    badge(outcome(entry, entry)),
  ];
}

/** @param {Desk} desk */
export async function lotsView(desk) {
  const { http, sale, money, api } = desk;
  const timed = sale.kind === "timed";
  /** @param {LotEntry} lot */
  const row = (lot) => [
    ...naming(desk, lot),
    ...[lot.opening, lot.reserve].map((amount) => (amount ? money.each(amount, lot) : "–")),
    (lot.adjusted_hammer ?? lot.price) ? headline(lot, money, lot).figure : "–",
    lot.bids,
    ...(lot.ends_at
      ? [[when(lot.ends_at, sale.time_zone), lot.closing_group].filter(Boolean).join(" · ")]
      : []),
  ];
  const headings = [
    "Lot",
    "Title",
    "Status",
    ">Opening",
    ">Reserve",
    ">Price",
    ">Bids",
    ...(timed ? [">Ends"] : []),
  ];
  const none = "No lots yet. Import a catalogue to add them.";
  const draw = (/** @type {LotEntry[]} */ lots) => table("Lots", headings, lots.map(row));
  const add = desk.may("admin")
    ? h("button", { onclick: () => addLot(desk) }, "Add lot")
    : undefined;
  return searchable(
    { http, target: `${api}/lots`, name: "lots", none, draw },
    "closed",
    CLOSED,
    add,
  );
}

/** @param {Desk} desk */
export async function resultsView(desk) {
  const { http, sale, summary, money, api } = desk;
  /** @param {LotEntry & {buyer_name?: string, buyer_paddle?: number}} lot */
  const row = (lot) => {
    const { settlement, buyer_name: name, buyer_paddle: paddle } = lot;
    const owed = debt(lot);
    const amounts = owed?.buyer ? amountCells(owed, money) : amountHeadings(sale).map(() => "–");
    const buyer = owed?.buyer && [
      h(
        "a",
        { href: desk.home + path`/invoices/${owed.buyer}` },
        nameOrId({ name, bidder: owed.buyer }),
      ),
      aliases({ bidder: owed.buyer, name, paddle }),
    ];
    return [...naming(desk, lot), buyer, ...amounts, settlement && badge(settlement.status)];
  };
  const download = async () => {
    const href = URL.createObjectURL(await http.get(`${api}/results.csv?bom=true`));
    h("a", { href, download: `${sale.sale}-results.csv` }).click();
    URL.revokeObjectURL(href);
  };
  const headings = ["Lot", "Title", "Status", "Buyer", ...amountHeadings(sale), ">Accounts"];
  const { sold, passed, unsettled, totals } = summary;
  const sums = totals
    ? { Hammer: money.exact(totals.hammer), Invoiced: money.exact(totals.total) }
    : undefined;
  const draw = (/** @type {LotEntry[]} */ lots) => table("Results", headings, lots.map(row));
  const list = { http, target: `${api}/results`, name: "lots", none: "No lots yet.", draw };
  return [
    tiles({ Sold: sold, Passed: passed, "Not yet settled": unsettled, ...sums }),
    ...(await searchable(list, "closed", CLOSED, form(download, h("button", {}, "Export as CSV")))),
  ];
}
