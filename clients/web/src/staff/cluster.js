import { badge, explain, fill, h, table } from "../common/dom.js";
import { tiles } from "./parts.js";

/** @import { Http } from "../client/http.js" */

const REFRESH_MS = 2000;

/** @param {any} node */
function nodeRow({ name, zone, up, caught_up, draining, replicas, owned }) {
  const state = !up
    ? badge("down", "bad")
    : caught_up
      ? badge("up", "good")
      : badge("catching up", "pending");
  return [
    name,
    zone ?? "–",
    [state, " ", draining && badge("draining", "pending")],
    replicas,
    owned,
  ];
}

/** @param {any} shard */
function shardRow({
  shard,
  owner,
  fencing_token,
  replicas,
  behind,
  lag,
  sales = "–",
  open_lots = "–",
  unsettled_lots = "–",
}) {
  const members = replicas.flatMap((/** @type {string} */ name) => [
    behind.includes(name) ? badge(`${name} behind`, "pending") : badge(name, "name"),
    " ",
  ]);
  return [
    shard || "Directory",
    owner ?? badge("none", "bad"),
    members,
    fencing_token,
    lag,
    sales,
    open_lots,
    unsettled_lots,
  ];
}

/** @param {{nodes: any[], shards: any[]}} cluster */
function status({ nodes, shards }) {
  const shardHeadings = [
    "Shard",
    "Owner",
    "Replicas",
    ">Token",
    ">Lag",
    ">Sales",
    ">Open lots",
    ">Unsettled",
  ];
  return [
    tiles({
      "Nodes up": `${nodes.filter((node) => node.up).length} of ${nodes.length}`,
      "Shards owned": `${shards.filter((shard) => shard.owner).length} of ${shards.length}`,
      "Open lots": shards.reduce((sum, shard) => sum + (shard.open_lots ?? 0), 0),
      "Unsettled lots": shards.reduce((sum, shard) => sum + (shard.unsettled_lots ?? 0), 0),
    }),
    h(
      "section",
      { class: "card" },
      table("Nodes", ["Node", "Zone", "State", ">Replicas", ">Owns"], nodes.map(nodeRow)),
    ),
    h("section", { class: "card" }, table("Shards", shardHeadings, shards.map(shardRow))),
    h("p", {}, "Lots are counted only in shards that hold no other house's sales."),
  ];
}

/**
 * Refreshes itself for as long as it is on the page.
 * @param {Http} http
 */
export async function clusterView(http) {
  const body = h("div", { class: "stack" });
  let drawn = "";
  const refresh = async () => {
    const cluster = await http.get("/v1/cluster").catch((error) => ({ fault: explain(error) }));
    const fault = h("p", { class: "note", role: "alert", "data-tone": "bad" }, cluster.fault);
    if (drawn !== JSON.stringify(cluster)) fill(body, cluster.fault ? fault : status(cluster));
    drawn = JSON.stringify(cluster);
    setTimeout(() => body.isConnected && refresh(), REFRESH_MS);
  };
  await refresh();
  return [h("h2", {}, "Cluster"), body];
}
