import assert from "node:assert/strict";
import { mkdtempSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { byKeyboard, fits, press, sees } from "./browser.js";
import { desk } from "./desk.js";
import { liveSale } from "./live-sale.js";
import { photograph, turned } from "./pictures.js";

/** @import { World } from "./pages.test.js" */

const PLACE = "GPS 51.5074N";

/** @type {Record<string, (world: World) => Promise<void>>} */
export const PHOTOGRAPHS = {
  async "a folder of photographs reaches bidders, by the page and by the command"(world) {
    const { cluster, browser } = world;
    const { api } = await liveSale(world, "shoot", [27, 28]);
    const page = await desk(world, "sales/shoot/photographs");
    const folder = mkdtempSync(join(cluster.dir, "shoot-"));
    /** @type {(name: string, file: Buffer) => void} */
    const save = (name, file) => writeFileSync(join(folder, name), file);
    const [blue, red] = [await photograph(page, 2400, 1200), await photograph(page, 600, 400, 5)];
    save("27_1.JPG", turned(blue, PLACE));
    save("27_10.jpg", red);
    save("27_2.jpg", blue);
    save("99_1.jpg", red);
    save("28_1.jpg", blue.subarray(0, blue.length / 2));

    await page.getByLabel("Or choose a folder").setInputFiles(folder);
    await sees(page, ".note", "Found 4 photographs for 2 lots, and 1 unmatched file");
    await sees(page, "tr", /99_1\.jpg.*Matches no lot/);
    await fits(page, "staff-photographs");
    await byKeyboard(page, page.getByRole("button", { name: "Add 4 photographs" }), "\n");
    await sees(page, ".note", "Saved the photographs of 1 lot, with 1 failure");
    await sees(page, "tr", /28_1\.jpg.*Is damaged/);

    save("28_1.jpg", turned(blue, `${PLACE} again`));
    const send = () => cluster.gavel("photos", folder, "--sale=shoot");
    assert.match(send(), /sent: 1\. Lots changed: 1, unchanged: 1\..*Unmatched files: 1/);
    assert.match(send(), /sent: 0\. Lots changed: 0, unchanged: 2/);

    const bidder = await browser.device();
    for (const [lot, photos] of Object.entries({ 28: "1 photo", 27: "3 photos" })) {
      const { images } = await cluster.staff.get(`${api}/lots/${lot}/entry`);
      const served = await (await fetch(cluster.gateways[1] + images[0])).text();
      assert.ok(served.includes("JFIF") && !served.includes(PLACE));
      await bidder.goto(`${cluster.gateways[1]}/sales/shoot#lot=${lot}`);
      await press(bidder, `Enlarge ${photos}`);
      const shape = await bidder
        .getByAltText("Photograph 1")
        .evaluate(async (/** @type {HTMLImageElement} */ image) => {
          await image.decode();
          return [image.naturalWidth, image.naturalHeight];
        });
      assert.deepEqual(shape, [1024, 2048]);
      await bidder.keyboard.press("Escape");
    }
    await fits(bidder, "bidder-uploaded");
  },
};
