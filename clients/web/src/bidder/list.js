import { isClosed } from "../client/board.js";
import { isPassing, path, Problem } from "../client/http.js";
import { LOT_ORDER } from "../common/catalogue.js";
import { explain, fill, h, setText } from "../common/dom.js";
import { invoiceSheet, readCaveat } from "../common/invoice.js";
import { coalesced } from "../common/page.js";
import { STAGGER_MS } from "./aftermath.js";
import { lotCard } from "./card.js";
import { Filters } from "./filters.js";
import { Search } from "./search.js";

/** @import { Room } from "./main.js" */

const SCREENFUL = 48;
/** How long Open must have held a closed lot, untouched, before it drops its closed lots. */
const LINGER_MS = 5000 + STAGGER_MS;
const TABS = { open: "Open", closed: "Closed", watched: "Watch list", mine: "My bids" };
/** Those that hold the catalogue between them, and that a search applies to. */
const SEARCHED = ["open", "closed"];
const NO_INVOICE = "Your sign-in has expired, so your invoice cannot be shown.";

/** The sale's lots. One that closes leaves Open only when no finger is there for it to move under. */
export class LotList {
  element = h("section", { class: "lots", "aria-label": "Lots" });
  bar = h("nav", { class: "bar", "aria-label": "Find lots" });
  /** @type {string[]} */
  lots = [];
  /** Called when the bidder turns to another list. */
  onask = () => {};

  #tab = "open";
  #most = SCREENFUL;
  #loads = 0;
  /** The last of them to be put on the page. */
  #loaded = 0;
  /** The tab whose lots are on the page, which lags while another is read. */
  #listed = "";
  #searched = "";
  /** The bidder's lots, and which they have won, as of the last drawing. */
  #holdings = "";
  /** Every lot that has been on the watch list since that tab was chosen. */
  #watched = new Set();
  /** Since when Open has held a closed lot and been left alone. @type {number | undefined} */
  #lingeringSince;
  #retry = coalesced(() => this.#read(this.#tab, this.#most));
  #search;
  #filters;
  #tabs = Object.entries(TABS).map(([tab, label]) =>
    h("button", { value: tab, onclick: () => this.#ask(tab) }, label),
  );
  #offered = h("div", { hidden: true });
  #items = h("ul", {});
  #empty = h("p", { class: "quiet", role: "status" });
  #invoice = h("div", {});
  #more = h("button", { onclick: () => this.#ask(this.#tab, this.#most + SCREENFUL) }, "Show more");
  /** @type {Map<string, {element: HTMLElement, update: (shown: string | undefined) => void}>} */
  #cards = new Map();
  #room;

  /** @param {Room} room */
  constructor(room) {
    this.#room = room;
    const narrow = () => this.#ask(this.#tab === "closed" ? "closed" : "open");
    this.#search = new Search(room, narrow);
    this.#filters = new Filters(room, narrow);
    const { box, hint } = this.#search;
    hint.onclick = () => this.#ask(this.#tab === "open" ? "closed" : "open");
    fill(this.bar, box, h("div", { class: "tabs" }, this.#tabs));
    fill(
      this.element,
      this.#filters.element,
      hint,
      this.#offered,
      this.#items,
      this.#empty,
      this.#more,
      this.#invoice,
    );
    const touch = () => (this.#lingeringSince = undefined);
    for (const type of ["pointerdown", "pointermove", "keydown"])
      this.element.addEventListener(type, touch);
    addEventListener("scroll", touch);
  }

  /** @param {HTMLElement | null} offer to show above the watch list */
  offerInWatched(offer) {
    fill(this.#offered, offer);
  }

  load() {
    return this.#show(
      this.#room.sale.open_lots === 0 && this.#room.sale.lots > 0 ? "closed" : "open",
    );
  }

  /** @param {string | undefined} shown the lot in the panel */
  draw(shown) {
    const { board } = this.#room.stream;
    const holdings = JSON.stringify(board.bidOn.map((lot) => [lot, board.standing(lot) === "won"]));
    if (holdings !== this.#holdings && this.#tab === "mine") this.#show("mine", this.#most);
    this.#holdings = holdings;
    if (this.#tab === "watched") this.#addWatched();
    if (!SEARCHED.includes(this.#tab) && !document.hidden) this.#room.mine.followList();
    for (const { update } of this.#cards.values()) update(shown);
    if (this.#tab === "open" && this.#loaded === this.#loads) this.#dropClosed();
  }

  /** A lot that is taken off stays on the page, so that a slip can be undone. */
  #addWatched() {
    const { size } = this.#watched;
    for (const lot of this.#room.watchList.lots) this.#watched.add(lot);
    if (this.#watched.size > size) this.#show("watched", this.#most);
  }

  /** Lots that closed unwatched look open until they are listed, so a screenful of them goes at once. */
  #dropClosed() {
    const { board } = this.#room.stream;
    const closed = this.lots.filter((lot) => isClosed(board.state(lot)?.status ?? "open"));
    if (!closed.length) return;
    this.#lingeringSince ??= performance.now();
    const hidesTheRest = closed.length === this.lots.length && !this.#more.hidden;
    if (hidesTheRest || performance.now() - this.#lingeringSince >= LINGER_MS)
      this.#show("open", this.#most);
  }

  /**
   * Takes in new lots, and an adjusted invoice.
   * @param {string[] | null} revised null for any
   */
  async catchUp(revised) {
    const lacking = this.#room.catalogue.mayLack(revised);
    if (lacking) this.#room.catalogue.forgetOrder();
    if (lacking || this.#tab === "mine") await this.#show(this.#tab, this.#most);
  }

  /**
   * Lots close, and are bid on elsewhere, without the page watching them, so those lists are read again.
   * @param {string} tab
   * @param {number} most
   */
  #ask(tab, most = SCREENFUL) {
    this.#offered.hidden = tab !== "watched";
    this.#filters.element.hidden = !SEARCHED.includes(tab);
    if (SEARCHED.includes(tab)) this.#room.catalogue.forgetOrder();
    else {
      this.#room.mine.refresh();
      this.#search.clear();
      this.#watched = new Set(this.#room.watchList.lots);
    }
    if (most === SCREENFUL) {
      // The list itself says if the sale is out of reach.
      this.#search.pointTo(tab === "open").catch(console.warn);
      this.onask();
    }
    return this.#show(tab, most);
  }

  /**
   * @param {string} tab
   * @param {number} most
   */
  async #show(tab, most = SCREENFUL) {
    this.#tab = tab;
    this.#most = most;
    for (const button of this.#tabs) button.ariaPressed = `${button.value === tab}`;
    if (tab !== this.#listed) setText(this.#empty, "Loading…");
    await this.#read(tab, most).catch((error) => isPassing(error) && void this.#retry());
  }

  /**
   * @param {string} tab
   * @param {number} most
   */
  async #read(tab, most) {
    const load = ++this.#loads;
    try {
      const [lots, invoice] = await Promise.all([
        this.#find(tab, most + 1),
        tab === "mine" && this.#fetchInvoice(),
      ]);
      if (load !== this.#loads) return;
      this.#loaded = load;
      this.#list(tab, lots.slice(0, most), invoice);
      this.#more.hidden = lots.length <= most;
      setText(this.#empty, lots.length ? "" : this.#whyEmpty());
    } catch (error) {
      if (load !== this.#loads) return;
      if (tab !== this.#listed) this.#list("", [], null);
      setText(this.#empty, explain(error));
      throw error;
    }
  }

  /**
   * @param {string} tab
   * @param {string[]} lots
   * @param {import("../common/dom.js").Child} invoice
   */
  #list(tab, lots, invoice) {
    // The browser would scroll to keep a card of the last search still.
    if (tab !== this.#listed || this.#search.words !== this.#searched) this.#placeCards([]);
    this.#listed = tab;
    this.#searched = this.#search.words;
    this.lots = lots;
    this.#lingeringSince = undefined;
    this.#placeCards(lots);
    fill(this.#invoice, invoice);
    this.#more.hidden = true;
    this.#room.stream.board.onchange();
  }

  /**
   * Cards that remain are left in the page, which keeps the focus and the place in the list.
   * @param {string[]} lots
   */
  #placeCards(lots) {
    const before = this.#cards;
    this.#cards = new Map(lots.map((lot) => [lot, before.get(lot) ?? lotCard(this.#room, lot)]));
    for (const [lot, { element }] of before) if (!this.#cards.has(lot)) element.remove();
    let next = this.#items.firstElementChild;
    for (const { element } of this.#cards.values()) {
      if (element === next) next = element.nextElementSibling;
      else this.#items.insertBefore(element, next);
    }
  }

  #whyEmpty() {
    if (this.#tab === "mine" && !this.#room.mine.known) return "Sign in to see your bids.";
    if (this.#tab === "watched") return "Press the star on a lot to keep it here. That is no bid.";
    if (this.#tab !== "mine" && this.#filters.chosen.length)
      return "No lots here match the filters.";
    return this.#search.words ? "No lots here match the search." : "No lots here.";
  }

  /**
   * @param {string} tab
   * @param {number} most
   */
  async #find(tab, most) {
    const { catalogue, stream, mine, watchList } = this.#room;
    const { board } = stream;
    /** @param {string} lot */
    const isLatest = (lot) => board.latest(lot) === lot;
    if (!SEARCHED.includes(tab) && !mine.known) await mine.read();
    if (tab === "watched") return (await watchList.read(catalogue)).slice(0, most);
    if (tab === "mine") {
      const lots = board.bidOn.filter(isLatest).sort(LOT_ORDER.compare).slice(0, most);
      await catalogue.load(lots);
      return lots;
    }
    const closed = tab === "closed";
    return catalogue.find(
      ({ lot, status }) => isClosed(board.state(lot)?.status ?? status) === closed && isLatest(lot),
      most,
      [["closed", `${closed}`], ["search", this.#search.words], ...this.#filters.chosen],
    );
  }

  async #fetchInvoice() {
    const { http, me, sale, money } = this.#room;
    if (!http.token) return me && h("p", { class: "note" }, NO_INVOICE);
    try {
      const caveat = await readCaveat(http, sale.sale);
      const invoice = await http.get(path`/v1/sales/${sale.sale}/my/invoice`);
      return invoiceSheet(invoice, sale, money, caveat);
    } catch (error) {
      if (error instanceof Problem && error.status === 404) return null;
      throw error;
    }
  }
}
