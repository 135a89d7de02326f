// Bids steadily on one lot, on a thread of its own so that reading a large answer cannot delay it.
import { setTimeout as sleep } from "node:timers/promises";
import { parentPort, workerData } from "node:worker_threads";
import { STEP } from "./plan.js";
import { caller } from "./wire.js";

const GAP_MS = 10;

/** @type {{gateway: string, lot: string, tokens: string[]}} */
const { gateway, lot, tokens } = workerData;
const bidders = tokens.map((token) => caller(gateway, token));
let [asked, slowest] = [false, 0];
parentPort?.on("message", () => (asked = true));

for (let n = 1; ; n++) {
  const start = performance.now();
  await bidders[n % bidders.length].send("POST", `${lot}/bids`, { amount: n * STEP });
  slowest = Math.max(slowest, performance.now() - start);
  if (asked) {
    parentPort?.postMessage(slowest);
    [asked, slowest] = [false, 0];
  }
  await sleep(GAP_MS);
}
