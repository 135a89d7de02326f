import { isClosed } from "../client/board.js";
import { path, Problem } from "../client/http.js";
import { byClosing, LOT_ORDER } from "../common/catalogue.js";
import { coalesced } from "../common/page.js";

/** @import { Http } from "../client/http.js" */
/** @import { Stream } from "../client/stream.js" */
/** @import { Catalogue } from "../common/catalogue.js" */
/** @import { Memory } from "./memory.js" */

/**
 * @typedef {object} Change
 * @property {boolean} watching
 * @property {number} pressedAt by this device's clock
 * @property {number} [madeAt] the same by the server's, once that is known
 */

const UNSENT = "watch change";
const CLOCK_POLL_MS = 100;

/** @type {(memory: Memory) => [string, Change][]} */
const unsentIn = (memory) => [...memory.recall(UNSENT)].map(([lot, it]) => [lot, JSON.parse(it)]);

/**
 * The lots that the bidder watches, under whatever numbers their goods are offered. A change waits on
 * the device until the ledger has answered it, so a visitor who has not signed in keeps the whole list
 * there. It says when it was made, so that however late it comes, it undoes no later one.
 */
export class WatchList {
  /** The ledger's answers to the changes of this visit. @type {[string, boolean][]} */
  answered = [];
  /** @type {(lot: string, error: unknown) => void} */
  onrefused = () => {};
  send = coalesced(() => this.#sendAll());

  /** @type {Set<string>} */
  #saved = new Set();
  #unsent;
  /** The last date given to each lot's changes. @type {Map<string, number | undefined>} */
  #dates;
  #http;
  #target;
  #board;
  #clock;
  #memory;

  /**
   * @param {Http} http
   * @param {string} sale
   * @param {Pick<Stream, "board" | "clock">} stream
   * @param {Memory} memory
   */
  constructor(http, sale, { board, clock }, memory) {
    this.#http = http;
    this.#target = path`/v1/sales/${sale}/my/watchlist`;
    this.#board = board;
    this.#clock = clock;
    this.#memory = memory;
    this.#unsent = new Map(unsentIn(memory));
    this.#dates = new Map([...this.#unsent].map(([lot, { madeAt }]) => [lot, madeAt]));
  }

  /** The latest offering of each. */
  get lots() {
    const named = [...this.#saved, ...this.#unsent.keys()];
    const latest = new Set(named.map((lot) => this.#board.lastOffering(lot)));
    return [...latest].filter((lot) => this.has(lot));
  }

  /** @param {string} lot */
  has(lot) {
    const names = this.#names(lot);
    const unsent = names.map((name) => this.#unsent.get(name)).findLast(Boolean);
    return unsent?.watching ?? names.some((name) => this.#saved.has(name));
  }

  /**
   * All that may stand for a lot's goods in a list.
   * @param {string} lot
   */
  #names(lot) {
    return this.#board.offerings(lot).flatMap((each) => [this.#board.number(each), each]);
  }

  /**
   * @param {string} lot
   * @param {boolean} watching
   */
  set(lot, watching) {
    this.#queue(this.#board.number(lot), { watching, pressedAt: Date.now() });
  }

  /**
   * What was starred on this device before the sign-in.
   * @param {Memory} anonymous
   */
  leftIn(anonymous) {
    return unsentIn(anonymous).flatMap(([number, { watching }]) => (watching ? number : []));
  }

  /**
   * @param {Memory} anonymous
   * @param {boolean} keep whether its stars go on this list
   */
  clearLeft(anonymous, keep) {
    if (keep) for (const number of this.leftIn(anonymous)) this.set(number, true);
    for (const [number] of unsentIn(anonymous)) anonymous.forget(UNSENT, number);
  }

  /**
   * @param {string} number
   * @param {Change} change
   */
  #queue(number, change) {
    for (const name of this.#names(number)) {
      this.#unsent.delete(name);
      this.#memory.forget(UNSENT, name);
    }
    this.#unsent.set(number, change);
    this.#keep(number, change);
    this.#board.onchange();
    this.send();
  }

  /**
   * Stores a change, with its date if that can be told. A new reading may have put the clock back.
   * @param {string} number
   * @param {Change} change
   */
  #keep(number, change) {
    if (this.#clock.known) {
      const age = Math.max(0, Date.now() - change.pressedAt);
      const earlier = this.#names(number).map((name) => this.#dates.get(name) ?? 0);
      change.madeAt ??= Math.max(Math.round(this.#clock.now()) - age, Math.max(...earlier) + 1);
      this.#dates.set(number, change.madeAt);
    }
    this.#memory.keep(UNSENT, number, JSON.stringify(change));
  }

  /**
   * @param {string[]} numbers as the ledger gave them
   * @param {number} since the length of `answered` when they were asked for
   */
  take(numbers, since) {
    this.#saved = new Set(numbers);
    for (const [number, watching] of this.answered.slice(since)) this.#note(number, watching);
  }

  /**
   * @param {string} number
   * @param {boolean} watching
   */
  #note(number, watching) {
    for (const name of this.#names(number)) this.#saved.delete(name);
    if (watching) this.#saved.add(number);
  }

  /**
   * The lots in the order in which they close, with those that have closed last.
   * @param {Catalogue} catalogue which then has their entries
   */
  async read(catalogue) {
    const board = this.#board;
    const lacks = () => this.lots.some((lot) => !catalogue.isCurrent(lot));
    if (lacks() && this.#http.token) await catalogue.readAll(this.#target);
    // An entry may lead on to its lot's next offering.
    while (lacks()) await catalogue.load(this.lots);
    const over = (/** @type {string} */ lot) => +isClosed(board.state(lot)?.status ?? "open");
    return this.lots.sort((a, b) => over(a) - over(b) || byClosing(board)(a, b));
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
    const lots = [...this.lots, ...board.bidOn].map((lot) => board.latest(lot));
    return lots.filter(isOpen).sort(byClosing(board))[0];
  }

  async #sendAll() {
    for (const [number, change] of this.#unsent) {
      if (!this.#http.token) return;
      while (!change.madeAt && this.#unsent.get(number) === change) {
        await new Promise((resolve) => setTimeout(resolve, CLOCK_POLL_MS));
        if (this.#clock.known)
          this.#unsent.forEach((each, lot) => each.madeAt || this.#keep(lot, each));
      }
      if (!change.madeAt) continue;
      try {
        const method = change.watching ? "PUT" : "DELETE";
        const target =
          this.#target + path`/${number}?made_at=${new Date(change.madeAt).toISOString()}`;
        const answer = await this.#http.write(
          method,
          target,
          {},
          { attempts: Infinity, copies: 0 },
        );
        for (const name of new Set([number, answer.lot])) {
          this.answered.push([name, answer.watching]);
          this.#note(name, answer.watching);
        }
      } catch (error) {
        // The sign-in has ended, and its changes go with it.
        if (error instanceof Problem && error.status === 401) return;
        this.onrefused(number, error);
      }
      if (this.#unsent.get(number) === change) this.#unsent.delete(number);
      // Another tab may have stored a later one.
      if (this.#memory.recall(UNSENT).get(number) === JSON.stringify(change))
        this.#memory.forget(UNSENT, number);
      this.#board.onchange();
    }
  }
}
