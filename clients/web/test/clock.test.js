import assert from "node:assert/strict";
import { test } from "node:test";
import { Clock } from "../src/client/clock.js";

test("the quickest round trip sets the clock, until a reading contradicts it", (t) => {
  t.mock.method(performance, "now", () => 10_000);
  const clock = new Clock();
  clock.sample(0, 5_000_010, 20);
  assert.equal(clock.now(), 5_010_000);
  clock.sample(1000, 5_001_900, 2000);
  assert.equal(clock.now(), 5_010_000, "a slow, lopsided trip is ignored");
  clock.sample(3000, 5_063_100, 3200);
  assert.equal(clock.now(), 5_070_000, "the device slept for a minute");
});

test("a quick round trip outlasts a slow spell, for as long as drift allows", (t) => {
  t.mock.method(performance, "now", () => 0);
  const clock = new Clock();
  clock.sample(0, 5_000_010, 20);
  clock.sample(120_000, 5_120_010, 121_800);
  assert.equal(clock.now(), 5_000_000);
  clock.sample(200_000, 5_200_010, 200_040);
  assert.equal(clock.now(), 4_999_990);
});
