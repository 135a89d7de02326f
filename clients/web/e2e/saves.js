import assert from "node:assert/strict";
import { PHONE, press, sees } from "./browser.js";
import { check, choose, desk } from "./desk.js";
import { liveSale } from "./live-sale.js";
import { holdUp } from "./timing.js";

/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

/** A save that is under way, or in doubt. @type {Record<string, (world: World) => Promise<void>>} */
export const SAVES = {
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
      ["lots/1", "Opening", "10", "Not saved: the last save may have been done"],
    ]) {
      const page = await desk(world, `sales/slip-undone/${tab}`);
      await page.setViewportSize(PHONE);
      if (tab === "terms") await sees(page, "button", "Save terms");
      else await press(page, "Edit");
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
    const page = await desk(world, "");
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
};
