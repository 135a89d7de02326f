import { path } from "../client/http.js";
import { admission } from "../common/admission.js";
import { ask, badge, explain, field, h, select, table } from "../common/dom.js";
import { signInOf } from "../common/page.js";
import { Resender } from "../common/resender.js";
import { Clash, doubtGuard, newestRevision, saveFields } from "../common/revisions.js";
import { searchable, smallButton, tiles } from "./parts.js";
import { eitherOrGroups } from "./either-or.js";
import { revoke } from "./revoke.js";

/** @import { Registration } from "../client/types.js" */
/** @import { Desk } from "./main.js" */

const LINK_DAYS = 30;
/** @type {Record<string, string>} */
const STATUSES = { approved: "Approved", pending: "Waiting", declined: "Declined" };
/** @type {Record<string, string>} */
const HOUSE_HINTS = {
  barred: "The house has barred them from all its sales, whatever is chosen here.",
  approved: "The house has approved them for every sale that does not decline them.",
};

/** @param {Desk} desk */
export async function biddersView(desk) {
  const { http, summary, money, api, may } = desk;
  /** @param {unknown} error */
  const tell = (error) => alert(explain(error));
  /** @param {Registration} bidder */
  const row = (bidder) => [
    bidder.paddle,
    [
      bidder.name ?? bidder.bidder,
      h("div", { class: "quiet" }, bidder.email),
      ...eitherOrGroups(desk, bidder),
    ],
    [
      badge(STATUSES[admission(bidder)] ?? "Barred", admission(bidder)),
      bidder.accepted_conditions &&
        h("div", { class: "quiet" }, `Accepted version ${bidder.accepted_conditions}`),
    ],
    bidder.limit === undefined ? "–" : money.short(bidder.limit),
    bidder.committed === undefined ? "–" : money.short(bidder.committed),
    [
      may("clerk") &&
        admission(bidder) === "pending" &&
        smallButton("Approve", () => save(desk, bidder, { status: "approved" }).catch(tell)),
      Boolean(bidder.committed) &&
        smallButton(
          "Invoice",
          () => (location.hash = desk.home + path`/invoices/${bidder.bidder}`),
        ),
      Boolean(signInOf(desk.sale.house)) &&
        smallButton("Details", () => showProfile(desk, bidder).catch(tell)),
      may("clerk") && smallButton("Edit", () => edit(desk, bidder)),
      may("admin") && smallButton("Sign-in link", () => showLink(desk, bidder).catch(tell)),
      may("admin") && smallButton("Revoke", () => revoke(http, bidder.bidder)),
    ],
  ];
  const headings = ["Paddle", "Bidder", "Status", ">Limit", ">Committed", ">Actions"];
  const draw = (/** @type {Registration[]} */ all) => table("Bidders", headings, all.map(row));
  const none = "Nobody has registered yet.";
  const adding = h("button", { onclick: () => edit(desk) }, "Add a bidder");
  const list = { http, target: `${api}/bidders`, name: "bidders", none, draw };
  return [
    tiles({
      Registered: summary.bidders,
      "Approved for this sale": summary.approved_bidders,
      Waiting: summary.pending_bidders,
    }),
    ...(await searchable(
      list,
      "status",
      { "": "Everyone", ...STATUSES },
      may("clerk") ? adding : undefined,
    )),
  ];
}

/**
 * @param {Desk} desk
 * @param {Registration} bidder as shown
 * @param {object} changes
 */
async function save(desk, bidder, changes) {
  const target = desk.api + path`/bidders/${bidder.bidder}`;
  const fields = Object.keys(changes).map((name) => name.replace("clear_", ""));
  try {
    await saveFields(desk, target, bidder, fields, changes);
  } catch (error) {
    if (error instanceof Clash) await desk.redraw();
    throw error;
  }
  await desk.redraw();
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
  const codes = (desk.sale.buyer_classes ?? []).map(({ code }) => [code, code]);
  const buyerClass = select(
    { "": "None", ...Object.fromEntries(codes) },
    bidder?.buyer_class ?? "",
  );
  const fields = [
    !bidder && field("Id", id, "As in the house's own records."),
    field("Name", name),
    field("Email", email),
    field("Status", status, HOUSE_HINTS[bidder?.house_status ?? ""]),
    field("Paddle", paddle),
    field("Spending limit", limit, "Empty for the sale's own."),
    field("Consignor", consignor, "As in the catalogue, if they are selling under another id."),
    codes.length > 0 && field("Buyer class", buyerClass, "It may exempt them from tax or charges."),
  ];
  const shown = new Map(
    [name, email, status, paddle, limit, consignor, buyerClass].map((each) => [each, each.value]),
  );
  /**
   * Only what was edited is sent. The rest may be out of date, and a limit shown may be the sale's.
   * @param {typeof name | typeof status} control
   */
  const edited = (control) => control.value !== shown.get(control);
  const newLimit = () =>
    limit.value ? { limit: money.parse(limit.value) } : { clear_limit: true };
  const changes = () => {
    if (bidder && !paddle.value)
      throw new Error("A bidder's paddle can be changed, but not removed");
    return {
      ...(edited(name) && (name.value ? { name: name.value } : { clear_name: true })),
      ...(edited(email) && (email.value ? { email: email.value } : { clear_email: true })),
      ...((edited(status) || !bidder) && { status: status.value }),
      ...(edited(paddle) && paddle.value && { paddle: paddle.valueAsNumber }),
      ...(edited(limit) && newLimit()),
      ...(edited(consignor) && { consignor: consignor.value }),
      ...(edited(buyerClass) && { buyer_class: buyerClass.value }),
    };
  };
  const guarded = doubtGuard(desk.redraw);
  const resender = new Resender(desk.http);
  const add = async () => {
    const [target, body] = [desk.api + path`/bidders/${id.value.trim()}`, changes()];
    await resender.write("PUT", target, { ...body, create: true }, await newestRevision(desk));
    await desk.redraw();
  };
  ask(bidder ? `Bidder ${bidder.bidder}` : "New bidder", fields, "Save", async () => {
    if (!bidder) return add();
    const edits = changes();
    await guarded(edits, () => save(desk, bidder, edits));
  });
}

/**
 * @param {Desk} desk
 * @param {Registration} bidder
 */
async function showProfile({ http }, { bidder }) {
  const profile = await http.get(path`/v1/bidders/${bidder}/profile`);
  const rows = ["Name", "Email", "Telephone", "Address"].map((label) => [
    label,
    `${profile[label.toLowerCase()] ?? "–"}`.split("\n").map((line) => h("div", {}, line)),
  ]);
  const details = table("Their details", ["Detail", "As they gave it, unchecked"], rows);
  ask("The bidder's details", [details], "Close", () => {});
}

/**
 * @param {Desk} desk
 * @param {Registration} bidder
 */
async function showLink({ http, sale }, { bidder, name }) {
  const issued = await http.write("POST", path`/v1/sales/${sale.sale}/links`, {
    bidder,
    expires_in_s: LINK_DAYS * 86_400,
  });
  const link = h("input", {
    readonly: true,
    value: `${location.origin}${path`/sales/${sale.sale}`}#link=${issued.link}`,
  });
  const hint = `It works once. The first device to open it can bid in this sale as ${name ?? bidder}, until ${LINK_DAYS} days from now.`;
  ask("Sign-in link", [field("Link", link, hint)], "Copy", () =>
    navigator.clipboard.writeText(link.value),
  );
  link.select();
}
