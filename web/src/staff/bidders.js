import { path } from "../client/http.js";
import { ask, badge, explain, field, h, select, table } from "../common/dom.js";
import { searchable, smallButton, tiles } from "./parts.js";

/** @import { Registration } from "../client/types.js" */
/** @import { Desk } from "./main.js" */

const LINK_DAYS = 30;
/** @type {Record<string, string>} */
const STATUSES = { approved: "Approved", pending: "Waiting", declined: "Declined" };

/** @param {Desk} desk */
export async function biddersView(desk) {
  const { http, summary, money, api } = desk;
  /** @param {unknown} error */
  const tell = (error) => alert(explain(error));
  /** @param {Registration} bidder */
  const row = (bidder) => [
    bidder.paddle,
    [bidder.name ?? bidder.bidder, h("div", { class: "quiet" }, bidder.email)],
    badge(STATUSES[bidder.status], bidder.status),
    bidder.limit === undefined ? "–" : money.short(bidder.limit),
    money.short(bidder.committed),
    [
      bidder.status === "pending" &&
        smallButton("Approve", () => save(desk, bidder.bidder, { status: "approved" }).catch(tell)),
      bidder.committed > 0 &&
        smallButton(
          "Invoice",
          () => (location.hash = desk.home + path`/invoices/${bidder.bidder}`),
        ),
      smallButton("Edit", () => edit(desk, bidder)),
      smallButton("Sign-in link", () => showLink(desk, bidder).catch(tell)),
    ],
  ];
  const headings = ["Paddle", "Bidder", "Status", ">Limit", ">Committed", ">Actions"];
  const draw = (/** @type {Registration[]} */ all) => table("Bidders", headings, all.map(row));
  const none = "Nobody has registered yet.";
  const add = h("button", { onclick: () => edit(desk) }, "Add a bidder");
  const list = { http, target: `${api}/bidders`, name: "bidders", none, draw };
  return [
    tiles({
      Registered: summary.bidders,
      "Can bid": summary.approved_bidders,
      Waiting: summary.pending_bidders,
    }),
    ...(await searchable(list, "status", { "": "Everyone", ...STATUSES }, add)),
  ];
}

/**
 * @param {Desk} desk
 * @param {string} bidder
 * @param {object} changes
 */
async function save({ http, api, redraw }, bidder, changes) {
  await http.write("PUT", api + path`/bidders/${bidder}`, changes);
  await redraw();
}

/**
 * @param {Desk} desk
 * @param {Registration} [bidder] none, to add one
 */
function edit(desk, bidder) {
  const { money } = desk;
  const id = h("input", { required: true, value: bidder?.bidder });
  const name = h("input", { value: bidder?.name });
  const email = h("input", { type: "email", value: bidder?.email });
  const status = select(STATUSES, bidder?.status);
  const paddle = h("input", { type: "number", min: 1, value: bidder?.paddle });
  const before = bidder?.limit === undefined ? "" : money.plain(bidder.limit);
  const limit = h("input", { inputmode: "decimal", value: before });
  const consignor = h("input", { value: bidder?.consignor });
  const fields = [
    !bidder && field("Id", id, "As in the house's own records."),
    field("Name", name),
    field("Email", email),
    field("Status", status),
    field("Paddle", paddle),
    field("Spending limit", limit, "Empty for the sale's own."),
    field("Consignor", consignor, "As in the catalogue, if they are selling under another id."),
  ];
  // A limit shown may be the sale's, which must not become the bidder's own unasked.
  const newLimit = () =>
    limit.value ? { limit: money.parse(limit.value) } : { clear_limit: true };
  ask(bidder ? `Bidder ${bidder.bidder}` : "New bidder", fields, "Save", () =>
    save(desk, id.value, {
      name: name.value,
      email: email.value,
      status: status.value,
      paddle: paddle.value ? paddle.valueAsNumber : undefined,
      consignor: consignor.value,
      ...(limit.value === before ? {} : newLimit()),
    }),
  );
}

/**
 * @param {Desk} desk
 * @param {Registration} bidder
 */
async function showLink({ http, sale }, { bidder, name }) {
  const { token } = await http.write("POST", "/v1/tokens", {
    bidder,
    sale: sale.sale,
    expires_in_s: LINK_DAYS * 86_400,
  });
  const link = h("input", {
    readonly: true,
    value: `${location.origin}${path`/sales/${sale.sale}`}#token=${token}`,
  });
  const hint = `For ${LINK_DAYS} days, whoever has this link can bid in this sale as ${name ?? bidder}.`;
  ask("Sign-in link", [field("Link", link, hint)], "Copy", () =>
    navigator.clipboard.writeText(link.value),
  );
  link.select();
}
