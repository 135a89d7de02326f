import assert from "node:assert/strict";
import { Http } from "../src/client/http.js";
import { fits, press, sees } from "./browser.js";
import { desk, soldLot } from "./desk.js";
import { liveSale } from "./live-sale.js";

/** @import { Page } from "playwright-core" */
/** @import { World } from "./pages.test.js" */

/**
 * @param {Page} page
 * @param {string} name
 */
const confirm = (page, name) => page.getByRole("dialog").getByRole("button", { name }).click();

/**
 * Does something while every write to a path is carried out, but loses its answer.
 * @param {Page} page
 * @param {RegExp} url
 * @param {() => Promise<void>} save
 */
async function loseAnswers(page, url, save) {
  await page.route(url, (route) =>
    route.request().method() === "GET" ? route.continue() : route.fetch().then(() => route.abort()),
  );
  await save();
  await sees(page, ".fault", "may or may not have been done");
  await page.unrouteAll({ behavior: "wait" });
}

/**
 * Waives a sold lot's premium and tax, sets the rate on hammer prices, and types a new price.
 * @param {World} world
 * @param {string} id
 * @param {number} laterBps
 */
async function adjustAfterAWaiver(world, id, laterBps) {
  const { staff } = world.cluster;
  const sale = await liveSale(world, id);
  /** @param {number} hammer_bps */
  const setTax = (hammer_bps) =>
    staff.write("PUT", sale.api, {
      title: "Both waived",
      currency: "GBP",
      kind: "live",
      registration: "open",
      premium: [{ from: 0, bps: 2000 }],
      tax_codes: [{ code: "vat", hammer_bps, premium_bps: 2000 }],
    });
  await setTax(2000);
  await sale.revise(1, { tax_code: "vat" });
  await sale.bidUpTo("a", 1, 100);
  for (const action of ["open", "hammer", "confirm"]) await sale.rostrum(1, action);
  const waiver = { premium: 0, tax: 0, reason: "Export" };
  await staff.write("POST", `${sale.api}/lots/1/adjustments`, waiver);
  await setTax(laterBps);
  const page = await desk(world, `sales/${id}/lots/1`);
  await press(page, "Adjust");
  await page.getByLabel("The right hammer price").fill("90");
  return page;
}

/** What the staff pages confirm, and what they must not hide. @type {Record<string, (world: World) => Promise<void>>} */
export const CONFIRMATIONS = {
  async "a revocation of a name that nobody has says so"(world) {
    const { staff } = world.cluster;
    const { api } = await liveSale(world, "misnamed");
    const { token } = await staff.write("POST", "/v1/tokens", { staff: "clara", role: "clerk" });
    const clara = new Http(world.cluster.gateways, token);
    await clara.write("PUT", `${api}/bidders/b17`, { name: "Zed Zola" }, { attempts: Infinity });
    const page = await desk(world, "");
    /** @type {(whose: string, name: string, answer: string | RegExp) => Promise<void>} */
    const revoke = async (whose, name, answer) => {
      await page.getByLabel("Whose").selectOption(whose);
      await page.getByLabel("Id or name").fill(name);
      await confirm(page, "Revoke");
      await sees(page, "dialog", answer);
    };
    await press(page, "Revoke");
    await revoke("bidder", "clara", "Nothing was revoked. No bidder with the id “clara”");
    await revoke("bidder", "Zed Zola", "These ids match: “b17” (Zed Zola)");
    await revoke("staff", "Clara", /No member of staff called “Clara”.*These were: “clara”/);
    await revoke("staff", "clara", "The member of staff “clara” is signed out");
  },

  async "a barred bidder is shown as barred, to staff and on their own page"(world) {
    const { staff } = world.cluster;
    const sale = await liveSale(world, "barred");
    await staff.write("PUT", `${sale.api}/bidders/barry`, { status: "approved" });
    await staff.write("PUT", "/v1/bidders/barry", { status: "barred", reason: "Never paid" });
    const page = await desk(world, "sales/barred/bidders");
    await sees(page, "td .badge", "Barred");
    await sees(await sale.open("barry"), ".obstacle", "not accepting bids from you");
  },

  // A real doubt takes a move under 0.5.0, so the page is given the refusal in the gateway's place.
  async "an adjustment asks which accounts system has the lot"(world) {
    await soldLot(world, "doubtful");
    const page = await desk(world, "sales/doubtful/lots/1");
    const accounts = ["https://a.example/", "https://b.example/"];
    /** @type {unknown[]} */
    const answers = [];
    await page.route(/\/adjustments/, (route) => {
      const { charged_in, ...rest } = route.request().postDataJSON();
      answers.push(charged_in);
      const json = { status: 409, code: "accounts_unknown", detail: "", accounts };
      return charged_in ? route.continue({ postData: rest }) : route.fulfill({ status: 409, json });
    });
    await press(page, "Adjust");
    await page.getByLabel("The right hammer price").fill("90");
    await page.getByLabel("Reason").fill("Misheard");
    await confirm(page, "Adjust");
    await sees(page, "dialog", "Say which has this lot");
    await page.getByLabel("Accounts system").selectOption(accounts[1]);
    await confirm(page, "Adjust");
    await sees(page, "tr", /After adjustment 1a£90.00/);
    assert.deepEqual(answers, [undefined, accounts[1]]);
  },

  async "a second adjustment shows and keeps a waived premium"(world) {
    const { api } = await soldLot(world, "waived");
    await world.cluster.staff.write("POST", `${api}/lots/1/adjustments`, {
      premium: 0,
      reason: "A friend",
    });
    const page = await desk(world, "sales/waived/lots/1");
    await sees(page, "tr", /After adjustment 1a£100.00£0.00/);
    await press(page, "Adjust");
    await sees(page, "dialog", "with a premium of £0.00");
    await page.getByLabel("The right paddle").fill("12");
    assert.equal(await page.getByLabel("Premium").inputValue(), "", "another buyer has no waiver");
    await page.getByLabel("The right paddle").fill("");
    await page.getByLabel("The right hammer price").fill("200");
    await page.getByLabel("Reason").fill("Misheard");
    await confirm(page, "Adjust");
    await sees(page, "tr", /After adjustment 2a£200.00£0.00£0.00£200.00/);
    await fits(page, "staff-adjustments");
  },

  async "a waiver stays when the buyer's own paddle is typed"(world) {
    const { staff } = world.cluster;
    const { api } = await soldLot(world, "own-paddle");
    await staff.write("POST", `${api}/lots/1/adjustments`, { premium: 0, reason: "Trade" });
    const { paddle } = await staff.get(`${api}/bidders/a`);
    const page = await desk(world, "sales/own-paddle/lots/1");
    await press(page, "Adjust");
    await page.getByLabel("The right paddle").pressSequentially(`${paddle}`);
    await page.getByLabel("The right hammer price").fill("90");
    await page.getByLabel("Reason").fill("Misheard");
    await confirm(page, "Adjust");
    await sees(page, "tr", /After adjustment 2a£90.00£0.00£0.00£90.00/);
  },

  async "a waiver follows its buyer, and not a paddle that has changed hands"(world) {
    const { staff } = world.cluster;
    for (const [buyer, premium] of Object.entries({ a: "0.00", b: "21.60" })) {
      const { api } = await soldLot(world, `new-paddle-${buyer}`);
      const paddleOf = async (/** @type {string} */ bidder) =>
        (await staff.get(`${api}/bidders/${bidder}`)).paddle;
      await staff.write("POST", `${api}/lots/1/adjustments`, { premium: 0, reason: "Trade" });
      const paddle = await paddleOf("a");
      await staff.write("POST", `${api}/bidders`, [{ bidder: "a", paddle: 77 }]);
      await staff.write("POST", `${api}/bidders`, [{ bidder: "b", paddle }]);
      const page = await desk(world, `sales/new-paddle-${buyer}/lots/1`);
      await press(page, "Adjust");
      await page.getByLabel("The right paddle").fill(`${await paddleOf(buyer)}`);
      await page.getByLabel("The right hammer price").fill("90");
      await page.getByLabel("Reason").fill("Misheard");
      await confirm(page, "Adjust");
      await sees(page, "tr", new RegExp(`After adjustment 2${buyer}£90.00£${premium}`));
    }
  },

  async "a waiver ends when its box is emptied"(world) {
    const { staff } = world.cluster;
    for (const boxes of [[/^Premium/], [/^Premium/, /^Tax/]]) {
      const id = `emptied-${boxes.length}`;
      const { api } = await soldLot(world, id);
      await staff.write("POST", `${api}/lots/1/adjustments`, {
        premium: 0,
        tax: 0,
        reason: "Slip",
      });
      const page = await desk(world, `sales/${id}/lots/1`);
      await press(page, "Adjust");
      for (const box of boxes) await page.getByRole("dialog").getByLabel(box).fill("");
      await page.getByLabel("Reason").fill("Not waived");
      await confirm(page, "Adjust");
      await sees(page, "tr", /After adjustment 2a£100.00£24.00/);
    }
  },

  async "the console names the buyer of a lot that was sold afterwards with no bids"(world) {
    const { staff } = world.cluster;
    const sale = await liveSale(world, "sold-with-no-bids", [1]);
    await staff.write("POST", `${sale.api}/bidders`, [{ bidder: "b", paddle: 12 }]);
    for (const action of ["open", "pass"]) await sale.rostrum(1, action);
    const page = await sale.console();
    const sold = { paddle: 12, hammer: 9000, reason: "After-sale" };
    await staff.write("POST", `${sale.api}/lots/1/adjustments`, sold);
    await sees(page, ".leader", "Paddle 12");
  },

  async "a second adjustment keeps a waived tax on the hammer, with no premium to tax"(world) {
    const page = await adjustAfterAWaiver(world, "both-waived", 2000);
    await page.getByLabel("Reason").fill("Misheard");
    await confirm(page, "Adjust");
    await sees(page, "tr", /After adjustment 2a£90.00£0.00£0.00£90.00/);
  },

  async "it does so after the tax's rate was cut"(world) {
    const page = await adjustAfterAWaiver(world, "rate-cut", 0);
    await page.getByLabel("Reason").fill("Misheard");
    await confirm(page, "Adjust");
    await sees(page, "tr", /After adjustment 2a£90.00£0.00£0.00£90.00/);
  },

  async "it keeps a premium that was stated before the tax was"(world) {
    const { api } = await soldLot(world, "reduced");
    for (const stated of [{ premium: 500 }, { tax: 0 }])
      await world.cluster.staff.write("POST", `${api}/lots/1/adjustments`, {
        ...stated,
        reason: "Trade",
      });
    const page = await desk(world, "sales/reduced/lots/1");
    await press(page, "Adjust");
    await page.getByLabel("The right hammer price").fill("90");
    await page.getByLabel("Reason").fill("Misheard");
    await confirm(page, "Adjust");
    await sees(page, "tr", /After adjustment 3a£90.00£5.00£0.00£95.00/);
  },

  async "a client's bid on a lot of pieces shows its total before it is entered"(world) {
    const sale = await liveSale(world, "chairs");
    await sale.revise(1, { quantity: 12 });
    await world.cluster.staff.write("PUT", `${sale.api}/bidders/ada`, { paddle: 11 });
    const page = await desk(world, "sales/chairs/book");
    for (const [label, text] of Object.entries({ Lot: "1", Paddle: "11", Amount: "300" }))
      await page.getByLabel(label, { exact: true }).fill(text);
    await press(page, "Enter bid");
    await sees(page, "dialog", "£300 each, which is £3,600 for all 12 pieces");
    assert.equal((await sale.state(1)).bids, 0);
    await confirm(page, "Enter bid");
    await sees(page, ".note", "£300 each leads at £100 each");
  },

  async "End sale is refused only once for a change that came before it"(world) {
    const sale = await liveSale(world, "ended-late");
    const page = await desk(world, "sales/ended-late/lots");
    await press(page, "End sale");
    await world.cluster.staff.write("PUT", `${sale.api}/bidders/ada`, { paddle: 11 });
    await confirm(page, "End sale");
    await sees(page, "dialog .fault", "has 3 lots not closed");
    await confirm(page, "End sale");
    await sees(page, "td .badge", "passed");
  },

  async "a save whose answer was lost is not called a failure when it is tried again"(world) {
    const page = await desk(world, "");
    await page.getByLabel(/^Id/).fill("retried");
    await page.getByLabel("Title").fill("Retried");
    await page.getByLabel("Kind").selectOption("live");
    await page.getByLabel("Visibility").selectOption("draft");
    await loseAnswers(page, /sales\/retried\?/, () => press(page, "Create sale"));
    await press(page, "Create sale");

    await page.getByRole("link", { name: "Bidders", exact: true }).click();
    await press(page, "Add a bidder");
    await page.getByRole("dialog").getByLabel(/^Id/).fill("ada");
    await loseAnswers(page, /bidders\/ada/, () => confirm(page, "Save"));
    await confirm(page, "Save");
    await sees(page, "td", "ada");

    await world.cluster.staff.write("PUT", "/v1/sales/retried/lots/1", {
      title: "Jug",
      opening: 100,
    });
    await page.evaluate(() => (location.hash = "/sales/retried/lots/1"));
    await press(page, "Renumber");
    await page.getByLabel("New number").fill("2");
    await loseAnswers(page, /renumber/, () => confirm(page, "Renumber"));
    await confirm(page, "Renumber");
    await sees(page, "h3", "Lot 2: Jug");
  },

  async "a sale's heading counts void lots apart"(world) {
    const { api } = await liveSale(world, "one-void");
    await world.cluster.staff.write("POST", `${api}/lots/1/reoffer`);
    await sees(await desk(world, "sales/one-void/lots"), ".eyebrow", "3 lots, and 1 void");
  },

  async "so does the list of sales"(world) {
    const { api } = await liveSale(world, "void-listed");
    await world.cluster.staff.write("POST", `${api}/lots/1/reoffer`);
    const row = (await desk(world, "")).locator("tr", { hasText: "void-listed" });
    assert.equal(await row.locator("[data-label=Lots]").innerText(), "3");
  },

  async "a renumbered lot is not called deleted, and its trail is its own"(world) {
    const { staff } = world.cluster;
    const api = "/v1/sales/shuffled";
    await staff.write("PUT", api, {
      title: "Shuffled",
      currency: "GBP",
      kind: "live",
      visibility: "draft",
    });
    await staff.write(
      "POST",
      `${api}/lots`,
      ["3", "8"].map((lot) => ({ lot, title: "Jug", opening: 100 })),
    );
    await staff.write("DELETE", `${api}/lots/3`);
    await staff.write("POST", `${api}/lots/8/renumber`, { new_lot: "3" });
    await sees(await desk(world, "sales/shuffled/history"), "tr", "lot renumbered 8, now lot 3");
    const page = await desk(world, "sales/shuffled/lots/3");
    await sees(page, "[aria-label^=Earlier]", "lot deleted");
    assert.equal(await page.locator("[aria-label='Audit trail'] tbody tr").count(), 1);
  },

  async "a draft is published only by Publish, which warns"(world) {
    const terms = { title: "Draft", currency: "GBP", visibility: "draft" };
    await world.cluster.staff.write("PUT", "/v1/sales/still-draft", terms);
    const page = await desk(world, "sales/still-draft/terms");
    await sees(page, "button", "Save terms");
    assert.ok(await page.getByLabel("Visibility").isDisabled());
  },

  async "a draft is deleted only once that is confirmed"(world) {
    const { staff } = world.cluster;
    const terms = { title: "Unwanted", currency: "GBP", visibility: "draft" };
    await staff.write("PUT", "/v1/sales/unwanted", terms);
    const page = await desk(world, "sales/unwanted/terms");
    await page.getByRole("button", { name: "Delete draft" }).click();
    await sees(page, "dialog", /Unwanted.*goes for good/);
    await staff.get("/v1/sales/unwanted");
    await page.getByRole("dialog").getByRole("button", { name: "Delete draft" }).click();
    await page.waitForURL(/#\/$/);
    await assert.rejects(staff.get("/v1/sales/unwanted"), { code: "sale_deleted" });

    await page.getByRole("button", { name: "Retention" }).click();
    await page.getByLabel("Finished sales").fill("2200");
    await page.getByRole("dialog").getByRole("button", { name: "Save" }).click();
    await page.getByRole("dialog").waitFor({ state: "hidden" });
    const kept = await staff.get("/v1/house/retention");
    assert.deepEqual([kept.sales_days, kept.bidder_details_days], [2200, null]);
  },
};
