import { isPassing, newKey, path, Problem } from "../client/http.js";
import { ask, explain, field, h } from "./dom.js";
import { basedOn, isOvertaken } from "./revisions.js";
import { headline } from "./words.js";

/** @import { Http } from "../client/http.js" */
/** @import { LotEntry, LotState } from "../client/types.js" */
/** @import { Money } from "./money.js" */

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
   * @param {number} [revision] the sale's as the page shows it, unless the page keeps up to date
   */
  constructor(http, money, done, revision) {
    this.#http = http;
    this.#money = money;
    this.#done = done;
    this.#revision = revision;
  }

  /** @param {LotState} lot */
  withdraw(lot) {
    const note = h("p", {}, "The lot closes unsold. This cannot be undone.");
    this.#ask(lot, "withdraw", "Withdraw", [note], (version) => ({ version }));
  }

  /** @param {LotEntry} lot */
  reoffer(lot) {
    const note = h(
      "p",
      {},
      "Every bid on the lot is cancelled, and it is offered again as a new lot.",
    );
    const opening = this.#amount(lot.opening);
    this.#ask(
      lot,
      "reoffer",
      "Void and re-offer",
      [note, field("Opening price", opening)],
      (version) => ({
        version,
        opening: this.#money.parse(opening.value),
      }),
    );
  }

  /** @param {LotEntry} lot */
  lowerReserve(lot) {
    const reserve = this.#amount(lot.reserve ?? 0);
    this.#ask(
      lot,
      "reserve",
      "Lower reserve",
      [field("New reserve", reserve, "0 removes it.")],
      () => ({
        reserve: this.#money.parse(reserve.value),
      }),
    );
  }

  /** @param {LotEntry} lot */
  adjust(lot) {
    const paddle = h("input", { type: "number", min: 1 });
    const hammer = h("input", { inputmode: "decimal" });
    const fields = [
      field("The right paddle", paddle),
      field("The right hammer price", hammer, "Whatever is left empty stays as it is."),
    ];
    this.#ask(lot, "adjustments", "Adjust", fields, () => ({
      paddle: paddle.value ? paddle.valueAsNumber : undefined,
      hammer: hammer.value ? this.#money.parse(hammer.value) : undefined,
    }));
  }

  /** @param {number} minor */
  #amount(minor) {
    return h("input", { inputmode: "decimal", required: true, value: this.#money.plain(minor) });
  }

  /** @param {string} sale */
  async #basis(sale) {
    return this.#revision ?? (await this.#http.get(path`/v1/sales/${sale}/summary`)).revision;
  }

  /**
   * A lot that has changed since it was shown is shown again. The next try then names no version,
   * or on a busy lot each would be refused in its turn.
   * @param {LotState} lot
   * @param {string} route
   * @param {string} verb
   * @param {HTMLElement[]} fields
   * @param {(version: number | undefined) => object} read
   */
  #ask({ sale, lot, version }, route, verb, fields, read) {
    const reason = h("input", { required: true });
    const target = path`/v1/sales/${sale}/lots/${lot}`;
    /** @type {number | undefined} */
    let seen = version;
    let basis = this.#basis(sale).catch(() => null);
    /** The keys of requests that got no answer, by body. @type {Map<string, string>} */
    const inDoubt = new Map();
    ask(`${verb}: lot ${lot}`, [...fields, field("Reason", reason)], verb, async () => {
      const body = { ...read(seen), reason: reason.value };
      if ((await basis) === null) basis = Promise.resolve(await this.#basis(sale));
      const based = basedOn(`${target}/${route}`, await basis);
      const key = inDoubt.get(JSON.stringify(body)) ?? newKey();
      try {
        await this.#done(await this.#http.write("POST", based, body, { key }));
      } catch (error) {
        if (isPassing(error)) inDoubt.set(JSON.stringify(body), key);
        if (isOvertaken(error)) {
          await this.#done(await this.#http.get(`${target}/entry`));
          throw new Error(`${explain(error)} Cancel, and look at the lot again`, { cause: error });
        }
        if (!(error instanceof Problem && error.code === "stale_version")) throw error;
        const { label, figure } = headline(await this.#http.get(target), this.#money);
        seen = undefined;
        const again = `To go ahead whatever else is bid, press ${verb} again`;
        throw new Error(`The lot has changed. ${label} ${figure}. ${again}`, { cause: error });
      }
    });
  }
}
