// A new house's first sale and its first bidder, by the pages alone. The only test in Firefox.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { existsSync, readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { byKeyboard, fits, PHONE, press, sees, startBrowser } from "./browser.js";
import { GAVEL, startCluster } from "./cluster.js";
import { desk } from "./desk.js";
import { START_MS } from "./live-sale.js";
import { test } from "./part.js";
import { photograph, turned } from "./pictures.js";
import { advance, linger, until } from "./timing.js";

/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

const API = "/v1/sales/spring";
const CATALOGUE = `Lot,Title,Artist,Opening,Low Estimate,High Estimate
1,Blue vase,Lucie Rie,100,200,300
2,Red vase,Hans Coper,100,400,600
`;

/** @type {(page: Page, name: string) => Promise<void>} */
async function enter(page, name) {
  // In a window that is behind another, Firefox lets no key press a button.
  await page.bringToFront();
  await byKeyboard(page, page.getByRole("button", { name }).last(), "\n");
}

/** @param {World} world */
async function prepareTheSale(world) {
  const page = await desk(world, "");
  await page.getByLabel(/^Id/).fill("spring");
  await page.getByLabel("Title").fill("Spring ceramics");
  await page.getByLabel("Kind").selectOption("live");
  await page.getByLabel("Time zone").first().fill("Europe/London");
  await page.getByLabel("Starts").fill("2090-02-02T00:00");
  await page.getByLabel("Venue").fill("King Street");
  await page.getByLabel("Registration").selectOption("open");
  await page.getByLabel("Buyer's premium").fill("25");
  await press(page, "Create sale");

  const csv = { name: "lots.csv", mimeType: "text/csv", buffer: Buffer.from(CATALOGUE) };
  await page.getByLabel("Catalogue file").setInputFiles(csv);
  await press(page, "Check catalogue");
  await press(page, "Import 2 lots");
  await sees(page, ".note", "Imported 2 lots");

  await page.getByRole("link", { name: "Conditions" }).click();
  await page.getByLabel("Conditions of sale").fill("Sold as seen.");
  await press(page, "Save conditions");
  await sees(page, ".note", "Version 1 is in force");

  await page.getByRole("link", { name: "Photographs" }).click();
  const jpeg = await photograph(page, 2400, 1200);
  const files = Object.entries({ "1_1.jpg": turned(jpeg, "upright"), "2_1.jpg": jpeg });
  await page
    .getByLabel("Or choose files")
    .setInputFiles(files.map(([name, buffer]) => ({ name, mimeType: "image/jpeg", buffer })));
  await enter(page, "Add 2 photographs");
  await sees(page, ".note", "Saved the photographs of 2 lots");
  await page.close();
}

/**
 * Waits for a letter, and returns its first link.
 * @param {World} world
 * @param {string} subject how that begins
 */
async function linkInLetter({ cluster }, subject) {
  const folder = join(cluster.dir, "mail");
  const letter = await until(() =>
    (existsSync(folder) ? readdirSync(folder) : [])
      .filter((name) => name.endsWith(".eml"))
      .map((name) => readFileSync(join(folder, name), "utf8"))
      .find((text) => text.includes(`\nSubject: ${subject}`)),
  );
  return /^http\S+/m.exec(`${letter}`)?.[0] ?? assert.fail(`no link in ${letter}`);
}

/** @type {(page: Page, amount: string) => Promise<void>} */
async function leaveMaximum(page, amount) {
  await byKeyboard(page, page.getByLabel("Your maximum"), `${amount}\n`);
  await sees(page, "dialog", "Confirm");
  await linger(page, 1000);
  await enter(page, "Confirm");
}

/** @param {World} world */
async function signUpAndBid(world) {
  const page = await world.browser.device();
  await page.setViewportSize(PHONE);
  await page.goto(`${world.cluster.gateways[0]}/sales/spring#lot=1`);
  await sees(page, ".panel .end", /1 February 2090.*19:00.*King Street/);
  await sees(page, ".facts", "Lucie Rie");
  const isUpright = await page
    .locator(".panel img")
    .first()
    .evaluate(async (/** @type {HTMLImageElement} */ image) => {
      await image.decode();
      return image.naturalHeight > image.naturalWidth;
    });
  assert.ok(isUpright);
  await fits(page, "first-visit");
  await page.setViewportSize(PHONE);
  await byKeyboard(page, page.getByLabel("Email"), "ada@home.example\n");
  await page.goto(await linkInLetter(world, "Sign in"));
  await enter(page, "Sign in on this device");
  await byKeyboard(page, page.getByLabel("Name"), "Ada\n");
  await enter(page, "Read the conditions");
  await sees(page, "dialog", "Sold as seen.");
  await linger(page, 1000);
  await enter(page, "I accept");
  await leaveMaximum(page, "200");
  await sees(page, ".answer", "is saved");
  return page;
}

/** @type {(world: World, page: Page) => Promise<void>} */
async function loseTheLeadAndWin(world, page) {
  const { cluster, browser } = world;
  await page.goto("about:blank");
  const clerk = await browser.device();
  await clerk.goto(`${cluster.gateways[0]}/sales/spring/clerk#token=${cluster.staff.token}`);
  await sees(clerk, ".block h2", "Blue vase");
  await advance(clerk, START_MS);
  await clerk.keyboard.type("n");
  await sees(clerk, ".block header", "On the block");
  const ben = await cluster.bidder("ben");
  await ben.write("PUT", `${API}/my/registration`, { accepts_conditions: 1 });
  await ben.write("POST", `${API}/lots/1/bids`, { amount: 30_000, kind: "max" });

  await page.goto(await linkInLetter(world, "Outbid"));
  await sees(page, ".standing", "You have been outbid");
  await fits(page, "first-outbid");
  await page.setViewportSize(PHONE);
  await leaveMaximum(page, "500");
  await sees(page, ".standing", "You are leading");
  await sees(clerk, ".price", "£320");
  for (const action of ["hammer", "confirm"]) {
    const { version } = await cluster.staff.get(`${API}/lots/1`);
    await cluster.staff.write("POST", `${API}/lots/1/rostrum`, { action, version });
  }
  await page.goto("about:blank");
  await page.goto(await linkInLetter(world, "Won"));
  await sees(page, ".standing", "You won this lot for £320");
  await enter(page, "My bids");
  await sees(page, "main", "£400");
  await fits(page, "first-won");
}

test("a stranger wins a lot of a new house's first sale", async () => {
  process.env.GAVEL_SIGN_IN = "demo,from=bids@house.example";
  const world = { browser: await startBrowser("firefox"), cluster: await startCluster() };
  const options = ["--dir", world.cluster.dir, "--from=bids@house.example"];
  const notifier = spawn(GAVEL, ["notify", ...options], { stdio: ["ignore", "ignore", "pipe"] });
  let log = "";
  notifier.stderr.on("data", (lines) => (log += lines));
  try {
    await prepareTheSale(world);
    await until(() => log.includes("started"));
    await loseTheLeadAndWin(world, await signUpAndBid(world));
    await world.browser.reset();
  } finally {
    notifier.kill();
    world.cluster.stop();
    await world.browser.stop();
  }
});
