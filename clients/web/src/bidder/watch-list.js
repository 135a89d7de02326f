import { isClosed } from "../client/board.js";
import { path, Problem } from "../client/http.js";
import { byClosing, LOT_ORDER } from "../common/catalogue.js";
import { coalesced } from "../common/page.js";

/** @import { Board } from "../client/board.js" */
/** @import { Http } from "../client/http.js" */
/** @import { Catalogue } from "../common/catalogue.js" */
/** @import { Memory } from "./memory.js" */

const UNSENT = "unsent watch";

/**
 * The numbers of the lots that the bidder watches. A change waits on the device until the ledger has
 * answered it, so a visitor who has not signed in keeps the whole list there.
 */
export class WatchList {
  /** The changes that the ledger has saved during this visit. @type {[string, boolean][]} */
  answered = [];
  /** @type {(lot: string, error: unknown) => void} */
  onrefused = () => {};
  /** Sends what waits, in turn, so that no late copy can undo a later change. */
  send = coalesced(() => this.#sendAll());

  /** @type {Set<string>} */
  #saved = new Set();
  #unsent;
  #http;
  #target;
  #board;
  #memory;

  /**
   * @param {Http} http
   * @param {string} sale
   * @param {Board} board
   * @param {Memory} memory
   */
  constructor(http, sale, board, memory) {
    this.#http = http;
    this.#target = path`/v1/sales/${sale}/my/watchlist`;
    this.#board = board;
    this.#memory = memory;
    this.#unsent = new Map([...memory.recall(UNSENT)].map(([lot, on]) => [lot, on === "true"]));
  }

  get numbers() {
    return [...new Set([...this.#saved, ...this.#unsent.keys()])].filter((lot) => this.has(lot));
  }

  /** @param {string} lot */
  has(lot) {
    const number = this.#board.number(lot);
    return this.#unsent.get(number) ?? this.#saved.has(number);
  }

  /**
   * @param {string} lot
   * @param {boolean} watching
   */
  set(lot, watching) {
    const number = this.#board.number(lot);
    this.#unsent.set(number, watching);
    this.#memory.keep(UNSENT, number, `${watching}`);
    this.#board.onchange();
    this.send();
  }

  /**
   * Takes over what was watched on this device before the sign-in.
   * @param {Memory} anonymous
   */
  adopt(anonymous) {
    for (const [number, on] of anonymous.recall(UNSENT)) {
      if (on === "true") this.set(number, true);
      anonymous.forget(UNSENT, number);
    }
  }

  /**
   * @param {string[]} numbers as the ledger gave them
   * @param {number} since the length of `answered` when they were asked for
   */
  take(numbers, since) {
    this.#saved = new Set(numbers);
    for (const [number, watching] of this.answered.slice(since))
      this.#saved[watching ? "add" : "delete"](number);
  }

  /**
   * The lots in the order in which they close, with those that have closed last.
   * @param {Catalogue} catalogue which then has their entries
   */
  async read(catalogue) {
    const board = this.#board;
    const lots = () => this.numbers.map((number) => board.latest(number));
    const lacks = () => lots().some((lot) => !catalogue.isCurrent(lot));
    if (lacks() && this.#http.token) await catalogue.readAll(this.#target);
    // An entry may lead on to its lot's next offering.
    while (lacks()) await catalogue.load(lots());
    const over = (/** @type {string} */ lot) => +isClosed(board.state(lot)?.status ?? "open");
    return lots().sort((a, b) => over(a) - over(b) || byClosing(board)(a, b));
  }

  /**
   * The first to close of the open lots that the bidder watches or has bid on. One that has not
   * been read is taken to be open if it comes after this one.
   * @param {string} closed
   * @returns {string | undefined}
   */
  nextAfter(closed) {
    const board = this.#board;
    /** @param {string} lot */
    const isOpen = (lot) => {
      const state = board.state(lot);
      return state ? !isClosed(state.status) : LOT_ORDER.compare(lot, closed) > 0;
    };
    const lots = [...this.numbers, ...board.bidOn].map((lot) => board.latest(lot));
    return lots.filter(isOpen).sort(byClosing(board))[0];
  }

  async #sendAll() {
    for (const [number, watching] of this.#unsent) {
      if (!this.#http.token) return;
      try {
        const method = watching ? "PUT" : "DELETE";
        const target = this.#target + path`/${number}`;
        await this.#http.write(method, target, {}, { attempts: Infinity, copies: 0 });
        this.answered.push([number, watching]);
        this.#saved[watching ? "add" : "delete"](number);
      } catch (error) {
        // The next sign-in sends it.
        if (error instanceof Problem && error.status === 401) return;
        this.onrefused(number, error);
      }
      if (this.#unsent.get(number) !== watching) continue;
      this.#unsent.delete(number);
      this.#memory.forget(UNSENT, number);
    }
  }
}
