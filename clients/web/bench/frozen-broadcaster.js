// Freezes a real broadcaster across a lot's end, with a bid in its socket, and prints the answers.
// A bid that came 200 ms early must count, and one that came late must not.
//   node --experimental-websocket bench/frozen-broadcaster.js

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { startBroadcaster, startCluster } from "../e2e/cluster.js";
import { until } from "../e2e/timing.js";

/** Milliseconds from the end: the freeze, the bid and the thaw. */
const CASES = [
  [-300, -200, 120],
  [-150, 160, 250],
  [-300, -200, 900],
  [-300, -200, 2000],
];

const cluster = await startCluster();
const { host, process: broadcaster } = startBroadcaster(cluster);
try {
  const { staff } = cluster;
  await staff.write("PUT", "/v1/sales/s", {
    title: "S",
    currency: "GBP",
    registration: "open",
    soft_close_ms: 0,
  });
  await until(async () => (await staff.get("/v1/gateways?sale=s")).broadcasters);
  const token = await cluster.token("ann");
  const socket = new WebSocket(`ws://${host}/v1/stream`);
  /** @type {any[]} */
  const heard = [];
  socket.onmessage = ({ data }) => typeof data === "string" && heard.push(JSON.parse(data));
  socket.onopen = () =>
    socket.send(JSON.stringify({ type: "join", sale: "s", token, editions: true }));
  await until(() => heard.some(({ via }) => via === "stream"));

  for (const [i, [freeze, bid, thaw]] of CASES.entries()) {
    const [lot, key, end] = [`${i}`, `k${i}`, Date.now() + 4000];
    const path = `/v1/sales/s/lots/${lot}`;
    await staff.write("PUT", path, { title: "Jug", opening: 10_000, ends_at: new Date(end) });
    await sleep(end + freeze - Date.now());
    broadcaster.kill("SIGSTOP");
    await sleep(end + bid - Date.now());
    socket.send(JSON.stringify({ type: "bid", sale: "s", lot, key, amount: 10_000 }));
    await sleep(end + thaw - Date.now());
    broadcaster.kill("SIGCONT");
    const answer = await until(() => heard.find((message) => message.key === key));
    const state = await until(async () => {
      const now = await staff.get(path);
      return now.status !== "open" && now;
    });
    const moved = Date.parse(state.ends_at) - end;
    console.log({ freeze, bid, thaw, answer: answer.code ?? answer.type, moved });
    assert.equal(state.status, bid < 0 ? "sold" : "passed");
  }
  socket.close();
} finally {
  broadcaster.kill("SIGKILL");
  cluster.stop();
}
