import assert from "node:assert/strict";
import { fits, press, sees } from "./browser.js";
import { START_MS } from "./live-sale.js";
import { atTheRostrum, dialogGone } from "./rostrum.js";
import { advance, drawn, holdUp } from "./timing.js";

/** @import { World } from "./pages.test.js" */

const EXPIRED = {
  status: 401,
  headers: { "access-control-allow-origin": "*" },
  json: { code: "token_expired", detail: "the token has expired" },
};

/** What the console's keys act on. @type {Record<string, (world: World) => Promise<void>>} */
export const KEYS = {
  async "a figure typed before or after V or L is the one that is used"(world) {
    const { clerk, type, entry } = await atTheRostrum(world, "dialog-figures", 500);
    await type("400l\twhy\n");
    await dialogGone(clerk);
    assert.equal((await entry(1)).reserve, 40_000);
    await type("l300\twhy\n");
    await dialogGone(clerk);
    assert.equal((await entry(1)).reserve, 30_000);
    await type("v80\twhy\n");
    await dialogGone(clerk);
    assert.equal((await entry("1-R")).opening, 8000);
    await sees(clerk, ".block header", "Lot 1-R ");
    await type("70v\twhy\n");
    await dialogGone(clerk);
    assert.equal((await entry("1-R-R")).opening, 7000);
    await sees(clerk, ".log", /Void and re-offer, £70.*£80.*Lower reserve, £300.*£400$/);
  },

  async "a figure that a command cannot use has it refused, and none is joined to another"(world) {
    const { clerk, type, entry, look, bidUpTo } = await atTheRostrum(world, "spare-figures");
    await bidUpTo("bob", 1, 200);
    await sees(clerk, ".leader", "Paddle 12");
    const { version } = await entry(1);
    await type("11h");
    await sees(clerk, "[role=alert]", "Hammer takes no amount");
    await look();
    await type("\t11f");
    await sees(clerk, "[role=alert]", "Fair warning takes no paddle");
    await look();
    await type("500\n600b");
    await sees(clerk, "[role=alert]", /not by Enter.*not used/);
    await look();
    await type("500");
    await clerk.locator(".block h2").click();
    await type("600b");
    await sees(clerk, "[role=alert]", "A figure missed its box");
    await look();
    await type("5w");
    await look();
    await type("chips\n");
    await sees(clerk, "[role=alert]", /Withdraw takes no amount.*Press Escape/);
    assert.equal((await entry(1)).version, version);
    await clerk.keyboard.press("Escape");
    await type("\t11\t300b");
    await sees(clerk, ".log li", /^Lot 1: Floor bid, £300, paddle 11$/);
  },

  async "keys typed ahead do not sell a lot to a maximum that won a tie"(world) {
    const { clerk, type, entry, answered, look, bidUpTo } = await atTheRostrum(world, "tie");
    await bidUpTo("carol", 1, 200);
    await sees(clerk, ".leader", "Paddle 13");
    await look();
    const bid = await holdUp(clerk, "rostrum", "request");
    await type("200\t11bhn");
    await bid.release();
    await sees(clerk, ".log li", "Opened");
    assert.equal((await entry(1)).status, "open");
    await sees(clerk, "[role=alert]", /look at who leads.*not used/);
    await type("h");
    await answered();
    assert.equal((await entry(1)).status, "open");
  },

  async "keys typed ahead run on while all goes as expected, but not into the next lot"(world) {
    const { clerk, type, entry, answered } = await atTheRostrum(world, "run-on");
    const first = await holdUp(clerk, "rostrum", "request");
    await type("150a\t11bhn");
    await first.release();
    await sees(clerk, ".block header", /^Lot 2 .*On the block/);
    const { status, price, leader } = await entry(1);
    assert.deepEqual([status, price, leader], ["sold", 15_000, "alice"]);
    await answered();
    const second = await holdUp(clerk, "rostrum", "request");
    await type("p\nn500b");
    await second.release();
    await sees(clerk, "[role=alert]", "Lot 3 was not yet on the screen");
    assert.equal((await entry(3)).price, null);
  },

  async "a refusal drops the keys typed after it, however soon it comes"(world) {
    const { clerk, type, entry, answered, look } = await atTheRostrum(world, "dropped");
    await type("b");
    await sees(clerk, ".leader", "In the room");
    const hammer = await holdUp(clerk, "rostrum", "request");
    await type("hn500b6");
    await hammer.release();
    await sees(clerk, ".log li", "£500");
    assert.equal((await entry(1)).price, 10_000);
    await look();
    await type("00b");
    await sees(clerk, "[role=alert]", "before you could see");

    await look();
    await type("h");
    await sees(clerk, "[role=alert]", /Refused.*paddle/);
    for (const key of "n500b") {
      await advance(clerk, 499);
      await type(key);
    }
    await answered();
    assert.equal((await entry(1)).price, 10_000);

    await look();
    const next = await holdUp(clerk, "rostrum", "request");
    await type("nwWoodworm\n");
    await next.release();
    await sees(clerk, "dialog [role=alert]", "Not done");
    assert.equal((await entry(1)).status, "open");
  },

  async "a delayed N confirms no hammer that its clerk never saw"(world) {
    const { clerk, type, entry, look, bidUpTo, rostrum } = await atTheRostrum(world, "late-next");
    await bidUpTo("alice", 1, 100);
    await rostrum(1, "hammer");
    await sees(clerk, ".block", /Hammer down.*Paddle 11/);
    await look();
    const next = await holdUp(clerk, "rostrum", "request");
    await type("n");
    await next.reached();
    await rostrum(1, "reopen");
    await bidUpTo("bob", 1, 200);
    await rostrum(1, "hammer");
    await next.release();
    await sees(clerk, ".log li", "Opened");
    assert.equal((await entry(1)).status, "hammered");
    await sees(clerk, "[role=alert]", "Refused. The lot changed just before");
  },

  async "the hammer does not fall to a leader whom the screen has yet to name"(world) {
    const { clerk, type, entry, look, bidUpTo } = await atTheRostrum(world, "unnamed");
    await holdUp(clerk, "entry", "request");
    await bidUpTo("bob", 1, 200);
    await sees(clerk, ".leader", "…");
    await look();
    await type("h");
    await sees(clerk, ".log li", "Hammer");
    assert.equal((await entry(1)).status, "open");
  },

  async "a key that falls just after the screen has changed does not act on the change"(world) {
    const { clerk, type, entry, look, bidUpTo, rostrum } = await atTheRostrum(world, "reaction");
    /** @type {(keys: string, line: RegExp) => Promise<void>} */
    const tooSoon = async (keys, line) => {
      await advance(clerk, 399);
      await type(keys);
      await sees(clerk, ".log li:first-child", line);
      await look();
    };
    await bidUpTo("bob", 1, 100);
    await sees(clerk, ".leader", "Paddle 12");
    await tooSoon("b", /Floor bid, £110. Not done/);
    await bidUpTo("carol", 1, 110);
    await sees(clerk, ".leader", "Paddle 13");
    await tooSoon("h", /Hammer. Not done/);
    await type("h");
    await sees(clerk, ".log li:first-child", /Hammer$/);
    await look();
    await rostrum(2, "open");
    await sees(clerk, ".block header", /^Lot 2 .*On the block/);
    await tooSoon("500b", /Floor bid, £500. Not done/);
    assert.deepEqual([(await entry(1)).leader, (await entry(2)).price], ["carol", null]);
  },

  async "nor does a pass, or a hammer that names a paddle"(world) {
    const { clerk, type, entry, look, bidUpTo, api } = await atTheRostrum(world, "unseen", 300);
    await look();
    await bidUpTo("bob", 1, 100);
    await sees(clerk, ".leader", "Paddle 12");
    await type("p\n");
    await sees(clerk, ".log li:first-child", /Pass/);
    assert.equal((await entry(1)).status, "open");
    await look();
    const bid = { action: "bid", amount: 50_000, version: (await entry(1)).version };
    await world.cluster.staff.write("POST", `${api}/lots/1/rostrum`, bid);
    await sees(clerk, ".price", "£500");
    await type("\t11h");
    await sees(clerk, ".log li:first-child", /Hammer, paddle 11/);
    assert.equal((await entry(1)).status, "open");
  },

  async "P asks before it passes a lot, and passes none that was bid on meanwhile"(world) {
    const { clerk, type, entry, look, answered, bidUpTo } = await atTheRostrum(world, "pass", 300);
    await type("p");
    await sees(clerk, "dialog", "To pause the sale");
    await fits(clerk, "clerk-pass");
    await type("p");
    await clerk.keyboard.press("Escape");
    await dialogGone(clerk);
    await answered();
    assert.equal((await entry(1)).status, "open");
    await type("p");
    await bidUpTo("bob", 1, 100);
    await sees(clerk, ".leader", "Paddle 12");
    await type("\n");
    await sees(clerk, ".log li:first-child", "Passed. Refused");
    await look();
    await type("p\nn");
    await sees(clerk, ".block header", /^Lot 2 .*On the block/);
    assert.equal((await entry(1)).status, "passed");
  },

  async "N confirms the hammer on a sale's last lot"(world) {
    const { clerk, type, entry, api } = await atTheRostrum(world, "last-lot");
    for (const lot of [2, 3])
      await world.cluster.staff.write("POST", `${api}/lots/${lot}/withdraw`);
    await clerk.reload();
    await sees(clerk, ".queue", "No more lots");
    await sees(clerk, ".block .badge", "On the block");
    await advance(clerk, START_MS);
    await type("\t11bhn");
    await sees(clerk, ".log li:first-child", /Last lot sold$/);
    assert.equal((await entry(1)).settlement.buyer, "alice");
  },

  async "a waiting key is shown, and B again does not bid at an ask that was not"(world) {
    const { clerk, type, entry, answered } = await atTheRostrum(world, "impatient");
    const bid = await holdUp(clerk, "rostrum", "request");
    await type("bbb");
    await sees(clerk, "[role=status]", /Waiting for an answer.*Floor bid, £100/);
    await fits(clerk, "clerk-waiting");
    await bid.release();
    await answered();
    const { price, bids } = await entry(1);
    assert.deepEqual([price, bids], [10_000, 1]);
    await sees(clerk, "[role=alert]", "The ask had moved on to £110");
  },

  async "the console follows a change of paddle, and a lowered reserve that is not met"(world) {
    const { staff } = world.cluster;
    const { clerk, api, bidUpTo } = await atTheRostrum(world, "renumbered", 500);
    await bidUpTo("alice", 1, 100);
    await sees(clerk, ".leader", "Paddle 11");
    await staff.write("PUT", `${api}/bidders/alice`, { paddle: 99 });
    await sees(clerk, ".leader", "Paddle 99");
    await staff.write("POST", `${api}/lots/1/reserve`, { reserve: 30_000 });
    await sees(clerk, ".block .badge", "Reserve £300 not met");
  },

  async "a dialog whose request has gone does not pretend to cancel it"(world) {
    const { clerk, type } = await atTheRostrum(world, "too-late");
    const withdrawal = await holdUp(clerk, "withdraw", "request");
    await type("wWoodworm\n");
    await withdrawal.reached();
    await press(clerk, "Cancel");
    for (let i = 0; i < 3; i++) await clerk.keyboard.press("Escape");
    assert.equal(await clerk.getByRole("dialog").count(), 1);
    await sees(clerk, "dialog [role=status]", "too late to cancel");
    await withdrawal.release();
    await dialogGone(clerk);
    await sees(clerk, ".log li", /^Lot 1: Withdraw$/);
  },

  async "the console names the leader again after an old answer has replaced a newer one"(world) {
    const { clerk, entry, bidUpTo } = await atTheRostrum(world, "old-entry");
    const old = await entry(1);
    await clerk.route(/\/entry$/, (route) => route.fulfill({ json: old }));
    await bidUpTo("bob", 1, 200);
    await sees(clerk, ".leader", "…");
    await clerk.unrouteAll({ behavior: "wait" });
    await sees(clerk, ".leader", "Paddle 12");
  },

  async "U ends the clerk's own pause, but none that was not on the screen"(world) {
    const { staff } = world.cluster;
    const { clerk, api, type, answered } = await atTheRostrum(world, "unseen-pause");
    await type("su");
    await sees(clerk, ".log li:first-child", /^Sale resumed$/);
    await answered();
    const poll = await holdUp(clerk, "summary", "request");
    await poll.reached();
    await staff.write("POST", `${api}/pause`);
    await type("u");
    await poll.release();
    await answered();
    assert.equal((await staff.get(api)).paused, true);
  },

  async "U ends the clerk's own pause although the screen has yet to show it"(world) {
    const { clerk, type, answered } = await atTheRostrum(world, "own-pause");
    const reads = await holdUp(clerk, "summary", "request");
    await reads.reached();
    const answer = clerk.waitForResponse(/pause\?/);
    await type("s");
    await (await answer).finished();
    await drawn(clerk);
    await type("u");
    await reads.release();
    await answered();
    assert.equal(await clerk.innerText(".log li:first-child"), "Sale resumed");
  },

  async "U does not end a colleague's pause, just before or after the clerk's S"(world) {
    const { staff } = world.cluster;
    for (const held of /** @type {const} */ (["request", "answer"])) {
      const { clerk, api, type, answered } = await atTheRostrum(world, `crossed-${held}`);
      const own = await holdUp(clerk, "pause", held);
      await type("su");
      await own.reached();
      await staff.write("POST", `${api}/pause`);
      await own.release();
      await answered();
      assert.equal((await staff.get(api)).paused, true);
      await sees(clerk, "[role=alert]", "Refused. Someone else changed the sale");
      await clerk.keyboard.press("Escape");
      await type("u");
      await sees(clerk, ".log li:first-child", /^Sale resumed$/);
    }
  },

  async "L does not undo a reserve that the screen had yet to show"(world) {
    for (const slow of ["summary", "entry"]) {
      const { clerk, type, entry, revise } = await atTheRostrum(world, `unseen-${slow}`, 500);
      await sees(clerk, ".block .badge", "Reserve £500");
      const holds = [await holdUp(clerk, "entry", "request")];
      if (slow === "summary") holds.push(await holdUp(clerk, "summary", "request"));
      await revise(1, { reserve: 500_000 });
      for (const hold of holds) await hold.reached();
      await type("400l\twhy\n");
      for (const hold of holds) await hold.release();
      await sees(clerk, ".log li", "Lower reserve");
      assert.equal((await entry(1)).reserve, 500_000);
      await sees(clerk, ".block .badge", "Reserve £5,000");
    }
  },

  async "a console whose token has expired says so, and shows no old reserve or pause"(world) {
    const { clerk, api, type, entry } = await atTheRostrum(world, "expired-console", 900);
    await world.cluster.staff.write("POST", `${api}/pause`);
    await sees(clerk, ".note", "The sale is paused");
    await clerk.route(/v1\/sales\/expired-console\/(?!stream)/, (route) => route.fulfill(EXPIRED));
    await sees(clerk, "[role=alert]", "Your sign-in has expired");
    assert.doesNotMatch(await clerk.innerText("body"), /Reserve £|is paused|Hammer/);

    /** @type {string[]} */
    const commands = [];
    clerk.on("request", (request) => request.method() === "POST" && commands.push(request.url()));
    await advance(clerk, START_MS);
    await type("h");
    await advance(clerk, 500);
    await sees(clerk, "[role=alert]", "Your sign-in has expired");
    assert.equal((await entry(1)).status, "open");
    assert.deepEqual(commands, []);
  },

  async "a console whose reads go unanswered says that it may be out of date"(world) {
    const { clerk } = await atTheRostrum(world, "unread-console");
    const reads = await holdUp(clerk, "summary", "request");
    await reads.reached();
    await advance(clerk, 4000);
    await sees(clerk, ".banner", "The reserve, the leader and any pause may be out of date");
    await reads.release();
    await clerk.locator(".banner:empty").waitFor({ state: "attached" });
  },

  async "a bid whose answer was lost is not called refused when the token expires"(world) {
    const { clerk, type, entry } = await atTheRostrum(world, "lost-then-expired");
    await clerk.route(/rostrum/, (route) => route.fulfill(EXPIRED));
    await clerk.route(/rostrum/, (route) => route.fetch().then(() => route.abort()), { times: 1 });
    await type("200b");
    await sees(clerk, ".log li", "Floor bid");
    assert.match(await clerk.innerText(".log li"), /No answer, so check the lot$/);
    assert.equal((await entry(1)).price, 20_000);
  },

  async "the console logs a second click that it does not use"(world) {
    const { clerk } = await atTheRostrum(world, "second-click");
    await clerk.getByRole("button", { name: "Floor bid" }).dispatchEvent("click", { detail: 2 });
    assert.equal(await clerk.innerText(".log"), "A quick second click. Not done");
  },

  async "an Enter that is held down does not give the second confirmation"(world) {
    const { clerk, type, entry, bidUpTo } = await atTheRostrum(world, "held-enter");
    await type("wWoodworm");
    await bidUpTo("bob", 1, 200);
    await clerk.keyboard.down("Enter");
    await sees(clerk, "dialog [role=alert]", "The lot has changed");
    await clerk.keyboard.down("Enter");
    await clerk.locator("[aria-busy=true]").waitFor({ state: "detached" });
    assert.equal((await entry(1)).status, "open");
  },

  async "long titles leave the price and a refusal on the console's screen"(world) {
    const { clerk, type, revise } = await atTheRostrum(world, "long-titles");
    await revise(1, { title: "A very fine jug ".repeat(50).trim() });
    await sees(clerk, ".block h2", "A very fine jug");
    await type("a");
    for (const part of [".price", ".rostrum [role=alert]"]) {
      const { top, bottom } = await clerk
        .locator(part)
        .evaluate((it) => it.getBoundingClientRect().toJSON());
      assert.ok(top >= 0 && bottom <= 800, `${part} is from ${top} to ${bottom}`);
    }
  },
};
