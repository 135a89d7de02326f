import assert from "node:assert/strict";
import { bidUpTo, fits, press, sees } from "./browser.js";
import { liveSale } from "./live-sale.js";

/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

const NO_QUORUM = {
  code: "no_quorum",
  detail: "the ledgers have no quorum, and this attempt was not recorded",
};

/**
 * Has every gateway answer these requests of a page with a problem, until `unrouteAll`.
 * @param {Page} page
 * @param {RegExp} url
 * @param {number} status
 * @param {object} json
 */
function refuse(page, url, status, json) {
  const headers = { "access-control-allow-origin": "*" };
  return page.route(url, (route) => route.fulfill({ status, json, headers }));
}

/** @param {World} world */
export async function placeNothingAfterAReload(world) {
  const sale = await liveSale(world, "reloaded");
  const page = await sale.open("a");
  await refuse(page, /v1\/sales/, 503, NO_QUORUM);
  await bidUpTo(page, "200");
  await sees(page, ".answer", "Sending your");
  await page.reload();
  await sees(page, "main", /Waiting for the saleroom.*Lot 1: Your maximum of £200 is no longer/);
  assert.doesNotMatch(await page.innerText("body"), /not recorded/);
  await fits(page, "bidder-waiting");
  await page.unrouteAll();
  await sees(page, ".answer", "Your maximum of £200 was not placed");
  assert.equal((await sale.state(1)).bids, 0);

  await refuse(page, /bids$/, 503, NO_QUORUM);
  await bidUpTo(page, "300");
  await page.getByRole("link", { name: "Lot 2" }).click();
  await sees(page, ".waiting", "Lot 1: Sending your maximum of £300");
  await fits(page, "bidder-sending");
  await press(page, "Stop");
  await page.unrouteAll();
  await sees(page, ".toasts", "Lot 1: Your maximum of £300 was not placed");
  assert.equal((await sale.state(1)).bids, 0);
}

/** @param {World} world */
export async function placeNothingAtSignIn(world) {
  const sale = await liveSale(world, "expired");
  const page = await sale.open("a");
  await refuse(page, /bids$/, 401, { code: "token_expired", detail: "the token has expired" });
  await bidUpTo(page, "200");
  await sees(page, ".obstacle", "could not be confirmed");
  await page.unrouteAll();
  await sale.open("a", page);
  await sees(page, ".answer", /is saved|was not placed/);
  assert.equal((await sale.state(1)).bids, 0);
}

/** @param {World} world */
export async function signOutForGood(world) {
  const { cluster, browser } = world;
  const sale = await liveSale(world, "signed-out");
  await cluster.staff.write("PUT", `${sale.api}/bidders/a`, { name: "Alice Arden" });
  const [staff, page] = [await browser.device(), await browser.device()];
  await staff.goto(`${cluster.gateways[0]}/staff#token=${cluster.staff.token}`);
  await staff.getByRole("link", { name: "signed-out" }).click();
  await staff.getByRole("link", { name: "Bidders", exact: true }).click();
  await press(staff, "Sign-in link");
  const link = await staff.getByRole("textbox", { name: "Link" }).inputValue();

  /** @param {Page} each */
  const use = async (each) => {
    await each.goto(link);
    await press(each, "Sign in on this device");
  };

  const scanner = await browser.device();
  await scanner.goto(link);
  await sees(scanner, "main", "This link works once");
  await fits(scanner, "bidder-link");
  const tab = await page.context().newPage();
  for (const each of [page, tab]) {
    await use(each);
    await sees(each, ".account", "Alice Arden");
  }
  await use(staff);
  await sees(staff, ".obstacle", "This sign-in link has already been used");

  await page.bringToFront();
  await press(page, "Sign out");
  await fits(page, "bidder-sign-out");
  await page.getByRole("dialog").getByRole("button", { name: "Sign out" }).click();
  for (const each of [page, tab]) await sees(each, ".account", "Watching");
  await use(page);
  await sees(page, ".obstacle", "This sign-in link has already been used");
  assert.equal(await page.evaluate(() => localStorage.length + sessionStorage.length), 0);
}

/** @param {World} world */
export async function revokeASignIn(world) {
  const { cluster, browser } = world;
  const sale = await liveSale(world, "revoked");
  await cluster.staff.write("PUT", `${sale.api}/bidders/mislaid`, { name: "Mia Slade" });
  const page = await sale.open("mislaid");
  await sees(page, ".account", "Mia Slade");

  const staff = await browser.device();
  await staff.goto(`${cluster.gateways[0]}/staff#token=${cluster.staff.token}`);
  await press(staff, "Revoke");
  await fits(staff, "staff-revoke");
  await press(staff, "Cancel");
  await staff.getByRole("link", { name: "revoked", exact: true }).click();
  await staff.getByRole("link", { name: "Bidders", exact: true }).click();
  await staff.getByRole("table").getByRole("button", { name: "Revoke" }).click();
  await staff.getByRole("dialog").getByRole("button", { name: "Revoke" }).click();

  await sees(staff, "dialog", "The bidder “mislaid” is signed out everywhere");
  await sees(page, ".obstacle", "Your sign-in has expired");
  await sale.open("mislaid", page);
  await bidUpTo(page, "200");
  await sees(page, ".answer", "is saved");
}
