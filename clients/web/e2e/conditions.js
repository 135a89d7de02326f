// A sale's date and conditions, from the staff's form to a bidder's phone.

import assert from "node:assert/strict";
import { byKeyboard, fits, press, sees, tap } from "./browser.js";
import { linger } from "./timing.js";

/** @import { World } from "./pages.test.js" */

/** Long enough to be no double tap. */
const READ_MS = 1000;

export const CONDITIONS = {
  /** @param {World} world */
  async "a bidder sees the date in their own zone, and accepts each version of the conditions"(
    world,
  ) {
    const { staff, gateways, token } = world.cluster;
    const api = "/v1/sales/dated";
    const terms = { title: "Dated", currency: "GBP", registration: "open" };
    await staff.write("PUT", api, { ...terms, time_zone: "Europe/London" });
    const lot = { title: "Jug", opening: 10_000, ends_at: "2090-02-02T01:00" };
    await staff.write("PUT", `${api}/lots/1`, lot);

    const desk = await world.browser.device();
    await desk.goto(`${gateways[0]}/staff#token=${staff.token}`);
    await desk.getByRole("heading", { name: "Sales" }).waitFor();
    await desk.goto(`${gateways[0]}/staff#/sales/dated/terms`);
    await sees(desk, "button", "Save terms");
    await desk.getByLabel("Starts").fill("2090-02-02T00:00");
    await desk.getByLabel("Venue").fill("King Street");
    await desk.getByLabel("Description").fill("Jugs <b>and</b> ewers");
    await press(desk, "Save terms");
    await sees(desk, ".note", "Saved");
    await desk.getByRole("link", { name: "Conditions" }).click();
    const box = desk.getByLabel("Conditions of sale");
    await box.fill(`<b>As seen.</b>\n${"No returns. ".repeat(500)}`);
    await press(desk, "Save conditions");
    await sees(desk, ".note", "Version 1 is in force");
    await fits(desk, "staff-conditions");

    const ada = await world.browser.device();
    await ada.goto(`${gateways[0]}/sales/dated#token=${await token("ada")}`);
    await sees(ada, ".occasion", /1 February 2090.*19:00.*King Street/);
    await sees(ada, ".end", /1 February 2090.*20:00/);
    await byKeyboard(ada, ada.getByText("About this sale"), "\n");
    await sees(ada, ".about .prose", "Jugs <b>and</b> ewers");
    await sees(ada, ".obstacle", "To bid, accept the conditions");
    await fits(ada, "conditions-due");
    await byKeyboard(ada, ada.getByRole("button", { name: "Read the conditions" }), "\n");
    await sees(ada, "dialog", "<b>As seen.</b>");
    await fits(ada, "conditions");
    await linger(ada, READ_MS);
    await byKeyboard(ada, ada.getByRole("button", { name: "I accept" }), "\n");
    await tap(ada, "Bid £100");
    await sees(ada, ".standing", "You are leading");

    await box.fill("Second");
    await press(desk, "Save conditions");
    await sees(ada, ".obstacle", "have changed. Your bids stand");
    await press(ada, "Read the conditions");
    await sees(ada, "dialog", "Second");
    await staff.write("PUT", `${api}/conditions`, { text: "Third" });
    await linger(ada, READ_MS);
    await press(ada, "I accept");
    await sees(ada, "dialog .fault", "have just changed");
    assert.equal((await staff.get(`${api}/bidders/ada`)).accepted_conditions, 1);
  },
};
