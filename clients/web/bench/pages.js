import { join } from "node:path";
import { press, sees, startBrowser } from "../e2e/browser.js";

/** @import { Page } from "playwright-core" */
/** @import { Rig } from "./main.js" */

/**
 * Times each page until it shows what it should, in a browser with an empty cache.
 * @param {Rig} rig
 */
export async function timePages({ cluster, staff, plan, watch }) {
  const browser = await startBrowser();
  /** @type {Page} */
  let page;
  /** @type {(name: string, act: () => Promise<unknown>, selector: string, text: string) => Promise<void>} */
  const time = async (name, act, selector, text) => {
    await watch.time(name, async () => {
      await act();
      await sees(page, selector, text);
    });
    const { SHOTS } = process.env;
    if (SHOTS) await page.screenshot({ path: join(SHOTS, `${name.replace(/\W+/g, "-")}.png`) });
  };
  /** @type {(name: string, target: string, token: string, selector: string, text: string) => Promise<void>} */
  const open = async (name, target, token, selector, text) => {
    await browser.reset();
    page = await browser.device();
    await time(
      name,
      () => page.goto(`${cluster.gateways[0]}${target}#token=${token}`),
      selector,
      text,
    );
  };
  /** @type {(name: string, place: string, selector: string, text: string) => Promise<void>} */
  const visit = (name, place, selector, text) =>
    time(
      `Staff page: ${name}`,
      () => page.goto(`${cluster.gateways[0]}/staff#/${place}`),
      selector,
      text,
    );

  try {
    const { token } = await staff.as("dealer");
    const last = plan.title(plan.lots.length);
    await open(
      "Bidder's page",
      "/sales/timed",
      token,
      ".lots li",
      plan.title(plan.closed.length + 1),
    );
    const search = (/** @type {string} */ words) => page.getByLabel("Search lots").fill(words);
    await time("Bidder's page: search for the last lot", () => search("narwhal"), ".lots li", last);
    await search("");
    await time(
      "Bidder's page: the dealer's bids and invoice",
      () => press(page, "My bids"),
      ".lots td",
      plan.title(11),
    );
    await open("Bidder's page of a sale to come", "/sales/autumn", token, ".lots li", "Lot");
    await time(
      "Bidder's page: the watch list",
      () => press(page, "Watch list"),
      ".lots li",
      plan.title(100),
    );
    await open("Room display", "/sales/live/room", "", "body", plan.title(1));
    await open("Clerk's console", "/sales/live/clerk", staff.token, ".queue li", plan.title(4));

    await open("Staff page: sales", "/staff", staff.token, "td", "Country house");
    await visit("lots", "sales/timed/lots", "td", plan.title(2));
    await time("Staff page: search for the last lot", () => search("narwhal"), "td", last);
    await visit("bidders", "sales/timed/bidders", "td", "dealer@example.com");
    await visit("results", "sales/timed/results", "td", "settled");
    await visit("invoices", "sales/timed/invoices", ".invoices", "client-");
    await visit("the dealer's invoice", "sales/timed/invoices/dealer", ".invoice", "dealer@");
    await visit("the busiest lot", "sales/timed/lots/1", "td", "bid accepted");
    await visit("the book", "sales/autumn/book", "td", plan.title(25));
    await browser.reset();
  } finally {
    await browser.stop();
  }
}
