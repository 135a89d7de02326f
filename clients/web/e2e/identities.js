import assert from "node:assert/strict";
import { mkdtempSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { expectedToFail } from "../test/expected-failure.js";
import { fits, press, sees, startLastingChromium } from "./browser.js";
import { liveSale } from "./live-sale.js";
import { HANG_MS, until } from "./timing.js";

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

/**
 * One device, on which a bidder has signed in at the gateways' address, and on another domain.
 * @param {World} world
 * @param {string} id
 */
async function onTwoDomains(world, id) {
  const sale = await liveSale(world, id);
  const here = await sale.open("alice");
  const there = await here.context().newPage();
  const abroad = sale.home.replace("127.0.0.1", "localhost");
  await there.goto(`${abroad}#token=${await world.cluster.token("alice")}`);
  await sees(there, ".account", "alice");
  return { here, there };
}

/** @param {Page} page */
async function signOut(page) {
  await page.bringToFront();
  await press(page, "Sign out");
  await page.getByRole("dialog").getByRole("button", { name: "Sign out" }).click();
}

/**
 * Alice signs in at the first gateway, and Bob then at another address, on the same device.
 * @param {World} world
 * @param {string} id
 * @param {string} address
 * @param {(alices: Page) => Promise<unknown>} between
 */
async function oneAfterAnother(world, id, address, between = async () => {}) {
  const sale = await liveSale(world, id);
  const alices = await sale.open("alice");
  await between(alices);
  const bobs = await alices.context().newPage();
  await bobs.goto(`${address}/sales/${id}#token=${await world.cluster.token("bob")}`);
  await sees(bobs, ".account", "bob");
  return { sale, alices };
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

  async "a sign-in ends one that was made only at another gateway's address"(world) {
    const { alices } = await oneAfterAnother(world, "other-address", world.cluster.gateways[1]);
    await sees(alices, ".account", "Watching");
  },

  async "it does so even if that gateway cannot be reached at the time"(world) {
    const { sale, alices } = await oneAfterAnother(
      world,
      "out-of-reach",
      world.cluster.gateways[1],
      async (page) => {
        await page.context().route(/sign-out/, (route) => route.abort());
        await page.goto("about:blank");
      },
    );
    await alices.goto(sale.home);
    await sees(alices, ".account", "Watching");
  },

  async "a link signs in again someone whose token was left at such a gateway"(world) {
    const { gateways, token } = world.cluster;
    const { home } = await liveSale(world, "same-link");
    const link = `${home}#token=${await token("alice")}`;
    const alices = await world.browser.device();
    await alices.goto(link);
    await sees(alices, ".account", "alice");
    await alices.goto("about:blank");
    const bobs = await alices.context().newPage();
    await bobs.route(/sign-out/, (route) => route.abort());
    await bobs.goto(`${gateways[1]}/sales/same-link#token=${await token("bob")}`);
    await sees(bobs, ".account", "bob");
    await alices.goto(link);
    await sees(alices, ".account", "alice");
    await sees(bobs, ".account", "Watching");
  },

  async "the last sign-in is known to every host of the domain"(world) {
    const { home } = await liveSale(world, "two-hosts");
    const page = await world.browser.device();
    const [first, second] = ["a", "b"].map((host) =>
      home.replace("127.0.0.1", `${host}.house.localhost`),
    );
    const module = `import("/web/bidder/last-sign-in.js")`;
    await page.goto(first);
    await page.evaluate(`${module}.then((it) => it.noteSignIn({ house: "h; é", name: "a; é" }))`);
    await page.goto(second);
    /** @param {string} origin */
    const last = (origin) =>
      page.evaluate(`${module}.then((it) => it.lastSignIn("h; é", new Set(["${origin}"])))`);
    assert.equal(await last(new URL(first).origin), "a; é");
    assert.equal(await last("http://another.cluster"), undefined);
  },

  "a sign-in ends one that was made on another domain": expectedToFail(
    "a browser shares nothing between domains, so a sign-in on one is not seen on another",
    async (world) => {
      const address = world.cluster.gateways[1].replace("127.0.0.1", "localhost");
      const { alices } = await oneAfterAnother(world, "other-domain", address);
      await alices.reload();
      await sees(alices, ".account", /alice|Watching/);
      const account = await alices.innerText(".account");
      return () => assert.match(account, /Watching/);
    },
  ),

  "a token in an address is not left in the browser's history": expectedToFail(
    "a browser records an address before its page can change it",
    async (world) => {
      const sale = await liveSale(world, "remembered");
      const profile = mkdtempSync(join(world.cluster.dir, "profile-"));
      const device = await startLastingChromium(profile);
      device.setDefaultTimeout(HANG_MS);
      await sale.open("a", await device.newPage()).finally(() => device.close());
      const history = readFileSync(join(profile, "Default", "History"));
      assert.ok(history.includes("/sales/remembered"));
      return () => assert.ok(!history.includes("#token="));
    },
  ),

  async "a sign-out reaches a gateway on another domain"(world) {
    const { here, there } = await onTwoDomains(world, "out-abroad");
    const listed = { gateways: [...world.cluster.gateways, new URL(there.url()).origin] };
    await here.context().route("**/v1/gateways", (route) => route.fulfill({ json: listed }));
    await signOut(there);
    for (const each of [here, there]) await sees(each, ".account", "Watching");
    await until(async () => here.context().pages().length === 2);
  },

  async "a site that is no gateway signs nobody out"(world) {
    const { here, there } = await onTwoDomains(world, "out-by-stranger");
    const opened = there.waitForEvent("popup").then((popup) => popup.waitForEvent("close"));
    await signOut(there);
    await opened;
    await sees(there, "main li a", new URL(here.url()).host);
    await here.reload();
    await sees(here, ".account", "alice");
  },

  async "a sign-out says that it cannot reach another domain"(world) {
    const { gateways, token } = world.cluster;
    const { home } = await liveSale(world, "foreign");
    const page = await world.browser.device();
    await page.route(/sign-out/, (route) => route.abort());
    await page.goto(`${home.replace("127.0.0.1", "localhost")}#token=${await token("alice")}`);
    await signOut(page);
    await sees(page, "main li a", new URL(gateways[1]).host);
  },

  async "a sign-in clears the tab of someone whose own has ended"(world) {
    const [first, second] = [await liveSale(world, "lapsed"), await liveSale(world, "lapsed-too")];
    const page = await first.open("lapsed-lucy");
    await world.cluster.staff.write("POST", "/v1/revocations", { bidder: "lapsed-lucy" });
    await sees(page, ".obstacle", "Your sign-in has expired");
    await second.open("bob", await page.context().newPage());
    await sees(page, ".account", "Watching");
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
