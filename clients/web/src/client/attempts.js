import { REQUEST_MS } from "./waits.js";

/**
 * How an attempt ended: with a final answer, a passing one, or none.
 * @typedef {{turn: number, answer: any, kind: "final" | "passing" | "none"}} Ending
 */

/**
 * The attempts at one request, made in rounds. The oldest that is still open outlives its round, or
 * else one gateway's prompt refusals would cancel another's slow answer every time.
 */
export class Attempts {
  /** @type {Ending | null} */
  #final = null;
  /** @type {(ending: Ending) => void} */
  #onfinal = () => {};
  /** Oldest first. @type {Set<AbortController>} */
  #open = new Set();
  #timeoutMs;
  #attempt;

  /**
   * @param {number} waitMs how long the request asks the gateway to hold back its answer
   * @param {(turn: number, signal: AbortSignal) => Promise<Ending>} attempt
   */
  constructor(waitMs, attempt) {
    this.#timeoutMs = REQUEST_MS + waitMs;
    this.#attempt = attempt;
  }

  get anyOpen() {
    return this.#open.size > 0;
  }

  /**
   * One round: an attempt, and copies through the next gateways while it is unanswered. Gives any
   * final answer, or else the round's first passing one, or else its last failure or first timeout.
   * @param {number} first
   * @param {number} copies
   * @param {number} copyAfterMs
   * @param {(hurry: () => void) => () => void} [probe] may bring the first copy forward, until the
   *   function that it returns is called
   * @returns {Promise<Ending>}
   */
  async race(first, copies, copyAfterMs, probe) {
    if (this.#final) return this.#final;
    /** @type {ReturnType<typeof setTimeout> | undefined} */
    let copy;
    /** @type {(() => void) | undefined} */
    let endProbe;
    let waiting = 0;
    const ending = await new Promise((resolve) => {
      this.#onfinal = resolve;
      const send = async (/** @type {number} */ turn) => {
        const next = () => {
          clearTimeout(copy);
          endProbe?.();
          send(turn + 1);
        };
        if (turn < first + copies) copy = setTimeout(next, copyAfterMs);
        if (turn === first) endProbe = probe?.(next);
        waiting++;
        const { ending, cut } = await this.#make(turn);
        if (--waiting === 0 || cut || ending.kind !== "none") resolve(ending);
      };
      send(first);
    });
    clearTimeout(copy);
    endProbe?.();
    this.#cancel([...this.#open].slice(1));
    return ending;
  }

  /**
   * Waits between rounds, unless a final answer comes first.
   * @param {Promise<unknown>} wait
   */
  pause(wait) {
    return this.#final ?? Promise.race([wait, new Promise((end) => (this.#onfinal = end))]);
  }

  /**
   * Ends the round or the pause now, as if nothing had answered.
   * @param {Ending} ending
   */
  interrupt(ending) {
    this.#onfinal(ending);
  }

  /** Ends the open attempts as a timeout would. */
  cut() {
    for (const stop of this.#open) stop.abort();
  }

  close() {
    this.#cancel([...this.#open]);
  }

  /** @param {number} turn */
  async #make(turn) {
    const stop = new AbortController();
    const timeout = setTimeout(() => stop.abort(), this.#timeoutMs);
    stop.signal.onabort = () => clearTimeout(timeout);
    this.#open.add(stop);
    const ending = await this.#attempt(turn, stop.signal);
    clearTimeout(timeout);
    this.#open.delete(stop);
    if (ending.kind === "final") this.#onfinal((this.#final ??= ending));
    return { ending, cut: stop.signal.aborted };
  }

  /** @param {AbortController[]} attempts */
  #cancel(attempts) {
    for (const stop of attempts) {
      this.#open.delete(stop);
      stop.abort();
    }
  }
}
