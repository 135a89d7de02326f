import assert from "node:assert/strict";
import { fits, sees } from "./browser.js";
import { liveSale } from "./live-sale.js";
import { advance, holdUp, linger, LOOK_MS } from "./timing.js";

/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

/**
 * @param {Page} clerk
 * @param {string} lot
 */
async function openNext(clerk, lot) {
  await sees(clerk, ".queue li:first-child", `Jug ${lot.replace("-R", "")}`);
  await linger(clerk, LOOK_MS);
  await clerk.keyboard.type("n");
  await sees(clerk, ".block header", new RegExp(`^Lot ${lot} .*On the block`));
}

/** @param {Page} clerk */
const dialogGone = (clerk) => clerk.getByRole("dialog").waitFor({ state: "detached" });

/**
 * @param {Page} clerk
 * @param {string} keys
 * @param {string} price
 */
async function records(clerk, keys, price) {
  const before = await clerk.innerText(".price");
  await clerk.keyboard.type(keys);
  await sees(clerk, ".log li:first-child", "Floor bid");
  await clerk.locator(".price", { hasNotText: before }).waitFor();
  assert.equal(await clerk.innerText(".price"), price);
}

/** @param {World} world */
export async function keepEveryFigure(world) {
  const sale = await liveSale(world, "figures");
  await sale.revise(2, { reserve: 900_000 });
  const clerk = await sale.console();
  await openNext(clerk, "1");
  await clerk.keyboard.type("wWoodworm\n");
  await dialogGone(clerk);
  await sees(clerk, ".block .badge", "Withdrawn");
  await openNext(clerk, "2");
  await clerk.keyboard.type("500");
  assert.equal(await clerk.getByLabel("Amount").inputValue(), "500");
  await records(clerk, "b", "£500");

  await clerk.keyboard.type("g");
  await clerk.keyboard.press("Escape");
  await records(clerk, "700b", "£700");

  await clerk.locator(".block h2").click();
  await records(clerk, "900b", "£900");

  const answer = await holdUp(clerk, "reserve", "answer");
  await clerk.keyboard.type("l");
  await clerk.getByLabel("New reserve").fill("8000");
  await clerk.getByLabel("Reason").fill("The seller relents");
  await clerk.keyboard.type("\n1");
  await answer.release();
  await dialogGone(clerk);
  await records(clerk, "500b", "£1,500");
  await sees(clerk, ".block .badge", "Reserve £8,000 not met");

  const second = await holdUp(clerk, "reserve", "answer");
  await clerk.keyboard.type("l");
  await clerk.getByLabel("Reason").fill("No change");
  await clerk.keyboard.type("\n200");
  await clerk.keyboard.press("Tab");
  await second.release();
  await dialogGone(clerk);
  await clerk.keyboard.type("0b");
  await sees(clerk, "[role=alert]", "Not done");
  await advance(clerk, 500);
  await records(clerk, "1600b", "£1,600");
}

/** @param {World} world */
export async function offerNewLotsInTurn(world) {
  const sale = await liveSale(world, "in-turn", [1, 3, 4]);
  const clerk = await sale.console();
  await openNext(clerk, "1");
  await sale.add([2]);
  await world.cluster.staff.write("POST", `${sale.api}/lots/3/reoffer`);
  await sees(clerk, ".queue", /^2Jug 23-RJug 34Jug 4$/);
  for (const lot of ["2", "3-R", "4"]) {
    await clerk.keyboard.type("p\n");
    await sees(clerk, ".block .badge", "Passed");
    await openNext(clerk, lot);
  }
}

/** @param {World} world */
export async function withdrawDespiteBids(world) {
  const sale = await liveSale(world, "despite");
  const clerk = await sale.console();
  await openNext(clerk, "1");
  await clerk.keyboard.type("wWoodworm");
  await sale.bidUpTo("a", 1, 200);
  await clerk.keyboard.press("Enter");
  await sees(clerk, "dialog [role=alert]", "The lot has changed. Current bid £100.");
  await fits(clerk, "clerk-withdraw");
  await sale.bidUpTo("b", 1, 300);
  await clerk.getByRole("dialog").getByRole("button", { name: "Withdraw" }).click();
  await sees(clerk, ".block .badge", "Withdrawn");
}
