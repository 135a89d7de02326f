import { isPassing, newKey, path, Problem } from "../client/http.js";
import { bidChooser } from "./bid-chooser.js";
import { sayHowItClosed } from "./closed-lots.js";
import { ask, explain, field, h } from "./dom.js";
import { debt } from "./invoice.js";
import { limitWarning } from "./limits.js";
import { basedOn, isOvertaken } from "./revisions.js";
import { count, headline, lotNumber, whole } from "./words.js";

/** @import { Http } from "../client/http.js" */
/** @import { LotEntry, LotState } from "../client/types.js" */
/** @import { Money } from "./money.js" */

/**
 * How a page that queues its commands has a correction take its turn.
 * @typedef {(what: string, send: () => Promise<unknown>) => Promise<unknown>} Turn
 */

/** @type {Turn} */
const atOnce = (_, send) => send();

/** @param {LotState} lot */
const forAll = ({ quantity }) => (quantity ? ` for all ${count(quantity, "piece")}` : "");

/** The corrections that staff make to a lot. Each asks first, and records a reason. */
export class LotActions {
  #http;
  #money;
  #done;
  #revision;

  /**
   * @param {Http} http
   * @param {Money} money
   * @param {(answer: any) => unknown} done
   * @param {(lot: string) => number | undefined} revision the sale's, from before the lot that is shown was read
   */
  constructor(http, money, done, revision) {
    this.#http = http;
    this.#money = money;
    this.#done = done;
    this.#revision = revision;
  }

  /**
   * @param {LotState} lot
   * @param {Turn} [turn]
   */
  withdraw(lot, turn) {
    const note = h("p", {}, "The lot closes unsold.");
    this.#ask(lot, "withdraw", "Withdraw", [note], (version) => ({ version }), turn);
  }

  /**
   * @param {LotEntry} lot
   * @param {Turn} [turn]
   */
  reoffer(lot, turn, amount = lot.opening) {
    const note = h(
      "p",
      {},
      "Every bid on the lot is cancelled, and it is offered again as a new lot.",
    );
    const opening = this.#amount(amount);
    this.#ask(
      lot,
      "reoffer",
      "Void and re-offer",
      [note, field("Opening price", opening)],
      (version) => ({ version, opening: this.#money.parse(opening.value) }),
      turn,
    );
  }

  /**
   * @param {LotEntry} lot
   * @param {Turn} [turn]
   */
  lowerReserve(lot, turn, amount = lot.reserve ?? 0) {
    const reserve = this.#amount(amount);
    this.#ask(
      lot,
      "reserve",
      "Lower reserve",
      [field("New reserve", reserve, "0 removes it.")],
      () => ({ reserve: this.#money.parse(reserve.value) }),
      turn,
    );
  }

  /**
   * @param {LotEntry} lot
   * @param {Turn} [turn]
   */
  strike(lot, turn) {
    const bid = bidChooser(this.#http, this.#money, lot, { staffOnly: false });
    this.#carry(
      lot,
      "Strike bid",
      [field("Bid", bid, "The lot goes on under its number, with all of its other bids.")],
      () => ({ strike: [Number(bid.value)] }),
      turn,
    ).focus();
  }

  /**
   * @param {LotEntry} lot
   * @param {Turn} [turn]
   * @param {number} [typed]
   */
  correctPaddle(lot, turn, typed) {
    const bid = bidChooser(this.#http, this.#money, lot, { staffOnly: true });
    const paddle = h("input", { type: "number", min: 1, required: true, value: `${typed ?? ""}` });
    this.#carry(
      lot,
      "Correct paddle",
      [field("The right paddle", paddle), field("Bid", bid)],
      () => ({ paddles: [{ sequence: Number(bid.value), paddle: paddle.valueAsNumber }] }),
      turn,
    );
  }

  /**
   * @param {LotEntry} lot passed or withdrawn, or with its sale cancelled
   * @param {Turn} [turn]
   */
  offerAgain(lot, turn) {
    const note = h(
      "p",
      {},
      `The lot is offered again under its number, with its bids${lot.adjusted_hammer === 0 ? ", except those of its former buyer" : ""}.`,
    );
    this.#carry(lot, "Offer again", [note], () => ({}), turn).focus();
  }

  /**
   * @param {LotEntry} lot
   * @param {Turn} [turn]
   */
  lowerMaximum(lot, turn, typed = lot.price ?? 0) {
    const amount = this.#amount(typed);
    this.#ask(
      lot,
      "maximum",
      "Lower maximum",
      [field(`New maximum for ${lot.leader ?? "the leader"}`, amount, "No less than the price.")],
      (version) => ({ version, bidder: lot.leader, amount: this.#money.parse(amount.value) }),
      turn,
    );
  }

  /** @param {LotEntry} lot */
  adjust(lot) {
    const paddle = h("input", { type: "number", min: 1 });
    const box = () => h("input", { inputmode: "decimal" });
    const [hammer, premium, tax] = [box(), box(), box()];
    /** @param {HTMLInputElement} box */
    const amount = ({ value }) => (value ? this.#money.parse(value) : undefined);
    const fields = [
      field("The right paddle", paddle),
      field(
        `The right hammer price${forAll(lot)}`,
        hammer,
        "A paddle or price that is left empty stays.",
      ),
      field("Premium", premium),
      field("Tax", tax, "Leave these two empty to charge what the buyer's terms give."),
    ];
    this.#ask(lot, "adjustments", "Adjust", fields, () => ({
      paddle: paddle.value ? paddle.valueAsNumber : undefined,
      hammer: amount(hammer),
      premium: amount(premium),
      tax: amount(tax),
    }));
  }

  /** @param {LotEntry} lot */
  cancelSale(lot) {
    const words = `${debt(lot)?.buyer} will owe nothing for it. It can then be sold or offered again.`;
    this.#ask(lot, "adjustments", "Cancel the sale", [h("p", {}, words)], () => ({
      outcome: "cancelled",
    }));
  }

  /** @param {LotEntry} lot passed, or with its sale cancelled */
  sell(lot) {
    const paddle = h("input", { type: "number", min: 1, required: true });
    const hammer = this.#amount(whole(lot.price ?? lot.opening, lot));
    const fields = [
      field("Buyer's paddle", paddle),
      field(`Hammer price${forAll(lot)}`, hammer, "Premium and tax are added."),
    ];
    const read = () => ({ paddle: paddle.valueAsNumber, hammer: this.#money.parse(hammer.value) });
    this.#ask(lot, "adjustments", "Sell", fields, read, atOnce, "After-sale");
  }

  /**
   * The room is waiting, so the reason is filled in. Returns the button that confirms.
   * @param {LotState} lot
   * @param {string} verb
   * @param {HTMLElement[]} fields
   * @param {() => object} read
   * @param {Turn} [turn]
   */
  #carry(lot, verb, fields, read, turn) {
    /** @param {number | undefined} version */
    const body = (version) => ({ version, carry_bids: true, ...read() });
    const dialog = this.#ask(lot, "reoffer", verb, fields, body, turn, "Correction");
    return /** @type {HTMLElement} */ (dialog.querySelector(".primary"));
  }

  /**
   * A box whose figure is replaced by what is typed, not joined to it.
   * @param {number} minor
   */
  #amount(minor) {
    const value = this.#money.plain(minor);
    const box = h("input", { inputmode: "decimal", required: true, value });
    box.onfocus = () => box.select();
    return box;
  }

  /**
   * A lot that has changed since it was shown is shown again. The next try then names no version,
   * or on a busy lot each would be refused in its turn.
   * @param {LotState} entry
   * @param {string} route
   * @param {string} verb
   * @param {HTMLElement[]} fields
   * @param {(version: number | undefined) => Record<string, any>} read
   */
  #ask(entry, route, verb, fields, read, turn = atOnce, why = "") {
    const { sale, lot, number, version } = entry;
    const warnOfLimit = limitWarning(this.#http, this.#money, /** @type {LotEntry} */ (entry));
    const reason = h("input", { required: true, pattern: ".*\\S.*", value: why });
    const target = path`/v1/sales/${sale}/lots/${lot}`;
    /** @type {number | undefined} */
    let seen = version;
    const based = basedOn(`${target}/${route}`, this.#revision(lot));
    /** The keys of requests that got no answer, by body. @type {Map<string, string>} */
    const inDoubt = new Map();
    /** @param {object} body */
    const send = async (body) => {
      if (route === "adjustments") await warnOfLimit(body);
      const key = inDoubt.get(JSON.stringify(body)) ?? newKey();
      try {
        await this.#done(await this.#http.write("POST", based, body, { key }));
      } catch (error) {
        if (isPassing(error)) inDoubt.set(JSON.stringify(body), key);
        if (isOvertaken(error)) {
          await this.#done(await this.#http.get(`${target}/entry`));
          throw new Error(`${explain(error)} Cancel, and look at the lot again`, { cause: error });
        }
        if (!(error instanceof Problem && error.code === "stale_version"))
          return sayHowItClosed(this.#http, entry, error);
        const { label, figure } = headline(await this.#http.get(target), this.#money);
        seen = undefined;
        const again = `To go ahead whatever else is bid, press ${verb} again`;
        throw new Error(`The lot has changed. ${label} ${figure}. ${again}`, { cause: error });
      }
    };
    const title = `${verb}: lot ${lotNumber({ lot, number })}`;
    return ask(title, [...fields, field("Reason", reason)], verb, () => {
      const values = read(seen);
      const body = { ...values, reason: reason.value };
      const amount = values.opening ?? values.reserve ?? values.amount;
      const what = amount === undefined ? verb : `${verb}, ${this.#money.short(amount)}`;
      return turn(what, () => send(body));
    });
  }
}
