import assert from "node:assert/strict";
import { fits, press, sees } from "./browser.js";

/** @import { World } from "./pages.test.js" */

const API = "/v1/sales/large";
const CUP = "A child’s Sèvres cup, circa 1790";
const NUMBERS = Array.from({ length: 4500 }, (_, n) => n + 1);

/** @param {World} world */
export async function listLotsClosedOutOfSight({ cluster, browser }) {
  const { staff, gateways } = cluster;
  const api = "/v1/sales/middling";
  await staff.write("PUT", api, { title: "Middling", currency: "GBP", kind: "live" });
  const lots = NUMBERS.slice(0, 100).map((n) => ({ lot: `${n}`, title: `Jug ${n}`, opening: 100 }));
  await staff.write("POST", `${api}/lots`, lots);

  const page = await browser.device();
  await page.goto(`${gateways[0]}/sales/middling#token=${await cluster.token("b1")}`);
  await sees(page, ".lots .name", "Lot 48: Jug 48");
  for (const lot of [90, 91]) {
    await staff.write("POST", `${api}/lots/${lot}/withdraw`);
    await press(page, "Closed");
    await sees(page, ".lots .name", `Lot ${lot}: Jug ${lot}`);
  }
}

/** @param {World} world */
export async function searchLargeSale({ cluster, browser }) {
  const { staff, gateways } = cluster;
  await staff.write("PUT", API, { title: "Large", currency: "GBP", kind: "live" });
  const lots = NUMBERS.map((n) => ({
    lot: `${n}`,
    title: { 12: CUP, 4400: "Narwhal tusk" }[n] ?? `Vase ${n}`,
    opening: 100,
  }));
  const bidders = NUMBERS.map((n) => ({
    bidder: `b${n}`,
    status: n < 4499 ? "approved" : "pending",
  }));
  await staff.write("POST", `${API}/lots`, lots);
  await staff.write("POST", `${API}/bidders`, bidders);
  await staff.write("POST", `${API}/lots/4300/withdraw`);
  const bidder = await cluster.bidder("b1");
  for (const lot of [4200, 30])
    await bidder.write("POST", `${API}/lots/${lot}/bids`, { amount: 100, kind: "max" });

  const page = await browser.device();
  /** @type {(selector: string, expected: string[]) => Promise<void>} */
  const lists = async (selector, expected) => {
    for (const text of expected) await sees(page, selector, text);
    await page.locator(selector).nth(expected.length).waitFor({ state: "detached" });
    assert.deepEqual(await page.locator(selector).allTextContents(), expected);
  };
  await page.goto(`${gateways[0]}/sales/large#token=${bidder.token}`);
  await sees(page, ".account", "Paddle 1");
  await page.getByLabel("Search lots").pressSequentially("NARW");
  await lists(".lots .name", ["Lot 4400: Narwhal tusk"]);
  for (const words of ["cup sevres", "child's", "lot 12", "#12"]) {
    await page.getByLabel("Search lots").fill("unicorn");
    await sees(page, ".lots", "No lots here match");
    await page.getByLabel("Search lots").fill(words);
    await lists(".lots .name", [`Lot 12: ${CUP}`]);
  }
  await page.getByLabel("Search lots").fill("1790");
  await lists(".lots .name", ["Lot 1790: Vase 1790", `Lot 12: ${CUP}`]);
  await page.getByLabel("Search lots").fill("4300");
  await press(page, "Lot 4300 matches under Closed");
  await lists(".lots .name", ["Lot 4300: Vase 4300"]);
  await page.getByLabel("Search lots").fill("vase 43");
  await staff.write("POST", `${API}/lots/4301/withdraw`);
  await press(page, "Closed");
  await lists(".lots .name", ["Lot 4300: Vase 4300", "Lot 4301: Vase 4301"]);
  await press(page, "My bids");
  await lists(".lots .name", ["Lot 30: Vase 30", "Lot 4200: Vase 4200"]);

  await page.goto(`${gateways[0]}/staff#token=${staff.token}`);
  await page.getByRole("link", { name: "Large" }).click();
  // The list of sales may have a Show more too.
  await sees(page, "td", "Vase 200");
  await press(page, "Show more");
  await sees(page, "td", "Vase 400");
  await page.getByLabel("Search lots").fill("4400");
  await lists("td .title", ["Narwhal tusk"]);
  await page.getByLabel("Show").selectOption("Closed");
  await sees(page, ".card", "Nothing matches.");

  await page.getByRole("link", { name: "Bidders", exact: true }).click();
  await sees(page, "td", "b200");
  await page.getByLabel("Show").selectOption("Waiting");
  await lists("td:first-child", ["4499", "4500"]);
  await fits(page, "staff-bidders-waiting");
  await press(page, "Approve");
  await lists("td:first-child", ["4500"]);
}
