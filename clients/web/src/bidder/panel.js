import { isClosed } from "../client/board.js";
import { explain, fill, h, setText } from "../common/dom.js";
import {
  count,
  estimate,
  headline,
  isSealed,
  lotNumber,
  occasion,
  progress,
  readersTime,
  whole,
} from "../common/words.js";
import { noticeLine } from "../common/notice.js";
import { bidList } from "./bid-list.js";
import { askToCancel } from "./cancel.js";
import { confirmBid } from "./confirm.js";
import { checkMaximum, MaximumForm } from "./maximum.js";
import { Offer, RunOfTaps } from "./offer.js";
import { cover, plate, thumbnails } from "./photographs.js";
import { star } from "./star.js";
import { waitingWords } from "./waiting.js";

/** @import { Amounts, Bid, LotEntry, LotState } from "../client/types.js" */
/** @import { Account } from "./account.js" */
/** @import { Room } from "./main.js" */
/** @import { News } from "./news.js" */
/** @import { Topic } from "./toasts.js" */

/**
 * Whether the whole of a line is on the screen, with nothing over it.
 * @param {Element} line
 */
function isInSight(line) {
  const { top, bottom, left, width } = line.getBoundingClientRect();
  const isAt = (/** @type {number} */ y) => document.elementFromPoint(left + width / 2, y) === line;
  return isAt(top + 1) && isAt(bottom - 1);
}

/** The lot on show, and the controls to bid on it. */
export class Panel {
  element = h("section", { class: "panel card", "aria-label": "Lot on show" });

  #wait = h("p", { class: "quiet wait", role: "status" });
  #head = h("div", { class: "head" });
  #title = h("h2", { tabindex: -1 });
  #thumbnails = h("div", { class: "thumbnails" });
  #prose = h("div", { class: "prose" });
  #details = h("a", { class: "details" }, "Read the whole entry");
  #next = h("a", { class: "elsewhere" });
  #link = h("a", { class: "elsewhere" });
  #label = h("p", { class: "eyebrow" });
  #price = h("p", { class: "figure price" });
  #facts = h("p", { class: "quiet" });
  #end = h("p", { class: "quiet end" });
  #clockLabel = h("p", { class: "eyebrow" });
  #clock = h("p", { class: "figure clock", role: "timer" });
  #standing = h("p", { class: "note standing", role: "status" });
  #answer = h("p", { class: "answer", role: "status" });
  #spoken = h("p", { class: "unseen", "aria-live": "polite", "aria-atomic": "true" });
  #tap = h("button", {
    class: "primary tap",
    onpointerdown: () => this.#noteOffer(),
    onclick: () => this.#bidAsk(),
  });
  #total = h("p", { class: "quiet total" });
  #opening = h("p", { class: "note opening", role: "status" });
  #cancel = h(
    "button",
    { class: "small", onclick: () => this.#askToCancel() },
    "Cancel my maximum",
  );
  #notice = noticeLine();
  #bids;
  #maximum;
  #star;
  #controls = h("div", { class: "controls" });

  /**
   * It has no edition if the entry was outdated.
   * @type {{entry: LotEntry, state: LotState, total: number, edition?: number} | null}
   */
  #shown = null;
  #offer = new Offer();
  #run = new RunOfTaps();
  /** The notice under which the bidder has confirmed a bid on each lot. @type {Map<string, string | undefined>} */
  #agreed = new Map();
  #room;
  #account;
  #news;

  /**
   * @param {Room} room
   * @param {Account} account
   * @param {News} news
   */
  constructor(room, account, news) {
    this.#room = room;
    this.#account = account;
    this.#news = news;
    this.#star = star(room);
    this.#bids = bidList(room);
    this.#maximum = new MaximumForm(room, (amount) => this.#confirm(amount, "max"));
    fill(this.#controls, this.#tap, this.#total, this.#maximum.element);
    const figures = h(
      "div",
      { class: "figures" },
      h("div", {}, this.#label, this.#price, this.#facts),
      h("div", {}, this.#clockLabel, this.#clock),
    );
    // What comes and goes sits below the button, so that the button never moves under a finger.
    fill(
      this.element,
      this.#wait,
      this.#head,
      figures,
      this.#controls,
      this.#notice.element,
      this.#opening,
      account.obstacle,
      this.#standing,
      this.#cancel,
      this.#answer,
      this.#next,
      this.#link,
      this.#end,
      this.#thumbnails,
      this.#prose,
      this.#bids.element,
      this.#details,
      this.#spoken,
    );
    // A dialog may come and go between two drawings.
    new MutationObserver(() => this.#noteOffer()).observe(document.body, { childList: true });
  }

  /** Where the Bid button is on the screen. */
  get tapBox() {
    return this.#tap.getBoundingClientRect();
  }

  reveal() {
    this.#offer = new Offer();
    this.#noteOffer();
    this.element.scrollTop = 0;
    this.takeFocus();
  }

  takeFocus() {
    this.#title.focus({ preventScroll: true });
  }

  /**
   * Whether the bidder can see the whole of this line about a lot.
   * @param {Topic} topic
   * @param {string} lot
   */
  shows(topic, lot) {
    if (document.hidden || lot !== this.#shown?.entry.lot) return false;
    // A waiting bid has the line to itself.
    if (topic === "answer" && this.#room.outbox.pending.some((bid) => bid.lot === lot))
      return false;
    const line =
      topic === "watch" ? this.#title : topic === "standing" ? this.#standing : this.#answer;
    return isInSight(line);
  }

  /** Whether the lot has a saleroom notice that is out of sight, and that no bid has been made under. */
  get #hidesNotice() {
    const { lot = "", notice } = this.#shown?.entry ?? {};
    return Boolean(notice) && this.#agreed.get(lot) !== notice && !isInSight(this.#notice.element);
  }

  /** @param {string | undefined} lot */
  draw(lot) {
    const { catalogue, stream, money, sale } = this.#room;
    const entry = lot === undefined ? undefined : catalogue.entry(lot);
    const state = entry && stream.board.state(entry.lot);
    this.element.hidden = lot === undefined;
    if (!entry || !state) return this.#drawAbsent(lot);
    this.element.classList.remove("absent");
    const before = this.#shown;
    const owed = money.owed(whole(state.ask, state), entry.tax_code, entry.charges);
    const { total } = owed;
    this.#maximum.show(lotNumber(entry), state.quantity);
    if (before?.entry !== entry) this.#drawEntry(entry);
    const edition = catalogue.isCurrent(entry.lot) ? sale.edition : undefined;
    this.#shown = { entry, state, total, edition };

    const { label, figure } = headline(state, money, entry);
    const { text, tone } = progress(state, stream.clock, entry);
    const counting = /^\d/.test(text);
    setText(this.#label, label);
    setText(this.#price, figure);
    const bids = count(state.bids, "bid") + (state.reserve_met ? "" : " · Reserve not met");
    setText(this.#facts, isSealed(sale, state) ? "Bids are sealed" : bids);
    this.#cancel.hidden = !stream.board.held(state.lot);
    setText(this.#clockLabel, counting ? "Closes in" : "Status");
    setText(this.#clock, text);
    this.#clock.dataset.tone = tone;
    this.#clock.classList.toggle("words", !counting);
    setText(
      this.#spoken,
      `Lot ${lotNumber(entry)}. ${label} ${figure}. ${counting ? "" : text.replace(/ \d+$/, "")}`,
    );
    const standing = this.#news.standing(state);
    const doubtful = standing && stream.stale && !isClosed(state.status);
    setText(this.#standing, doubtful ? `When last heard: ${standing}` : standing);
    this.#standing.dataset.tone = (!doubtful && stream.board.standing(state.lot)) || "plain";
    const end = !isClosed(state.status) && !state.paused_at && state.ends_at;
    // On a phone, the list that has the sale's date is out of sight.
    const when = state.status === "upcoming" && sale.starts_at ? `Sale: ${occasion(sale)}` : "";
    setText(this.#end, end ? `Due to close on ${readersTime(end)}` : when);
    this.#drawControls(state, owed);
    this.#drawLink(state);
    this.#bids.draw(state);
    this.#drawNext(state);
    this.#star.draw(state.lot);
    this.#noteOffer();
  }

  /** The offer is the lot and its total, the button's place, and whatever lies over it. */
  #noteOffer() {
    const { top, bottom } = this.tapBox;
    const covers = [...document.querySelectorAll(".tray :is(.note, .more)")]
      .map((note) => note.getBoundingClientRect())
      .filter((note) => note.top < bottom && top < note.bottom)
      .map((note) => note.top);
    const { entry, total } = this.#shown ?? {};
    const isModal = Boolean(document.querySelector("dialog"));
    this.#offer.show([
      entry?.lot,
      entry?.title,
      entry?.notice,
      this.#hidesNotice,
      total,
      this.#tap.offsetTop,
      covers,
      isModal,
    ]);
  }

  /**
   * Leaves nothing of the lot before, which is no longer kept current.
   * @param {string | undefined} lot
   */
  #drawAbsent(lot) {
    this.#shown = null;
    this.#noteOffer();
    this.element.classList.add("absent");
    const missing = lot !== undefined && this.#room.catalogue.isMissing(lot);
    setText(
      this.#wait,
      missing
        ? `This sale has no lot ${lot}.`
        : `Loading lot ${this.#room.stream.board.number(lot ?? "")}…`,
    );
  }

  /** @param {LotEntry} entry */
  #drawEntry(entry) {
    setText(this.#title, entry.title);
    const caption = [
      h("p", { class: "eyebrow" }, `Lot ${lotNumber(entry)}`),
      this.#title,
      h("p", { class: "quiet" }, estimate(entry, this.#room.money)),
    ];
    fill(this.#head, cover(entry), h("div", {}, caption), this.#star.element);
    fill(this.#thumbnails, thumbnails(entry));
    this.#details.href = `#${new URLSearchParams({ lot: entry.lot })}`;
    this.#details.hidden = !entry.description && !entry.condition && !entry.attributes;
    this.#notice.draw(entry);
    fill(
      this.#prose,
      plate(entry),
      entry.attributes &&
        h(
          "dl",
          { class: "facts" },
          entry.attributes.flatMap(({ name, value }) => [h("dt", {}, name), h("dd", {}, value)]),
        ),
      entry.closing_group &&
        h(
          "p",
          { class: "linked" },
          h("strong", {}, `Linked lots: ${entry.closing_group}. `),
          "A late bid on any of them extends all that are still open.",
        ),
      entry.description && h("p", {}, entry.description),
      entry.condition && h("p", {}, h("strong", {}, "Condition: "), entry.condition),
    );
  }

  /**
   * @param {LotState} state
   * @param {Required<Amounts>} owed what a bid of the ask would come to
   */
  #drawControls(state, { total, lines }) {
    const { money, outbox, stream, sale } = this.#room;
    const closed = isClosed(state.status);
    const opens = sale.bidding_opens_at;
    const early = !closed && opens && stream.clock.known && stream.clock.now() < Date.parse(opens);
    setText(this.#opening, early ? `Bidding opens on ${readersTime(opens)}.` : "");
    const sending = outbox.pending.find((bid) => bid.lot === state.lot);
    const answer = sending
      ? { text: waitingWords(sending), tone: "pending" }
      : this.#news.answers.get(state.lot);
    setText(this.#answer, answer?.text ?? "");
    this.#answer.dataset.tone = answer?.tone ?? "";

    this.#account.obstacle.hidden = this.#account.mayBid || (closed && !this.#account.isUrgent);
    this.#controls.hidden = closed || Boolean(early) || !this.#account.mayBid;
    this.#tap.hidden = this.#total.hidden = state.status === "upcoming";
    // A leader's own bid can only lift the price to an unmet reserve, which a maximum does too.
    const leading = stream.board.standing(state.lot) === "leading";
    const barred = leading || sending || state.paused_at || state.status !== "open";
    this.#tap.ariaDisabled = `${Boolean(barred)}`;
    setText(this.#tap, `Bid ${money.each(state.ask, state)}`);
    const pieces = state.quantity ? ` for all ${count(state.quantity, "piece")},` : "";
    const parts =
      sale.charges || sale.buyer_classes
        ? lines.map(({ title, amount }) => `${title}\u00a0${money.exact(amount)}`).join(" · ")
        : "premium and tax";
    setText(this.#total, `${money.exact(total)}${pieces} with ${parts}`);
  }

  /** @param {LotState} state */
  #drawLink({ lot, reoffered_as }) {
    const { sale, stream } = this.#room;
    const { current } = stream.board;
    const timed = sale.kind === "timed";
    const over = timed && isClosed(stream.board.state(current ?? "")?.status ?? "open");
    const away = current && current !== lot && !over;
    // Only a live sale has a block for the page to follow.
    const target = reoffered_as ?? (timed ? current : null);
    this.#link.hidden = !reoffered_as && !away;
    this.#link.href = target ? `#${new URLSearchParams({ lot: target })}` : "#block";
    setText(
      this.#link,
      reoffered_as
        ? `Offered again as lot ${reoffered_as}`
        : `Follow the sale, now at lot ${stream.board.number(current ?? "")}`,
    );
  }

  /** @param {LotState} state */
  #drawNext({ lot, status }) {
    const next = isClosed(status) && this.#room.watchList.nextAfter(lot);
    this.#next.hidden = !next;
    if (!next) return;
    this.#next.href = `#${new URLSearchParams({ lot: next })}`;
    setText(this.#next, `Next of your lots: lot ${this.#room.stream.board.number(next)}`);
  }

  #askToCancel() {
    if (!this.#shown) return;
    const { state } = this.#shown;
    askToCancel(this.#room, state, () => this.#news.answers.delete(state.lot));
  }

  #bidAsk() {
    const runsOn = this.#run.tap(this.#shown?.state.lot);
    if (!this.#shown || this.#tap.ariaDisabled === "true") return;
    this.#noteOffer();
    const { state, total, edition } = this.#shown;
    const { sale, lot, ask } = state;
    const outdated = edition === undefined || !this.#room.catalogue.isCurrent(lot);
    // A tap must not cost many times the figure on the button.
    if (!this.#offer.isTaken || runsOn || outdated || this.#hidesNotice || state.quantity)
      return this.#confirm(ask, "exact");
    try {
      this.#place({ sale, lot, amount: ask, kind: "exact", total, edition });
    } catch (error) {
      this.#news.answer(lot, `Your bid was not sent. ${explain(error)}`, "bad");
    }
  }

  /**
   * @param {number} amount
   * @param {Bid["kind"]} kind
   */
  #confirm(amount, kind) {
    if (!this.#shown) return;
    const { entry, state } = this.#shown;
    const { board } = this.#room.stream;
    const standing = board.standing(state.lot);
    const mayLead = standing === "leading" || standing === "unknown";
    const own = standing === "leading" ? (board.cutTo(state.lot) ?? board.highest(state.lot)) : 0;
    if (kind === "max") checkMaximum(this.#room, { ...entry, ...state }, amount, mayLead, own);
    const bid = { sale: state.sale, lot: state.lot, amount, kind };
    confirmBid(this.#room, entry, state, bid, (shown, notice) => {
      this.#agreed.set(shown.lot, notice);
      this.#place({ ...bid, ...shown });
    });
  }

  /** @param {Bid} bid */
  #place(bid) {
    this.#room.outbox.place({ ...bid, label: this.#news.label(bid) });
    this.#news.toasts.remove("answer", bid.lot);
    this.#maximum.clear();
    this.draw(this.#shown?.entry.lot);
  }
}
