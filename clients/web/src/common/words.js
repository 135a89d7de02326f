import { isClosed } from "../client/board.js";

/** @import { Clock } from "../client/clock.js" */
/** @import { Details, LotState } from "../client/types.js" */
/** @import { Money } from "./money.js" */

const STATUSES = {
  upcoming: "Coming up",
  open: "On the block",
  hammered: "Hammer down",
  sold: "Sold",
  passed: "Passed",
  withdrawn: "Withdrawn",
  void: "Void",
  cancelled: "Sale cancelled",
};

const CHANNELS = {
  internet: "Internet",
  floor: "In the room",
  telephone: "Telephone",
  commission: "On the book",
  platform: "Another platform",
};

/**
 * Where a live lot's leader is bidding from, unless its entry is from before the last bid.
 * @param {LotState} state
 * @param {LotState & Details} [entry]
 */
export function channel(state, entry) {
  return entry?.leader_source && entry.bids === state.bids
    ? (entry.leader_platform ?? CHANNELS[entry.leader_source])
    : "";
}

/**
 * A bidder's name, or else their id. A platform's bidder has an id that only programs should read.
 * @param {{name?: string | null, bidder: string}} who
 */
export function nameOrId({ name, bidder }) {
  return name ?? bidder.replace(/^platform:([^:]+):(paddle|buyer):/, "$1 $2 ");
}

/**
 * Rounded up, so that it reads 0:00 only when the time is up.
 * @param {number} millis
 */
export function countdown(millis) {
  const seconds = Math.max(0, Math.ceil(millis / 1000));
  const minutes = Math.floor(seconds / 60);
  const hours = Math.floor(minutes / 60);
  if (hours >= 24) return `${Math.floor(hours / 24)}d ${hours % 24}h`;
  if (hours >= 1) return `${hours}h ${minutes % 60}m`;
  return `${minutes}:${`${seconds % 60}`.padStart(2, "0")}`;
}

/**
 * Where a lot has got to: its clock, or a word. Only the ledger closes a lot, never the countdown.
 * @param {LotState} state
 * @param {Clock} clock
 * @param {Details} [entry]
 * @returns {{text: string, tone: string}}
 */
export function progress(state, clock, entry) {
  const status = outcome(state, entry);
  if (!isClosed(state.status) && state.paused_at) return { text: "Paused", tone: "paused" };
  const end = state.ends_at ?? state.fair_warning_ends_at;
  if (state.status !== "open" || !end) return { text: STATUSES[status], tone: status };
  if (!clock.known) return { text: "…", tone: "open" };
  const left = Date.parse(end) - clock.now();
  if (!state.ends_at) {
    return {
      text: `Fair warning${left > 0 ? `: ${Math.ceil(left / 1000)}s` : ""}`,
      tone: "urgent",
    };
  }
  return { text: left > 0 ? countdown(left) : "Closing…", tone: left < 60_000 ? "urgent" : "open" };
}

/**
 * The number by which people know a lot, which a struck bid does not change.
 * @param {{lot: string, number?: string}} state
 */
export function lotNumber({ lot, number }) {
  return number ?? lot;
}

/**
 * A lot's status after any adjustments, which leave its own as it was at the close.
 * @param {LotState} state
 * @param {Details} [entry]
 */
export function outcome({ status }, entry) {
  if (entry?.adjusted_hammer === undefined) return status;
  return entry.adjusted_hammer ? "sold" : "cancelled";
}

/**
 * Whether a maximum on this lot would be held unseen.
 * @param {{book?: string}} sale
 * @param {LotState} state
 */
export function isSealed({ book }, { status }) {
  return book === "sealed" && status === "upcoming";
}

/**
 * The figure to show large, and what to call it.
 * @param {LotState} state
 * @param {Money} money
 * @param {Details} [entry]
 */
export function headline(state, money, entry) {
  // An adjustment's hammer price is for the whole lot.
  if (entry?.adjusted_hammer)
    return { label: "Sold for", figure: money.short(entry.adjusted_hammer) };
  if (state.price === null) return { label: "Opening bid", figure: money.each(state.ask, state) };
  const closed = outcome(state, entry) === "sold" ? "Sold for" : "Last bid";
  return {
    label: isClosed(state.status) ? closed : "Current bid",
    figure: money.each(state.price, state),
  };
}

/**
 * What a bid or a price comes to for all of a lot's pieces.
 * @param {number} amount
 * @param {{quantity?: number}} lot
 */
export function whole(amount, { quantity = 1 }) {
  return amount * quantity;
}

/**
 * It also says if the lot is priced by the piece.
 * @param {Details & {quantity?: number}} lot
 * @param {Money} money
 */
export function estimate({ low_estimate, high_estimate, quantity }, money) {
  const figures = [low_estimate, high_estimate].flatMap((each) => (each ? money.short(each) : []));
  const range = figures.length ? `Estimate ${figures.join(" – ")}` : "";
  if (!quantity) return range;
  return `${count(quantity, "piece")}, priced by the piece${range && ` · ${range} each`}`;
}

/**
 * @param {number} n
 * @param {string} noun
 */
export function count(n, noun) {
  return `${n.toLocaleString()} ${noun}${n === 1 ? "" : "s"}`;
}

/**
 * A date and time in the sale's zone, or else the device's.
 * @param {string} time
 * @param {string} [timeZone]
 */
export function when(time, timeZone) {
  const style = /** @type {const} */ ({ dateStyle: "medium", timeStyle: "long" });
  return new Date(time).toLocaleString(undefined, { ...style, timeZone });
}

const READERS_TIME = new Intl.DateTimeFormat(undefined, {
  weekday: "short",
  day: "numeric",
  month: "long",
  year: "numeric",
  hour: "2-digit",
  minute: "2-digit",
  timeZoneName: "short",
});

/**
 * A date and time for the public, in the zone of the reader's device.
 * @param {string} time
 */
export function readersTime(time) {
  return READERS_TIME.format(new Date(time));
}

/**
 * When and where a sale is held, as far as it says.
 * @param {{starts_at?: string, venue?: string}} sale
 */
export function occasion({ starts_at, venue }) {
  return [starts_at && readersTime(starts_at), venue].filter(Boolean).join(" · ");
}

/**
 * By zone, since a format is too slow to make for each row of an audit trail.
 * @type {Map<string | undefined, Intl.DateTimeFormat>}
 */
const instants = new Map();

/**
 * A time of day to the millisecond, as a dispute needs it.
 * @param {string} time
 * @param {string} [timeZone]
 */
export function instant(time, timeZone) {
  const format =
    instants.get(timeZone) ??
    new Intl.DateTimeFormat(undefined, {
      hour: "2-digit",
      minute: "2-digit",
      second: "2-digit",
      fractionalSecondDigits: 3,
      hourCycle: "h23",
      timeZone,
    });
  instants.set(timeZone, format);
  return format.format(new Date(time));
}

/**
 * Where a bid came from, and what its client asked of it.
 * @param {{source?: string, platform?: string, either_or?: string, plus_one?: boolean}} bid
 */
export function aboutBid({ source, platform, either_or, plus_one }) {
  return [platform ?? source, plus_one && "plus one", either_or && `either/or “${either_or}”`]
    .filter(Boolean)
    .join(", ");
}
