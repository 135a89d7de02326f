import assert from "node:assert/strict";
import { test } from "node:test";
import { Board } from "../src/client/board.js";

/** @returns {any} */
const state = (/** @type {number} */ version, /** @type {number} */ price, more = {}) => ({
  lot: "1",
  status: "open",
  version,
  price,
  ...more,
});
/** @returns {any} */
const receipt = (
  /** @type {number} */ version,
  /** @type {number} */ amount,
  standing = "leading",
) => ({ lot: "1", version, amount, standing, price: 100 });

/**
 * Gives a board a state with the server's word on it.
 * @param {Board} board
 * @param {boolean} leads
 * @param {any} state
 */
function tell(board, leads, state) {
  board.takeWord({ lot: "1", version: state.version, leads });
  board.takeState(state);
}

/**
 * @template T
 * @param {T[]} items
 * @returns {T[][]}
 */
function orders(items) {
  if (items.length === 0) return [[]];
  return items.flatMap((item, i) => orders(items.toSpliced(i, 1)).map((rest) => [item, ...rest]));
}

test("once the newest state is in, no order of older news changes the price or says leading", () => {
  /** @type {((board: Board) => void)[]} */
  const news = [
    (board) => board.takeState(state(6, 100)),
    (board) => board.takeState(state(7, 220)),
    (board) => board.takeReceipt(receipt(6, 200)),
    (board) => board.takeNotice({ type: "leading", sale: "s", lot: "1", version: 6, price: 100 }),
    (board) =>
      board.takeMyBid({ standing: "leading", amount: 200, kind: "max", lot: state(6, 100) }),
  ];
  for (const order of orders(news)) {
    const board = new Board();
    board.takeState(state(7, 220));
    for (const take of order) {
      take(board);
      assert.equal(board.state("1")?.price, 220);
      assert.notEqual(board.standing("1"), "leading");
    }
    assert.equal(board.standing("1"), "unknown");
    board.takeWord({ lot: "1", version: 7, leads: false });
    for (const take of order) take(board);
    assert.equal(board.standing("1"), "outbid");
  }
});

test("a leader keeps the lead at any price until told otherwise, and wins only at the close", () => {
  const board = new Board();
  board.takeReceipt(receipt(2, 500));
  assert.equal(board.state("1"), undefined);
  tell(board, true, state(3, 900));
  assert.equal(board.standing("1"), "leading");
  tell(board, true, state(4, 900, { status: "hammered" }));
  assert.equal(board.standing("1"), "leading");
  tell(board, true, state(5, 900, { status: "sold" }));
  assert.equal(board.standing("1"), "won");
});

test("a lot that sold to another, even for less than the bid, or did not sell, is not won", () => {
  for (const close of [state(9, 160, { status: "sold" }), state(9, 100, { status: "passed" })]) {
    const board = new Board();
    board.takeReceipt(receipt(2, 500));
    board.takeState(close);
    assert.equal(board.standing("1"), "unknown");
    tell(board, close.status === "passed", close);
    assert.equal(board.standing("1"), "lost");
  }
});

test("matching the leader's maximum does not lead", () => {
  const board = new Board();
  board.takeReceipt(receipt(3, 200, "outbid"));
  board.takeState(state(3, 200));
  assert.equal(board.standing("1"), "outbid");
});

test("the current lot follows turns, not arrival", () => {
  const board = new Board();
  board.takeState(state(2, 100, { lot: "2", turn: 5 }));
  board.takeState(state(9, 100, { lot: "1", turn: 4 }));
  assert.equal(board.current, "2");
});

test("the bidder's own list says who bought a lot, whatever a late notice says", () => {
  const board = new Board();
  const lot = state(5, 100, { status: "sold" });
  board.takeMyBids([{ standing: "lost", amount: 200, kind: "max", lot }]);
  board.takeNotice({ type: "won", sale: "s", lot: "1", version: 5, price: 100 });
  assert.equal(board.standing("1"), "lost");
  board.takeMyBids([{ standing: "won", amount: 200, kind: "max", lot }]);
  assert.equal(board.standing("1"), "won");
  board.takeMyBids([]);
  assert.equal(board.standing("1"), "lost");
});

test("an adjustment changes the buyer with no new version", () => {
  const board = new Board();
  const lot = state(5, 100, { status: "sold" });
  tell(board, true, lot);
  board.takeWord({ lot: "1", version: 5, leads: false, adjustments: 1 });
  tell(board, true, lot);
  assert.equal(board.standing("1"), "lost");
  board.doubt(["1"]);
  assert.equal(board.standing("1"), "unknown");
  board.takeMyBids([{ standing: "won", amount: 200, kind: "max", lot }]);
  assert.equal(board.standing("1"), "won");
});

test("only a receipt that is newer than every known bid says which bid stands", () => {
  const board = new Board();
  assert.equal(board.mayBeOvertaken(receipt(4, 500)), false);
  board.takeReceipt(receipt(4, 500));
  const doubts = [3, 4, 5].map((version) => board.mayBeOvertaken(receipt(version, 600)));
  assert.deepEqual(doubts, [true, true, false]);
});

test("the bidder's amount is that of their latest bid, not their highest", () => {
  const board = new Board();
  board.takeReceipt(receipt(2, 500));
  board.takeReceipt(receipt(4, 170));
  board.takeReceipt(receipt(2, 500));
  assert.equal(board.highest("1"), 170);
});

test("a cut maximum is known until the bidder bids again, or it goes further", () => {
  const board = new Board();
  const cut = () =>
    board.takeMyBid({
      standing: "leading",
      amount: 500,
      kind: "max",
      cut_to: 100,
      lot: state(2, 100),
    });
  cut();
  assert.equal(board.cutTo("1"), 100);
  board.takeReceipt(receipt(2, 240));
  assert.equal(board.cutTo("1"), undefined);
  cut();
  tell(board, true, state(3, 160));
  assert.deepEqual([board.cutTo("1"), board.standing("1")], [undefined, "leading"]);
});

test("a paddle that only a hammer named has not been outbid when the lot is reopened", () => {
  const reopened = state(4, 100);
  /** @type {((board: Board) => void)[]} */
  const news = [
    (board) => board.takeWord({ lot: "1", version: 4, leads: false, reason: "reopened" }),
    (board) => board.takeState(reopened),
    (board) => board.takeMyBid({ standing: "outbid", amount: 90, kind: "max", lot: reopened }),
  ];
  for (const order of orders(news)) {
    const board = new Board();
    tell(board, true, state(3, 100, { status: "hammered" }));
    for (const take of order) take(board);
    assert.equal(board.standing("1"), "reopened");
    tell(board, false, state(5, 110));
    assert.equal(board.standing("1"), "outbid");
  }
});

test("a re-offer that a recovery has lost is no longer led to", () => {
  const board = new Board();
  const struck = { lot: "1", version: 5, status: "void", reoffered_as: "1-R", bids_carried: true };
  for (const each of [struck, { lot: "1", version: 1000, status: "open" }])
    board.takeState(/** @type {any} */ (each));
  assert.deepEqual(
    [board.latest("1"), board.lastOffering("1"), board.offerings("1")],
    ["1", "1", ["1"]],
  );
});

test("a re-offer that keeps the lot's number but not its bids does not take its place", () => {
  const old = { lot: "1", version: 5, status: "passed", reoffered_as: "1-R" };
  const again = { lot: "1-R", version: 1, status: "open", reoffer_of: "1", number: "1" };
  for (const states of [
    [old, again],
    [again, old],
  ]) {
    const board = new Board();
    for (const each of states) board.takeState(/** @type {any} */ (each));
    assert.deepEqual([board.latest("1"), board.lastOffering("1")], ["1", "1-R"]);
  }
});

test("a bid that is missing from the list after a recovery is lost, and only then", () => {
  const board = new Board();
  board.takeState(state(1, 0, { status: "upcoming" }));
  board.takeReceipt(receipt(1, 300, "held"));
  assert.deepEqual([board.takeMyBids([]), board.standing("1")], [[], "held"]);
  board.takeState(state(2 ** 32 + 1, 0, { status: "upcoming" }));
  assert.deepEqual([board.takeMyBids([]), board.standing("1")], [["1"], null]);
  assert.equal(board.held("1"), undefined);
});
