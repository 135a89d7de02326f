import assert from "node:assert/strict";
import { fits, press, sees } from "./browser.js";
import { desk, soldLot } from "./desk.js";
import { liveSale } from "./live-sale.js";

/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

/**
 * @param {Page} page
 * @param {string} kind
 * @param {string} text
 */
async function check(page, kind, text) {
  const file = { name: "a.csv", mimeType: "text/csv", buffer: Buffer.from(text) };
  await page.getByLabel(`${kind} file`).setInputFiles(file);
  await press(page, `Check ${kind.toLowerCase()}`);
}

/**
 * @param {World} world
 * @param {string} sale
 */
async function timedSale({ cluster }, sale) {
  const terms = { title: sale, currency: "GBP", time_zone: "Europe/London" };
  await cluster.staff.write("PUT", `/v1/sales/${sale}`, terms);
  return `/v1/sales/${sale}`;
}

/** @type {Record<string, (world: World) => Promise<void>>} */
export const OFFICE = {
  async "a check shows closing times, and the next file does not reuse the first close"(world) {
    await timedSale(world, "two-files");
    const page = await desk(world, "sales/two-files/import");
    const [first, gap] = [page.getByLabel("First lot closes"), page.getByLabel("Gap between")];
    await first.fill("2099-07-01T19:00");
    await gap.fill("2m");
    await check(page, "Catalogue", "Lot,Title,Opening,Image\n1,Vase,100,1a.png\n2,Rug,50,\n");
    await sees(page, "tr", /closes.*lot 2, 1 July 2099 19:02:00 BST/);
    await sees(page, "tr", /bidders will not see.*1a\.png/);
    await fits(page, "staff-import-times");
    await press(page, "Import 2 lots");
    await sees(page, ".note", "Imported 2 lots");
    assert.deepEqual([await first.inputValue(), await gap.inputValue()], ["", ""]);

    await check(page, "Catalogue", "Lot,Title,Opening\n2,Rug,50\n3,Jug,20\n");
    await sees(page, "tr", /closes.*lot 3, 1 July 2099 19:04:00 BST/);
    await gap.fill("2m");
    await check(page, "Catalogue", "Lot,Title,Opening\n1,Vase,100\n1A,Urn,20\n");
    await sees(page, "tr", /The end would not come before that of lot "2"/);
  },

  async "a list says whose erased name it leaves out"(world) {
    await liveSale(world, "erased-before");
    await world.cluster.staff.write("POST", "/v1/bidders/forgotten/erase");
    await liveSale(world, "erased-after");
    const page = await desk(world, "sales/erased-after/import");
    await check(page, "Bidders", "Bidder,Name\nforgotten,Flo\n");
    await sees(page, ".note", "no name or email to 1 bidder");
  },

  async "a bid that an import refuses is announced in sight, and not as a success"(world) {
    const lots = Array.from({ length: 40 }, (_, n) => n + 1);
    const sale = await liveSale(world, "long-book", lots);
    await world.cluster.staff.write("POST", `${sale.api}/bidders`, [
      { bidder: "a" },
      { bidder: "b", limit: 30_000 },
    ]);
    const page = await desk(world, "sales/long-book/book");
    const rows = lots.slice(2).map((lot) => `${lot},a,200\n`);
    await check(page, "Bids", `Lot,Bidder,Amount\n${rows.join("")}1,b,200\n2,b,200\n`);
    await sees(page, ".note", /\b1 would be refused/);
    await press(page, "Import 40 bids");
    await sees(page, ".note[data-tone=bad]", "Placed 39 bids, and refused 1");
    const box = await page.getByText("Placed 39 bids").boundingBox();
    assert.ok(box && box.y >= 0 && box.y + box.height <= 800, `it is at ${box?.y}`);
    await fits(page, "staff-book-refused");
  },

  async "results name their buyers, and an invoice keeps its reference"(world) {
    const { api } = await soldLot(world, "named");
    const { staff } = world.cluster;
    const { paddle } = await staff.get(`${api}/bidders/a`);
    await staff.write("PUT", `${api}/bidders/a`, { name: "Ada Lee", paddle: 77 });
    const page = await desk(world, "sales/named/results");
    await sees(page, "tr", /Ada Lee.*a, paddle 77/);
    await fits(page, "staff-results-named");
    await page.getByRole("link", { name: "Ada Lee" }).click();
    await sees(page, ".invoice", new RegExp(`Paddle 77.*Reference named/${paddle}Not final`));
  },

  async "after a strike the page shows the lot that goes on"(world) {
    const sale = await liveSale(world, "followed");
    await sale.bidUpTo("a", 1, 200);
    await sale.bidUpTo("b", 1, 300);
    const page = await desk(world, "sales/followed/lots/1");
    await press(page, "Strike a bid");
    await sees(page, "dialog select", "£");
    await page.locator("dialog select").selectOption({ index: 1 });
    await press(page, "Strike bid");
    await sees(page, "h3", "Lot 1-R");
  },

  async "a refusal speaks of the form, and not of the interface"(world) {
    await liveSale(world, "worded");
    const page = await desk(world, "sales/worded/terms");
    /** @type {[string, string, string, string][]} */
    const slips = [
      ["Increments", "0", "", "An increment must be more than 0."],
      ["Tax on the premium", "200", "0", "The tax on the premium must be from 0% to 100%."],
      ["Buyer's premium", "101", "24", "The buyer's premium must be from 0% to 100%."],
    ];
    for (const [label, wrong, right, words] of slips) {
      await page.getByLabel(label).fill(wrong);
      await press(page, "Save terms");
      await sees(page, ".fault", words);
      await page.getByLabel(label).fill(right);
    }
  },

  async "a timed lot that is offered again says how soon it sells"(world) {
    const { staff } = world.cluster;
    const api = await timedSale(world, "second-go");
    const lot = { title: "Clock", opening: 10_000, ends_at: "2099-07-01T18:00:00Z" };
    await staff.write("PUT", `${api}/lots/1`, lot);
    await staff.write("POST", `${api}/lots/1/withdraw`, {});
    const page = await desk(world, "sales/second-go/lots/1");
    await press(page, "Offer again");
    await sees(page, "dialog", "closes in two minutes");
    await fits(page, "staff-offer-again");
  },
};
