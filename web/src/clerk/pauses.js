import { h, setText } from "../common/dom.js";
import { basedOn } from "../common/revisions.js";

/** @import { Http } from "../client/http.js" */

const POLL_MS = 1000;

/**
 * Shows whether the sale is paused, and pauses or resumes it. Between lots the stream does not say,
 * so this reads the sale's summary.
 */
export class Pauses {
  element = h("p", { class: "note", role: "status", "data-tone": "paused" });

  /**
   * Called after each read, with whether staff may have changed something that no stream tells of.
   * @type {(revised: boolean) => void}
   */
  onread = () => {};

  /** @type {{revision?: number, sale: {paused: boolean}} | undefined} */
  #shown;
  #ownPauses = 0;
  #http;
  #api;

  /**
   * @param {Http} http
   * @param {string} api the sale's path
   */
  constructor(http, api) {
    this.#http = http;
    this.#api = api;
    const poll = async () => {
      await this.#read().catch(() => {});
      setTimeout(poll, POLL_MS);
    };
    poll();
  }

  /** Whether every ledger knows the newest rules. Until then a sale has no revision. */
  async isUpgraded() {
    return (this.#shown ?? (await this.#read())).revision !== undefined;
  }

  /**
   * Returns a function that pauses or resumes the sale. It ends no pause but the one that is on the
   * screen now, or one that this console makes first.
   * @param {boolean} paused
   */
  setter(paused) {
    const [shown, ownPauses] = [this.#shown, this.#ownPauses];
    return async () => {
      const known = ownPauses === this.#ownPauses ? shown : this.#shown;
      const { revision } = !known || (paused && known.sale.paused) ? await this.#read() : known;
      const target = `${this.#api}/${paused ? "pause" : "resume"}`;
      await this.#http.write("POST", basedOn(target, revision));
      await this.#read().catch(() => {});
      // Only now, or a U that is pressed during that read would go by the screen from before.
      if (paused) this.#ownPauses++;
    };
  }

  async #read() {
    const summary = await this.#http.get(`${this.#api}/summary`);
    if (summary.revision < (this.#shown?.revision ?? 0)) return summary;
    this.onread(summary.revision === undefined || summary.revision !== this.#shown?.revision);
    this.#shown = summary;
    setText(this.element, summary.sale.paused ? "The sale is paused. U resumes it." : "");
    return summary;
  }
}
