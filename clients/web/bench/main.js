import assert from "node:assert/strict";
import { startCluster } from "../e2e/cluster.js";
import { timeRostrumAids } from "./aids.js";
import { timeCatalogue } from "./catalogue.js";
import { timeCharges } from "./charges.js";
import { timeCommands } from "./commands.js";
import { timeCorrecting } from "./correcting.js";
import { timeDeleting } from "./deleting.js";
import { timeHouse } from "./house.js";
import { timeJavaClient } from "./java-client.js";
import { timeNotices } from "./notices.js";
import { timePages } from "./pages.js";
import { timePhotographs } from "./photographs.js";
import { Plan } from "./plan.js";
import { timeEitherOr, timePlatforms } from "./platforms.js";
import { timePreparing } from "./preparing.js";
import { timeReading } from "./reading.js";
import { timeRunning } from "./running.js";
import { timeSealedBook } from "./sealed.js";
import { timeSigningIn } from "./signing-in.js";
import { Stopwatch } from "./stopwatch.js";
import { caller } from "./wire.js";

/** @import { Row } from "./stopwatch.js" */

/**
 * @typedef {object} Rig
 * @property {Awaited<ReturnType<typeof startCluster>>} cluster
 * @property {ReturnType<typeof caller>} staff
 * @property {Plan} plan
 * @property {Stopwatch} watch
 */

const PARTS = [
  timeRunning,
  timeReading,
  timePreparing,
  timeHouse,
  timePages,
  timeCorrecting,
  timeRostrumAids,
  timeSealedBook,
  timePlatforms,
  timeEitherOr,
  timeCatalogue,
  timeCharges,
  timeDeleting,
  timeJavaClient,
  timeSigningIn,
  timePhotographs,
  timeNotices,
  timeCommands,
];

/** @param {number} lots */
async function measure(lots) {
  assert.ok(lots >= 100 && lots % 100 === 0, "a size is a multiple of 100 lots");
  const cluster = await startCluster();
  const watch = new Stopwatch();
  try {
    const staff = caller(cluster.gateways[0], `${cluster.staff.token}`);
    const rig = { cluster, staff, plan: new Plan(lots), watch };
    for (const part of PARTS) if (part.name.match(process.env.ONLY ?? "")) await part(rig);
    return watch.rows;
  } finally {
    await watch.stopNeighbour();
    cluster.stop();
  }
}

process.env.GAVEL_SIGN_IN = "demo,from=bids@house.example";
const sizes = process.argv.slice(2).map(Number);
/** @type {Row[][]} */
const runs = [];
for (const lots of sizes) runs.push(await measure(lots));

/** @param {string[]} cells */
const print = (cells) => console.log(`| ${cells.join(" | ")} |`);
const whole = (/** @type {number | undefined} */ figure) =>
  figure === undefined ? "" : Math.round(figure).toLocaleString("en");
const headings = [
  "",
  ...sizes.map((lots) => `${whole(lots)} lots, ms`),
  "Other sale's slowest bid, ms",
];
print(headings);
console.log(`|${"---|".repeat(headings.length)}`);
for (const [index, { name, stall }] of runs[runs.length - 1].entries())
  print([name, ...runs.map((rows) => whole(rows[index].ms)), whole(stall)]);
