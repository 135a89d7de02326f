/** @import { LotState } from "./types.js" */

/**
 * The numbers in a binary message, which are unsigned varints.
 * @param {ArrayBuffer} data
 */
function numbersIn(data) {
  const numbers = [];
  let [value, scale] = [0, 1];
  for (const byte of new Uint8Array(data)) {
    value += (byte & 127) * scale;
    scale *= 128;
    if (byte >= 128) continue;
    numbers.push(value);
    [value, scale] = [0, 1];
  }
  return numbers;
}

/** @param {number} millis 0 for none */
const endOf = (millis) => (millis ? new Date(millis).toISOString() : null);

/**
 * For each lot of a `clocks` message, the fields that replace those of its version `from`.
 * @param {{lots: string[], from: number[], versions: number[], ends: number[], paused_at?: string}} message
 */
export function clocksIn({ lots, from, versions, ends, paused_at }) {
  return lots.map((lot, i) => ({
    lot,
    from: from[i],
    version: versions[i],
    ends_at: endOf(ends[i]),
    paused_at,
  }));
}

/** Turns one socket's compact updates back into `lot` messages. */
export class Updates {
  /** The last whole message with each reference. @type {Map<number, LotState>} */
  #bases = new Map();

  /** @param {LotState & {ref: number}} message */
  note(message) {
    this.#bases.set(message.ref, message);
  }

  /** @param {(state: LotState) => boolean} isWanted */
  keep(isWanted) {
    for (const [ref, state] of this.#bases) if (!isWanted(state)) this.#bases.delete(ref);
  }

  /**
   * @param {ArrayBuffer} data
   * @returns {{sent_at: number, type?: string}} of type `beat` if it has no state that is wanted
   */
  expand(data) {
    const [sent_at, ref, version, bids, price, ask, end] = numbersIn(data);
    const base = this.#bases.get(ref);
    if (!base) return { type: "beat", sent_at };
    const figures = { version, bids, price: price || null, ask, ends_at: endOf(end) };
    return { ...base, ...figures, sent_at };
  }
}
