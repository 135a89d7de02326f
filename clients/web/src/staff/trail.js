import { path } from "../client/http.js";
import { badge, h, table } from "../common/dom.js";
import { aboutBid, countdown, instant, when } from "../common/words.js";
import { aliases } from "./parts.js";

/** @import { Desk } from "./main.js" */

const AMOUNTS = ["opening", "reserve", "low_estimate", "high_estimate", "default_limit"];
/** @type {Record<string, string>} */
const FIELDS = {
  ends_at: "end",
  starts_at: "start",
  bidding_opens_at: "bidding opens",
  tax_bps: "tax on the premium",
};

/** @param {{type: string, with_lot?: string}} event */
const isRenumbering = ({ type, with_lot }) => type === "lot_deleted" && Boolean(with_lot);

/**
 * A history as a table.
 * @param {Desk} desk
 * @param {any[]} events
 */
export function trail(desk, events, label = "Audit trail") {
  const { sale, money } = desk;
  const day = new Intl.DateTimeFormat(undefined, {
    day: "numeric",
    month: "short",
    timeZone: sale.time_zone,
  });
  const rows = events.map((event) => {
    const { at } = event;
    const type = isRenumbering(event) ? "lot_renumbered" : event.type;
    const failed = ["bid_refused", "bid_dropped"].includes(type);
    return [
      h("time", { datetime: at }, `${day.format(new Date(at))} ${instant(at, sale.time_zone)}`),
      [
        badge(type.replaceAll("_", " "), failed ? "bad" : "open"),
        " ",
        h("span", { class: "quiet" }, particulars(desk, event)),
        ...(event.changes ?? []).map((/** @type {any} */ change) =>
          h("div", { class: "quiet" }, changeInWords(desk, change)),
        ),
      ],
      [event.name ?? event.bidder, aliases(event)],
      [event.kind === "max" && "max ", event.amount && money.short(event.amount)],
      event.price && money.short(event.price),
      [event.by, event.reason].filter(Boolean).join(": "),
    ];
  });
  return table(label, ["Time", "Event", "Bidder", ">Amount", ">Price", "By"], rows);
}

/**
 * A link to another offering of the same goods.
 * @param {Desk} desk
 * @param {string} words
 * @param {string | undefined} lot
 */
export function offeringLink({ home }, words, lot) {
  return lot && h("a", { href: home + path`/lots/${lot}` }, `${words} as lot ${lot}`);
}

/**
 * @param {Desk} desk
 * @param {any} event
 */
function particulars({ sale, money }, event) {
  const result = event.code ?? event.standing ?? (event.type === "closed" ? event.status : "");
  const moved = sale.kind === "timed" && event.shift_ms;
  const notes = [
    aboutBid(event),
    event.conditions_version && `version ${event.conditions_version}`,
    event.carried_from && !event.code && "carried over",
    event.override && "override",
    event.step !== undefined &&
      (event.step ? `by a step of ${money.short(event.step)}` : "by the usual steps"),
    event.message !== undefined && (event.message ? `“${event.message}”` : "taken down"),
    event.was_held && (sale.kind === "timed" ? "had waited" : "from the sealed book"),
    moved && `open lots end ${duration(moved)} later`,
    result.replaceAll("_", " "),
    event.with_lot && `${isRenumbering(event) ? "now" : "with"} lot ${event.with_lot}`,
  ];
  return notes.filter(Boolean).join(", ");
}

/** @param {number} millis */
function duration(millis) {
  if (millis < 60_000) return `${millis / 1000}s`;
  return countdown(millis).replace(/:0?(\d+)/, "m $1s");
}

/**
 * @param {Desk} desk
 * @param {{field: string, from?: any, to?: any}} change
 */
function changeInWords(desk, { field, from, to }) {
  const name = FIELDS[field] ?? field.replace(/_ms$/, "").replaceAll("_", " ");
  if (to === undefined) return `${name}: edited`;
  return `${name}: ${valueInWords(desk, field, from)} → ${valueInWords(desk, field, to)}`;
}

/**
 * @param {Desk} desk
 * @param {string} field
 * @param {any} value
 */
function valueInWords({ sale, money }, field, value) {
  const percent = (/** @type {number} */ bps) => `${bps / 100}%`;
  /** @param {any} band */
  const band = ({ from, step, bps, code, hammer_bps, premium_bps }) => {
    if (code) return `${code} (hammer ${percent(hammer_bps)}, premium ${percent(premium_bps)})`;
    return (step ? money.short(step) : percent(bps)) + (from ? ` from ${money.short(from)}` : "");
  };
  if (value === null || value.length === 0)
    return field === "increments" ? "the saleroom ladder" : "none";
  /** @param {any} each a lot's code, a buyer class or a charge */
  const charge = (each) => {
    if (typeof each === "string") return each;
    if (each.exempt_from)
      return `${each.code} (exempt from ${each.exempt_from.join(", ") || "nothing"})`;
    const parts = [
      ...each.tiers.map(band),
      ...["flat", "threshold", "minimum", "cap"].map(
        (name) => each[name] && `${name} ${money.short(each[name])}`,
      ),
      each.tax_bps && `tax ${percent(each.tax_bps)}`,
      each.every_lot && "every lot",
      each.replaces_premium && "as the premium",
      ...each.sources,
      ...(each.platforms ?? []),
    ];
    return `${each.title} (${parts.filter(Boolean).join(", ")})`;
  };
  if (["charges", "buyer_classes"].includes(field)) return value.map(charge).join(", ");
  /** @param {any} each */
  const platform = (each) => `${each.title} (paddles ${each.first_paddle} to ${each.last_paddle})`;
  if (field === "platforms") return value.map(platform).join(", ");
  if (Array.isArray(value)) return value.map(band).join(", ");
  if (AMOUNTS.includes(field)) return money.short(value);
  if (field.endsWith("_at")) return when(value, sale.time_zone);
  if (field.endsWith("_ms")) return duration(value);
  if (field.endsWith("_bps")) return percent(value);
  return field === "title" ? `“${value}”` : value;
}
