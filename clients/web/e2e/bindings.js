import assert from "node:assert/strict";
import { sees } from "./browser.js";
import { atTheRostrum, dialogGone } from "./rostrum.js";
import { advance, holdUp, until } from "./timing.js";

/** @import { World } from "./pages.test.js" */

/** A command is bound to what was on the screen at its first key. @type {Record<string, (world: World) => Promise<void>>} */
export const BINDINGS = {
  async "a command does not act on a bid that came while it was being typed"(world) {
    const { clerk, type, look, entry, api } = await atTheRostrum(world, "mid-command");
    for (const [at, letter] of [..."hbo"].entries()) {
      await look();
      await type("\t1");
      const { version } = await entry(1);
      const bid = { action: "bid", amount: (at + 5) * 10_000, version };
      const after = await world.cluster.staff.write("POST", `${api}/lots/1/rostrum`, bid);
      await sees(clerk, ".price", `£${at + 5}00`);
      await look();
      await type(`1${letter}`);
      await until(async () => (await clerk.locator(".log li").count()) > at);
      assert.equal((await entry(1)).version, after.version);
      await sees(clerk, "[role=alert]", "The lot changed just before");
    }
  },

  async "a typed amount goes through bids that came while it was typed or on its way"(world) {
    const { clerk, type, look, entry, bidUpTo, answered } = await atTheRostrum(world, "hot-lot");
    await type("3");
    await bidUpTo("bob", 1, 120);
    await sees(clerk, ".leader", "Paddle 12");
    const bid = await holdUp(clerk, "rostrum", "request");
    await type("00\t11b");
    await until(async () => (await clerk.locator(".log li, .waiting:not(:empty)").count()) > 0);
    await bidUpTo("carol", 1, 200);
    await bid.release();
    await sees(clerk, ".log li", "Floor bid");
    assert.equal(await clerk.innerText(".log li"), "Lot 1: Floor bid, £300, paddle 11");
    await sees(clerk, ".leader", "Paddle 11");
    await answered();

    await look();
    await type("4");
    await bidUpTo("bob", 1, 600);
    await bidUpTo("carol", 1, 700);
    const { version } = await entry(1);
    await type("00\t11b");
    await sees(clerk, ".log li:first-child", "£400, paddle 11. Refused");
    assert.doesNotMatch(await clerk.innerText(".rostrum [role=alert]"), /changed|set the ask/);
    assert.equal((await entry(1)).version, version);
  },

  async "a paddle is not taken for an amount, wherever the focus was"(world) {
    const { clerk, type, look, entry, api } = await atTheRostrum(world, "stray-paddle");
    await world.cluster.staff.write("PUT", `${api}/bidders/dan`, { paddle: 150 });
    await clerk.locator(".block h2").click();
    await type("\t150b");
    await sees(clerk, ".log li", "Floor bid");
    assert.equal(await clerk.innerText(".log li"), "Lot 1: Floor bid, £100, paddle 150");
    for (const [at, keys] of ["\t\t150b", "120\t\t150b", "\t11\t\t150b"].entries()) {
      await look();
      await type(keys);
      await until(async () => (await clerk.locator(".log li").count()) > at + 1);
      assert.equal((await entry(1)).bids, 1, keys);
      await sees(clerk, "[role=alert]", "A figure missed its box");
    }
  },

  async "a figure does not follow a colleague to the next lot, after a refused N"(world) {
    const { clerk, type, look, entry, rostrum, bidUpTo } = await atTheRostrum(world, "early-next");
    await type("n");
    await sees(clerk, "[role=alert]", "Refused");
    const refusal = await clerk.innerText(".rostrum [role=alert]");
    await look();
    await type("200\t12");
    await bidUpTo("alice", 1, 100);
    await rostrum(1, "hammer");
    await rostrum(2, "open");
    await sees(clerk, ".block header", /^Lot 2 .*On the block/);
    await look();
    await type("b");
    await sees(clerk, ".log li", "Floor bid");
    assert.equal((await entry(2)).price, null);
    await sees(clerk, "[role=alert]", "begun on another lot");
    assert.equal(refusal, "Refused. Lot 1 is still on the block.");
  },

  async "a reload asks first while commands wait, and then lists them"(world) {
    const { clerk, type, answered } = await atTheRostrum(world, "console-reloaded");
    await type("\t11b");
    await sees(clerk, ".leader", "Paddle 11");
    await answered();
    const hammer = await holdUp(clerk, "rostrum", "request");
    await type("hn");
    await hammer.reached();
    let asked = "";
    clerk.once("dialog", (dialog) => ((asked = dialog.type()), dialog.accept()));
    await clerk.reload();
    await sees(clerk, ".log", /Lot 2: Opened. No answer.*Lot 1: Hammer. No answer/);
    await sees(clerk, "[role=alert]", "reloaded before every command was answered");
    assert.equal(asked, "beforeunload");
  },

  async "a split bid is explained, and the next B bids the ask that follows it"(world) {
    const { clerk, type, look, answered } = await atTheRostrum(world, "split");
    await type("b");
    await sees(clerk, ".ask", "£110");
    await type("105b");
    await sees(clerk, "[role=alert]", "To take £105, first set the ask to it with A");
    await look();
    await type("105ab");
    await sees(clerk, ".log li:first-child", /Floor bid, £105$/);
    await answered();
  },

  async "B after a split bid is not held to the ask that was typed"(world) {
    const { clerk, type, entry, answered } = await atTheRostrum(world, "after-split");
    await type("b");
    await sees(clerk, ".ask", "£110");
    await type("105a");
    await sees(clerk, ".ask", "£105");
    await answered();
    const answer = await holdUp(clerk, "rostrum", "answer");
    await type("b");
    await sees(clerk, ".ask", "£110");
    await type("b");
    await answer.release();
    await answered();
    assert.equal((await entry(1)).price, 11_000);
  },

  async "B keeps pace with a commission bid, and a repeated key prolongs no lock"(world) {
    const { clerk, type, look, entry, bidUpTo, answered } = await atTheRostrum(world, "pace");
    await bidUpTo("bob", 1, 900);
    await sees(clerk, ".leader", "Paddle 12");
    await look();
    /** @param {number} millis */
    const bidAfter = async (millis) => {
      await advance(clerk, millis);
      await type("b");
      await answered();
      await sees(clerk, ".ask", `£${(await entry(1)).ask / 100}`);
      return (await entry(1)).price / 100;
    };
    const prices = [];
    for (const millis of [450, 450, 450, 300, 300, 300]) prices.push(await bidAfter(millis));
    assert.deepEqual(prices, [120, 140, 160, 160, 160, 180]);
  },

  async "Z and Enter strike the clerk's last bid before its list has come, and the log names it"(
    world,
  ) {
    const { clerk, type, entry, answered } = await atTheRostrum(world, "quick-undo");
    await type("\t11b");
    await sees(clerk, ".leader", "Paddle 11");
    await answered();
    const list = await holdUp(clerk, "bids", "request");
    await type("z\n");
    await list.release();
    await dialogGone(clerk);
    assert.equal((await entry("1-R")).bids, 0);
    await sees(clerk, ".log li:first-child", "Lot 1: Strike bid, £100, floor, alice");
  },

  async "but not a bid that is no longer the one on the screen"(world) {
    const { clerk, type, look, entry, bidUpTo, answered } = await atTheRostrum(world, "blind-undo");
    await type("\t11b");
    await sees(clerk, ".leader", "Paddle 11");
    await answered();
    await bidUpTo("bob", 1, 200);
    await sees(clerk, ".leader", "Paddle 12");
    await look();
    const list = await holdUp(clerk, "bids", "request");
    await type("z\n");
    await list.release();
    await sees(clerk, "dialog .fault", "Check the bid");
    assert.equal((await entry(1)).status, "open");
  },

  async "K puts back a lot that was opened by mistake, and N opens it in its turn"(world) {
    const { clerk, type, look, entry, bidUpTo, rostrum, answered } = await atTheRostrum(
      world,
      "put-back",
    );
    await bidUpTo("bob", 3, 300);
    await type("p\ng3\n");
    await sees(clerk, ".block header", /^Lot 3 .*On the block/);
    await look();
    await type("k");
    await sees(clerk, ".block header", /^Lot 3 .*Coming up/);
    await look();
    await type("g2\n");
    await sees(clerk, ".block header", /^Lot 2 .*On the block/);
    await answered();
    await type("p\nn");
    await sees(clerk, ".block header", /^Lot 3 .*On the block/);
    assert.equal((await entry(3)).leader, "bob");
    for (const action of ["hammer", "confirm"]) await rostrum(3, action);
    await sees(clerk, ".block .badge", "Sold");
    await look();
    await type("n");
    await sees(clerk, "[role=alert]", "No lots are left to offer");
  },

  async "after G and K, N goes on from the lot before the mistake"(world) {
    const { clerk, type, look, add } = await atTheRostrum(world, "put-back-next");
    await add([4, 5]);
    await sees(clerk, ".queue", "Jug 5");
    for (const [keys, header] of /** @type {const} */ ([
      ["p\ng3\n", /^Lot 3 .*On the block/],
      ["p\ng5\n", /^Lot 5 .*On the block/],
      ["k", /^Lot 5 .*Coming up/],
    ])) {
      await look();
      await type(keys);
      await sees(clerk, ".block header", header);
    }
    await look();
    await type("n");
    await sees(clerk, ".block header", "On the block");
    assert.equal(await clerk.innerText(".block h2"), "Jug 4");
  },

  async "a withdrawal that a bid overtakes says that the lot is still selling"(world) {
    const { staff, gateways } = world.cluster;
    const api = "/v1/sales/withdrawal-overtaken";
    await staff.write("PUT", api, {
      title: "Timed overtaken",
      currency: "GBP",
      registration: "open",
    });
    const ends_at = new Date(Date.now() + 3_600_000);
    await staff.write("PUT", `${api}/lots/1`, { title: "Clock", opening: 10_000, ends_at });
    const page = await world.browser.device();
    await page.goto(`${gateways[0]}/staff#token=${staff.token}`);
    await page.getByRole("link", { name: "Timed overtaken" }).click();
    await page.getByRole("link", { name: "Clock" }).click();
    await page.getByRole("button", { name: "Withdraw" }).click();
    await page.getByLabel("Reason").fill("Woodworm");
    const withdrawal = await holdUp(page, "withdraw", "request");
    const press = () => page.getByRole("dialog").getByRole("button", { name: "Withdraw" }).click();
    await press();
    await withdrawal.reached();
    const rival = await world.cluster.bidder("bob");
    await rival.write("POST", `${api}/lots/1/bids`, { amount: 20_000, kind: "max" });
    await withdrawal.release();
    await sees(page, "dialog .fault", "The lot has changed");
    const selling = /^Not done, and the lot is still selling until .*\d:\d\d:\d\d/;
    assert.match(await page.innerText("dialog .fault"), selling);
    await sees(page, "main table", "Bid accepted");
    await advance(page, 1000);
    await press();
    await dialogGone(page);
    assert.equal((await staff.get(`${api}/lots/1`)).status, "withdrawn");
  },

  async "N after a strike does not wait for the whole catalogue"(world) {
    const { clerk, type, look, api } = await atTheRostrum(world, "strike-then-next");
    await holdUp(clerk, "lots", "request");
    await world.cluster.staff.write("POST", `${api}/lots/1/reoffer`, { carry_bids: true });
    await world.cluster.staff.write("POST", `${api}/lots/1-R/withdraw`);
    await sees(clerk, ".block .badge", "Withdrawn");
    // Until the console has read the one new lot, N is refused.
    await until(async () => {
      await look();
      await type("n");
      return /Lot 2: Opened/.test(await clerk.innerText(".log"));
    });
  },
};
