import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { fits, press, sees } from "./browser.js";
import { until } from "./timing.js";

/** @import { World } from "./pages.test.js" */

/** Saved by LibreOffice, with a title above the header, a formula, and real dates and amounts. */
const WORKBOOK = fileURLToPath(new URL("catalogue.xlsx", import.meta.url));
const LOTS = 50_000;
const TURN_MS = 20;
const LONG = `Lot,Title,Opening\n${Array.from({ length: LOTS }, (_, n) => `${n},Vase,100\n`).join("")}`;

/**
 * @param {World} world
 * @param {string} sale
 * @param {string} kind
 */
async function createSale({ cluster }, sale, kind) {
  const terms = { title: sale, currency: "GBP", kind, time_zone: "Europe/London" };
  await cluster.staff.write("PUT", `/v1/sales/${sale}`, terms);
  return `/v1/sales/${sale}`;
}

/**
 * @param {World} world
 * @param {import("playwright-core").Page} page
 * @param {string} sale
 */
async function importPage({ cluster }, page, sale) {
  await page.goto(`${cluster.gateways[0]}/staff#token=${cluster.staff.token}`);
  await page.getByRole("link", { name: sale }).click();
  await page.getByRole("link", { name: "Import", exact: true }).click();
  return page;
}

/**
 * @param {World} world
 * @param {boolean} byProxy whether the doubt comes from a proxy's timeout
 */
export async function importInDoubt(world, byProxy = false) {
  const sale = byProxy ? "proxied" : "doubtful";
  await createSale(world, sale, "live");
  const page = await world.browser.device();
  const lost = [
    byProxy
      ? { status: 504, json: { message: "timed out" } }
      : { status: 503, json: { code: "outcome_unknown", detail: "it may yet be recorded" } },
  ];
  await page.route(/catalogue\?.*dry_run=false/, (route) =>
    route.fulfill(
      lost.pop() ?? { status: 503, json: { code: "no_quorum", detail: "not recorded" } },
    ),
  );
  await importPage(world, page, sale);
  const buffer = Buffer.from("Lot,Title,Opening\n1,A vase,100\n2,A rug,50\n");
  await page
    .getByLabel("Catalogue file")
    .setInputFiles({ name: "a.csv", mimeType: "text/csv", buffer });
  await press(page, "Check catalogue");
  await press(page, "Import 2 lots");
  await sees(page, ".note", byProxy ? "Check the file again" : "It may yet be recorded");
}

/** @param {World} world */
export async function importWorkbook(world) {
  const { cluster } = world;
  const api = await createSale(world, "workbook", "timed");
  const page = await world.browser.device();
  /** @type {string[]} */
  const keys = [];
  // The first copy of the import itself meets a failover.
  await page.route(/catalogue\?.*dry_run=false/, (route) =>
    keys.push(route.request().headers()["idempotency-key"]) === 1
      ? route.fulfill({ status: 503, json: { code: "outcome_unknown", detail: "unknown" } })
      : route.continue(),
  );
  await importPage(world, page, "workbook");
  await page.getByLabel("Catalogue file").setInputFiles(WORKBOOK);
  await page.getByText("How to read the file").first().click();
  await page.getByLabel("Sheet").first().fill("Prices");
  await press(page, "Check catalogue");
  await sees(page, "tbody tr", "no such sheet; choose one of");
  await page.getByLabel("Sheet").first().fill("catalogue");
  await page.keyboard.press("Enter");
  await sees(page, "tbody tr", '"Shelf" is not a known heading');
  await press(page, "Leave out the rest");
  await sees(page, ".note", "Nothing is saved yet. The file has 3 lots: 3 new");
  await sees(page, "[role=status]", "Columns not used: Shelf");
  await fits(page, "staff-import-checked");
  assert.equal((await cluster.staff.get(api)).lots, 0);
  await press(page, "Import 3 lots");
  await sees(page, ".note", "Imported 3 lots");
  assert.ok(keys.length > 1 && keys.every((key) => key && key === keys[0]));
  await sees(page, ".eyebrow", "3 lots");
  const lots = await cluster.staff.all(`${api}/lots`, "lots");
  assert.deepEqual(
    lots.map(({ lot, title, ask, ends_at }) => [lot, title, ask, ends_at]),
    [
      ["1", "Sèvres vase", 10_000, "2099-07-01T18:00:00.000Z"],
      ["2", "Bureau", 120_000, "2099-07-01T18:01:00.000Z"],
      ["2A", "Rug", 4_550, "2099-07-01T18:02:00.000Z"],
    ],
  );

  const other = await createSale(world, "by-command", "timed");
  assert.match(
    cluster.gavel("import", WORKBOOK, "--sale", "by-command", "--skip", "Shelf"),
    /3 new/,
  );
  const same = await cluster.staff.all(`${other}/lots`, "lots");
  assert.deepEqual(
    same.map((lot) => ({ ...lot, sale: "workbook" })),
    lots,
  );
}

/** @param {World} world */
export async function askWhatTheFileHolds(world) {
  const { staff } = world.cluster;
  const api = await createSale(world, "asked", "live");
  const page = await importPage(world, await world.browser.device(), "asked");
  /**
   * @param {string} kind
   * @param {string} bytes
   */
  const check = async (kind, bytes) => {
    const file = { name: "a.csv", mimeType: "text/csv", buffer: Buffer.from(bytes, "latin1") };
    await page.getByLabel(`${kind} file`).setInputFiles(file);
    await press(page, `Check ${kind.toLowerCase()}`);
  };
  await check("Catalogue", "Lot,Title,Opening,Minimum,Shelf\n1,Clok,100,900,A\n");
  await page.getByLabel(/^Minimum/).selectOption("Reserve");
  await fits(page, "staff-import-columns");
  await press(page, "Leave out the rest");
  await sees(page, "tbody tr", "reserve 900.00 GBP");
  await press(page, "Import 1 lot");
  await sees(page, ".note", "Imported 1 lot");
  assert.equal((await staff.get(`${api}/lots/1/entry`)).reserve, 90_000);

  await check("Bidders", "Bidder,Status\n\xe8apek,declined\n");
  await sees(page, "tbody tr", /Central European.*čapek/);
  await fits(page, "staff-import-encodings");
  await press(page, "Central European");
  await press(page, "Import 1 bidder");
  await sees(page, ".note", "Imported 1 bidder");
  assert.equal((await staff.get(`${api}/bidders/${encodeURI("čapek")}`)).status, "declined");

  for (const action of [{ action: "open" }, { action: "bid", amount: 10_000 }]) {
    const { version } = await staff.get(`${api}/lots/1`);
    await staff.write("POST", `${api}/lots/1/rostrum`, { ...action, version });
  }
  await page.reload();
  await check("Catalogue", "Lot,Title,Opening,Minimum,Shelf\n1,Clock,100,900,A\n2,Jug,10,70,B\n");
  await page.getByLabel("These are the same goods").first().check();
  await press(page, "Check catalogue");
  await press(page, "Import 2 lots");
  await sees(page, ".note", "Imported 2 lots");
  assert.equal((await staff.get(`${api}/lots/1/entry`)).title, "Clock");
  assert.equal((await staff.get(`${api}/lots/2/entry`)).reserve, 7_000);
}

/** @param {World} world */
export async function editOnlyWhatWasAsked(world) {
  const { staff } = world.cluster;
  const api = await createSale(world, "edited", "timed");
  const page = await importPage(world, await world.browser.device(), "edited");
  /** @param {string} text */
  const check = async (text) => {
    const file = { name: "a.csv", mimeType: "text/csv", buffer: Buffer.from(text) };
    await page.getByLabel("Catalogue file").setInputFiles(file);
    await press(page, "Check catalogue");
  };
  const ends = async () => (await staff.all(`${api}/lots`, "lots")).map((lot) => lot.ends_at);
  await page.getByLabel("First lot closes").fill("2099-07-01T19:00");
  await page.getByLabel("Gap between lots").fill("10s");
  await check("Lot,Title,Opening,Reserve\n1,Vase,100,9000\n2,Rug,50,\n");
  await press(page, "Import 2 lots");
  await sees(page, ".note", "Imported 2 lots");
  const before = await ends();
  await page.reload();
  await page.getByLabel("First lot closes").fill("2099-07-01T19:00");
  await check("Lot,Title,Opening,Reserve\n1,Vase,100,100\n2,Persian rug,50,\n");
  await sees(page, "[role=status]", "2 changes:");
  await sees(page, "tbody tr", /Reserve.*£9,000.*£100/);
  await fits(page, "staff-import-changes");
  await press(page, "Import 2 lots");
  await sees(page, ".note", "Imported 2 lots");
  assert.deepEqual(await ends(), before);

  await staff.write("PUT", `${api}/bidders/ann`, { name: "Ann Lee" });
  await page.getByRole("link", { name: "Bidders", exact: true }).click();
  await press(page, "Add a bidder");
  const dialog = page.getByRole("dialog");
  await dialog.getByLabel(/^Id/).fill("ann");
  await dialog.getByLabel("Name").fill("Ann Other");
  await press(page, "Save");
  await sees(page, ".fault", "is already registered");
  await press(page, "Cancel");
  await press(page, "Edit");
  await staff.write("PUT", `${api}/bidders/ann`, { status: "declined", paddle: 9 });
  await dialog.getByLabel("Email").fill("ann@example.com");
  await press(page, "Save");
  await sees(page, "tbody tr", "ann@example.com");
  const { name, status, paddle } = await staff.get(`${api}/bidders/ann`);
  assert.deepEqual([name, status, paddle], ["Ann Lee", "declined", 9]);

  await page.getByRole("link", { name: "Terms" }).click();
  await page.getByLabel("Title").fill("Renamed");
  const theirs = { premium: [{ from: 0, bps: 2500 }], description: "Theirs", soft_close_ms: 0 };
  await staff.write("PUT", api, { title: "edited", currency: "GBP", ...theirs });
  await press(page, "Save terms");
  await sees(page, ".note", "Saved.");
  const sale = await staff.get(api);
  assert.deepEqual(sale, { ...sale, ...theirs, title: "Renamed" });
}

/**
 * Starts a long import, and freezes its gateway with some rows checked and none saved. The gateway
 * and the ledgers take turns to run, so the import moves only a few steps between two looks.
 * @param {World} world
 * @param {string} api
 * @param {0 | 1} gateway
 * @param {() => unknown} start
 * @returns {Promise<{rows: number, checked: number}>} the progress that the sale reported
 */
async function freezePartWay({ cluster }, api, gateway, start) {
  const name = `gateway-${gateway + 1}`;
  const onlooker = cluster.staffThrough(cluster.gateways[1 - gateway]);
  const ledgers = cluster.ledgers();
  cluster.freeze(name);
  await start();
  return until(async () => {
    ledgers.forEach(cluster.freeze);
    cluster.thaw(name);
    await sleep(TURN_MS);
    cluster.freeze(name);
    ledgers.forEach(cluster.thaw);
    await sleep(TURN_MS);
    const progress = await onlooker.get(`${api}/import`);
    return progress.checked > 0 && progress;
  }).catch((error) => {
    cluster.thaw(name);
    throw error;
  });
}

/** @param {World} world */
export async function importThroughFaults(world) {
  const { cluster } = world;
  const api = await createSale(world, "long", "live");
  const page = await importPage(world, await world.browser.device(), "long");
  const lotCount = async () => (await cluster.staff.get(api)).lots;

  const headers = { authorization: `Bearer ${cluster.staff.token}` };
  const request = { method: "POST", headers, body: LONG };
  /** @type {Promise<void> | undefined} */
  let cutOff;
  await freezePartWay(world, api, 1, () => {
    cutOff = assert.rejects(async () => {
      // A failover may turn the import away before it has begun.
      while ((await fetch(`${cluster.gateways[1]}${api}/catalogue`, request)).status === 503);
    });
  });
  await cluster.kill("gateway-2");
  await cutOff;
  assert.equal(await lotCount(), 0);
  await cluster.start("gateway-2");

  const file = { name: "long.csv", mimeType: "text/csv", buffer: Buffer.from(LONG) };
  await page.getByLabel("Catalogue file").setInputFiles(file);
  await press(page, "Check catalogue");
  await sees(page, "button", "Import 50,000 lots");
  // The page's own gateway will be frozen, so its polls get the answer that the other one gave.
  /** @type {ReturnType<typeof freezePartWay>} */
  const frozen = freezePartWay(world, api, 0, async () => {
    let polls = 0;
    await page.route(`**${api}/import`, async (poll) =>
      poll.fulfill({ json: polls++ ? await frozen : { rows: 0, checked: 0, saved: 0 } }),
    );
    await press(page, "Import 50,000 lots");
  });
  /** @type {number[]} */
  const statuses = [];
  let owner;
  try {
    const checked = (await frozen).checked.toLocaleString("en-GB");
    await sees(page, ".meter", `Checked ${checked} of 50,000 lots`);
    await fits(page, "staff-import-progress");
    await page.unrouteAll({ behavior: "wait" });
    page.on("response", (response) => {
      if (response.url().includes("dry_run=false")) statuses.push(response.status());
    });
    owner = (await cluster.staffThrough(cluster.gateways[1]).get(`${api}/owner`)).node;
    await cluster.kill(owner);
  } finally {
    cluster.thaw("gateway-1");
  }
  assert.ok([0, LOTS].includes(await lotCount()));
  await sees(page, ".note", "Imported 50,000 lots: 50,000 new");
  assert.deepEqual(
    statuses,
    [200],
    "the gateway outlasts the failover, with no help from the page",
  );
  assert.equal(await lotCount(), LOTS);
  await cluster.start(owner);
}
