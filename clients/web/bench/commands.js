import assert from "node:assert/strict";
import { rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { PatientHttp } from "../e2e/cluster.js";
import { csv } from "./files.js";
import { TERMS } from "./plan.js";
import { TIMED } from "./running.js";

/** @import { Rig } from "./main.js" */

/**
 * Times the commands, ending with the loss of every ledger's disk and a restore.
 * @param {Rig} rig
 */
export async function timeCommands({ cluster, staff, plan, watch }) {
  /** @type {(name: string, ...more: string[]) => Promise<string>} */
  const time = (name, ...more) =>
    watch.time(`\`gavel ${name}\``, () => cluster.gavel(...name.split(" "), ...more));
  const results = (reader = cluster.staff) =>
    reader.get(`${TIMED}/results.csv`).then((file) => file.text());

  assert.match(await time("token", "ann", "--role=bidder"), /^ey\S+\n$/);
  assert.match(await time("status"), /healthy/i);
  const [file, backup] = [join(cluster.dir, "list.csv"), join(cluster.dir, "backup")];
  const created = (/** @type {unknown[]} */ items) =>
    new RegExp(` ${items.length.toLocaleString("en")} new`);
  await staff.send("PUT", "/v1/sales/next", { ...TERMS, kind: "live" });
  writeFileSync(file, csv(plan.catalogue()));
  assert.match(await time("import", file, "--sale=next"), created(plan.lots));
  writeFileSync(file, csv(plan.bidderList()));
  assert.match(await time("import --bidders", file, "--sale=next"), created(plan.bidders));
  await time("backup", backup);

  const before = await results();
  await watch.stopNeighbour();
  await time("down");
  await time("up --detach");
  assert.ok((await results()) === before, "a restart changed the results");
  cluster.gavel("down");
  for (const n of [1, 2, 3]) rmSync(join(cluster.dir, "data", `ledger-${n}`), { recursive: true });
  await time("restore", backup);
  await watch.time("`gavel up --detach` after that", () => cluster.gavel("up", "--detach"));
  const token = cluster.gavel("token", "staff", "--role=admin").trim();
  const signedInAgain = new PatientHttp(cluster.gateways, token);
  assert.ok((await results(signedInAgain)) === before, "a restore changed the results");
}
