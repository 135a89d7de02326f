import { REACTION_MS } from "../common/dom.js";

/** @import { LotState } from "../client/types.js" */

/** Remembers what the screen showed when the clerk decided to press a key. */
export class Glances {
  /** Oldest first. @type {{at: number, state: LotState}[]} */
  #drawn = [];

  /** @param {LotState} state as it is being drawn */
  note(state) {
    this.#forget();
    if (state !== this.#drawn.at(-1)?.state) this.#drawn.push({ at: performance.now(), state });
  }

  get earlier() {
    this.#forget();
    return this.#drawn.at(0)?.state;
  }

  #forget() {
    while (this.#drawn[1]?.at <= performance.now() - REACTION_MS) this.#drawn.shift();
  }
}
