import assert from "node:assert/strict";
import { mkdtempSync, rmSync, utimesSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { press, sees } from "./browser.js";
import { adjustToPaddle12, catalogue, check, choose, desk, soldLot } from "./desk.js";
import { liveSale } from "./live-sale.js";
import { holdUp, until } from "./timing.js";

/** @import { World } from "./pages.test.js" */

/** Two members of staff, or one and a late request. @type {Record<string, (world: World) => Promise<void>>} */
export const CROSSINGS = {
  async "an import leaves a frozen gateway, whose late copy undoes nothing"(world) {
    const { cluster } = world;
    const sale = await liveSale(world, "late-import");
    const other = cluster.staffThrough(cluster.gateways[1]);
    const page = await desk(world, "sales/late-import/import");
    await check(page, 500);
    const sent = page.waitForRequest(/dry_run=false/);
    cluster.freeze("gateway-1");
    try {
      await press(page, "Import 1 lot");
      await sees(page, ".note", "Imported 1 lot");
      await other.write("PUT", `${sale.api}/lots/1`, { title: "Jug", opening: 1, reserve: 9 });
    } finally {
      cluster.thaw("gateway-1");
    }
    const headers = { authorization: `Bearer ${other.token}` };
    const late = { method: "POST", headers, body: catalogue(500) };
    assert.equal((await fetch((await sent).url(), late)).status, 409);
    assert.equal((await other.get(`${sale.api}/lots/1/entry`)).reserve, 9);
  },

  async "an import does only what its check showed"(world) {
    const sale = await liveSale(world, "checked");
    const page = await desk(world, "sales/checked/import");
    await check(page, 500);
    await sale.revise(1, { reserve: 500_000 });
    await press(page, "Import 1 lot");
    await sees(page, ".note", /saved by another request.*Check the file again/);
    assert.equal((await world.cluster.staff.get(`${sale.api}/lots/1/entry`)).reserve, 500_000);
    await press(page, "Check catalogue");
    await sees(page, "tbody tr", "set by hand and may be the newer");
    await page
      .getByRole("combobox", { name: "Where an edit may be newer" })
      .selectOption("replace");
    await press(page, "Check catalogue");
    await sees(page, "tbody tr", /Reserve.*£5,000.*£500/);
    await press(page, "Import 1 lot");
    await sees(page, ".note", "Imported 1 lot");
  },

  async "a file that was chosen during a check, or saved since, is not offered"(world) {
    await liveSale(world, "swapped");
    const page = await desk(world, "sales/swapped/import");
    await page.route(/dry_run=true/, (route) => choose(page, 1).then(() => route.continue()));
    await choose(page, 500);
    await press(page, "Check catalogue");
    await sees(page, ".fault", "changed during the check");
    assert.equal(await page.getByRole("button", { name: /^Import/ }).count(), 0);
    await page.unrouteAll();

    const folder = mkdtempSync(join(tmpdir(), "gavel-e2e-"));
    const file = join(folder, "a.csv");
    writeFileSync(file, catalogue(500));
    utimesSync(file, 1_000_000, 1_000_000);
    await page.getByLabel("Catalogue file").setInputFiles(file);
    await press(page, "Check catalogue");
    await sees(page, "button", "Import 1 lot");
    writeFileSync(file, catalogue(5000));
    await press(page, "Check catalogue");
    await sees(page, ".fault", "Choose it again");
    rmSync(folder, { recursive: true });
  },

  async "an adjustment whose answer was lost counts once"(world) {
    const sale = await soldLot(world, "twice");
    const page = await desk(world, "sales/twice/lots/1");
    await page.route(/adjustments/, (route) => route.fetch().then(() => route.abort()));
    await adjustToPaddle12(page);
    await sees(page, ".fault", "may or may not have been done");
    await page.unrouteAll({ behavior: "wait" });
    await page.keyboard.press("Enter");
    await sees(page, ".note", "Sold to b");
    const { adjustments } = await world.cluster.staff.get(`${sale.api}/lots/1/settlement`);
    assert.equal(adjustments.length, 1);
  },

  async "a late adjustment does not overturn a confirmed one"(world) {
    const sale = await soldLot(world, "overturned");
    const page = await desk(world, "sales/overturned/lots/1");
    const late = await holdUp(page, "adjustments", "request");
    await adjustToPaddle12(page);
    await late.reached();
    await world.cluster.staff.write("POST", `${sale.api}/lots/1/adjustments`, { paddle: 13 });
    await late.release();
    await sees(page, ".fault", "saved by another request");
    await sees(page, ".note", "Sold to c");
  },

  async "saves of the terms that cross keep both edits"(world) {
    const sale = await liveSale(world, "crossing");
    const page = await desk(world, "sales/crossing/terms");
    let puts = 0;
    await page.route(/v1\/sales\/crossing(\?|$)/, async (route) => {
      if (route.request().method() === "PUT" && !puts++) await sale.setPremium(2200);
      await route.continue();
    });
    await page.getByLabel("Title").fill("Renamed");
    await press(page, "Save terms");
    await sees(page, ".note", "Saved.");
    const { title, premium } = await world.cluster.staff.get(sale.api);
    assert.deepEqual([title, premium[0].bps], ["Renamed", 2200]);
  },

  async "the terms form shows what was saved, and puts no old term back"(world) {
    const sale = await liveSale(world, "old-form");
    const page = await desk(world, "sales/old-form/terms");
    const premium = page.getByLabel("Buyer's premium");
    await page.getByLabel("Tax on the premium").fill("20");
    await sale.setPremium(2200);
    await press(page, "Save terms");
    await sees(page, ".note", "Saved.");
    assert.equal(await premium.inputValue(), "22");
    await premium.fill("22\n10 from 1000");
    await page.getByLabel("Title").fill("Renamed");
    await sale.setPremium(2100);
    await press(page, "Save terms");
    await sees(page, ".fault", "Not saved: another request has changed the premium");
    assert.equal(await premium.inputValue(), "21");
    assert.equal(await page.getByLabel("Title").inputValue(), "Renamed");
  },

  async "of two who create one sale, the second is refused"(world) {
    const page = await desk(world, "");
    await page.route(/v1\/sales\/twin(\?|$)/, async (route) => {
      if (route.request().method() === "PUT") await liveSale(world, "twin");
      await route.continue();
    });
    await page.getByLabel(/^Id/).fill("twin");
    await page.getByLabel("Title").fill("Mine");
    await page.getByLabel("Kind").selectOption("live");
    await press(page, "Create sale");
    await sees(page, ".fault", "There is already a sale");
    assert.equal((await world.cluster.staff.get("/v1/sales/twin")).title, "twin");
  },

  async "the console shows a pause between lots, and S never ends one"(world) {
    const { staff } = world.cluster;
    const sale = await soldLot(world, "paused-between");
    const clerk = await sale.console();
    await staff.write("POST", `${sale.api}/pause`);
    await clerk.keyboard.press("s");
    await sees(clerk, ".log li", /Sale (paused|resumed)/);
    assert.equal((await staff.get(sale.api)).paused, true);
    await sees(clerk, ".note", "The sale is paused");
    await clerk.keyboard.press("u");
    await sees(clerk, ".log li", "Sale resumed");

    await staff.write("POST", `${sale.api}/pause`);
    await sees(clerk, ".note", "The sale is paused");
    const late = await holdUp(clerk, "resume", "request");
    await clerk.keyboard.press("u");
    await late.reached();
    for (const route of ["resume", "pause"]) await staff.write("POST", `${sale.api}/${route}`);
    await late.release();
    await sees(clerk, ".note", "paused or resumed by another request");
    assert.equal((await staff.get(sale.api)).paused, true);
  },

  async "Approve on an old list does not lift a decline, and an email can be cleared"(world) {
    const { staff } = world.cluster;
    const ann = `${(await liveSale(world, "old-list")).api}/bidders/ann`;
    await staff.write("PUT", ann, { status: "pending", email: "ann@example.com" });
    const page = await desk(world, "sales/old-list/bidders");
    await sees(page, "button", "Approve");
    await staff.write("PUT", ann, { status: "declined" });
    let told = "";
    page.on("dialog", (alert) => {
      told = alert.message();
      alert.dismiss();
    });
    await press(page, "Approve");
    await sees(page, "tbody tr", /Declined|Approved/);
    assert.equal((await staff.get(ann)).status, "declined");
    assert.match(await until(() => told), /changed the status/);

    await press(page, "Edit");
    await page.getByRole("dialog").getByLabel("Email").fill("");
    await press(page, "Save");
    await page.getByRole("dialog").waitFor({ state: "detached" });
    assert.equal((await staff.get(ann)).email, null);
  },

  async "a double click neither ends its own pause nor approves the next bidder"(world) {
    const { staff } = world.cluster;
    const { api } = await liveSale(world, "double-click");
    for (const id of ["ann", "bob"])
      await staff.write("PUT", `${api}/bidders/${id}`, { status: "pending" });
    const page = await desk(world, "sales/double-click/bidders");
    /** @param {string} name */
    const secondClick = (name) =>
      page.getByRole("button", { name }).first().dispatchEvent("click", { detail: 2 });
    await press(page, "Pause sale");
    await secondClick("Resume sale");
    await secondClick("Approve");
    await page.getByRole("button", { name: "Approve" }).last().click();
    await sees(page, "tbody tr:last-child", "Approved");
    assert.equal((await staff.get(`${api}/bidders/ann`)).status, "pending");
    assert.equal((await staff.get(api)).paused, true);
  },

  async "a tab that was drawn in another currency or zone saves nothing"(world) {
    const { staff } = world.cluster;
    const api = "/v1/sales/old-units";
    const terms = { title: "Old units", currency: "GBP", time_zone: "Europe/London" };
    await staff.write("PUT", api, terms);
    await staff.write("PUT", `${api}/bidders/ann`, {});
    const importing = await desk(world, "sales/old-units/import");
    await choose(importing, 500);
    await staff.write("PUT", api, { ...terms, time_zone: "America/New_York" });
    await press(importing, "Check catalogue");
    await sees(importing, ".fault", "time zone has changed");

    const editing = await desk(world, "sales/old-units/bidders");
    await press(editing, "Edit");
    await staff.write("PUT", api, { ...terms, currency: "JPY" });
    await editing.getByLabel("Spending limit").fill("50000");
    await press(editing, "Save");
    await sees(editing, "dialog .fault", "currency has changed");
    assert.equal((await staff.get(`${api}/bidders/ann`)).limit, undefined);
  },
};
