import assert from "node:assert/strict";
import { test } from "node:test";
import { Clock } from "../src/client/clock.js";
import { Liveness } from "../src/client/liveness.js";

/**
 * Sends a command at time 0, and returns when its stream is pinged in the next 600 ms.
 * @param {import("node:test").TestContext} t
 * @param {number[]} heardAt when the gateway says something else
 */
function pingsBehindACommand(t, heardAt) {
  let now = -50;
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(performance, "now", () => now);
  /** @type {number[]} */
  const pings = [];
  const liveness = new Liveness(new Clock(), () => pings.push(now));
  liveness.hear({ type: "lot" });
  now = 0;
  liveness.probe(() => {});
  while (now < 600) {
    now += 10;
    if (heardAt.includes(now)) liveness.hear({ type: "lot" });
    t.mock.timers.tick(10);
  }
  return pings;
}

test("a stream that says nothing after a command is pinged at once", (t) => {
  assert.deepEqual(pingsBehindACommand(t, []), [100]);
});

test("no later ping follows a command until a lagging server would doubt its date", (t) => {
  assert.deepEqual(pingsBehindACommand(t, [50, 150]), [500]);
});
