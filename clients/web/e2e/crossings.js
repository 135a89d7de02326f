import assert from "node:assert/strict";
import { mkdtempSync, rmSync, utimesSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { press, sees } from "./browser.js";
import { liveSale } from "./live-sale.js";
import { holdUp, until } from "./timing.js";

/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

/**
 * @param {World} world
 * @param {string} place after `#/`
 */
async function desk({ cluster, browser }, place) {
  const page = await browser.device();
  await page.goto(`${cluster.gateways[0]}/staff#token=${cluster.staff.token}`);
  await sees(page, "h2", "Sales");
  // Going to the same view would draw it again, and replace a form that the test has begun.
  if (place) await page.goto(`${cluster.gateways[0]}/staff#/${place}`);
  return page;
}

/** @param {number} reserve */
const catalogue = (reserve) => `Lot,Title,Opening,Reserve\n1,Jug 1,100,${reserve}\n`;

/**
 * @param {Page} page
 * @param {number} reserve
 */
function choose(page, reserve) {
  const file = { name: "a.csv", mimeType: "text/csv", buffer: Buffer.from(catalogue(reserve)) };
  return page.getByLabel("Catalogue file").setInputFiles(file);
}

/**
 * @param {Page} page
 * @param {number} reserve
 */
async function check(page, reserve) {
  await choose(page, reserve);
  await press(page, "Check catalogue");
  await sees(page, "button", "Import 1 lot");
}

/**
 * A sale whose first lot is sold to `a`, with paddles 12 and 13 for `b` and `c`.
 * @param {World} world
 * @param {string} id
 */
async function soldLot(world, id) {
  const sale = await liveSale(world, id);
  const bidders = [
    { bidder: "b", paddle: 12 },
    { bidder: "c", paddle: 13 },
  ];
  await world.cluster.staff.write("POST", `${sale.api}/bidders`, bidders);
  await sale.bidUpTo("a", 1, 200);
  for (const action of ["open", "hammer", "confirm"]) await sale.rostrum(1, action);
  return sale;
}

/** @param {Page} page */
async function adjustToPaddle12(page) {
  await press(page, "Adjust");
  await page.getByLabel("The right paddle").fill("12");
  await page.getByLabel("Reason").fill("Wrong paddle");
  await page.keyboard.press("Enter");
}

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

  async "a save whose answer was lost is no clash with itself"(world) {
    const { staff } = world.cluster;
    const ann = `${(await liveSale(world, "own-save")).api}/bidders/ann`;
    await staff.write("PUT", ann, {});
    const page = await desk(world, "sales/own-save/bidders");
    await press(page, "Edit");
    await page.getByLabel("Spending limit").fill("500");
    await staff.write("PUT", ann, { limit: 50_000 });
    await press(page, "Save");
    await page.getByRole("dialog").waitFor({ state: "detached" });
    await sees(page, "tbody tr", "£500");

    await press(page, "Edit");
    await page.getByLabel("Spending limit").fill("");
    await staff.write("PUT", ann, { limit: 0 });
    await press(page, "Save");
    await sees(page, "dialog .fault", "changed the limit");
  },

  async "a correction after a save in doubt is not dropped as no edit"(world) {
    const sale = await liveSale(world, "slip-undone");
    await world.cluster.staff.write("PUT", `${sale.api}/bidders/ann`, { limit: 500_000 });
    for (const [tab, label, slip, refusal] of [
      ["terms", "Buyer's premium", "42", "Not saved: another request has changed the premium"],
      ["bidders", "Spending limit", "50000", "Not saved: the last save may have been done"],
    ]) {
      const page = await desk(world, `sales/slip-undone/${tab}`);
      if (tab === "bidders") await press(page, "Edit");
      else await sees(page, "button", "Save terms");
      const box = page.getByLabel(label);
      const meant = await box.inputValue();
      await page.route(/based_on/, (route) => route.fetch().then(() => route.abort()));
      await box.fill(slip);
      await press(page, "Save");
      await sees(page, ".fault", "may or may not have been done");
      await page.unrouteAll({ behavior: "wait" });
      await box.fill(meant);
      await press(page, "Save");
      await sees(page, ".fault", refusal);
    }
  },

  async "terms that were typed during a save are not called saved"(world) {
    const sale = await liveSale(world, "typed-late");
    const page = await desk(world, "sales/typed-late/terms");
    await sees(page, "button", "Save terms");
    const box = page.getByLabel("Buyer's premium");
    await page.route(/based_on/, (route) => box.fill("25").then(() => route.continue()), {
      times: 1,
    });
    await box.fill("52");
    await press(page, "Save terms");
    await sees(page, ".fault, .note", /saved/i);
    assert.match(await page.innerText(".fault"), /typed meanwhile is not saved/);
    await press(page, "Save terms");
    await sees(page, ".note", "Saved.");
    assert.equal((await world.cluster.staff.get(sale.api)).premium[0].bps, 2500);
  },

  async "a dialog whose request has gone takes no correction"(world) {
    const sale = await liveSale(world, "late-correction");
    await world.cluster.staff.write("PUT", `${sale.api}/bidders/ann`, { limit: 500_000 });
    const page = await desk(world, "sales/late-correction/bidders");
    await press(page, "Edit");
    const box = page.getByLabel("Spending limit");
    await box.fill("70");
    const save = await holdUp(page, "ann", "request");
    await press(page, "Save");
    await save.reached();
    await box.press("0");
    assert.equal(await box.inputValue(), "70");
    await sees(page, "dialog [role=status]", "too late to change");
    await save.release();
    await page.getByRole("dialog").waitFor({ state: "detached" });
  },

  async "a dialog whose request has gone takes no other choice"(world) {
    const sale = await liveSale(world, "late-choice");
    await world.cluster.staff.write("PUT", `${sale.api}/bidders/ann`, { limit: 500_000 });
    const page = await desk(world, "sales/late-choice/bidders");
    await press(page, "Edit");
    const status = page.getByRole("dialog").getByLabel("Status");
    await status.selectOption("approved");
    await page.getByLabel("Spending limit").fill("70");
    const save = await holdUp(page, "ann", "request");
    await press(page, "Save");
    await save.reached();
    await status.selectOption("declined");
    assert.equal(await status.inputValue(), "approved");
    await sees(page, "dialog [role=status]", "too late to change");
    await save.release();
    await page.getByRole("dialog").waitFor({ state: "detached" });
  },

  async "a new sale whose request has gone takes no correction"(world) {
    const page = await desk(world, "sales");
    const [id, kind] = [page.getByLabel(/^Id/), page.getByLabel("Kind")];
    await id.fill("late-new");
    await page.getByLabel("Title").fill("Late");
    const save = await holdUp(page, "late-new", "request");
    await press(page, "Create sale");
    await save.reached();
    await id.press("2");
    await kind.selectOption("live");
    assert.deepEqual([await id.inputValue(), await kind.inputValue()], ["late-new", "timed"]);
    await sees(page, "form [role=status]", "too late to change");
    await save.release();
    await sees(page, "h3", "Catalogue");
  },

  async "a file that is chosen during an import is not called imported"(world) {
    await liveSale(world, "late-file");
    const page = await desk(world, "sales/late-file/import");
    await check(page, 900);
    await page.route(/dry_run=false/, (route) => choose(page, 500).then(() => route.continue()), {
      times: 1,
    });
    await press(page, "Import 1 lot");
    await sees(page, ".note", "Imported");
    assert.equal(await page.getByText("That change is not imported").count(), 1);
  },

  async "a staff page that must load again first stops acting for anyone"(world) {
    const { gateways, staff } = world.cluster;
    await liveSale(world, "left-desk");
    /** @type {((page: Page) => Promise<unknown>)[]} */
    const causes = [
      (page) =>
        page.evaluate(() =>
          dispatchEvent(new PageTransitionEvent("pageshow", { persisted: true })),
        ),
      (page) => page.evaluate((token) => void (location.hash = `token=${token}`), staff.token),
    ];
    for (const cause of causes) {
      const page = await desk(world, "sales/left-desk/lots");
      await sees(page, "button", "Pause sale");
      // A reload that gets no content leaves the old page in place, as one that hangs does.
      await page.route(`${gateways[0]}/staff`, (route) => route.fulfill({ status: 204 }));
      await cause(page);
      await sees(page, "h1", "Signing in again");
      assert.equal(await page.getByRole("button").count(), 0);
    }
  },

  async "a total above 2^53 is shown to the penny"(world) {
    const sale = await soldLot(world, "vast");
    const hammer = Number.MAX_SAFE_INTEGER;
    await world.cluster.staff.write("POST", `${sale.api}/lots/1/adjustments`, { hammer });
    await sees(await desk(world, "sales/vast/invoices"), ".due", "£111,689,270,758,788.29");
  },

  async "printed invoices are those of the moment of printing"(world) {
    const sale = await soldLot(world, "printed");
    const page = await desk(world, "sales/printed/invoices");
    await sees(page, "button", "Print 1 invoice");
    await world.cluster.staff.write("POST", `${sale.api}/lots/1/adjustments`, { hammer: 9000 });
    const printed = await page.evaluateHandle(() => {
      const paper = { text: "" };
      window.print = () => void (paper.text = document.body.innerText);
      return paper;
    });
    await press(page, "Print 1 invoice");
    const text = await until(() => printed.evaluate(({ text }) => text));
    assert.match(text, /£111\.60/);
    assert.doesNotMatch(text, /£124\.00/);
  },

  async "one buyer's invoice is printed as it stands, or not at all"(world) {
    const sale = await soldLot(world, "printed-one");
    /** @param {object} changes */
    const adjust = (changes) =>
      world.cluster.staff.write("POST", `${sale.api}/lots/1/adjustments`, changes);
    const page = await desk(world, "sales/printed-one/invoices/a");
    await sees(page, ".due", "£124.00");
    const papers = await page.evaluateHandle(() => {
      /** @type {string[]} */
      const papers = [];
      window.print = () => void papers.push(document.body.innerText);
      return papers;
    });
    await adjust({ hammer: 9000 });
    await press(page, "Print invoice");
    assert.match(await until(() => papers.evaluate((papers) => papers[0])), /£111\.60/);
    await adjust({ paddle: 12 });
    await press(page, "Print invoice");
    await page.locator(".invoice").waitFor({ state: "detached" });
    assert.equal(await papers.evaluate((papers) => papers.length), 1);
  },

  async "the browser's own Print puts no old invoice on paper"(world) {
    const sale = await soldLot(world, "printed-own");
    for (const place of ["invoices", "invoices/a"]) {
      await world.cluster.staff.write("POST", `${sale.api}/lots/1/adjustments`, { hammer: 20_000 });
      const page = await desk(world, `sales/printed-own/${place}`);
      await sees(page, ".due", "£248.00");
      await world.cluster.staff.write("POST", `${sale.api}/lots/1/adjustments`, { hammer: 9000 });
      await page.emulateMedia({ media: "print" });
      assert.doesNotMatch(await page.innerText("body"), /£248\.00/);
      const printed = await page.evaluateHandle(() => {
        const paper = { text: "" };
        window.print = () => void (paper.text = document.body.innerText);
        return paper;
      });
      await page.keyboard.press(place === "invoices" ? "Control+p" : "Control+P");
      assert.match(await until(() => printed.evaluate(({ text }) => text)), /£111\.60/);
    }
  },

  async "just after the button, the browser's own Print takes only what is unchanged"(world) {
    const sale = await soldLot(world, "printed-again");
    /** @param {number} hammer */
    const adjust = (hammer) =>
      world.cluster.staff.write("POST", `${sale.api}/lots/1/adjustments`, { hammer });
    for (const place of ["invoices", "invoices/a"]) {
      await adjust(20_000);
      const page = await desk(world, `sales/printed-again/${place}`);
      await sees(page, ".due", "£248.00");
      await page.evaluate(() => {
        window.print = () => {};
        // The 30 s never end, however slow the machine is.
        const later = setTimeout;
        /** @type {(task: () => void, millis: number) => unknown} */
        const soon = (task, millis) => millis !== 30_000 && later(task, millis);
        Object.assign(window, { setTimeout: soon });
      });
      /** @param {() => Promise<unknown>} meanwhile */
      const printByMenu = async (meanwhile) => {
        await page.emulateMedia({ media: "screen" });
        await press(page, /^Print/);
        await page.locator("button.print:enabled").waitFor();
        await meanwhile();
        await page.pdf();
        await page.emulateMedia({ media: "print" });
        return page.innerText("body");
      };
      assert.match(await printByMenu(async () => {}), /£248\.00/);
      assert.doesNotMatch(await printByMenu(() => adjust(9000)), /£/);
      assert.match(await printByMenu(async () => {}), /£111\.60/);
      assert.doesNotMatch(await printByMenu(() => page.context().setOffline(true)), /£/);
    }
  },
};
