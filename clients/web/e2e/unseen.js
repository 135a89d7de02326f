import assert from "node:assert/strict";
import { sees } from "./browser.js";
import { liveSale, START_MS } from "./live-sale.js";
import { atTheRostrum, dialogGone } from "./rostrum.js";
import { advance, drawn, holdUp, stopStopwatch, until } from "./timing.js";

/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

/** Longer than a page waits before it says that the saleroom is not answering. */
const PAST_FIRST_CONTACT_MS = 2500;

/**
 * Runs in the page. Holds up the requests that match, until `release` is called.
 * @param {string} pattern
 */
function holdFromTheStart(pattern) {
  const { fetch } = window;
  const released = new Promise((release) => Object.assign(window, { release }));
  window.fetch = async (url, init) => {
    if (!new RegExp(pattern).test(`${url}`)) return fetch(url, init);
    Object.assign(window, { reached: true });
    await released;
    return fetch(url, { ...init, signal: null });
  };
}

/**
 * A console that is loading, with lot 1 on the block and some of its requests held up.
 * @param {World} world
 * @param {string} id
 * @param {RegExp} held
 */
async function loading(world, id, held, lots = 3) {
  const { staff } = world.cluster;
  const sale = await liveSale(world, id);
  for (let first = 4; first <= lots; first += 500)
    await sale.add(Array.from({ length: 500 }, (_, i) => first + i));
  await staff.write("PUT", `${sale.api}/bidders/alice`, { paddle: 11 });
  await sale.rostrum(1, "open");
  const clerk = await world.browser.device();
  await stopStopwatch(clerk);
  await clerk.addInitScript(holdFromTheStart, held.source);
  await clerk.goto(`${sale.home}/clerk#token=${staff.token}`);
  await until(() => clerk.evaluate("window.reached"));
  return { ...sale, clerk, release: () => clerk.evaluate("release()") };
}

/**
 * @param {Page} clerk
 * @param {string} words
 */
const chosen = (clerk, words) =>
  until(async () => (await clerk.textContent("dialog option:checked")) === words);

/**
 * A floor bid from another console.
 * @param {World} world
 * @param {string} api
 * @param {number} paddle
 */
async function colleagueBids({ cluster: { staff } }, api, paddle) {
  const { version, ask: amount } = await staff.get(`${api}/lots/1`);
  await staff.write("POST", `${api}/lots/1/rostrum`, { action: "bid", amount, paddle, version });
}

/** Keys that the console half heard, or that fell on what its clerk could not see. @type {Record<string, (world: World) => Promise<void>>} */
export const UNSEEN = {
  async "the console stays on the screen while the rest of a long catalogue is slow to come"(
    world,
  ) {
    const { clerk, release } = await loading(world, "slow-rest", /lots\?.*after=[^&]/, 1500);
    // The page's own timers fire in order, however slow the machine is.
    await clerk.evaluate(`new Promise((done) => setTimeout(done, ${PAST_FIRST_CONTACT_MS}))`);
    await release();
    await sees(clerk, ".block h2", "Jug 1");
  },

  async "a figure that was begun while the console loaded is refused"(world) {
    const { clerk, release, state } = await loading(world, "half-heard", /summary/);
    await clerk.keyboard.type("1");
    await release();
    await sees(clerk, ".block .badge", "On the block");
    await advance(clerk, START_MS);
    await clerk.keyboard.type("200b");
    await sees(clerk, ".log li", "Floor bid");
    assert.equal((await state(1)).price, null);
    await sees(clerk, "[role=alert]", "before you could see");
  },

  async "so is one whose start no script heard"(world) {
    const { clerk, release, state } = await loading(world, "unheard", /summary/);
    await release();
    await sees(clerk, ".block .badge", "On the block");
    await clerk.keyboard.type("200b");
    await sees(clerk, ".log li", "Floor bid");
    assert.equal((await state(1)).price, null);
    await sees(clerk, "[role=alert]", /only just been loaded.*not used/);
  },

  async "Z does not strike a colleague's bid that came just before it"(world) {
    const { clerk, type, look, entry, api, answered } = await atTheRostrum(world, "two-clerks");
    await type("150\t13b");
    await sees(clerk, ".leader", "Paddle 13");
    await answered();
    await look();
    await colleagueBids(world, api, 12);
    await sees(clerk, ".leader", "Paddle 12");
    await type("z");
    await chosen(clerk, "£150, floor, carol, paddle 13");
    await type("\n");
    await sees(clerk, "dialog .fault", "The lot has changed");
    await look();
    await type("\n");
    await dialogGone(clerk);
    assert.equal((await entry("1-R")).leader, "bob");
  },

  async "Z says that the lot changed, if an internet bid came straight after the clerk's"(world) {
    const { clerk, type, entry, bidUpTo, answered } = await atTheRostrum(
      world,
      "own-then-internet",
    );
    await type("150\t13b");
    await sees(clerk, ".leader", "Paddle 13");
    await answered();
    await bidUpTo("bob", 1, 500);
    await sees(clerk, ".leader", "Paddle 12");
    await type("z");
    await chosen(clerk, "£150, floor, carol, paddle 13");
    await type("\n");
    await sees(clerk, "dialog .fault", "The lot has changed. Current bid £160");
    assert.equal((await entry(1)).status, "open");
  },

  async "W does not withdraw a lot that was hammered again while it asked"(world) {
    const { clerk, type, look, entry, api, rostrum } = await atTheRostrum(world, "hammered-again");
    await type("\t11bh");
    await sees(clerk, ".log", "Hammer");
    await look();
    await type("wWoodworm");
    await rostrum(1, "reopen");
    await colleagueBids(world, api, 12);
    await rostrum(1, "hammer");
    for (let presses = 1; presses <= 2; presses++) {
      await look();
      await type("\n");
      await until(async () => (await clerk.locator(".log li").count()) >= 2 + presses);
    }
    assert.equal((await entry(1)).status, "hammered");
    await sees(
      clerk,
      "dialog .fault",
      "The hammer has fallen again meanwhile, to paddle 12 (bob) at £110",
    );
  },

  async "W follows the clerk's own bid that is shown but not yet answered"(world) {
    const { clerk, type, entry } = await atTheRostrum(world, "own-unanswered");
    const answer = await holdUp(clerk, "rostrum", "answer");
    await type("b");
    await sees(clerk, ".leader", "In the room");
    await type("wWoodworm\n");
    await answer.release();
    await dialogGone(clerk);
    assert.equal((await entry(1)).status, "withdrawn");
  },

  async "Z undoes an ask, alone or with the bid that took it"(world) {
    const { clerk, type, look, entry, answered } = await atTheRostrum(world, "undone-ask");
    await type("320\t11b");
    await sees(clerk, ".leader", "Paddle 11");
    await type("1500a");
    await sees(clerk, ".ask", "£1,500");
    await answered();
    await type("z");
    await chosen(clerk, "The ask of £1,500");
    await type("\n");
    await dialogGone(clerk);
    assert.equal((await entry("1-R")).price, 32_000);
    await sees(clerk, ".ask", "£350");
    await look();
    await type("450a\t12b");
    await sees(clerk, ".leader", "Paddle 12");
    await answered();
    await type("z");
    await chosen(clerk, "£450, floor, bob, paddle 12, and its ask");
    await type("\n");
    await dialogGone(clerk);
    const [first, second] = [await entry("1-R"), await entry("1-R-R")];
    assert.deepEqual([first.price, second.price], [45_000, 32_000]);
    assert.ok(second.ask < 45_000);
  },

  async "Z leaves an ask that a later bid stands on"(world) {
    const { clerk, type, look, entry, bidUpTo, answered } = await atTheRostrum(world, "good-ask");
    await type("50a\t11b");
    await sees(clerk, ".leader", "Paddle 11");
    await answered();
    await bidUpTo("bob", 1, 55);
    await sees(clerk, ".leader", "Paddle 12");
    await look();
    await type("z");
    await chosen(clerk, "£50, floor, alice, paddle 11");
    await type("\n");
    await dialogGone(clerk);
    assert.equal((await entry("1-R")).leader, "bob");
  },

  async "Z chooses nothing when the clerk's last move is such an ask"(world) {
    const { clerk, type, look, bidUpTo, answered } = await atTheRostrum(world, "taken-ask");
    await type("50a");
    await sees(clerk, ".ask", "£50");
    await answered();
    await bidUpTo("bob", 1, 50);
    await sees(clerk, ".leader", "Paddle 12");
    await look();
    await type("z");
    await chosen(clerk, "Choose a bid");
  },

  async "Z leaves an ask that put a mistyped one right"(world) {
    const { clerk, type, look, entry, answered } = await atTheRostrum(world, "mended-ask");
    for (const ask of [450, 150]) {
      await type(`${ask}a`);
      await sees(clerk, ".ask", `£${ask}`);
      await answered();
      await look();
    }
    await type("\t11b");
    await sees(clerk, ".leader", "Paddle 11");
    await answered();
    await type("z");
    await chosen(clerk, "£150, floor, alice, paddle 11");
    await type("\n");
    await dialogGone(clerk);
    assert.ok((await entry("1-R")).ask <= 15_000);
  },

  async "commands typed into a refused dialog's boxes are reported"(world) {
    const { clerk, type, look, api, answered } = await atTheRostrum(world, "into-boxes");
    await type("\t11b");
    await sees(clerk, ".leader", "Paddle 11");
    await answered();
    for (const [at, keys] of ["\t13x", "wWoodworm"].entries()) {
      await look();
      await type(keys);
      await clerk.getByRole("dialog").waitFor();
      await colleagueBids(world, api, 12 + at);
      await type("\n");
      await sees(clerk, "dialog .fault", "The lot has changed");
      await look();
      await type("h");
      await sees(clerk, "dialog [role=alert]", "Your last keys were not used");
      await sees(clerk, ".log li:first-child", "Hammer. Not done");
      await clerk.keyboard.press("Escape");
      await dialogGone(clerk);
      await sees(clerk, ".leader", `Paddle ${12 + at}`);
    }
  },

  async "a space in a refused withdrawal's reason withdraws nothing"(world) {
    const { clerk, type, look, bidUpTo, entry } = await atTheRostrum(world, "spaced-reason");
    await type("wcrack");
    await bidUpTo("bob", 1, 500);
    await type("\n");
    await sees(clerk, "dialog .fault", "The lot has changed");
    await look();
    await type(" ");
    await sees(clerk, "dialog [role=alert]", "Your last keys were not used");
    assert.equal((await entry(1)).status, "open");
  },

  async "Z takes an ask with its bid when it rose over the price, though not the maximum"(world) {
    const { clerk, type, look, bidUpTo, answered } = await atTheRostrum(world, "under-maximum");
    await bidUpTo("bob", 1, 500);
    await sees(clerk, ".leader", "Paddle 12");
    await look();
    await type("450a");
    await answered();
    await type("\t11b");
    await sees(clerk, "[role=alert]", "look at who leads");
    await sees(clerk, ".block", "£480");
    await look();
    await clerk.keyboard.press("Escape");
    await type("z");
    await chosen(clerk, "£450, floor, alice, paddle 11, and its ask");
  },

  async "a second Enter lowers no newcomer's maximum"(world) {
    const { clerk, type, look, bidUpTo, api, answered } = await atTheRostrum(world, "newcomer");
    await type("b");
    await sees(clerk, ".leader", "In the room");
    await answered();
    await type("150m\twhy");
    await bidUpTo("bob", 1, 500);
    for (let presses = 1; presses <= 2; presses++) {
      await look();
      await type("\n");
      await until(async () => (await clerk.locator(".log li").count()) > presses);
    }
    const { book } = await world.cluster.staff.get(`${api}/book`);
    assert.equal(book[0].maximum, 50_000);
    await sees(clerk, "dialog .fault", "The lead has passed to paddle 12 (bob)");
  },

  async "a second Enter undoes no colleague's hammer"(world) {
    const { clerk, type, look, entry, rostrum, answered } = await atTheRostrum(
      world,
      "hammer-meanwhile",
    );
    await type("\t11b");
    await sees(clerk, ".leader", "Paddle 11");
    await answered();
    await type("z");
    await chosen(clerk, "£100, floor, alice, paddle 11");
    await rostrum(1, "hammer");
    for (let presses = 1; presses <= 2; presses++) {
      await look();
      await type("\n");
      await until(async () => (await clerk.locator(".log li").count()) > presses);
    }
    assert.equal((await entry(1)).status, "hammered");
    await sees(
      clerk,
      "dialog .fault",
      "The hammer has fallen meanwhile, to paddle 11 (alice) at £100",
    );
  },

  async "keys typed on into a dialog that has stayed open are reported"(world) {
    const { clerk, type, answered } = await atTheRostrum(world, "into-dialog");
    await type("\t11b");
    await sees(clerk, ".leader", "Paddle 11");
    await answered();
    await type("x\n320\t11b");
    await sees(clerk, "dialog [role=alert]", "Your last keys were not used");
    await sees(clerk, ".log li:first-child", "Floor bid. Not done");
    assert.equal(await clerk.getByLabel("Reason").inputValue(), "Correction");
  },

  async "a warning is in view on a small laptop"(world) {
    const { clerk, type, look, bidUpTo } = await atTheRostrum(world, "small-laptop");
    await clerk.setViewportSize({ width: 1366, height: 650 });
    await bidUpTo("bob", 1, 300);
    await sees(clerk, ".leader", "Paddle 12");
    await look();
    await type("\t11b");
    await sees(clerk, "[role=alert]", "look at who leads");
    await drawn(clerk);
    for (const part of [".price", ".rostrum [role=alert]"]) {
      const box = await clerk.locator(part).boundingBox();
      assert.ok(box && box.y >= 0 && box.y + box.height <= 650, `${part} is out of view`);
    }
    await clerk.locator(".rostrum [role=alert]").click();
    await sees(clerk, "[role=alert]", /look at who leads.*That tap fell on a warning/);
  },

  async "a tap on a button that a warning covers is logged as not done"(world) {
    const { clerk, type } = await atTheRostrum(world, "covered-button");
    await clerk.setViewportSize({ width: 800, height: 1280 });
    await type("a");
    await sees(clerk, "[role=alert]", "Type the amount first");
    const hammer = await clerk.getByRole("button", { name: "Hammer" }).boundingBox();
    assert.ok(hammer);
    const [x, y] = [hammer.x + hammer.width / 2, hammer.y + hammer.height / 2];
    await clerk.setViewportSize({ width: 800, height: Math.round(y) + 20 });
    await clerk.mouse.click(x, y);
    await sees(clerk, ".log li:first-child", "Hammer. Not done");
  },

  async "a console whose stream has yet to follow its own strike says so"(world) {
    const { clerk, type, answered } = await atTheRostrum(world, "frozen-strike");
    await type("\t11b");
    await sees(clerk, ".leader", "Paddle 11");
    await answered();
    await type("z");
    await chosen(clerk, "£100, floor, alice, paddle 11");
    await clerk.evaluate(() =>
      Object.defineProperty(MessageEvent.prototype, "data", { get: () => "{}" }),
    );
    await type("\n");
    await sees(clerk, ".banner", "The lot has been offered again");
  },

  async "G finds a lot whatever its letter case"(world) {
    const { clerk, type, add } = await atTheRostrum(world, "letter-case");
    await add(["3B"]);
    await sees(clerk, ".queue", "Jug 3B");
    await type("p\ng3b\n");
    await sees(clerk, ".block header", /^Lot 3B .*On the block/);
  },
};
