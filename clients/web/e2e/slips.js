import assert from "node:assert/strict";
import { confirm, press, sees, tap } from "./browser.js";
import { liveSale } from "./live-sale.js";
import { advance, drawn, stopStopwatch } from "./timing.js";

/** @import { World } from "./pages.test.js" */

/**
 * A bidder's page on an open lot, for which time passes only by `advance`.
 * @param {World} world
 * @param {string} id
 */
async function atTheButton(world, id) {
  const sale = await liveSale(world, id);
  await sale.rostrum(1, "open");
  const page = await world.browser.device();
  await stopStopwatch(page);
  await sale.open("a", page);
  await sees(page, ".tap", "Bid £100");
  /** The line is written before a bid is sent. */
  const nothingSent = async () => {
    await drawn(page);
    assert.equal(await page.textContent(".answer"), "");
  };
  return { ...sale, page, nothingSent };
}

/** A finger that falls twice, or stays down. @type {Record<string, (world: World) => Promise<void>>} */
export const SLIPS = {
  async "a second tap on Cancel places no bid"(world) {
    const { page, nothingSent } = await atTheButton(world, "cancel-twice");
    await press(page, "Bid £100");
    await advance(page, 2000);
    await press(page, "Cancel");
    await advance(page, 399);
    await press(page, "Bid £100");
    await nothingSent();
  },

  async "a slow double tap bids nothing with its second half, whatever the first fell on"(world) {
    const { page, nothingSent } = await atTheButton(world, "slow-double");
    const centre = async (/** @type {string} */ part) => {
      const { x, y, width, height } = (await page.locator(part).boundingBox()) ?? assert.fail(part);
      return { x: x + width / 2, y: y + height / 2 };
    };
    /** Taps the Bid button's place, where a button of the dialog is put first. @param {string} [part] */
    const tapThere = async (part) => {
      const { x, y } = await centre(".tap");
      if (part) {
        const from = await centre(part);
        await page
          .locator("dialog")
          .evaluate((it, by) => (it.style.translate = by), `${x - from.x}px ${y - from.y}px`);
      }
      await page.mouse.click(x, y);
      await drawn(page);
      await advance(page, 750);
    };
    await tapThere();
    await advance(page, 2000);
    await tapThere("dialog button[type=button]");
    await tapThere();
    await nothingSent();
    await tapThere("dialog .primary");
    await nothingSent();
    await sees(page, "dialog .fault", "confirm again");
  },

  async "a double tap is one bid, however soon the first is answered"(world) {
    const { page, bidUpTo, state } = await atTheButton(world, "double-tap");
    await bidUpTo("b", 1, 500);
    await tap(page, "Bid £110");
    await sees(page, ".answer", "is saved");
    await sees(page, ".tap", "Bid £130");
    await advance(page, 450);
    await press(page, "Bid £130");
    await sees(page, "dialog", "Confirm");
    assert.equal((await state(1)).price, 12_000);
  },

  async "a run of taps for one lot bids on the next only after a question"(world) {
    const { page, bidUpTo, rostrum, state } = await atTheButton(world, "run-of-taps");
    await tap(page, "Bid £100");
    await sees(page, ".answer", "is saved");
    await bidUpTo("b", 1, 500);
    await rostrum(1, "hammer");
    await rostrum(2, "open");
    await sees(page, ".tap", "Bid £100");
    await drawn(page);
    await advance(page, 1100);
    await press(page, "Bid £100");
    await sees(page, "dialog", "Confirm");
    assert.equal((await state(2)).bids, 0);
  },

  async "an Enter that is held on Cancel places no bid"(world) {
    const { page, nothingSent } = await atTheButton(world, "cancel-held");
    await press(page, "Bid £100");
    await page.keyboard.down("Enter");
    await page.locator(".tap:focus").waitFor();
    await advance(page, 2000);
    await page.keyboard.down("Enter");
    await nothingSent();
    assert.equal(await page.getByRole("dialog").count(), 0);
  },

  async "a second tap on Dismiss places no bid"(world) {
    const { page, nothingSent, setPremium } = await atTheButton(world, "dismiss-twice");
    await setPremium(3600);
    await sees(page, ".toasts", "premium or tax has changed");
    await sees(page, ".total", "£136.00");
    // The notice has no room above the button.
    await page.setViewportSize({ width: 360, height: 140 });
    await page.locator(".tap").evaluate((tap) => tap.scrollIntoView({ block: "end" }));
    // The page's next frame, which notes where the button now is, writes this line again.
    await page.evaluate(() => document.querySelector(".clock")?.replaceChildren());
    await sees(page, ".clock", /\S/);
    await advance(page, 2000);
    const [button, note] = await Promise.all(
      [".tap", ".toasts .note"].map((part) => page.locator(part).boundingBox()),
    );
    assert.ok(
      button && note && note.y < button.y + button.height && button.y < note.y + note.height,
    );
    await press(page, "Dismiss");
    await page.mouse.click(button.x + button.width / 2, button.y + button.height / 2);
    await nothingSent();
    assert.equal(await page.getByRole("dialog").count(), 1);
  },

  async "a second tap does not confirm a price that there was no time to read"(world) {
    const { page, nothingSent, setPremium } = await atTheButton(world, "confirm-twice");
    await press(page, "Bid £100");
    await advance(page, 399);
    await page.getByRole("button", { name: "Confirm" }).hover();
    await page.mouse.down();
    await advance(page, 100);
    await page.mouse.up();
    await nothingSent();
    await sees(page, "dialog .fault", "confirm again");

    await setPremium(3600);
    await sees(page, ".total", "£136.00");
    await confirm(page);
    await sees(page, "dialog .fault", "The charges have just changed");
    await advance(page, 399);
    await press(page, "Confirm");
    await nothingSent();
    await confirm(page);
    await sees(page, ".answer", "Your bid of £100 is saved");
  },
};
