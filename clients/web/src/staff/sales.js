import { path } from "../client/http.js";
import {
  ask,
  badge,
  explain,
  fill,
  field,
  finalForm,
  form,
  h,
  select,
  table,
} from "../common/dom.js";
import { Money, parseDecimal, parsePercent } from "../common/money.js";
import { Resender } from "../common/resender.js";
import { Clash, isOvertaken, mayBeSaved, saveFields } from "../common/revisions.js";
import { count, occasion } from "../common/words.js";
import {
  chargesAsText,
  chargesEditor,
  classesEditor,
  platformsEditor,
  readBuyerClass,
  readCharge,
  readPlatform,
} from "./charges.js";
import { listing, smallButton } from "./parts.js";

/** @import { Http } from "../client/http.js" */
/** @import { Sale } from "../client/types.js" */
/** @import { Desk } from "./main.js" */

/**
 * Saves the form's terms, or for a sale that exists those edited, to the sale at this path.
 * @typedef {(sale: Target) => Promise<void>} Put
 * @typedef {{http: Http, api: string, resender?: Resender}} Target
 */

const TERMS = [
  ...["title", "description", "kind", "currency", "time_zone", "registration", "default_limit"],
  "first_online_paddle",
  "book",
  ...["soft_close_ms", "fair_warning_ms", "increments", "premium", "tax_bps", "tax_codes"],
  ...["charges", "buyer_classes", "platforms"],
  ...["max_keys_per_bidder", "visibility", "bidding_opens_at", "starts_at", "venue"],
];
const VISIBILITIES = {
  unlisted: "Unlisted: anyone with its address",
  public: "Public: listed on the front page",
  draft: "Draft: only staff, until it is published",
};
const AMOUNTS = ["default_limit", "premium", "increments", "charges"];

/**
 * @param {Http} http
 * @param {Desk["may"]} may
 */
export async function salesView(http, may) {
  /** @param {Sale & {unavailable?: boolean}} sale */
  const row = (sale) => [
    [
      h("a", { href: path`#/sales/${sale.sale}/lots` }, sale.title ?? sale.sale),
      sale.title && h("div", { class: "quiet" }, sale.sale),
      occasion(sale) && h("div", { class: "quiet" }, occasion(sale)),
    ],
    sale.unavailable
      ? badge("unavailable", "bad")
      : [
          badge(sale.kind),
          " ",
          sale.paused && badge("paused"),
          sale.visibility === "draft" && badge("draft", "pending"),
        ],
    sale.lots && sale.lots - (sale.void_lots ?? 0) - (sale.second_offers ?? 0),
    sale.open_lots,
  ];
  const show = select({ "": "All sales", "&finished=false": "Not finished" });
  show.ariaLabel = "Show";
  const list = h("div", {});
  const draw = (/** @type {Sale[]} */ sales) =>
    table("Sales", ["Sale", "Kind", ">Lots", ">Open"], sales.map(row));
  const read = async () => {
    const { value } = show;
    const card = await listing(
      { http, target: "/v1/sales", name: "sales", none: "No sales yet.", draw },
      200,
      `order=newest${value}`,
    );
    if (value === show.value) fill(list, card);
  };
  show.onchange = () =>
    read().catch((error) => fill(list, h("p", { class: "fault", role: "alert" }, explain(error))));
  await read();
  const id = h("input", { required: true, maxlength: 128, placeholder: "spring-fine-art" });
  const resender = new Resender(http);
  /** @param {Put} put */
  const create = async (put) => {
    await put({ http, api: path`/v1/sales/${id.value}`, resender });
    // The form stays on show until the next view has loaded.
    fresh.inert = true;
    location.hash = path`#/sales/${id.value}/import`;
  };
  const fresh = termsForm(
    undefined,
    "Create sale",
    create,
    field("Id", id, "It appears in the sale's address."),
  );
  return [
    h(
      "header",
      { class: "heading" },
      h("h2", {}, "Sales"),
      h("div", { class: "tools" }, show, may("admin") && smallButton("New sale", () => id.focus())),
    ),
    list,
    may("admin") && h("section", { class: "card stack" }, h("h3", {}, "New sale"), fresh),
  ];
}

/** @param {Desk} desk */
export function termsView({ http, sale, api, may, redrawHeading }) {
  const saved = h("p", { class: "note", role: "status", "data-tone": "good" });
  /** @param {Put} put */
  const save = async (put) => {
    saved.textContent = "";
    await put({ http, api });
    saved.textContent = "Saved.";
    redrawHeading();
  };
  const terms = h("fieldset", { disabled: !may("admin") }, termsForm(sale, "Save terms", save));
  return [h("section", { class: "card stack" }, terms, saved)];
}

/** @param {Desk} desk of a draft */
export function publish({ http, sale, api, redraw }) {
  const visibility = select({ public: VISIBILITIES.public, unlisted: VISIBILITIES.unlisted });
  const note = h(
    "p",
    {},
    "Lots can then no longer be deleted, renumbered or made to close earlier.",
  );
  ask("Publish the sale", [field("Visibility", visibility), note], "Publish", async () => {
    await write({ http, api }, sale, { visibility: visibility.value });
    await redraw();
  });
}

/** @param {Desk} desk of a live sale */
export function endSale({ http, summary, api, redraw }) {
  const words =
    "Every lot that has not been offered is passed, even if it has bids. A lot on the block stays there.";
  const resender = new Resender(http);
  let { revision } = summary;
  ask("End the sale", [h("p", {}, words)], "End sale", async () => {
    try {
      await resender.write("POST", `${api}/end`, {}, revision);
    } catch (error) {
      if (!isOvertaken(error)) throw error;
      const now = await http.get(`${api}/summary`);
      revision = now.revision;
      const left = `${count(now.sale.open_lots, "lot")} not closed`;
      throw new Error(`The sale has changed, and has ${left}. To go ahead, press End sale again`, {
        cause: error,
      });
    }
    await redraw();
  });
}

/**
 * Creates a sale, or saves edits beside whatever others have saved. A PUT replaces every term.
 * @param {Target} to
 * @param {Sale | undefined} shown
 * @param {object} edits
 * @returns {Promise<Sale>}
 */
function write(to, shown, edits) {
  if (!shown) return (to.resender ?? new Resender(to.http)).write("PUT", to.api, edits, 0);
  const edited = Object.keys(edits);
  const fields = AMOUNTS.some((name) => name in edits) ? [...edited, "currency"] : edited;
  return saveFields(to, to.api, shown, [...new Set(fields)], edits, (now) =>
    Object.fromEntries(TERMS.map((name) => [name, now[name]])),
  );
}

/**
 * A sale's terms as its form shows them.
 * @param {Sale} sale
 * @returns {Record<string, string>}
 */
function asText(sale) {
  const money = new Money(sale);
  /** @param {[number, string | number][]} rows */
  const bands = (rows) =>
    rows.map(([from, value]) => `${value}${from ? ` from ${money.plain(from)}` : ""}`).join("\n");
  /** @param {Sale["premium"]} tiers */
  const rates = (tiers) => bands(tiers.map(({ from, bps }) => [from, bps / 100]));
  const steps = Array.isArray(sale.increments) ? sale.increments : [];
  return {
    title: sale.title,
    description: sale.description ?? "",
    venue: sale.venue ?? "",
    starts_at: sale.starts_at ? localTime(sale.starts_at, sale.time_zone) : "",
    kind: sale.kind,
    book: sale.book ?? "open",
    currency: sale.currency,
    time_zone: sale.time_zone ?? "",
    registration: sale.registration,
    visibility: sale.visibility ?? "unlisted",
    bidding_opens_at: sale.bidding_opens_at ? localTime(sale.bidding_opens_at, sale.time_zone) : "",
    default_limit: sale.default_limit === undefined ? "" : money.plain(sale.default_limit),
    first_online_paddle: `${sale.first_online_paddle ?? ""}`,
    soft_close_ms: `${sale.soft_close_ms / 1000}`,
    tax_bps: `${sale.tax_bps / 100}`,
    tax_codes: sale.tax_codes
      .map(
        ({ code, hammer_bps, premium_bps }) => `${code} ${hammer_bps / 100} ${premium_bps / 100}`,
      )
      .join("\n"),
    premium: rates(sale.premium),
    ...chargesAsText(sale, (amount) => money.plain(amount), rates),
    increments: bands(steps.map(({ from, step }) => [from, money.plain(step)])),
  };
}

/**
 * A time as a form shows it, in the sale's zone or else the device's.
 * @param {string} time
 * @param {string} [timeZone]
 */
function localTime(time, timeZone) {
  return new Date(time).toLocaleString("sv", { timeZone }).replace(" ", "T");
}

/**
 * Reads bands written one to a line, such as "20 from 450000". The first needs no "from".
 * @param {string} text
 * @param {number} digits of the currency
 * @param {string} currency
 */
function readBands(text, digits, currency) {
  return text
    .split("\n")
    .filter((line) => line.trim())
    .map((line) => {
      const [value, from = "0"] = line.split(/from/i);
      return { value, from: parseDecimal(from, digits, currency) };
    });
}

/** @param {string} text with one to a line, such as "import 5 20" */
function readTaxCodes(text) {
  const lines = text.split("\n").map((line) => line.trim());
  return lines.filter(Boolean).map((line) => {
    const [, code, hammer, premium] = /^(.+?)\s+([\d.,]+ ?%?)\s+([\d.,]+ ?%?)$/.exec(line) ?? [];
    if (!code)
      throw new Error(`“${line}” is not a tax code and two rates. Write it like import 5 20`);
    return { code, hammer_bps: parsePercent(hammer), premium_bps: parsePercent(premium) };
  });
}

/**
 * @param {Sale | undefined} sale
 * @param {string} verb
 * @param {(put: Put) => Promise<void>} save
 * @param {HTMLElement} [first] a field to put before the rest
 */
function termsForm(sale, verb, save, first) {
  const title = h("input", { required: true });
  const kind = select({
    timed: "Timed: lots close by the clock",
    live: "Live: led by an auctioneer",
  });
  const book = select({
    sealed: "Sealed: bids show when the lot opens",
    open: "Open: bids show at once",
  });
  const bookField = field("Book", book, "For maximums that are left before a lot is on the block.");
  const showBook = () => (bookField.hidden = kind.value !== "live");
  kind.addEventListener("change", showBook);
  /** Only a live sale has a book. During an upgrade, a sale can be made only if this is unsaid. */
  const readBook = () => {
    if (kind.value === "live" && book.value === "sealed") return "sealed";
    return sale?.book && "open";
  };
  const currency = h("input", { required: true, pattern: "[A-Za-z]{3}", value: "GBP" });
  const zone = h("input", { value: Intl.DateTimeFormat().resolvedOptions().timeZone });
  const registration = select({
    approval: "Staff approve each bidder",
    open: "Anyone signed in may bid",
  });
  const { draft, ...published } = VISIBILITIES;
  const isDraft = sale?.visibility === "draft";
  const visibility = select(sale && !isDraft ? published : { ...published, draft });
  visibility.disabled = isDraft;
  const opens = h("input", { type: "datetime-local", step: 1 });
  const starts = h("input", { type: "datetime-local", step: 1 });
  const venue = h("input", { maxlength: 1000 });
  const description = h("textarea", { rows: 2 });
  /**
   * The gateway reads a local time in the sale's zone.
   * @param {HTMLInputElement} input
   */
  const readTime = ({ value }) => {
    if (!value) return undefined;
    return zone.value ? value : new Date(value).toISOString();
  };
  const limit = h("input", { inputmode: "decimal" });
  const paddles = h("input", { type: "number", min: 1 });
  const softClose = h("input", { inputmode: "decimal", required: true, value: 120 });
  const tax = h("input", { inputmode: "decimal", required: true, value: 0 });
  const premium = h("textarea", { rows: 2 });
  const taxCodes = h("textarea", { rows: 2 });
  const increments = h("textarea", { rows: 2 });

  /** @param {number} digits of the currency */
  const readIncrements = (digits) => {
    const table = readBands(increments.value, digits, currency.value).map(({ from, value }) => ({
      from,
      step: parseDecimal(value, digits, currency.value),
    }));
    return table.length ? table : "saleroom";
  };
  /** @type {(text: string, digits: number) => Sale["premium"]} */
  const readTiers = (text, digits) =>
    readBands(text, digits, currency.value).map(({ from, value }) => ({
      from,
      bps: parsePercent(value),
    }));
  const [charges, classes, platforms] = [chargesEditor(), classesEditor(), platformsEditor()];
  /** @param {number} digits of the currency */
  const readCharges = (digits) =>
    charges.rows().map((row) =>
      readCharge(
        row,
        (text) => parseDecimal(text, digits, currency.value),
        (text) => readTiers(text, digits),
      ),
    );
  /** @type {Record<string, [{value: string}, (digits: number) => unknown]>} */
  const terms = {
    title: [title, () => title.value],
    kind: [kind, () => kind.value],
    book: [book, readBook],
    currency: [currency, () => currency.value.toUpperCase()],
    time_zone: [zone, () => zone.value],
    registration: [registration, () => registration.value],
    // A cluster that is being upgraded can create a sale only if this is left unsaid.
    visibility: [
      visibility,
      () => (sale || visibility.value !== "unlisted" ? visibility.value : undefined),
    ],
    bidding_opens_at: [opens, () => readTime(opens)],
    starts_at: [starts, () => readTime(starts)],
    venue: [venue, () => venue.value],
    description: [description, () => description.value],
    default_limit: [
      limit,
      (digits) => (limit.value ? parseDecimal(limit.value, digits, currency.value) : undefined),
    ],
    first_online_paddle: [paddles, () => (paddles.value ? paddles.valueAsNumber : undefined)],
    soft_close_ms: [softClose, () => parseDecimal(softClose.value, 3)],
    tax_bps: [tax, () => parsePercent(tax.value)],
    tax_codes: [taxCodes, () => readTaxCodes(taxCodes.value)],
    premium: [premium, (digits) => readTiers(premium.value, digits)],
    charges: [charges, (digits) => ifAny(readCharges(digits))],
    buyer_classes: [classes, () => ifAny(classes.rows().map(readBuyerClass))],
    platforms: [platforms, () => ifAny(platforms.rows().map(readPlatform))],
    increments: [increments, readIncrements],
  };
  const typed = () => new Map(Object.entries(terms).map(([name, [{ value }]]) => [name, value]));
  let saved = new Map();
  /**
   * Shows the sale as it is, except for edits that are still to be saved.
   * @param {Sale} latest
   * @param {(name: string) => boolean} unsaved
   */
  const show = (latest, unsaved = () => false) => {
    const before = typed();
    sale = latest;
    for (const [name, text] of Object.entries(asText(latest))) terms[name][0].value = text;
    saved = typed();
    for (const [name, text] of before) if (unsaved(name)) terms[name][0].value = text;
  };
  if (sale) show(sale);
  showBook();
  /** @type {Put} */
  const put = async (to) => {
    const now = typed();
    const edited = (/** @type {string} */ name) => now.get(name) !== saved.get(name);
    // Another currency may have other minor units.
    const sent = Object.keys(terms).filter(
      (name) =>
        edited(name) ||
        (edited("currency") && AMOUNTS.includes(name)) ||
        (edited("kind") && name === "book"),
    );
    const read = (/** @type {number} */ digits) =>
      Object.fromEntries(sent.map((name) => [name, terms[name][1](digits)]));
    const code = currency.value.toUpperCase();
    const digits = sale?.currency === code ? sale.minor_digits : minorDigits(code);
    try {
      let latest = await write(to, sale, read(digits));
      // Browsers give a few currencies fewer decimal places than ISO 4217, which the ledger follows.
      if (sent.includes("currency") && latest.minor_digits !== digits) {
        latest = await write(to, latest, read(latest.minor_digits));
      }
      const meanwhile = typed();
      if (sale) show(latest, (name) => meanwhile.get(name) !== now.get(name));
    } catch (error) {
      if (mayBeSaved(error)) for (const name of sent) saved.delete(name);
      if (!(error instanceof Clash)) throw error;
      show(error.now, (name) => sent.includes(name) && !error.fields.includes(name));
      throw new Error(`${error.message}. The form now shows that change`, { cause: error });
    }
    if (sale && [...typed()].some(([name, text]) => text !== saved.get(name))) {
      throw new Error("The earlier terms were saved. What you typed meanwhile is not saved yet");
    }
  };
  const fields = [
    first,
    field("Title", title),
    field("Kind", kind),
    bookField,
    field("Currency", currency),
    field("Time zone", zone, "Such as Europe/London."),
    field("Visibility", visibility, isDraft ? "To change it, press Publish." : undefined),
    field("Bidding opens", opens, "In that time zone. Empty for at once."),
    field("Starts", starts, "Likewise. Bidders see it in their own zone."),
    field("Venue", venue),
    field("Description", description),
    field("Registration", registration),
    field("First online paddle", paddles, "Such as 5000. Empty to share the room's numbers."),
    field("Spending limit", limit, "For bidders without their own. Empty for none."),
    field("Soft close, in seconds", softClose, "A late bid leaves this long. 0 is a hard close."),
    field("Tax on the premium, in %", tax),
    field("Buyer's premium, in %", premium, "One tier a line: “25”, then “20 from 450000”."),
    field(
      "Tax codes",
      taxCodes,
      "One a line, with its rates in % on hammer and premium: “import 5 20”.",
    ),
    field(
      "Increments",
      increments,
      "One step a line: “5”, then “10 from 100”. Empty for the saleroom ladder.",
    ),
  ];
  const parts = [
    h("div", { class: "fields" }, fields),
    charges.element,
    classes.element,
    platforms.element,
    h("div", {}, h("button", { class: "primary" }, verb)),
  ];
  return (sale ? form : finalForm)(() => save(put), parts);
}

/**
 * A gateway of 0.6.0 refuses a term that it does not know, even an empty one.
 * @param {unknown[]} list
 */
function ifAny(list) {
  return list.length ? list : undefined;
}

/** @param {string} currency */
function minorDigits(currency) {
  return (
    new Intl.NumberFormat("en", { style: "currency", currency }).resolvedOptions()
      .maximumFractionDigits ?? 2
  );
}
