import { sees } from "./browser.js";
import { advance } from "./timing.js";

/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

/** A console that has just appeared takes no keys for this long. */
export const START_MS = 1000;

/**
 * A live sale that anyone may bid in, whose lots open at £100 with a premium of 24%.
 * @param {World} world
 * @param {string} sale
 * @param {(number | string)[]} lots
 */
export async function liveSale({ cluster, browser }, sale, lots = [1, 2, 3]) {
  const { staff, gateways } = cluster;
  const api = `/v1/sales/${sale}`;
  const home = `${gateways[0]}/sales/${sale}`;
  const terms = { title: sale, currency: "GBP", kind: "live", registration: "open" };
  /** @type {(bps: number, ...above: {from: number, bps: number}[]) => Promise<any>} */
  const setPremium = (bps, ...above) =>
    staff.write("PUT", api, { ...terms, premium: [{ from: 0, bps }, ...above] });
  /** @param {number | string} lot */
  const spec = (lot) => ({ lot: `${lot}`, title: `Jug ${lot}`, opening: 10_000 });
  /** @param {(number | string)[]} lots */
  const add = (lots) => staff.write("POST", `${api}/lots`, lots.map(spec));
  /** @param {number | string} lot */
  const state = (lot) => staff.get(`${api}/lots/${lot}`);
  await setPremium(2400);
  await add(lots);
  return {
    api,
    home,
    setPremium,
    add,
    state,
    /** @type {(lot: number, changes: object) => Promise<unknown>} */
    revise: (lot, changes) =>
      staff.write("PUT", `${api}/lots/${lot}`, { ...spec(lot), ...changes }),
    /** @type {(lot: number | string, action: string) => Promise<unknown>} */
    async rostrum(lot, action) {
      const { version } = await state(lot);
      return staff.write("POST", `${api}/lots/${lot}/rostrum`, { action, version });
    },
    /** @type {(bidder: string, lot: number | string, pounds: number) => Promise<unknown>} */
    async bidUpTo(bidder, lot, pounds) {
      const http = await cluster.bidder(bidder);
      return http.write("POST", `${api}/lots/${lot}/bids`, { amount: pounds * 100, kind: "max" });
    },
    /** @type {(bidder: string, page?: Page) => Promise<Page>} */
    async open(bidder, page) {
      page ??= await browser.device();
      await page.goto("about:blank");
      await page.goto(`${home}#token=${await cluster.token(bidder)}`);
      await sees(page, ".panel h2", "Jug");
      return page;
    },
    async console() {
      const page = await browser.device();
      await page.goto(`${home}/clerk#token=${staff.token}`);
      await sees(page, ".block h2", "Jug");
      await advance(page, START_MS);
      return page;
    },
  };
}
