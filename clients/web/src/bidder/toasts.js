import { h, setText } from "../common/dom.js";

/** News that has been in sight on the panel for this long has been read. */
const READ_MS = 4000;
const BRIEF_MS = 6000;
const MOST_SHOWN = 3;

/**
 * @typedef {"standing" | "answer" | "terms" | "sign-in"} Topic
 * @typedef {object} Toast
 * @property {string} lot
 * @property {Topic} topic
 * @property {() => string} words
 * @property {HTMLElement} element
 * @property {number} until by the page's stopwatch
 * @property {number | undefined} inSightSince
 */

/** Holds news at the foot of the screen, while the panel is not showing it, until it is seen to. */
export class Toasts {
  element = h("div", { class: "toasts", role: "status" });

  /** Oldest first. @type {Map<string, Toast>} */
  #toasts = new Map();
  #onseen;

  /** @param {(topic: Topic, lot: string) => void} onseen called when news has been seen to */
  constructor(onseen) {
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
    this.#toasts.get(topic + lot)?.element.remove();
    this.#toasts.delete(topic + lot);
    const element = h(
      "p",
      { class: "note", "data-tone": tone },
      lot ? h("a", { href: `#${new URLSearchParams({ lot })}`, onclick }) : h("span"),
      h("button", { class: "small", onclick }, "Dismiss"),
    );
    const until = tone === "plain" ? performance.now() + BRIEF_MS : Infinity;
    this.#toasts.set(topic + lot, { lot, topic, words, element, until, inSightSince: undefined });
  }

  /**
   * @param {Topic} topic
   * @param {string} lot
   */
  remove(topic, lot) {
    this.#toasts.get(topic + lot)?.element.remove();
    if (this.#toasts.delete(topic + lot)) this.#onseen(topic, lot);
  }

  /**
   * Whether news of this kind has yet to be seen to.
   * @param {Topic} topic
   * @param {string} lot
   */
  has(topic, lot) {
    return this.#toasts.has(topic + lot);
  }

  /**
   * @param {(topic: Topic, lot: string) => boolean} inSight
   * @param {(lot: string) => string} numberOf
   */
  draw(inSight, numberOf) {
    const now = performance.now();
    let shown = 0;
    for (const toast of [...this.#toasts.values()].reverse()) {
      const { topic, lot, element } = toast;
      toast.inSightSince = inSight(topic, lot) ? (toast.inSightSince ?? now) : undefined;
      if (now >= Math.min(toast.until, (toast.inSightSince ?? Infinity) + READ_MS)) {
        this.remove(topic, lot);
      } else if (toast.inSightSince !== undefined || shown++ >= MOST_SHOWN) {
        element.remove();
      } else {
        setText(element.children[0], (lot && `Lot ${numberOf(lot)}: `) + toast.words());
        if (!element.isConnected) this.element.prepend(element);
      }
    }
  }
}
