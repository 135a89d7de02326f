/** Every page hears of a close at once, so what they then ask for is spread over this long. */
const SPREAD_MS = 5000;

/** This page's place in that spread. */
export const STAGGER_MS = Math.random() * SPREAD_MS;

/** The moments after the lot in the panel has closed, in which the page asks for nothing new. */
export class Aftermath {
  /** @type {string | undefined} */
  #open;
  /** @type {string | undefined} */
  #justClosed;

  /**
   * Called at each drawing. A lot that was closed when it was first shown has no aftermath.
   * @param {string | undefined} lot the one in the panel
   * @param {boolean} closed
   */
  lasts(lot, closed) {
    if (closed && lot === this.#open) {
      this.#justClosed = lot;
      setTimeout(() => {
        if (this.#justClosed === lot) this.#justClosed = undefined;
      }, STAGGER_MS);
    }
    this.#open = closed ? undefined : lot;
    return closed && lot === this.#justClosed;
  }
}
