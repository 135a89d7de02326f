import assert from "node:assert/strict";
import { mkdirSync, mkdtempSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { fits, PHONE, press, sees } from "./browser.js";
import { desk } from "./desk.js";
import { photograph } from "./pictures.js";

/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

/**
 * A draft with a vase as lot 1, and a bowl as 1A.
 * @param {World} world
 * @param {string} sale
 */
async function draft({ cluster: { staff } }, sale) {
  const api = `/v1/sales/${sale}`;
  const terms = { title: sale, currency: "GBP", kind: "live", visibility: "draft" };
  await staff.write("PUT", api, terms);
  await staff.write("PUT", `${api}/lots/1`, { title: "Vase", opening: 10_000 });
  await staff.write("PUT", `${api}/lots/1A`, { title: "Bowl", opening: 10_000 });
  return {
    api,
    /** @param {string} lot */
    entry: (lot) => staff.get(`${api}/lots/${lot}/entry`),
    /** @type {(from: string, to: string) => Promise<unknown>} */
    renumber: (from, to) => staff.write("POST", `${api}/lots/${from}/renumber`, { new_lot: to }),
  };
}

/** @type {(page: Page, text: string) => Promise<void>} */
async function check(page, text) {
  const file = { name: "a.csv", mimeType: "text/csv", buffer: Buffer.from(text) };
  await page.getByLabel("Catalogue file").setInputFiles(file);
  await press(page, "Check catalogue");
}

/** @type {(page: Page, lots: string) => Promise<void>} */
async function finish(page, lots) {
  await press(page, "Check catalogue");
  await press(page, `Import ${lots}`);
  await sees(page, ".note", `Imported ${lots}`);
}

/** @type {(world: World, page: Page, folder: string, name: string) => Promise<string>} */
async function shoot({ cluster }, page, folder, name) {
  const path = join(mkdtempSync(join(cluster.dir, "shoot-")), folder);
  mkdirSync(path);
  writeFileSync(join(path, name), await photograph(page, 600, 400));
  return path;
}

/** @type {Record<string, (world: World) => Promise<void>>} */
export const OTHER_GOODS = {
  async "a catalogue that renumbers leaves nothing on other goods"(world) {
    const { api, entry } = await draft(world, "shifted");
    await world.cluster.staff.write("POST", `${api}/lots/1/edit`, { reserve: 90_000 });
    const page = await desk(world, "sales/shifted/import");
    await check(page, "Lot,Title,Opening\n1,Rug,50\n2,Vase,100\n");
    await sees(page, "tbody tr", /other goods than "Vase", whose reserve/);
    await page.getByLabel("Where an edit may be newer").first().selectOption("replace");
    await finish(page, "2 lots");
    const rug = await entry("1");
    assert.deepEqual([rug.title, rug.reserve ?? 0], ["Rug", 0]);
  },

  async "an edit reaches no goods of the same title that have taken its lot's number"(world) {
    const { api, entry } = await draft(world, "twins");
    /** @param {object[]} chairs */
    const list = (chairs) =>
      world.cluster.staff.write(
        "POST",
        `${api}/lots`,
        chairs.map((chair, i) => ({ lot: `${i + 2}`, title: "Chair", opening: 1000, ...chair })),
      );
    const wood = (/** @type {string} */ value) => [{ name: "Wood", value }];
    for (const [field, values] of Object.entries({
      description: ["Mahogany", "Pine"],
      attributes: [wood("Mahogany"), wood("Pine")],
      metadata: [wood("Mahogany"), wood("Pine")],
      opening: [50_000, 1000],
    })) {
      const chairs = values.map((value) => ({ [field]: value }));
      await list(chairs);
      const page = await desk(world, "sales/twins/lots/2");
      await page.setViewportSize(PHONE);
      await press(page, "Edit entry");
      await page.getByLabel("Reserve", { exact: true }).fill("900");
      await list(chairs.toReversed());
      await press(page, "Save lot");
      await sees(page, "dialog .fault", `has changed the ${field} meanwhile`);
      assert.equal((await entry("2")).reserve ?? 0, 0);
    }
  },

  async "photographs reach no goods that have taken their lot's number"(world) {
    const { entry, renumber } = await draft(world, "reshot");
    const page = await desk(world, "sales/reshot/photographs");
    const folder = await shoot(world, page, "shoot", "1_1.jpg");
    const choose = () => page.getByLabel("Or choose a folder").setInputFiles(folder);
    await choose();
    await sees(page, "tr", /Vase.*1_1\.jpg/);
    await renumber("1", "2");
    await renumber("1A", "1");
    await press(page, "Add 1 photograph");
    await sees(page, ".note", "Saved the photographs of 0 lots, with 1 failure");

    await renumber("1", "1A");
    await renumber("2", "1");
    await choose();
    await press(page, "Add 1 photograph");
    await sees(page, ".note", "Saved the photographs of 1 lot.");
    await renumber("1", "2");
    await renumber("1A", "1");
    await choose();
    await sees(page, "tr", /1_1\.jpg.*May be of lot 2/);
    assert.deepEqual((await entry("1")).images ?? [], []);
  },

  async "a photograph goes to the lot that lists it in its folder"(world) {
    const { api, entry } = await draft(world, "days");
    for (const [lot, day] of Object.entries({ 1: "day1", "1A": "day2" }))
      await world.cluster.staff.write("POST", `${api}/lots/${lot}/edit`, {
        images: [`${day}/IMG_1.jpg`],
      });
    const page = await desk(world, "sales/days/photographs");
    const folder = await shoot(world, page, "day2", "IMG_1.jpg");
    await page.getByLabel("Or choose a folder").setInputFiles(folder);
    await press(page, "Add 1 photograph");
    await sees(page, ".note", "Saved the photographs of 1 lot.");
    assert.deepEqual((await entry("1")).images, ["day1/IMG_1.jpg"]);
    assert.match((await entry("1A")).images[0], /^\/photographs\//);
  },

  async "no column is published by an earlier answer, and a wrong one can be taken back"(world) {
    const { entry } = await draft(world, "private");
    const page = await desk(world, "sales/private/import");
    const cost = page.getByLabel(/^Cost/);
    await check(page, "Lot,Title,Opening,Notes,Cost\n5,Jug,10,A fine jug,40\n");
    await page.getByLabel(/^Notes/).selectOption({ label: "Description (public)" });
    await cost.selectOption({ label: "Attribute (public)" });
    await finish(page, "1 lot");

    await page.reload();
    await check(page, "Lot,Title,Opening,Notes,Cost\n5,Jug,10,Vendor will take 5,40\n");
    await sees(page, "form", "Such as: Vendor will take 5");
    assert.equal(await page.getByRole("button", { name: "Import 1 lot" }).count(), 0);
    assert.equal(await page.getByLabel(/^Notes/).inputValue(), "Description");
    await fits(page, "staff-import-public");
    await page.getByLabel(/^Notes/).selectOption("skip");
    await cost.selectOption({ label: "Metadata (staff only)" });
    await finish(page, "1 lot");
    const { description, attributes = [], metadata } = await entry("5");
    assert.deepEqual([description, attributes, metadata[0].value], ["A fine jug", [], "40"]);
  },
};
