import { press, sees } from "./browser.js";
import { liveSale } from "./live-sale.js";

/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

/**
 * @param {World} world
 * @param {string} place after `#/`
 */
export async function desk({ cluster, browser }, place) {
  const page = await browser.device();
  await page.goto(`${cluster.gateways[0]}/staff#token=${cluster.staff.token}`);
  await sees(page, "h2", "Sales");
  // Going to the same view would draw it again, and replace a form that the test has begun.
  if (!place) return page;
  await page.goto(`${cluster.gateways[0]}/staff#/${place}`);
  // The list of sales stays until the next view has been read, and its form has the terms' labels.
  await page.getByRole("heading", { name: "Sales", exact: true }).waitFor({ state: "detached" });
  return page;
}

/** @param {number} reserve */
export const catalogue = (reserve) => `Lot,Title,Opening,Reserve\n1,Jug 1,100,${reserve}\n`;

/**
 * @param {Page} page
 * @param {number} reserve
 */
export function choose(page, reserve) {
  const file = { name: "a.csv", mimeType: "text/csv", buffer: Buffer.from(catalogue(reserve)) };
  return page.getByLabel("Catalogue file").setInputFiles(file);
}

/**
 * @param {Page} page
 * @param {number} reserve
 */
export async function check(page, reserve) {
  await choose(page, reserve);
  await press(page, "Check catalogue");
  await sees(page, "button", "Import 1 lot");
}

/**
 * A sale whose first lot is sold to `a`, with paddles 12 and 13 for `b` and `c`.
 * @param {World} world
 * @param {string} id
 */
export async function soldLot(world, id) {
  const sale = await liveSale(world, id);
  const bidders = [
    { bidder: "b", paddle: 12 },
    { bidder: "c", paddle: 13 },
  ];
  await world.cluster.staff.write("POST", `${sale.api}/bidders`, bidders);
  await sale.bidUpTo("a", 1, 200);
  for (const action of ["open", "hammer", "confirm"]) await sale.rostrum(1, action);
  return sale;
}

/** @param {Page} page */
export async function adjustToPaddle12(page) {
  await press(page, "Adjust");
  await page.getByLabel("The right paddle").fill("12");
  await page.getByLabel("Reason").fill("Wrong paddle");
  await page.keyboard.press("Enter");
}
