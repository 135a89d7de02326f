// From a lot's link to a first bid. Each way of signing in needs gateways with options of its own.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { byKeyboard, fits, press, sees, startBrowser, tap } from "./browser.js";
import { GAVEL, startCluster } from "./cluster.js";
import { CLIENT_SECRET, startOidcProvider } from "./oidc.js";
import { test } from "./part.js";
import { until } from "./timing.js";

/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

/**
 * Runs a story in a house with two sales. Staff approve bidders in "art", and "wine" is open.
 * @param {Record<string, string>} variables for the gateways
 * @param {(world: World) => Promise<void>} story
 */
async function inHouse(variables, story) {
  Object.assign(process.env, variables);
  const [browser, cluster] = [await startBrowser(), await startCluster()];
  try {
    const ends_at = new Date(Date.now() + 3_600_000);
    const lots = ["1", "27"].map((lot) => ({ lot, title: `Jug ${lot}`, opening: 10_000, ends_at }));
    for (const [sale, registration] of Object.entries({ art: "approval", wine: "open" })) {
      const terms = { title: sale, currency: "GBP", registration, first_online_paddle: 5000 };
      await cluster.staff.write("PUT", `/v1/sales/${sale}`, terms);
      await cluster.staff.write("POST", `/v1/sales/${sale}/lots`, lots);
    }
    await story({ cluster, browser });
    await browser.reset();
  } finally {
    for (const name in variables) delete process.env[name];
    cluster.stop();
    await browser.stop();
  }
}

/** @type {(page: Page, button: string, account: string) => Promise<void>} */
async function signInAtProvider(page, button, account) {
  await byKeyboard(page, page.getByRole("button", { name: button }), "\n");
  await byKeyboard(page, page.getByLabel("Account"), `${account}\n`);
}

/** @param {World} world */
async function bidThroughAProvider({ cluster, browser }) {
  const [gateway, other] = cluster.gateways;
  const page = await browser.device();
  await page.goto(`${gateway}/sales/art#lot=27`);
  await sees(page, ".obstacle", "Sign in to bid");
  await fits(page, "sign-in");
  await page.setViewportSize({ width: 390, height: 844 });
  await signInAtProvider(page, "Sign in to bid", "nobody");
  await sees(page, ".obstacle", "cancelled or refused");

  // The gateway that began it no longer finishes it.
  await page.route(`${gateway}/v1/houses/demo/sign-ins/finish`, (route) => route.abort());
  await signInAtProvider(page, "Sign in to bid", "ada");
  await sees(page, ".obstacle", "waiting for the auction house's approval");
  assert.equal(page.url(), `${gateway}/sales/art#lot=27`);
  await sees(page, ".panel h2", "Jug 27");
  await sees(page, ".who", "Ada <b>Byron</b>");
  const { name, email, status, paddle } = await cluster.staff.get("/v1/sales/art/bidders/ada");
  assert.deepEqual(
    [name, email, status, paddle],
    ["Ada <b>Byron</b>", "ada@home.example", "pending", 5000],
  );
  const { events } = await cluster.staff.get("/v1/sales/art/events");
  assert.deepEqual([events.at(-1).type, events.at(-1).bidder], ["bidder_changed", "ada"]);
  await fits(page, "signed-in");
  const profile = () => cluster.staff.get("/v1/bidders/ada/profile");
  await until(async () => (await profile()).name);

  await page.goto(`${gateway}/sales/wine#lot=1`);
  await sees(page, ".obstacle", "Register to bid");
  assert.equal(await page.getByLabel("Email").inputValue(), "ada@home.example");
  await fits(page, "register");
  await byKeyboard(page, page.getByLabel("Telephone"), "020 7946 0000\n");
  await tap(page, "Bid £100");
  await sees(page, ".standing", "You are leading");

  await until(async () => (await profile()).telephone);
  const laptop = await browser.device();
  await laptop.goto(`${other}/sales/wine#lot=1`);
  await signInAtProvider(laptop, "Sign in to bid", "ada");
  await sees(laptop, ".standing", "You are leading");
  await press(laptop, "Details");
  assert.equal(await laptop.getByLabel("Telephone").inputValue(), "020 7946 0000");
  await fits(laptop, "details");

  // The provider still remembers Ada, and Eve gives it Ada's address.
  await press(page, "Sign out");
  await page.locator("dialog").getByRole("button", { name: "Sign out" }).click();
  await sees(page, ".who", "Watching");
  await page.goto(`${gateway}/sales/art#lot=27`);
  await signInAtProvider(page, "Sign in to bid", "eve");
  await sees(page, ".who", "Eve");
  assert.equal((await cluster.staff.get("/v1/sales/art/bidders/eve")).paddle, 5001);
  assert.equal((await cluster.staff.get("/v1/bidders/eve/profile")).telephone, null);

  await page.goto(`${gateway}/houses/demo/signed-in?code=planted&state=planted`);
  await sees(page, "h1", "This sign-in cannot go on");
  await fits(page, "planted");
}

/** @param {World} world */
async function workThroughAProvider({ cluster, browser }) {
  const page = await browser.device();
  await page.goto(`${cluster.gateways[0]}/staff#/sales/wine/bidders`);
  await signInAtProvider(page, "Use your account", "ada");
  await sees(page, ".fault", "not for staff");
  await fits(page, "staff-sign-in");
  await signInAtProvider(page, "Use your account", "kit");
  await press(page, "Details");
  await sees(page, "dialog", "020 7946 0000");
  await fits(page, "staff-details");
  await press(page, "Close");

  await press(page, "Invite");
  await byKeyboard(page, page.getByLabel("Name", { exact: false }).last(), "bob\n");
  const colleague = await browser.device();
  const invitation = await page.getByRole("textbox", { name: "Link" }).inputValue();
  await colleague.goto(invitation);
  await sees(colleague, "main", "This link works once");
  await fits(colleague, "invitation");
  await press(colleague, "Sign in on this device");
  await colleague.getByTitle("bob, clerk").waitFor();
  await press(colleague, "Sign out");
  await sees(colleague, "h1", "Staff sign-in");
  await colleague.goto(invitation);
  await press(colleague, "Sign in on this device");
  await sees(colleague, ".fault", "already been used");

  await cluster.staff.write("POST", "/v1/bidders/ada/erase");
  const erased = await cluster.staff.get("/v1/bidders/ada/profile");
  assert.deepEqual([erased.name, erased.email, erased.telephone], [null, null, null]);
}

/**
 * The provider remembers whoever signed out, and each gateway's address has a store of its own.
 * @param {World} world
 */
async function shareADeviceAcrossGateways({ cluster, browser }) {
  const [gateway, other] = cluster.gateways;
  /** @type {(page: Page, button: string) => Promise<void>} */
  const isAskedWho = async (page, button) => {
    await press(page, button);
    await sees(page, "body", /Account|Sign out/);
    assert.equal(await page.title(), "Provider", "signed in as the last person, with one press");
  };
  const kiosk = await browser.device();
  await kiosk.goto(`${gateway}/sales/art#lot=27`);
  await signInAtProvider(kiosk, "Sign in to bid", "eve");
  await sees(kiosk, ".who", "Eve");
  await press(kiosk, "Sign out");
  await kiosk.locator("dialog").getByRole("button", { name: "Sign out" }).click();
  await sees(kiosk, ".who", "Watching");
  await kiosk.goto(`${other}/sales/art#lot=27`);
  await isAskedWho(kiosk, "Sign in to bid");

  // A link from staff ends Eve's sign-in too, and serves only one sale.
  await byKeyboard(kiosk, kiosk.getByLabel("Account"), "eve\n");
  await sees(kiosk, ".who", "Eve");
  const { link } = await cluster.staff.write("POST", "/v1/sales/wine/links", { bidder: "ben" });
  await kiosk.goto(`${other}/sales/wine#link=${link}`);
  await press(kiosk, "Sign in on this device");
  await sees(kiosk, ".who", "ben");
  await kiosk.goto(`${other}/sales/art#lot=27`);
  await isAskedWho(kiosk, "Sign in to bid");

  const desk = await browser.device();
  await desk.goto(`${gateway}/staff`);
  await signInAtProvider(desk, "Use your account", "kit");
  await press(desk, "Sign out");
  await sees(desk, "h1", "Staff sign-in");
  // A gateway on another domain would get no cookie from this one.
  await desk.context().clearCookies({ name: /^gavel/ });
  await desk.goto(`${other}/staff`);
  await isAskedWho(desk, "Use your account");
}

/**
 * @param {World} world
 * @param {Page} page of a bidder who is waiting for approval in "art"
 * @param {string} profile where staff read theirs
 */
async function stopNotices({ cluster, browser }, page, profile) {
  const options = ["--dir", cluster.dir, "--from=bids@house.example"];
  const notifier = spawn(GAVEL, ["notify", ...options], { stdio: ["ignore", "ignore", "pipe"] });
  let log = "";
  notifier.stderr.on("data", (lines) => (log += lines));
  const folder = join(cluster.dir, "mail");
  const letters = () => readdirSync(folder).filter((name) => name.endsWith(".eml"));
  try {
    await until(() => log.includes("started"));
    const target = profile.replace(/^\/v1(.*)\/profile$/, "/v1/sales/art$1");
    await cluster.staff.write("PUT", target, { status: "approved" });
    await until(() => letters().length === 2);
  } finally {
    notifier.kill();
  }
  const notice = readFileSync(join(folder, letters().sort()[1]), "utf8");
  assert.match(notice, /^Subject: Approved: art/m);
  const reader = await browser.device();
  await reader.goto(/^http\S+notices\S+/m.exec(notice)?.[0] ?? "");
  await sees(reader, "button", "Stop all notices");
  await fits(reader, "stop-notices");
  assert.equal((await cluster.staff.get(profile)).email_notices, true);
  await byKeyboard(reader, reader.getByRole("button"), "\n");
  await sees(reader, "p", "Stopped");

  await page.unrouteAll();
  await press(page, "Details");
  assert.equal(await page.getByLabel("Email me news").isChecked(), false);
  await fits(page, "notice-choices");
  await byKeyboard(page, page.getByLabel("Email me news"), " \n");
  await until(async () => (await cluster.staff.get(profile)).email_notices);
}

test("a stranger and staff sign in at the house's provider", async () => {
  const provider = await startOidcProvider();
  const { issuer } = provider;
  const folder = mkdtempSync(join(tmpdir(), "gavel-oidc-"));
  writeFileSync(join(folder, "secret"), CLIENT_SECRET);
  const variables = {
    GAVEL_IDENTITY_PROVIDER: `demo,${issuer},gavel,${issuer}/jwks,staff=yes`,
    GAVEL_SIGN_IN: `demo,provider=${issuer},secret-file=${join(folder, "secret")}`,
  };
  await inHouse(variables, async (world) => {
    provider.serve(world.cluster.gateways.map((each) => `${each}/houses/demo/signed-in`));
    await bidThroughAProvider(world);
    await workThroughAProvider(world);
    await shareADeviceAcrossGateways(world);
  }).finally(() => {
    provider.stop();
    rmSync(folder, { recursive: true });
  });
});

test("a stranger signs in by an emailed link, which a scanner does not spend", () =>
  inHouse({ GAVEL_SIGN_IN: "demo,from=bids@house.example" }, async ({ cluster, browser }) => {
    const lot = `${cluster.gateways[0]}/sales/wine#lot=27`;
    const page = await browser.device();
    await page.goto(lot);
    await byKeyboard(page, page.getByLabel("Email"), "ada@home.example\n");
    await sees(page, ".obstacle", "Check the mail at ada@home.example");
    await fits(page, "emailed");
    const folder = join(cluster.dir, "mail");
    const [link] =
      /^http\S+/m.exec(readFileSync(join(folder, readdirSync(folder)[0]), "utf8")) ?? [];
    assert.ok(link);

    const scanner = await browser.device();
    await scanner.goto(link);
    await sees(scanner, "button", "Sign in on this device");

    await page.goto(link);
    await press(page, "Sign in on this device");
    await byKeyboard(page, page.getByLabel("Name"), "Ada\n");
    await tap(page, "Bid £100");
    await sees(page, ".standing", "You are leading");
    assert.equal(page.url(), lot);
    const [ada] = (await cluster.staff.get("/v1/sales/wine/bidders")).bidders;
    assert.deepEqual([ada.name, ada.email, ada.paddle], ["Ada", "ada@home.example", 5000]);

    const profile = `/v1/bidders/${encodeURIComponent(ada.bidder)}/profile`;
    await until(async () => (await cluster.staff.get(profile)).name);

    await page.goto(`${cluster.gateways[0]}/sales/art#lot=27`);
    await page.route("**/v1/my/profile?*", (route) => route.abort());
    await page.getByLabel("Telephone").fill("1");
    await press(page, "Register to bid");
    await sees(page, ".who", "Ada");
    await sees(page, "body", "your details may not have been saved");

    await press(scanner, "Sign in on this device");
    await sees(scanner, ".obstacle", /already been used.*Email me a sign-in link/s);
    await stopNotices({ cluster, browser }, page, profile);
  }));
