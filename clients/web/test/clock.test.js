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
  assert.deepEqual([clock.now(), clock.earliest()], [5_000_000, 4_999_990]);
  clock.sample(200_000, 5_200_010, 200_040);
  assert.equal(clock.now(), 4_999_990);
});

test("a bid gets no date before the first reading, nor from one taken before a sleep", (t) => {
  t.mock.method(performance, "now", () => 10_000);
  const clock = new Clock();
  assert.equal(clock.earliest(), undefined);
  clock.sample(0, 5_000_010, 20);
  assert.equal(clock.earliest(), 5_009_990);
  clock.forget();
  assert.equal(clock.earliest(), undefined);
});

for (const gain of [1e-4, -1e-4]) {
  test(`a stopwatch that gains ${gain} dates no bid late, nor as early as a slow trip would`, (t) => {
    let now = 20;
    t.mock.method(performance, "now", () => now);
    const serverTime = (/** @type {number} */ local) => 5_000_000 + local * (1 - gain);
    const clock = new Clock();
    clock.sample(0, serverTime(20), 20);
    for (const [out, back] of [
      [1800, 0],
      [0, 1800],
    ]) {
      for (const end = now + 1_800_000; now < end;) {
        const sent = now + 200;
        now = sent + out + back;
        clock.sample(sent, serverTime(sent + out), now);
        const early = serverTime(now) - (clock.earliest() ?? NaN);
        assert.ok(early > -1 && early < 730, `${early} ms early after ${now} ms`);
      }
    }
  });
}
