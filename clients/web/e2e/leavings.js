// What a sign-in that has been revoked leaves on a device.

import assert from "node:assert/strict";
import { bidUpTo, fits, PHONE, press, sees } from "./browser.js";
import { liveSale } from "./live-sale.js";

/** @import { World } from "./pages.test.js" */

/** @type {Record<string, (world: World) => Promise<void>>} */
export const LEAVINGS = {
  async "a revoked bidder's page keeps nothing of theirs, and takes no star for them"(world) {
    const { staff } = world.cluster;
    const sale = await liveSale(world, "revoked-whole");
    await staff.write("PUT", `${sale.api}/bidders/lost-phone`, {
      name: "Mia Slade",
      paddle: 77,
      limit: 987_600,
    });
    const page = await sale.open("lost-phone");
    await page.setViewportSize(PHONE);
    await bidUpTo(page, "450");
    await sees(page, ".standing", "£450");
    await press(page, "Sign out");
    await staff.write("POST", "/v1/revocations", { bidder: "lost-phone" });
    await sees(page, ".obstacle", "Your sign-in has expired");
    assert.doesNotMatch(`${await page.textContent("body")}`, /Mia|Paddle 77|9,876|£450|Sign out/);
    assert.deepEqual(
      await page.evaluate(() => Object.keys({ ...localStorage, ...sessionStorage })),
      [],
    );
    await page.locator(".panel .watch").click();
    await fits(page, "bidder-revoked");
    await sale.open("lost-phone", page);
    await press(page, "Watch list");
    await sees(page, ".left-stars", "while signed out");
    const { lots } = await (
      await world.cluster.bidder("lost-phone")
    ).get(`${sale.api}/my/watchlist`);
    assert.deepEqual(lots, []);
  },

  async "a page of staff's that nobody is using empties itself when its sign-in is revoked"(world) {
    const { staff, gateways } = world.cluster;
    const sale = await liveSale(world, "revoked-desk");
    await staff.write("PUT", `${sale.api}/bidders/a`, { name: "Mia Slade" });
    const { token } = await staff.write("POST", "/v1/tokens", { staff: "leaver", role: "admin" });
    const page = await world.browser.device();
    await page.goto(`${gateways[0]}/staff#token=${token}`);
    await page.getByRole("link", { name: "revoked-desk" }).click();
    await page.getByRole("link", { name: "Bidders", exact: true }).click();
    await sees(page, "tr", "Mia Slade");
    await staff.write("POST", "/v1/revocations", { staff: "leaver" });
    await sees(page, "[role=alert]", "Your sign-in has expired");
    await sees(page, "h1", "Staff sign-in");
    assert.doesNotMatch(`${await page.textContent("body")}`, /Mia/);
    assert.equal(await page.evaluate(() => sessionStorage.length), 0);
  },
};
