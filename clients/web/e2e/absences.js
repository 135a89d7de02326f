import assert from "node:assert/strict";
import { bidUpTo, confirm, fits, press, sees } from "./browser.js";
import { liveSale } from "./live-sale.js";
import { phone } from "./phones.js";
import { advance, drawn, until } from "./timing.js";

/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

const PHONE = { width: 390, height: 720 };
const NUMBERS = Array.from({ length: 60 }, (_, n) => n + 1);

/** @param {Page} page */
async function notices(page) {
  await drawn(page);
  return page.locator(".toasts a").allTextContents();
}

/** What a bidder finds after looking away. @type {Record<string, (world: World) => Promise<void>>} */
export const ABSENCES = {
  async "a sign-in's end is in view from far down the list, and what was missed follows"(world) {
    const sale = await liveSale(world, "lapsed-below", NUMBERS);
    for (const lot of [2, 3]) await sale.bidUpTo("lapsing", lot, 200);
    const page = await sale.open("lapsing");
    await page.setViewportSize(PHONE);
    await sees(page, ".lots li", /Jug 3.*leading/);
    await page.getByRole("link", { name: "Lot 40:" }).scrollIntoViewIfNeeded();
    await world.cluster.staff.write("POST", "/v1/revocations", { bidder: "lapsing" });
    await sees(page, ".toasts", "Your sign-in has expired");
    await fits(page, "bidder-expired");
    await sale.bidUpTo("b", 3, 300);
    await sale.open("lapsing", page);
    await sees(page, ".toasts", "Lot 3: You have been outbid");
  },

  async "a sign-in that ended while the page was closed is said to have"(world) {
    const sale = await liveSale(world, "lapsed-away");
    const page = await sale.open("away");
    await page.goto("about:blank");
    await world.cluster.staff.write("POST", "/v1/revocations", { bidder: "away" });
    await page.goto(sale.home);
    await sees(page, ".obstacle", "Your sign-in has expired");
  },

  async "an outbid is news at each visit until it is seen to"(world) {
    const sale = await liveSale(world, "unread");
    await sale.bidUpTo("a", 2, 200);
    const page = await sale.open("a", await phone(world));
    await sees(page, ".lots li", /Jug 2.*leading/);
    await page.goto("about:blank");
    await sale.bidUpTo("b", 2, 300);
    await page.goto(sale.home);
    await sees(page, ".toasts", "Lot 2: You have been outbid");
    await page.reload();
    await press(page, "Dismiss");
    await page.reload();
    await sees(page, ".lots li", /Jug 2.*outbid/);
    assert.deepEqual(await notices(page), []);
  },

  async "an unread refusal outlasts a reload"(world) {
    const sale = await liveSale(world, "unread-refusal");
    const page = await sale.open("a", await phone(world));
    await page.getByLabel("Your maximum").fill("150");
    await press(page, "Set maximum");
    for (const rival of ["b", "c"]) await sale.bidUpTo(rival, 1, 300);
    await confirm(page);
    await sees(page, ".answer", "was refused");
    await page.getByRole("link", { name: "Lot 2:" }).click();
    await page.reload();
    await sees(page, ".toasts", "Lot 1: Your maximum of £150 was refused");
  },

  async "a timed sale's page that was left open leads to the lot that closes next"(world) {
    const page = await leftOpen(world, "left-follow");
    await page.getByRole("link", { name: "Follow the sale, now at lot 56" }).click();
    await sees(page, ".panel h2", "Jug 56");
  },

  async "closed lots leave the Open list once it is left alone, and the focus stays"(world) {
    const page = await leftOpen(world, "left-list");
    const card = page.getByRole("link", { name: "Lot 57:" });
    await card.focus();
    await until(async () => {
      await advance(page, 10_000);
      await drawn(page);
      await page.locator(".banner:empty").waitFor({ state: "attached" });
      return (await page.locator(".lots li").count()) === 5;
    });
    await sees(page, ".lots li:first-child", "Jug 56");
    assert.ok(await card.evaluate((link) => link.matches(":focus")));
  },

  async "a maximum begun on one lot is not offered on the next, whole or in part"(world) {
    const sale = await liveSale(world, "half-typed");
    await sale.bidUpTo("b", 1, 100);
    await sale.rostrum(1, "open");
    const page = await sale.open("a");
    await page.getByLabel("Your maximum").pressSequentially("1");
    await sale.rostrum(1, "hammer");
    await sale.rostrum(2, "open");
    await sees(page, ".panel h2", "Jug 2");
    await page.keyboard.type("400\n");
    await drawn(page);
    assert.deepEqual(await page.getByRole("dialog").allTextContents(), []);
    await bidUpTo(page, "200");
    await sees(page, ".answer", "Your maximum of £200 is saved");
  },
};

/**
 * A page that has been open on lot 1 of a timed sale while lots 1 to 55 closed.
 * @param {World} world
 * @param {string} sale
 */
async function leftOpen(world, sale) {
  const { staff, gateways } = world.cluster;
  const api = `/v1/sales/${sale}`;
  const lots = NUMBERS.map((n) => ({
    lot: `${n}`,
    title: `Jug ${n}`,
    opening: 100,
    ends_at: new Date(Date.now() + n * 3_600_000),
  }));
  await staff.write("PUT", api, { title: sale, currency: "GBP" });
  await staff.write("POST", `${api}/lots`, lots);
  const page = await phone(world);
  await page.goto(`${gateways[0]}/sales/${sale}`);
  await sees(page, ".panel h2", "Jug 1");
  for (const lot of NUMBERS.slice(0, 55)) await staff.write("POST", `${api}/lots/${lot}/withdraw`);
  return page;
}
