/** Begins the name of all that `Memory` saves. */
const NEWS = "gavel.news.";

/**
 * What a device keeps of one bidder's news and watches in one sale, from visit to visit. Each fact is an item
 * of its own, so that two tabs never overwrite each other's.
 */
export class Memory {
  #storage;
  #prefix;

  /**
   * @param {Storage} storage
   * @param {string} sale
   * @param {string} bidder
   */
  constructor(storage, sale, bidder) {
    this.#storage = storage;
    this.#prefix = NEWS + JSON.stringify(sale) + JSON.stringify(bidder);
  }

  /**
   * Forgets everyone's news.
   * @param {Storage} storage
   */
  static erase(storage, prefix = NEWS) {
    for (const name of Object.keys(storage)) if (name.startsWith(prefix)) storage.removeItem(name);
  }

  /** Forgets this bidder's. */
  erase() {
    Memory.erase(this.#storage, this.#prefix);
  }

  /**
   * @param {string} topic
   * @returns {Map<string, string>} by lot
   */
  recall(topic) {
    const start = this.#name(topic, "");
    const saved = Object.entries(this.#storage).filter(([name]) => name.startsWith(start));
    return new Map(saved.map(([name, fact]) => [name.slice(start.length), fact]));
  }

  /**
   * @param {string} topic
   * @param {string} lot
   * @param {string} fact
   */
  keep(topic, lot, fact) {
    try {
      this.#storage.setItem(this.#name(topic, lot), fact);
    } catch (error) {
      // A full store must not stop this visit's news.
      console.warn(error);
    }
  }

  /**
   * @param {string} topic
   * @param {string} lot
   */
  forget(topic, lot) {
    this.#storage.removeItem(this.#name(topic, lot));
  }

  /**
   * @param {string} topic
   * @param {string} lot
   */
  #name(topic, lot) {
    return `${this.#prefix}.${topic}.${lot}`;
  }
}
