import assert from "node:assert/strict";
import { test } from "node:test";
import { Memory } from "../src/bidder/memory.js";
import { Standings } from "../src/bidder/standings.js";
import { Board } from "../src/client/board.js";

/** Returns a function that starts a visit. Its visits share one store. */
function device() {
  const storage = Object.create({
    /** @type {(name: string, value: string) => void} */
    setItem: (name, value) => void (storage[name] = value),
  });
  let version = 0;
  return (bidder = "alice") => {
    const board = new Board();
    const standings = new Standings(board, new Memory(storage, "sale", bidder));
    return {
      board,
      standings,
      read: () => standings.markRead("1"),
      /** The news that comes of learning this. @param {string} standing */
      learn(standing, amount = 100) {
        const status = ["won", "lost"].includes(standing) ? "sold" : "open";
        const lot = { lot: "1", version: ++version, status };
        board.takeMyBid(/** @type {any} */ ({ standing, amount, lot }));
        return standings.changes().flatMap((change) => (change.isNews ? change.standing : []));
      },
    };
  };
}

for (const standing of ["outbid", "won", "lost"]) {
  test(`a lead that became "${standing}" between visits is news until it is read`, () => {
    const visit = device();
    assert.deepEqual(visit().learn("leading"), []);
    assert.deepEqual(visit().learn(standing), [standing]);
    const third = visit();
    assert.deepEqual(third.learn(standing), [standing]);
    assert.deepEqual(third.learn(standing), []);
    third.read();
    assert.deepEqual(visit().learn(standing), []);
  });
}

test("reading one outbid hides neither a further bid's nor another bidder's", () => {
  const visit = device();
  const first = visit();
  first.learn("outbid");
  first.read();
  assert.deepEqual(visit().learn("outbid", 200), ["outbid"]);
  assert.deepEqual(visit("bob").learn("outbid"), ["outbid"]);
  assert.deepEqual(visit().learn("lost"), []);
});

test("an outbid that is unread at the close is told as a loss at the next visit", () => {
  const visit = device();
  const first = visit();
  for (const standing of ["leading", "outbid", "lost"]) first.learn(standing);
  assert.deepEqual(visit().learn("lost"), ["lost"]);
});

for (const order of ["old lot", "re-offer"]) {
  test(`a lead that a re-offer brings is news until it is read, if the ${order} is heard of first`, () => {
    const bids = [
      {
        standing: "lost",
        lot: { lot: "1", version: 9, status: "sold", bids_carried: true, reoffered_as: "1-R" },
      },
      { standing: "leading", lot: { lot: "1-R", version: 1, status: "open", reoffer_of: "1" } },
    ];
    if (order === "re-offer") bids.reverse();
    const visit = device();
    /** @param {ReturnType<typeof visit>} page */
    const news = ({ board, standings }) =>
      bids.flatMap((bid) => {
        board.takeMyBid(/** @type {any} */ (bid));
        return standings.changes().flatMap(({ lot, isNews }) => (isNews ? lot : []));
      });
    visit().learn("lost");
    assert.deepEqual(news(visit()), ["1-R"]);
    const third = visit();
    assert.deepEqual(news(third), ["1-R"]);
    third.standings.markRead("1-R");
    assert.deepEqual(news(visit()), []);
  });
}
