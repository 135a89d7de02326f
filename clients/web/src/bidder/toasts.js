import { isClosed } from "../client/board.js";
import { byClosing } from "../common/catalogue.js";
import { h, setText } from "../common/dom.js";
import { count } from "../common/words.js";
import { isNarrow } from "./layout.js";

/** @import { Board } from "../client/board.js" */

/** News that has been in sight on the panel for this long has been read. */
const READ_MS = 4000;
const BRIEF_MS = 6000;
const MOST_SHOWN = 3;

/**
 * @typedef {"standing" | "answer" | "watch" | "terms" | "sign-in" | "details"} Topic
 * @typedef {object} Toast
 * @property {string} lot
 * @property {Topic} topic
 * @property {string} tone
 * @property {() => string} words
 * @property {HTMLElement} element
 * @property {number} until by the page's stopwatch
 * @property {number | undefined} inSightSince
 */

/** Holds news at the foot of the screen, while the panel is not showing it, until it is seen to. */
export class Toasts {
  element = h("div", { class: "toasts", role: "status" });
  more = h("button", { class: "small more", onclick: () => this.#toggle() });

  /** Oldest first. @type {Map<string, Toast>} */
  #toasts = new Map();
  #showsAll = false;
  #board;
  #onseen;

  /**
   * @param {Board} board
   * @param {(topic: Topic, lot: string) => void} onseen called when news has been seen to
   */
  constructor(board, onseen) {
    this.#board = board;
    this.#onseen = onseen;
  }

  /**
   * Replaces the last news of its kind. Only plain news goes away unread.
   * @param {Topic} topic
   * @param {string} lot or "" for the sale
   * @param {() => string} words
   * @param {string} tone
   */
  add(topic, lot, words, tone) {
    const onclick = () => this.remove(topic, lot);
    this.withdraw(topic, lot);
    const lines = [h("span"), h("small")];
    const element = h(
      "p",
      { class: "note", "data-tone": tone },
      lot
        ? h("a", { href: `#${new URLSearchParams({ lot })}`, onclick }, lines)
        : h("span", {}, lines),
      h("button", { class: "small", onclick }, "Dismiss"),
    );
    const until = tone === "plain" ? performance.now() + BRIEF_MS : Infinity;
    this.#toasts.set(topic + lot, {
      lot,
      topic,
      tone,
      words,
      element,
      until,
      inSightSince: undefined,
    });
  }

  /**
   * @param {Topic} topic
   * @param {string} lot
   */
  remove(topic, lot) {
    if (this.withdraw(topic, lot)) this.#onseen(topic, lot);
  }

  /**
   * Takes news away without its having been seen to, and returns whether there was any.
   * @param {Topic} topic
   * @param {string} lot
   */
  withdraw(topic, lot) {
    this.#toasts.get(topic + lot)?.element.remove();
    return this.#toasts.delete(topic + lot);
  }

  /**
   * Whether news of this kind has yet to be seen to.
   * @param {Topic} topic
   * @param {string} lot
   */
  has(topic, lot) {
    return this.#toasts.has(topic + lot);
  }

  /** @param {(topic: Topic, lot: string) => boolean} inSight */
  draw(inSight) {
    const now = performance.now();
    for (const toast of this.#toasts.values()) {
      const { topic, lot } = toast;
      // A recovery has lost the lot.
      if (topic === "standing" && !this.#board.state(lot)) this.withdraw(topic, lot);
      toast.inSightSince = inSight(topic, lot) ? (toast.inSightSince ?? now) : undefined;
      if (now >= Math.min(toast.until, (toast.inSightSince ?? Infinity) + READ_MS))
        this.remove(topic, lot);
    }
    const all = [...this.#toasts.values()].reverse();
    const due = all.filter((toast) => toast.inSightSince === undefined).sort(this.#byUrgency);
    // On a phone a second one would cover the controls.
    const most = isNarrow() ? 1 : MOST_SHOWN;
    this.#showsAll &&= due.length > most;
    const shown = this.#showsAll ? due : due.slice(0, most);
    for (const toast of all) if (!shown.includes(toast)) toast.element.remove();
    for (const [place, { lot, words, element }] of shown.entries()) {
      const [news, title] = element.children[0].children;
      setText(news, (lot && `Lot ${this.#board.number(lot)}: `) + words());
      setText(title, this.#board.state(lot)?.title ?? "");
      const there = this.element.children[place] ?? null;
      if (there !== element) this.element.insertBefore(element, there);
    }
    this.more.hidden = due.length <= most;
    setText(this.more, this.#showsAll ? "Show fewer" : count(due.length - most, "more notice"));
  }

  /**
   * A lead or a bid that is lost on an open lot can still be put right, and so comes ahead of all
   * but an expired sign-in. Then come what concerns the sale, answers, and other lots. Last is an
   * answer that later news of its lot has overtaken.
   * @param {Toast} toast
   */
  #rank({ topic, lot, tone }) {
    const status = this.#board.state(this.#board.lastOffering(lot))?.status ?? "open";
    if (!lot) return topic === "sign-in" ? 0 : 2;
    const names = [...this.#toasts.keys()];
    if (topic === "answer" && names.indexOf(`standing${lot}`) > names.indexOf(topic + lot))
      return 6;
    const isLoss = topic === "standing" ? tone !== "leading" : tone === "bad";
    if (isLoss && status === "open") return 1;
    if (topic === "answer") return 3;
    return isClosed(status) ? 5 : 4;
  }

  /**
   * Within a rank, lots are in the order in which they will close.
   * @type {(a: Toast, b: Toast) => number}
   */
  #byUrgency = (a, b) => {
    const rank = this.#rank(a);
    return (
      rank - this.#rank(b) || ([1, 4].includes(rank) ? byClosing(this.#board)(a.lot, b.lot) : 0)
    );
  };

  #toggle() {
    this.#showsAll = !this.#showsAll;
    this.#board.onchange();
  }
}
