import assert from "node:assert/strict";
import { fits, press, sees } from "./browser.js";
import { liveSale } from "./live-sale.js";

/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

/**
 * One device, on which a bidder has signed in to a sale through each of two gateways.
 * @param {World} world
 * @param {string} id
 */
async function onTwoGateways(world, id) {
  const { gateways, token } = world.cluster;
  const sale = await liveSale(world, id);
  const page = await sale.open("alice");
  const elsewhere = await page.context().newPage();
  await elsewhere.goto(`${gateways[1]}/sales/${id}#token=${await token("alice")}`);
  await sees(elsewhere, ".account", "alice");
  return { sale, page, elsewhere };
}

/** @param {Page} page */
async function signOut(page) {
  await page.bringToFront();
  await press(page, "Sign out");
  await page.getByRole("dialog").getByRole("button", { name: "Sign out" }).click();
}

/** Who is who. @type {Record<string, (world: World) => Promise<void>>} */
export const IDENTITIES = {
  async "a sign-out reaches another gateway's tab"(world) {
    const { page, elsewhere } = await onTwoGateways(world, "out-everywhere");
    await signOut(page);
    for (const each of [page, elsewhere]) await sees(each, ".account", "Watching");
  },

  async "a sign-out names the gateway that it has not reached, and keeps trying"(world) {
    const { page, elsewhere } = await onTwoGateways(world, "out-in-part");
    const other = world.cluster.gateways[1];
    await page.route(`${other}/**`, (route) => route.abort());
    await signOut(page);
    await sees(page, "main", `may still be signed in at ${new URL(other).host}`);
    await fits(page, "bidder-signing-out");
    await page.unrouteAll();
    for (const each of [page, elsewhere]) await sees(each, ".account", "Watching");
  },

  async "a sign-in ends the last person's in every sale, but not the same person's"(world) {
    const { sale, page, elsewhere } = await onTwoGateways(world, "next-person");
    const second = await liveSale(world, "next-person-too");
    const tab = await second.open("alice", await page.context().newPage());
    await page.reload();
    await sees(page, ".account", "alice");
    await sale.open("bob", page);
    for (const each of [tab, elsewhere]) await sees(each, ".account", "Watching");
    await sees(page, ".account", "bob");
  },

  async "a space after a bidder's id makes no second bidder"(world) {
    const { staff, gateways } = world.cluster;
    const { api } = await liveSale(world, "padded");
    const page = await world.browser.device();
    await page.goto(`${gateways[0]}/staff#token=${staff.token}`);
    await sees(page, "main", "Create sale");
    await page.goto(`${gateways[0]}/staff#/sales/padded/bidders`);
    for (const id of ["alice ", "alice"]) {
      await press(page, "Add a bidder");
      await page.getByRole("dialog").getByLabel(/^Id/).fill(id);
      await page.getByRole("dialog").getByRole("button", { name: "Save" }).click();
    }
    await sees(page, "dialog .fault", "already registered");
    const bidders = await staff.all(`${api}/bidders`, "bidders");
    assert.deepEqual(
      bidders.map(({ bidder }) => bidder),
      ["alice"],
    );
  },
};
