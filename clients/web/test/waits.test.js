import assert from "node:assert/strict";
import { test } from "node:test";
import { patience } from "../src/client/scout.js";
import * as waits from "../src/client/waits.js";

test("a bid is copied after its owner would refuse it, and given up after its gateway would", () => {
  const ladder = [
    waits.COPY_AFTER_MS,
    waits.QUEUE_MS,
    waits.BUSY_COPY_AFTER_MS,
    waits.FAILOVER_MS,
    waits.ANSWER_MS,
    waits.REQUEST_MS,
  ];
  ladder.slice(1).forEach((wait, i) => assert.ok(ladder[i] < wait, `${ladder[i]} < ${wait}`));
});

test("even the earliest scout waits for a failover", (t) => {
  t.mock.method(Math, "random", () => 0);
  assert.ok(patience(0) >= waits.FAILOVER_MS);
});
