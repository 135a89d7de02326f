import assert from "node:assert/strict";
import { test } from "node:test";
import { CURRENT } from "../src/client/stream.js";
import { connected } from "./connected.js";

const MANY = Array.from({ length: 2000 }, (_, n) => `é${n}`);

test("a join names no impossible lot", (t) => {
  const { stream, sockets } = connected(t);
  stream.watch(["..", "a\n", "x".repeat(129), "1"]);
  assert.deepEqual([sockets[0].sent.length, stream.stale], [1, false]);
  stream.follow([CURRENT, "..", "1"]);
  assert.deepEqual(sockets[0].sent.at(-1).follow, ["1"]);
});

for (const verb of /** @type {const} */ (["watch", "follow"])) {
  test(`lots to ${verb} that do not fit in a join are watched one by one`, (t) => {
    const { stream, sockets, passAnswered } = connected(t);
    stream[verb](MANY);
    const [, join, ...watches] = sockets[0].sent;
    const named = join.lots ?? join.follow;
    assert.ok(named.length > 400 && Buffer.byteLength(JSON.stringify(join)) < 10_000);
    assert.deepEqual([...named, ...watches.map(({ lot }) => lot)], MANY);
    for (const lot of MANY.slice(0, -1)) sockets[0].say({ type: "lot", lot, version: 1 });
    passAnswered(3);
    assert.equal(stream.stale, true);
    sockets[0].say({ type: "lot", lot: MANY.at(-1), version: 1 });
    assert.equal(stream.stale, false);
  });
}

test("a lot that is shown, and that the ledger no longer has, is stale", (t) => {
  const { stream, sockets } = connected(t);
  sockets[0].say({ type: "error", status: 404, code: "no_such_lot", sale: "s", lot: "1" });
  assert.equal(stream.stale, true);
});
