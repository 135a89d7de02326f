import { isPassing, newKey } from "../client/http.js";
import { basedOn } from "./revisions.js";

/** @import { Http } from "../client/http.js" */

/** Sends one form's writes. One that got no answer is sent again as it was, and so gets its answer. */
export class Resender {
  /** @type {Map<string, {key: string, revision: number | undefined}>} */
  #inDoubt = new Map();
  #http;

  /** @param {Http} http */
  constructor(http) {
    this.#http = http;
  }

  /**
   * @param {"PUT" | "POST" | "DELETE"} method
   * @param {string} target
   * @param {object} body
   * @param {number} [revision] of the sale, on which it is based
   */
  async write(method, target, body, revision) {
    const what = JSON.stringify([method, target, body]);
    const sent = this.#inDoubt.get(what) ?? { key: newKey(), revision };
    this.#inDoubt.delete(what);
    try {
      return await this.#http.write(method, basedOn(target, sent.revision), body, {
        key: sent.key,
      });
    } catch (error) {
      if (isPassing(error)) this.#inDoubt.set(what, sent);
      throw error;
    }
  }
}
