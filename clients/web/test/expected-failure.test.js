import assert from "node:assert/strict";
import { test } from "node:test";
import { expectedToFail } from "./expected-failure.js";

test("an expected failure is a failed assertion, not a pass or a crash", async () => {
  await expectedToFail("a bug", () => assert.equal(1, 2))();
  await assert.rejects(expectedToFail("a bug", () => {})(), /passed. Is this fixed: a bug/);
  await assert.rejects(expectedToFail("a bug", () => JSON.parse("{"))(), SyntaxError);
});
