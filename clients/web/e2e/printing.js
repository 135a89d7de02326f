import assert from "node:assert/strict";
import { press, sees } from "./browser.js";
import { desk, soldLot } from "./desk.js";
import { until } from "./timing.js";

/** @import { World } from "./pages.test.js" */

/** What an invoice says, on the screen and on paper. @type {Record<string, (world: World) => Promise<void>>} */
export const PRINTING = {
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
