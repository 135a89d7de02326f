import { execFile } from "node:child_process";
import { join } from "node:path";
import { promisify } from "node:util";
import { GAVEL } from "../e2e/cluster.js";
import { NEVER, STEP, upTo } from "./plan.js";
import { besideTimed } from "./running.js";
import { forAll } from "./wire.js";

/** @import { Rig } from "./main.js" */

const run = promisify(execFile);
const BIDDERS = 64;

/**
 * Runs a program that times the Java client on one lot in 25.
 * @param {Rig} rig
 */
export async function timeJavaClient(rig) {
  const { cluster, staff, plan, watch } = rig;
  const sale = await besideTimed(rig, "java", { registration: "open" });
  const lots = upTo(Math.min(plan.lots.length / 25, 2000));
  const entries = lots.map((n) => ({ lot: `${n}`, title: "Jug", opening: STEP, ends_at: NEVER }));
  await staff.send("POST", `${sale}/lots`, entries);
  const tokens = await forAll(upTo(BIDDERS), async (n) => (await staff.as(`java-${n}`)).token);
  const jdk = (await run(GAVEL, ["--java-home"])).stdout.trim();
  const { stdout } = await run(join(jdk, "bin/java"), [
    "-cp",
    join(GAVEL, "../cli/target/dist/lib/*"),
    join(GAVEL, "../bench/features.d/TimeClient.java"),
    cluster.gateways[0],
    sale.replace("/v1/sales/", ""),
    `${lots.length}`,
    ...tokens,
  ]);
  for (const [ms, name] of stdout
    .trimEnd()
    .split("\n")
    .map((line) => line.split("\t")))
    watch.note(`Java client: ${name}`, Number(ms));
}
