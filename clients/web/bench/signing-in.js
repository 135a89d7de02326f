import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { press, sees, startBrowser, tap } from "../e2e/browser.js";
import { csv } from "./files.js";
import { NEVER } from "./plan.js";
import { besideTimed } from "./running.js";

/** @import { Rig } from "./main.js" */

/**
 * A stranger with an empty cache opens a sale's last lot, signs in by an emailed link, and bids.
 * @param {Rig} rig
 */
export async function timeSigningIn(rig) {
  const { cluster, staff, plan, watch } = rig;
  const sale = await besideTimed(rig, "strangers", { registration: "open" });
  await staff.send("POST", `${sale}/catalogue`, csv(plan.catalogue(NEVER)));
  const last = plan.lots.length;
  const browser = await startBrowser();
  try {
    const page = await browser.device();
    await watch.time("Bidder's page: follow a link to the last lot", async () => {
      await page.goto(`${cluster.gateways[0]}${sale.replace("/v1", "")}#lot=${last}`);
      await sees(page, ".panel h2", plan.title(last));
    });
    await watch.time("Ask for a sign-in link", async () => {
      await page.getByLabel("Email").fill("ada@home.example");
      await page.keyboard.press("Enter");
      await sees(page, ".obstacle", "Check the mail");
    });
    const folder = join(cluster.dir, "mail");
    const mail = readFileSync(join(folder, readdirSync(folder)[0]), "utf8");
    const [link] = /^http\S+/m.exec(mail) ?? [""];
    await watch.time("From that link, sign in and register", async () => {
      await page.goto(link);
      await press(page, "Sign in on this device");
      await page.getByLabel("Name").fill("Ada");
      await page.keyboard.press("Enter");
      await sees(page, ".who", "Ada");
    });
    await watch.time("Press the bid button, until the page says who leads", async () => {
      await tap(page, "Bid £10");
      await sees(page, ".standing", "You are leading");
    });
    assert.equal((await staff.get(`${sale}/lots/${last}`)).bids, 1);
    await browser.reset();
  } finally {
    await browser.stop();
  }
}
