import assert from "node:assert/strict";
import { test } from "node:test";
import { Catalogue } from "../src/common/catalogue.js";

test("a read that is answered late does not put an entry's basis back", async () => {
  /** @type {((entry: object) => void)[]} */
  const answers = [];
  /** @type {any} */
  const http = { get: () => new Promise((answer) => answers.push(answer)) };
  /** @type {any} */
  const board = { takeState() {}, state() {} };
  const catalogue = new Catalogue(http, "s", board);
  catalogue.saleRevision = 7;
  const earlier = catalogue.read("1");
  catalogue.saleRevision = 8;
  const later = catalogue.read("1");

  answers[1]({ lot: "1", reserve: 300 });
  await later;
  answers[0]({ lot: "1", reserve: 400 });
  await earlier;

  assert.equal(catalogue.basis("1"), 8);
  assert.equal(catalogue.entry("1")?.reserve, 300);
});
