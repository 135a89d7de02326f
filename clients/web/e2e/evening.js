import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { bidUpTo, fits, press, sees, tap } from "./browser.js";
import { START_MS } from "./live-sale.js";
import { advance, holdUp, linger, LOOK_MS, until } from "./timing.js";

/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

const API = "/v1/sales/evening";
const MARKUP = "=1+1 <img src=x onerror=alert(1)>";
const CATALOGUE = `LotNum,Title,Description,LowEst,HighEst,StartPrice,Reserve Price
1,Sèvres porcelain vase,"Painted with roses, 31 cm high.",£200,£300,£100,
2,${MARKUP},,£400,£600,£300,£500
10,George III mahogany bureau,,"£1,200","£1,800",£800,
`;

/**
 * @param {Page} staff
 * @param {string} label
 * @param {string} text saved as Excel would, in Windows-1252
 */
async function check(staff, label, text) {
  const file = { name: "list.csv", mimeType: "text/csv", buffer: Buffer.from(text, "latin1") };
  await staff.getByLabel(`${label} file`).setInputFiles(file);
  await press(staff, `Check ${label}`);
}

/**
 * @param {Page} staff
 * @param {string} name
 */
function openTab(staff, name) {
  return staff.getByRole("navigation").getByRole("link", { name }).click();
}

/**
 * @param {World} world
 * @param {Page} staff
 */
async function prepare({ cluster, browser }, staff) {
  await staff.goto(`${cluster.gateways[0]}/staff`);
  await staff.getByLabel("Token").fill("not a token");
  await press(staff, "Sign in");
  await sees(staff, "[role=alert]", "token");
  await fits(staff, "staff-sign-in");
  await staff.getByLabel("Token").fill(`${cluster.staff.token}`);
  await press(staff, "Sign in");
  await staff.getByLabel(/^Id/).fill("evening");
  await staff.getByLabel("Title").fill("Evening sale of fine things");
  await staff.getByLabel("Kind").selectOption("live");
  await staff.getByLabel(/^Book/).selectOption("open");
  await staff.getByLabel("Visibility").selectOption("draft");
  await staff.getByLabel("Buyer's premium").fill("24");
  await staff.getByLabel("Tax on the premium").fill("20");
  await fits(staff, "staff-sales");
  await press(staff, "Create sale");

  await check(staff, "Catalogue", CATALOGUE.replace("£200,£300", "£300,£200"));
  await sees(staff, "tbody tr", /^2.*Est/);
  await fits(staff, "staff-import");
  await check(staff, "Catalogue", CATALOGUE);
  await sees(staff, ".note", "Nothing is saved yet. The file has 3 lots: 3 new");
  assert.equal((await cluster.staff.get(API)).lots, 0);
  await press(staff, "Import 3 lots");
  await sees(staff, ".note", "Imported 3 lots");

  await check(staff, "Bidders", "Bidder,Name\nalice,Alice Arden\n");
  await press(staff, "Import 1 bidder");
  await sees(staff, ".note", /Imported 1 bidder.* 1 can bid/);

  await cluster.staff.write("PUT", `${API}/lots/98`, { title: "Stray", opening: 100 });
  await openTab(staff, "Lots");
  await staff.getByRole("link", { name: "Stray" }).click();
  await press(staff, "Renumber");
  await staff.getByLabel("New number").fill("99");
  await staff.keyboard.press("Enter");
  await sees(staff, "h3", "Lot 99");
  await press(staff, "Delete lot");
  await staff.getByRole("dialog").getByRole("button", { name: "Delete" }).click();
  await sees(staff, ".eyebrow", "3 lots");
  assert.equal((await fetch(cluster.gateways[0] + API)).status, 404);
  await press(staff, "Publish");
  await staff.getByRole("dialog").getByRole("button", { name: "Publish" }).click();
  await sees(staff, "a", "Clerk's console");
  const visitor = await browser.device();
  const { house } = await cluster.staff.get(API);
  await visitor.goto(`${cluster.gateways[1]}/houses/${house}`);
  await sees(visitor, ".sales li", /live sale.*fine things.*3 lots/);
  await fits(visitor, "front");
}

/**
 * @param {World} world
 * @param {Record<string, Page>} devices
 */
async function register({ cluster }, { staff, alice, bob }) {
  await bob.goto(`${cluster.gateways[1]}/sales/evening#token=${await cluster.token("bob")}`);
  await bob.getByLabel("Name").fill("Bob Birch");
  await fits(bob, "bidder-register");
  await press(bob, "Register to bid");
  await sees(bob, ".note", "waiting for the auction house's approval");
  assert.ok(!bob.url().includes("token"));

  await openTab(staff, "Bidders");
  await sees(staff, "tr", "Bob Birch");
  await fits(staff, "staff-bidders");
  await press(staff, "Approve");
  await sees(bob, ".account", "Paddle");
  await sees(staff, "tr", /Bob Birch.*Approved/);
  await press(staff, "Sign-in link");
  await alice.goto(await staff.getByRole("textbox", { name: "Link" }).inputValue());
  await press(alice, "Sign in on this device");
  await press(staff, "Cancel");
}

/**
 * Bob's bid reaches the ledger, its answer is lost with his signal, and he reloads.
 * @param {World} world
 * @param {Page} bob
 */
async function bidFromATunnel({ cluster }, bob) {
  const answer = await holdUp(bob, "bids", "answer");
  const button = bob.locator(".tap");
  const place = () => button.evaluate((it) => Math.round(it.getBoundingClientRect().top + scrollY));
  const before = await place();
  await tap(bob, "Bid £240");
  await answer.reached();
  await bob.context().setOffline(true);
  await answer.lose();
  await sees(bob, ".banner", "Prices and clocks may be out of date");
  await sees(bob, ".answer", "Sending your bid of £240");
  await sees(bob, ".standing", "When last heard");
  assert.equal(await place(), before, "the banner moved the button");
  await fits(bob, "bidder-offline");
  await bob.goto("about:blank");
  await bob.context().setOffline(false);
  await bob.goto(`${cluster.gateways[1]}/sales/evening`);
  await sees(bob, ".answer", "Your bid of £240 is saved");
  await sees(bob, ".standing", "You are leading");
  const events = await cluster.staff.all(`${API}/lots/1/history`, "events");
  assert.deepEqual(
    events.filter(({ amount }) => amount === 24_000).map(({ type }) => type),
    ["bid_accepted"],
  );
}

/**
 * @param {World} world
 * @param {Record<string, Page>} devices
 */
async function sellFirstLot(world, { alice, bob, clerk, room }) {
  const { cluster } = world;
  await alice.getByLabel("Your maximum").fill("2,000");
  await press(alice, "Set maximum");
  await press(alice, "Confirm");
  await sees(alice, "dialog", "which is 20 times the next bid");
  await fits(alice, "bidder-confirm");
  await press(alice, "Cancel");
  await bidUpTo(alice, "200");
  await sees(alice, ".standing", "You are leading, with a maximum of £200");

  await sees(clerk, ".queue", "Book £200");
  await clerk.keyboard.type("n");
  await sees(room, "h2", "Sèvres porcelain vase");
  await sees(bob, ".clock", "On the block");
  await sees(bob, ".total", "£141.68 with premium and tax");
  await tap(bob, "Bid £110");
  await sees(bob, ".answer", "Your bid of £110 is saved");
  await sees(bob, ".standing", "You have been outbid");
  await sees(clerk, ".price", "£120");
  await clerk.keyboard.type("220b");
  await sees(alice, ".standing", "You have been outbid");
  await sees(clerk, ".leader", "In the room");

  await bidFromATunnel(world, bob);

  const owner = await cluster.staff.get(`${API}/owner`);
  await cluster.kill(owner.node);
  await tap(alice, "Bid £260");
  await sees(alice, ".answer", "Your bid of £260 is saved");
  assert.ok((await cluster.staff.get(`${API}/owner`)).fencing_token > owner.fencing_token);
  await cluster.start(owner.node);

  await sees(clerk, ".leader", "Alice Arden");
  await advance(clerk, 400);
  await clerk.keyboard.type("f");
  await sees(room, ".status", "Fair warning");
  await sees(alice, ".clock", "Fair warning");
  await sees(clerk, ".log", "Fair warning");
  await sees(clerk, ".block .badge", "Fair warning");
  await advance(clerk, 400);
  await fits(room, "room");
  await fits(alice, "bidder-live");
  const hammer = await holdUp(clerk, "rostrum", "request");
  await clerk.keyboard.type("h");
  await hammer.reached();
  await tap(bob, "Bid £280");
  await sees(bob, ".standing", "You are leading");
  await hammer.release();
  await sees(clerk, "[role=alert]", "Refused. The lot changed just before");
  await sees(clerk, ".leader", "Bob Birch");
  await fits(clerk, "clerk");

  await advance(clerk, 500);
  await clerk.keyboard.type("h");
  await sees(bob, ".clock", "Hammer down");
  await sees(bob, ".standing", "You are leading");
  await sees(clerk, ".block .badge", "Hammer down");
  await clerk.keyboard.type("c");
  await sees(bob, ".standing", "You won this lot for £280");
  await sees(alice, ".standing", "This lot went to another bidder");
  await sees(clerk, ".block .badge", "Sold");
}

/** @param {Record<string, Page>} devices */
async function passSecondLot({ alice, clerk, room }) {
  await clerk.keyboard.type("n");
  await sees(room, "h2", MARKUP);
  await sees(alice, ".panel h2", MARKUP);
  await bidUpTo(alice, "400");
  await sees(clerk, ".leader", "Alice Arden");
  await advance(clerk, 400);
  await clerk.keyboard.type("h");
  await sees(clerk, "[role=alert]", /Refused.*reserve/);
  await advance(clerk, 500);
  await clerk.keyboard.type("p\n");
  await sees(alice, ".standing", "This lot was passed: its reserve was not met");
  await sees(clerk, ".block .badge", "Passed");

  await clerk.keyboard.type("g10\n");
  await sees(clerk, ".block header", /bureau.*On the block/);
  await clerk.getByRole("dialog").waitFor({ state: "detached" });
  for (const ask of ["£800", "£850", "£900"]) {
    await sees(clerk, ".ask", ask);
    await clerk.keyboard.type("b");
  }
  await sees(room, ".price", "£900");
  await sees(clerk, ".price", "£900");
  await clerk.keyboard.type("v");
  await clerk.getByLabel("Reason").fill("Disputed bid");
  await clerk.keyboard.press("Enter");
  await sees(room, ".eyebrow", "Lot 10-R");
  await sees(clerk, ".block", /Lot 10-R.*No bids yet/);
  await clerk.getByRole("dialog").waitFor({ state: "detached" });
  await clerk.keyboard.type("w");
  await clerk.getByLabel("Reason").fill("Woodworm");
  await clerk.keyboard.press("Enter");
  await sees(room, ".status", "Withdrawn");
}

/**
 * An extra lot has a commission bid, a slip and a buyer who never pays, and another is never reached.
 * @param {World} world
 * @param {Record<string, Page>} devices
 */
async function mendSlips({ cluster }, { staff, clerk, room }) {
  const extra = ["11", "12"].map((lot) => ({ lot, title: `Extra ${lot}`, opening: 10_000 }));
  await cluster.staff.write("POST", `${API}/lots`, extra);
  await openTab(staff, "Book");
  await staff.getByLabel("Lot", { exact: true }).fill("11");
  await staff.getByLabel("Paddle").fill("1");
  await staff.getByLabel("Amount", { exact: true }).fill("300");
  await press(staff, "Enter bid");
  await sees(clerk, ".queue", "Book £300");
  await linger(clerk, LOOK_MS);
  await clerk.keyboard.type("n");
  await sees(clerk, ".left", "Book £300 · commission");
  await advance(clerk, 500);
  await clerk.keyboard.type("500b");
  await sees(clerk, ".leader", "In the room");
  await sees(clerk, ".log", "£500");
  await advance(clerk, 1000);
  await clerk.keyboard.type("z");
  await until(
    async () => (await clerk.textContent("dialog option:checked")) === "£500, floor, no paddle",
  );
  await clerk.keyboard.press("Enter");
  await sees(room, ".price", "£100");
  await sees(clerk, ".leader", "Alice Arden");
  await clerk.getByRole("dialog").waitFor({ state: "detached" });
  await advance(clerk, 1000);
  await clerk.keyboard.type("h");
  await sees(clerk, ".block .badge", "Hammer down");
  await clerk.keyboard.type("c");
  await sees(clerk, ".block .badge", "Sold");

  const owner = await cluster.staff.get(`${API}/owner`);
  await cluster.kill(owner.node);
  await cluster.staff.get(`${API}/owner`);
  await cluster.start(owner.node);
  await openTab(staff, "Results");
  await staff.locator("tr", { hasText: "11-R" }).getByRole("link", { name: "Extra" }).click();
  await press(staff, "Cancel the sale");
  await staff.getByLabel("Reason").fill("Never paid");
  await staff.keyboard.press("Enter");
  await sees(staff, "h3", "cancelled");
  await press(staff, "End sale");
  await staff.getByRole("dialog").getByRole("button", { name: "End sale" }).click();
  await sees(clerk, ".queue", "No more lots");
}

/** @param {Record<string, Page>} devices */
async function account({ staff, bob }) {
  await press(bob, "My bids");
  await sees(bob, ".due", "£360.64");

  await openTab(staff, "Invoices");
  await sees(staff, ".invoice", /Bob Birch.*Sèvres.*£280.00£67.20£13.44£360.64/);
  assert.equal(await staff.locator(".invoice").count(), 1);
  await fits(staff, "staff-invoices");
  await press(staff, "Print 1 invoice");
  await staff.emulateMedia({ media: "print" });
  await sees(staff, ".invoice", "Bob Birch");
  assert.ok(await staff.getByRole("navigation").isHidden());
  await fits(staff, "staff-invoices-print");
  await staff.emulateMedia({ media: null });

  await openTab(staff, "Bidders");
  await staff.getByLabel("Search bidders").fill("birch");
  await staff.locator("tr", { hasText: "Alice Arden" }).waitFor({ state: "detached" });
  await staff
    .locator("tr", { hasText: "Bob Birch" })
    .getByRole("button", { name: "Invoice" })
    .click();
  await sees(staff, "button", "Print invoice");
  await sees(staff, ".invoice", /Bob Birch.*£360.64/);
  await fits(staff, "staff-one-invoice");

  await openTab(staff, "Results");
  await sees(staff, ".tiles", "£360.64");
  await fits(staff, "staff-results");
  const download = staff.waitForEvent("download");
  await press(staff, "Export as CSV");
  const rows = readFileSync(await (await download).path(), "utf8")
    .trim()
    .split("\r\n");
  assert.equal(rows.length, 8);
  assert.match(rows[1], /^1,Sèvres porcelain vase,sold,bob,\d+,280.00,67.20,13.44,360.64,GBP,/);
  assert.ok(rows[2].startsWith(`2,'${MARKUP},passed,`));

  await staff.getByRole("link", { name: "Sèvres" }).click();
  await staff.getByRole("img", { name: "The price rose from £100 to £280" }).waitFor();
  await fits(staff, "staff-audit");
  await press(staff, "Adjust");
  await staff.getByLabel("The right paddle").fill("1");
  await staff.getByLabel("Reason").fill("Wrong paddle");
  await staff.keyboard.press("Enter");
  await sees(staff, "tr", /adjusted.*alice.*Wrong paddle/);
  await openTab(staff, "Terms");
  await press(staff, "Save terms");
  await sees(staff, ".note", "Saved.");
  await fits(staff, "staff-terms");
  await openTab(staff, "History");
  await sees(staff, "tr", "sale created");
  assert.equal(await staff.getByText("sale changed").count(), 1, "only its publication");
  await fits(staff, "staff-history");
  await openTab(staff, "Lots");
  await sees(staff, "th", "Reserve");
  await fits(staff, "staff-lots");
  await staff.getByRole("link", { name: "Cluster" }).click();
  await sees(staff, ".tiles", "Nodes up");
  await fits(staff, "staff-cluster");
}

/** @param {World} world */
export async function runEvening(world) {
  const { cluster, browser } = world;
  const [staff, alice, bob, clerk, room] = await Promise.all(
    Array.from({ length: 5 }, browser.device),
  );
  const devices = { staff, alice, bob, clerk, room };
  await prepare(world, staff);
  await register(world, devices);
  await clerk.goto(`${cluster.gateways[0]}/sales/evening/clerk#token=${cluster.staff.token}`);
  await room.goto(`${cluster.gateways[1]}/sales/evening/room`);
  await sees(clerk, ".block", "Asking");
  await advance(clerk, START_MS);
  await sellFirstLot(world, devices);
  await passSecondLot(devices);
  await mendSlips(world, devices);
  await account(devices);
}
