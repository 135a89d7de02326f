import { once } from "node:events";
import { Worker } from "node:worker_threads";

/**
 * @typedef {object} Row
 * @property {string} name
 * @property {number} ms
 * @property {number} [stall] the slowest bid in another sale meanwhile
 */

/** Times features, and what each costs a bidder in another sale. */
export class Stopwatch {
  /** @type {Row[]} */
  rows = [];
  /** @type {Worker | undefined} */
  #neighbour;

  /** @param {{gateway: string, lot: string, tokens: string[]}} workerData */
  async startNeighbour(workerData) {
    this.#neighbour = new Worker(new URL("neighbour.js", import.meta.url), { workerData });
    await this.#slowestBid();
  }

  async stopNeighbour() {
    await this.#neighbour?.terminate();
    this.#neighbour = undefined;
  }

  /**
   * @template T
   * @param {string} name
   * @param {() => T | Promise<T>} work
   */
  async time(name, work) {
    await this.#slowestBid();
    const start = performance.now();
    const result = await work();
    const ms = performance.now() - start;
    this.note(name, ms, await this.#slowestBid());
    return result;
  }

  /**
   * @param {string} name
   * @param {number} ms
   * @param {number} [stall]
   */
  note(name, ms, stall) {
    this.rows.push({ name, ms, stall });
    console.error(`${ms.toFixed(0).padStart(7)} ${(stall?.toFixed(0) ?? "").padStart(5)}  ${name}`);
  }

  /** @returns {Promise<number | undefined>} since it was last asked */
  async #slowestBid() {
    if (!this.#neighbour) return undefined;
    this.#neighbour.postMessage(null);
    return (await once(this.#neighbour, "message"))[0];
  }
}
