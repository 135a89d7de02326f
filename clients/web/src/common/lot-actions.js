import { bidChooser } from "./bid-chooser.js";
import { chargedIn } from "./charged-in.js";
import { sayHowItClosed } from "./closed-lots.js";
import { Correction, isStale } from "./correction.js";
import { ask, explain, field, h } from "./dom.js";
import { amountCells, debt } from "./invoice.js";
import { holder, limitWarning } from "./limits.js";
import { linesOf } from "./money.js";
import { nameOf } from "./paddles.js";
import { isOvertaken } from "./revisions.js";
import { count, lotNumber, whole } from "./words.js";

/** @import { Http } from "../client/http.js" */
/** @import { LotEntry, LotState } from "../client/types.js" */
/** @import { Money } from "./money.js" */

/**
 * How a page that queues its commands has a correction take its turn.
 * @typedef {(what: string, send: () => Promise<LotEntry>) => Promise<unknown>} Turn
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
   * @param {LotEntry} lot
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
    const bid = bidChooser(this.#http, this.#money, lot, { staffOnly: false, atRostrum: !!turn });
    this.#carry(
      lot,
      "Strike bid",
      [field("Bid", bid.element, "The lot goes on under its number, with all of its other bids.")],
      () => bid.read().then(({ sequences, words }) => ({ strike: sequences, words })),
      turn,
    ).focus();
  }

  /**
   * @param {LotEntry} lot
   * @param {Turn} [turn]
   * @param {number} [typed]
   */
  correctPaddle(lot, turn, typed) {
    const bid = bidChooser(this.#http, this.#money, lot, { staffOnly: true, atRostrum: !!turn });
    const paddle = h("input", { type: "number", min: 1, required: true, value: `${typed ?? ""}` });
    this.#carry(
      lot,
      "Correct paddle",
      [field("The right paddle", paddle), field("Bid", bid.element)],
      async () => {
        const { sequences, words } = await bid.read();
        const paddles = [{ sequence: sequences[0], paddle: paddle.valueAsNumber }];
        return { paddles, words: `${words}, to paddle ${paddle.value}` };
      },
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
    const timing = lot.ends_at
      ? [
          h(
            "p",
            {},
            "It closes in two minutes, or in its own turn if that is later, and may then sell on those bids.",
          ),
        ]
      : [];
    this.#carry(lot, "Offer again", [note, ...timing], () => ({}), turn).focus();
  }

  /**
   * @param {LotEntry} lot
   * @param {Turn} [turn]
   */
  lowerMaximum(lot, turn, typed = lot.price ?? 0) {
    const amount = this.#amount(typed);
    const label = h("span", {}, "New maximum");
    nameOf(this.#http, lot.sale, lot.leader).then((who) => label.append(` for ${who}`));
    this.#ask(
      lot,
      "maximum",
      "Lower maximum",
      [field(label, amount, "No less than the price.")],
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
    const owed = debt(lot);
    const last = lot.settlement?.adjustments.at(-1);
    // An empty box would put a waived charge back. But what was stated was for that buyer alone.
    /** @type {Map<HTMLInputElement, string>} */
    const kept = new Map();
    if (last) {
      // Where the adjustment does not say, a charge of nothing is taken for a waiver.
      const [{ amount: own }] = linesOf(last);
      if (last.premium_stated ?? !own) kept.set(premium, this.#money.plain(own));
      if (last.tax_stated ?? !last.tax) kept.set(tax, this.#money.plain(last.tax));
    }
    const stated = [...kept.keys()];
    const fill = (sameBuyer = paddle.valueAsNumber === owed?.paddle) =>
      kept.forEach((figure, box) => (box.value = sameBuyer || !paddle.value ? figure : ""));
    // Paddles may have changed hands since the sale.
    const fillForHolder = async () => {
      const typed = paddle.valueAsNumber;
      if (!typed || !kept.size) return;
      const found = await holder(this.#http, lot.sale, typed);
      if (typed === paddle.valueAsNumber) fill(found?.bidder === owed?.buyer);
    };
    for (const box of kept.keys()) box.addEventListener("input", () => kept.delete(box));
    paddle.addEventListener("input", () => fill());
    // Confirming asks again, and shows any failure.
    paddle.addEventListener("change", () => fillForHolder().catch(() => {}));
    fill();
    const [sold, charged, taxed] = owed ? amountCells(owed, this.#money) : [];
    const fields = [
      h(
        "p",
        {},
        `${owed?.buyer} now owes ${sold}, with ${owed?.lines ? "charges" : "a premium"} of ${charged} and tax of ${taxed}.`,
      ),
      field("The right paddle", paddle),
      field(
        `The right hammer price${forAll(lot)}`,
        hammer,
        "A paddle or price that is left empty stays.",
      ),
      field("Premium", premium),
      field("Tax", tax, "Leave these two empty to charge what the buyer's terms give."),
    ];
    this.#ask(lot, "adjustments", "Adjust", fields, async () => {
      await fillForHolder();
      return {
        paddle: paddle.value ? paddle.valueAsNumber : undefined,
        // The ledger works out the charges afresh only if it is given a buyer or a price.
        hammer: amount(hammer) ?? (stated.some((box) => !box.value) ? owed?.hammer : undefined),
        premium: amount(premium),
        tax: amount(tax),
      };
    });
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
   * @param {LotEntry} lot
   * @param {string} verb
   * @param {HTMLElement[]} fields
   * @param {() => object | Promise<object>} read
   * @param {Turn} [turn]
   */
  #carry(lot, verb, fields, read, turn) {
    /** @param {number} version */
    const body = async (version) => ({ version, carry_bids: true, ...(await read()) });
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
   * @param {LotEntry} entry
   * @param {string} route
   * @param {string} verb
   * @param {HTMLElement[]} fields
   * @param {(version: number) => Record<string, any> | Promise<Record<string, any>>} read
   *   gives the body, and any `words` that describe it in a log
   */
  #ask(entry, route, verb, fields, read, turn = atOnce, why = "") {
    const warnOfLimit = limitWarning(this.#http, this.#money, entry);
    const reason = h("input", { name: "reason", required: true, pattern: ".*\\S.*", value: why });
    const system = chargedIn();
    const revision = this.#revision(entry.lot);
    const correction = new Correction(this.#http, this.#money, entry, route, verb, revision);
    /** @param {object} body */
    const send = async (body) => {
      if (route === "adjustments") await warnOfLimit(body);
      try {
        const after = await correction.send(body);
        await this.#done(after);
        return after;
      } catch (error) {
        system.askIfUnknown(error);
        // A timed lot's page has no stream, and a dialog that is opened again would be as stale.
        if (entry.ends_at && error instanceof Error && isStale(error.cause))
          correction.readLot().then(this.#done).catch(console.warn);
        if (!isOvertaken(error)) return sayHowItClosed(this.#http, entry, error);
        await this.#done(await correction.readLot());
        throw new Error(`${explain(error)} Cancel, and look at the lot again`, { cause: error });
      }
    };
    /** @param {Record<string, any>} values */
    const confirm = ({ words, ...values }) => {
      const body = { ...values, charged_in: system.answer(), reason: reason.value };
      const amount = values.opening ?? values.reserve ?? values.amount;
      const detail = amount === undefined ? words : this.#money.each(amount, entry);
      return turn(detail ? `${verb}, ${detail}` : verb, () => send(body));
    };
    return ask(
      `${verb}: lot ${lotNumber(entry)}`,
      [...fields, system.place, field("Reason", reason)],
      verb,
      () => {
        // A queued command must take its turn at once.
        const values = read(entry.version);
        return values instanceof Promise ? values.then(confirm) : confirm(values);
      },
    );
  }
}
