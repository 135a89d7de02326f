import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { promisify } from "node:util";
import { startBrowser } from "../e2e/browser.js";
import { GAVEL } from "../e2e/cluster.js";
import { photograph, turned } from "../e2e/pictures.js";
import { STEP, TERMS, upTo } from "./plan.js";

/** @import { Rig } from "./main.js" */

const PHOTOGRAPHS = Number(process.env.PHOTOGRAPHS ?? 1000);
const OF_A_LOT = 4;
const MOST_KIB = 1e9 / 1024;

/**
 * Sends a folder of 12-megapixel photographs that all differ and all need turning, and then again.
 * @param {Rig} rig
 */
export async function timePhotographs({ cluster, staff, watch }) {
  const sale = "/v1/sales/shoot";
  await staff.send("PUT", sale, { ...TERMS, kind: "live" });
  const lots = upTo(PHOTOGRAPHS / OF_A_LOT).map((lot) => `${lot}`);
  const entries = lots.map((lot) => ({ lot, title: "Vase", opening: STEP }));
  await staff.send("POST", `${sale}/lots`, entries);
  const browser = await startBrowser();
  const jpeg = await photograph(await browser.device(), 4032, 3024).finally(() => browser.stop());
  const folder = mkdtempSync(join(cluster.dir, "shoot-"));
  for (const name of lots.flatMap((lot) => upTo(OF_A_LOT).map((n) => `${lot}_${n}.jpg`)))
    writeFileSync(join(folder, name), turned(jpeg, name));

  let [peakKib, coreSeconds] = [0, 0];
  const send = async () => {
    const run = promisify(execFile)(GAVEL, [
      "photos",
      folder,
      "--sale=shoot",
      "--dir",
      cluster.dir,
    ]);
    const sampler = setInterval(() => {
      const status = readFileSync(`/proc/${run.child.pid}/status`, "utf8");
      peakKib = Math.max(peakKib, Number(/VmHWM:\s*(\d+)/.exec(status)?.[1] ?? 0));
      const stat = readFileSync(`/proc/${run.child.pid}/stat`, "utf8").split(" ");
      coreSeconds = Math.max(coreSeconds, (Number(stat[13]) + Number(stat[14])) / 100);
    }, 200);
    run.child.once("exit", () => clearInterval(sampler));
    return (await run).stdout;
  };
  const many = PHOTOGRAPHS.toLocaleString("en");
  const sent = await watch.time(`\`gavel photos\`, ${many} of 12 megapixels`, send);
  assert.match(sent, new RegExp(`sent: ${many}\\. Lots changed: ${lots.length},`));
  assert.match(await watch.time("The same again", send), /sent: 0\. Lots changed: 0,/);
  console.error(
    `files of ${jpeg.length} bytes: ${coreSeconds} core-seconds, and ${peakKib} KiB at most`,
  );
  assert.ok(peakKib < MOST_KIB);
  const shown = await staff.all(`${sale}/lots`, "lots");
  assert.ok(shown.every(({ images }) => images.length === OF_A_LOT));
  rmSync(folder, { recursive: true });
}
