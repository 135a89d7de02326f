import assert from "node:assert/strict";
import { test } from "node:test";
import { pollAtTheOwnersPace } from "../src/bidder/paced-polls.js";

for (const [answerMs, polls] of [
  [100, 39],
  [1000, 11],
  [8000, 4],
]) {
  test(`a page whose answers take ${answerMs} ms polls ${polls} times in 2 minutes`, async (t) => {
    t.mock.timers.enable({ apis: ["setTimeout"] });
    let now = 0;
    t.mock.method(performance, "now", () => now);
    let asked = 0;
    pollAtTheOwnersPace(() => {
      asked++;
      return new Promise((answer) => setTimeout(answer, answerMs));
    });
    while (now < 121_000) {
      now += 100;
      t.mock.timers.tick(100);
      await new Promise(setImmediate);
    }
    assert.equal(asked, polls);
  });
}
