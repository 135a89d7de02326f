/** Holds back what waits for a condition, and lets it go when that begins to hold. */
export class Gate {
  /** @type {Set<() => void>} */
  #waiting = new Set();
  #wasOpen = false;
  #isOpen;

  /** @param {() => boolean} isOpen */
  constructor(isOpen) {
    this.#isOpen = isOpen;
  }

  get anyWaiting() {
    return this.#waiting.size > 0;
  }

  /**
   * Calls a function each time that it opens, until the one that this returns is called.
   * @param {() => void} go
   */
  wait(go) {
    this.#wasOpen = this.#isOpen();
    this.#waiting.add(go);
    return () => void this.#waiting.delete(go);
  }

  /** Call whenever the condition may have changed. */
  review() {
    if (!this.anyWaiting) return;
    const wasOpen = this.#wasOpen;
    this.#wasOpen = this.#isOpen();
    if (this.#wasOpen && !wasOpen) this.#waiting.forEach((go) => go());
  }
}
