import assert from "node:assert/strict";
import { test } from "node:test";
import { expectedToFail } from "./expected-failure.js";

test("an expected failure is a failed assertion, not a pass or a crash", async () => {
  await expectedToFail("a bug", async () => () => assert.equal(1, 2))();
  await assert.rejects(
    expectedToFail("a bug", async () => () => {})(),
    /passed. Is this fixed: a bug/,
  );
  await assert.rejects(expectedToFail("a bug", async () => () => JSON.parse("{"))(), SyntaxError);
});

test("a failed set-up is no expected failure", async () => {
  await assert.rejects(expectedToFail("a bug", async () => assert.fail("no page"))(), /no page/);
});
