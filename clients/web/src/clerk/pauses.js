import { h, setText } from "../common/dom.js";
import { basedOn, isOvertaken } from "../common/revisions.js";

/** @import { Http } from "../client/http.js" */

/** @typedef {{revision?: number, sale: {paused: boolean}}} Summary */

const POLL_MS = 1000;

/**
 * Shows whether the sale is paused, and pauses or resumes it. Between lots the stream does not say,
 * so this reads the sale's summary.
 */
export class Pauses {
  element = h("p", { class: "note", role: "status", "data-tone": "paused" });

  /** Called after each read. */
  onread = () => {};
  /** When the last read ended, by the page's stopwatch. */
  readAt = performance.now();

  #shown;
  /** The revision that this console's last pause or resume made, if nothing else came first. */
  #own = 0;
  #http;
  #api;

  /**
   * @param {Http} http
   * @param {string} api the sale's path
   * @param {Summary} summary
   */
  constructor(http, api, summary) {
    this.#http = http;
    this.#api = api;
    this.#shown = summary;
    this.#draw();
    const poll = async () => {
      await this.read();
      setTimeout(poll, POLL_MS);
    };
    poll();
  }

  get paused() {
    return this.#shown.sale.paused;
  }

  /** A sale has none until every ledger knows the newest rules. */
  get revision() {
    return this.#shown.revision;
  }

  /**
   * Returns a function that pauses or resumes the sale. It undoes nothing but what is on the screen
   * now, or what this console does first. A revision that is read later may be a colleague's.
   * @param {boolean} paused
   * @param {{message: string}} [body]
   */
  setter(paused, body) {
    const seen = this.revision;
    return async () => {
      const basis = seen && Math.max(seen, this.#own);
      const target = basedOn(`${this.#api}/${paused ? "pause" : "resume"}`, basis);
      try {
        await this.#http.write("POST", target, body);
      } catch (error) {
        if (!isOvertaken(error) || basis === seen) throw error;
        throw new Error("Someone else changed the sale meanwhile. Look again", { cause: error });
      }
      if (basis) this.#own = basis + 1;
      await this.read();
    };
  }

  /** A failure shows in `readAt`. */
  async read() {
    try {
      const summary = await this.#http.get(`${this.#api}/summary`);
      if (summary.revision < (this.revision ?? 0)) return;
      this.#shown = summary;
      this.readAt = performance.now();
      this.onread();
    } catch (error) {
      console.warn(error);
    }
    this.#draw();
  }

  #draw() {
    setText(this.element, this.paused ? "The sale is paused. U resumes it." : "");
  }
}
