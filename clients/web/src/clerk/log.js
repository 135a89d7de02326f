import { isPassing, Problem } from "../client/http.js";
import { h } from "../common/dom.js";

const LINES = 8;
const NO_ANSWER = "No answer, so check the lot";

/** @param {unknown} error */
export function outcomeOf(error) {
  const cause = error instanceof Error && error.cause ? error.cause : error;
  if (!(cause instanceof Problem)) return "Not done";
  return isPassing(cause) || cause.body.inDoubt ? NO_ANSWER : "Refused";
}

/** What came of each command. Those that a reload cuts short are listed after it. */
export class Log {
  element = h("ol", { class: "log" });
  /** Whether the last load of this tab left commands unanswered. */
  wasCutShort;

  /** @type {Set<{text: string}>} */
  #unanswered = new Set();

  /** @param {string} sale */
  constructor(sale) {
    const name = `gavel.unanswered.${sale}`;
    /** @type {string[]} */
    const left = JSON.parse(sessionStorage.getItem(name) ?? "[]");
    sessionStorage.removeItem(name);
    for (const text of left) this.fail(text, NO_ANSWER);
    this.wasCutShort = left.length > 0;
    addEventListener("beforeunload", (event) => this.#unanswered.size && event.preventDefault());
    addEventListener("pagehide", () =>
      sessionStorage.setItem(name, JSON.stringify([...this.#unanswered].map(({ text }) => text))),
    );
  }

  /**
   * @param {string} text
   * @param {Promise<string | void>} outcome it may give a better text
   */
  async follow(text, outcome) {
    const command = { text };
    this.#unanswered.add(command);
    try {
      this.#add((await outcome) ?? text, "open");
    } catch (error) {
      this.fail(text, outcomeOf(error));
      throw error;
    } finally {
      this.#unanswered.delete(command);
    }
  }

  /** @param {string} text */
  fail(text, outcome = "Not done") {
    this.#add(`${text}. ${outcome}`, "bad");
  }

  /**
   * @param {string} text
   * @param {string} tone
   */
  #add(text, tone) {
    this.element.prepend(h("li", { "data-tone": tone }, text));
    this.element.children[LINES]?.remove();
  }
}
