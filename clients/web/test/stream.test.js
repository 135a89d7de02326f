import assert from "node:assert/strict";
import { test } from "node:test";
import { varint } from "../e2e/relay.js";
import { connected } from "./connected.js";

const TIME = Date.parse("2030-01-01T00:00:00.000Z");

/** @param {{sent: any[]}} socket */
const lotsAsked = ({ sent }) => sent.filter(({ type }) => type === "join").map(({ lots }) => lots);

/** @type {(socket: any, ...numbers: number[]) => void} */
const sayShort = (socket, ...numbers) =>
  socket.onmessage({ data: new Uint8Array(Buffer.concat(numbers.map(varint))).buffer });

test("silence is a lost connection, and the next gateway is asked for nothing older", (t) => {
  const { stream, sockets, pass } = connected(t);
  assert.equal(stream.stale, false);
  pass(3500);
  assert.equal(stream.stale, true);
  assert.equal(sockets[1].url, "wss://two/v1/stream?one_house&clocks&touch");
  sockets[1].accept();
  const asked = { lots: ["1"], versions: [7], editions: false, token: "token", id: 3500 };
  assert.deepEqual(sockets[1].sent, [{ type: "join", sale: "s", ...asked }]);
  assert.equal(stream.stale, true, "until the lot is heard of again");
  sockets[1].say({ type: "same", lots: ["1"] });
  assert.equal(stream.stale, false);
});

test("every other handshake with a gateway that refuses them bears the token", (t) => {
  const { sockets, pass, holdBid } = connected(t);
  holdBid();
  for (let refused = 0; refused < 8; refused++) {
    sockets[refused].onclose();
    while (!sockets[refused + 1]) pass(10);
  }
  const bearing = ["gavel", "bearer.token"];
  for (const host of ["one", "two"]) {
    const tries = sockets.slice(1).filter(({ url }) => url.includes(`//${host}/`));
    assert.deepEqual(
      tries.map(({ protocols }) => protocols),
      [[], bearing, [], bearing],
    );
  }
});

test("so does every other handshake of a page with nothing at stake", (t) => {
  const { sockets, pass } = connected(t);
  for (let refused = 0; refused < 20; refused++) {
    sockets[refused].onclose();
    while (!sockets[refused + 1]) pass(10);
  }
  for (const host of ["one", "two"]) {
    const tries = sockets.slice(1).filter(({ url }) => url.includes(`//${host}/`));
    const offered = tries.slice(0, 4).map(({ protocols }) => protocols.length);
    assert.deepEqual(offered, [0, 2, 0, 2]);
  }
});

test("a token whose key the gateway lacks is sent again", (t) => {
  const { sockets, pass } = connected(t);
  sockets[0].say({ type: "error", status: 503, code: "keys_unavailable" });
  pass(1500);
  assert.equal(sockets[0].sent.filter(({ type }) => type === "auth").length, 1);
});

test("a renewed token is sent at once, and on the next connection", (t) => {
  const { stream, sockets, pass } = connected(t);
  sockets[0].say({ type: "error", status: 401, code: "token_expired" });
  stream.renew("newer");
  assert.deepEqual(sockets[0].sent.at(-1), { type: "auth", token: "newer" });
  assert.ok(stream.isSignedInWith("newer"));
  pass(3500);
  sockets[1].accept();
  assert.equal(sockets[1].sent[0].token, "newer");
});

test("a stale lot is so until it is sent again, or no longer watched", (t) => {
  const { stream, sockets } = connected(t);
  sockets[0].say({ type: "stale", lot: "1" });
  assert.equal(stream.stale, true);
  sockets[0].say({ type: "lot", lot: "1", version: 7 });
  assert.equal(stream.stale, false);
  sockets[0].say({ type: "stale", lot: "1" });
  stream.watch([]);
  assert.equal(stream.stale, false);
  assert.deepEqual(sockets[0].sent.at(-1).lots, []);
});

test("moved clocks change only the state that they name", (t) => {
  const { stream, sockets } = connected(t);
  const { board } = stream;
  const at = new Date(TIME).toISOString();
  /** @type {(from: number, version: number, more?: object) => void} */
  const move = (from, version, more) =>
    sockets[0].say({
      type: "clocks",
      lots: ["1"],
      from: [from],
      versions: [version],
      ends: [TIME],
      ...more,
    });
  const shown = () => [
    board.state("1")?.version,
    board.state("1")?.ends_at,
    board.state("1")?.paused_at,
  ];
  move(7, 8, { paused_at: at });
  assert.deepEqual(shown(), [8, at, at]);
  move(8, 10);
  assert.deepEqual(shown(), [10, at, undefined]);

  board.takeState(/** @type {any} */ ({ lot: "1", version: 12, ends_at: null }));
  const sent = sockets[0].sent.length;
  move(10, 11);
  assert.equal(sockets[0].sent.length, sent);
  move(11, 13);
  assert.deepEqual(shown(), [12, null, undefined], "version 12 came by another way");
  assert.deepEqual(sockets[0].sent.at(-1), { type: "watch", sale: "s", lot: "1" });
});

test("a closed lot is given up with the next join, and causes none", (t) => {
  const { stream, sockets } = connected(t);
  stream.watch(["1", "2", "3"]);
  sockets[0].sent.length = 0;
  sockets[0].say({ type: "lot", lot: "1", version: 8, status: "sold" });
  stream.watch(["2", "3"]);
  assert.deepEqual(sockets[0].sent, []);
  sockets[0].say({ type: "lot", lot: "2", version: 2, status: "passed" });
  stream.watch(["3", "4"]);
  assert.deepEqual(lotsAsked(sockets[0]), [["3", "4"]]);
});

test("a bidder who was outbid while away learns it with the first state, with no notice", (t) => {
  const { stream, sockets } = connected(t);
  const { board } = stream;
  sockets[0].say({ type: "lot", lot: "1", version: 8, status: "open", price: 100 });
  board.takeNotice(/** @type {any} */ ({ type: "leading", lot: "1", version: 8, price: 100 }));
  assert.equal(board.standing("1"), "leading");
  const onconnect = t.mock.method(stream, "onconnect");
  sockets[0].onclose();
  t.mock.timers.tick(1000);
  sockets[1].accept();
  sockets[1].say({ type: "standing", lot: "1", version: 9, leads: false });
  sockets[1].say({ type: "lot", lot: "1", version: 9, status: "open", price: 110 });
  assert.equal(board.standing("1"), "outbid");
  assert.equal(onconnect.mock.callCount(), 1, "the page then reads the bidder's own bids");
});

test("two frozen gateways in a row are left behind in under 5 s", (t) => {
  const { stream, sockets, pass } = connected(t, 0.999);
  pass(4400);
  assert.equal(sockets.length, 3);
  sockets[2].accept();
  sockets[2].say({ type: "lot", lot: "1", version: 8 });
  assert.equal(stream.stale, false);
  assert.deepEqual(
    sockets.map(({ readyState }) => readyState),
    [3, 3, 1],
  );
});

test("a slow address has one dial at a time, and each gets longer than the last", (t) => {
  const { sockets, pass } = connected(t, 0, ["http://balancer"]);
  sockets[0].onclose();
  const made = [];
  for (let second = 1; second <= 15; second++) {
    pass(1000);
    assert.ok(sockets.slice(1).filter(({ readyState }) => readyState === 0).length <= 1);
    made.push(sockets.length - 1);
  }
  assert.deepEqual(made, [1, 1, 2, 2, 2, 2, 3, 3, 3, 3, 3, 3, 3, 3, 4]);
});

test("at most three slow gateways are dialled at once", (t) => {
  const { sockets, pass, holdBid } = connected(
    t,
    0,
    [..."abcde"].map((name) => `http://${name}`),
  );
  holdBid();
  sockets[0].onclose();
  pass(1990);
  assert.equal(sockets.length, 1 + 3);
});

test("a page with nothing at stake never has more than three dials either", (t) => {
  const gateways = [..."abcde"].map((name) => `http://${name}`);
  const { sockets, pass } = connected(t, 0, gateways);
  sockets[0].onclose();
  let most = 0;
  for (let second = 0; second < 120; second++) {
    pass(1000);
    most = Math.max(most, sockets.filter(({ readyState }) => readyState === 0).length);
  }
  assert.equal(most, 3);
});

test("watchers who find gateways dead do not all go on to one", (t) => {
  const gateways = [..."abcde"].map((name) => `http://${name}`);
  const tried = [0, 0.25, 0.5, 0.75].map((jitter) => {
    const { stream, sockets, pass } = connected(t, jitter, gateways);
    for (const dead of [0, 1, 2]) {
      sockets[dead].onclose();
      while (!sockets[dead + 1]) pass(10);
    }
    stream.close();
    t.mock.timers.reset();
    return sockets[3].url;
  });
  assert.ok(new Set(tried).size >= 3, `${tried}`);
});

test("those who find a gateway dead go on to any of the others", (t) => {
  const gateways = [..."abcde"].map((name) => `http://${name}`);
  const tried = [0, 0.25, 0.5, 0.75].map((jitter) => {
    const { stream, sockets, pass, holdBid } = connected(t, jitter, gateways);
    holdBid();
    sockets[0].onclose();
    pass(200);
    sockets[1].onclose();
    pass(400);
    stream.close();
    t.mock.timers.reset();
    return new URL(sockets[2].url).host;
  });
  assert.deepEqual(tried, ["c", "d", "e", "a"]);
});

test("an address that has refused is not tried again while another has not been", (t) => {
  const hosts = ["one", "two", "three", "four"].map((host) => `http://${host}`);
  const { sockets, pass } = connected(t, 0.5, hosts);
  for (let failed = 0; failed < 4; failed++) {
    sockets[failed].onclose();
    while (!sockets[failed + 1]) pass(10);
  }
  assert.equal(new Set(sockets.slice(1).map(({ url }) => url)).size, 4);
});

test("a stream that is told to reconnect is used until another opens, but not for bids", (t) => {
  const { stream, sockets, pass } = connected(t);
  sockets[0].say({ type: "reconnect" });
  sockets[0].say({ type: "lot", lot: "1", version: 8 });
  assert.deepEqual([stream.stale, stream.sound], [false, false]);
  pass(200);
  sockets[1].accept();
  assert.deepEqual([sockets[0].readyState, stream.sound], [3, true]);
});

test("a slow gateway that answers before another opens is kept, and asked only for a pong", (t) => {
  const { stream, sockets, pass } = connected(t);
  const onconnect = t.mock.method(stream, "onconnect");
  pass(3500);
  assert.equal(stream.stale, true);
  sockets[0].sent.length = 0;
  sockets[0].say({ type: "pong", id: 2500, server_time: "2030-01-01T00:00:02.500Z" });
  assert.deepEqual(sockets[0].sent, [{ type: "ping", id: 3500 }]);
  assert.equal(stream.stale, true, "a backlog may follow");
  sockets[0].say({ type: "pong", id: 3500, server_time: "2030-01-01T00:00:03.500Z" });
  pass(1900);
  assert.deepEqual([stream.stale, onconnect.mock.callCount()], [false, 0]);
  assert.deepEqual(
    sockets.map(({ readyState }) => readyState),
    [1, 3],
  );
});

test("a stream that hears the time is pinged only once a minute", (t) => {
  const { stream, sockets, pass } = connected(t);
  for (let second = 2; second <= 62; second += 2) {
    pass(2000);
    sayShort(sockets[0], TIME + Date.now());
    assert.equal(stream.stale && second <= 60, false);
  }
  assert.deepEqual(sockets[0].sent.slice(1), [{ type: "ping", id: 60_000 }]);
});

test("a stream is stale while what it hears is 2 s old, and is kept", (t) => {
  const { stream, sockets, pass } = connected(t);
  pass(2000);
  sayShort(sockets[0], TIME + 1);
  assert.deepEqual([stream.stale, sockets[0].sent.at(-1).type], [false, "ping"]);
  pass(1000);
  sayShort(sockets[0], TIME + 1000);
  assert.equal(stream.stale, true);
  pass(2000);
  sockets[0].say({ type: "pong", id: 2000, server_time: "2030-01-01T00:00:02.000Z" });
  assert.equal(stream.stale, true, "what follows that pong is old too");
  sayShort(sockets[0], TIME + 4990);
  assert.deepEqual([stream.stale, sockets.length], [false, 1]);
});

test("an update replaces the figures of the last whole state with its reference", (t) => {
  const { stream, sockets } = connected(t);
  const whole = { type: "lot", lot: "1", title: "Jug", version: 8, ref: 300, turn: 0 };
  sockets[0].say(whole);
  sayShort(sockets[0], TIME, 300, 12, 4, 2 ** 50, 2 ** 50 + 1, TIME + 5);
  const figures = {
    bids: 4,
    price: 2 ** 50,
    ask: 2 ** 50 + 1,
    ends_at: "2030-01-01T00:00:00.005Z",
  };
  assert.deepEqual(stream.board.state("1"), { ...whole, ...figures, version: 12, sent_at: TIME });
  sayShort(sockets[0], TIME, 300, 13, 0, 0, 100, 0, 99);
  const { price, ends_at } = stream.board.state("1") ?? {};
  assert.deepEqual([price, ends_at], [null, null]);
  sayShort(sockets[0], TIME, 301, 14, 0, 0, 100, 0);
  assert.equal(stream.board.state("1")?.version, 13);
});

test("with no standing, a lot that is the same is not led at the version that was named", (t) => {
  const { stream, sockets, pass } = connected(t);
  const { board } = stream;
  board.takeReceipt(/** @type {any} */ ({ lot: "1", version: 6, standing: "leading", amount: 1 }));
  sockets[0].onclose();
  pass(200);
  sockets[1].accept();
  sockets[1].say({ type: "signed_in", bidder: "ann" });
  board.takeState(/** @type {any} */ ({ lot: "1", version: 9, status: "open" }));
  sockets[1].say({ type: "same", lots: ["1"] });
  assert.equal(board.standing("1"), "unknown", "version 9 came by another way");
  sockets[1].say({ type: "lot", lot: "1", version: 9, status: "open" });
  assert.equal(board.standing("1"), "outbid");
});

test("a gateway that has just opened a stream is not hurried", (t) => {
  const { sockets, pass } = connected(t);
  sockets[0].onclose();
  pass(200);
  sockets[1].readyState = 1;
  sockets[1].onopen();
  pass(7800);
  assert.deepEqual([sockets.length, sockets[1].sent.length], [2, 1]);
});

test("a gateway that does not know how to join is left for another", (t) => {
  const { sockets, pass } = connected(t);
  sockets[0].onclose();
  pass(200);
  sockets[1].readyState = 1;
  sockets[1].onopen();
  sockets[1].say({ type: "error", status: 400, code: "invalid", sale: "s" });
  pass(400);
  assert.deepEqual([sockets[1].readyState, sockets.length], [3, 3]);
});

test("a hidden tab, whose timers run once a minute, stays connected", (t) => {
  const { stream, sockets, pass } = connected(t);
  let slowedBy = 0;
  t.mock.method(performance, "now", () => Date.now() + slowedBy);
  for (let minute = 0; minute < 5; minute++) {
    slowedBy += 60_000;
    const before = sockets[0].sent.length;
    while (sockets[0].sent.length === before && !stream.stale) pass(10);
    assert.equal(stream.stale, false);
    const { type, id } = sockets[0].sent.at(-1);
    assert.deepEqual([type, id], ["ping", performance.now()]);
    sockets[0].say({ type: "pong", id, server_time: "2030-01-01T00:00:00.000Z" });
  }
  assert.equal(sockets.length, 1);
});

test("a sale's editions are asked for again on each new connection", (t) => {
  const { stream, sockets } = connected(t);
  /** @type {number[]} */
  const heard = [];
  stream.watchSale(({ edition }) => heard.push(edition));
  sockets[0].onclose();
  t.mock.timers.tick(1000);
  sockets[1].accept();
  for (const { sent } of sockets) assert.equal(sent.at(-1).editions, true);
  sockets[1].say({ type: "sale", edition: 3 });
  assert.deepEqual(heard, [3]);
});

test("a standing holds for later states until the token lapses", (t) => {
  const { stream, sockets } = connected(t);
  const signedOut = t.mock.method(stream, "onsignedout");
  sockets[0].say({ type: "signed_in", bidder: "ann" });
  sockets[0].say({ type: "standing", lot: "1", version: 8, leads: true });
  sockets[0].say({ type: "lot", lot: "1", version: 9, status: "open", price: 9000 });
  assert.equal(stream.board.standing("1"), "leading");
  sockets[0].say({ type: "error", status: 401, code: "token_expired" });
  sockets[0].say({ type: "lot", lot: "1", version: 10, status: "sold", price: 9000 });
  assert.deepEqual([stream.board.standing("1"), signedOut.mock.callCount()], ["unknown", 1]);
});

test("a gateway that has lost a lot is left, but only for one that has it", (t) => {
  const { stream, sockets, pass, passAnswered } = connected(t);
  stream.watch(["1", "2"]);
  sockets[0].say({ type: "stale", lot: "1" });
  sockets[0].say({ type: "stale", lot: "2" });
  passAnswered(2);
  assert.equal(sockets.length, 1, "not for a failover");
  passAnswered(58);
  assert.equal(sockets.length, 7, "and seldom in an outage");
  const scout = sockets[6];
  scout.accept();
  assert.deepEqual(scout.sent, [{ type: "join", sale: "s", lots: ["1"] }]);
  assert.deepEqual([sockets[0].readyState, sockets[5].readyState], [1, 3]);
  scout.say({ type: "lot", lot: "1", version: 8 });
  assert.equal(stream.gateway, "http://one", "which may be about to send it too");
  pass(1100);
  assert.deepEqual([sockets[0].readyState, stream.gateway], [3, "https://two"]);
  assert.deepEqual(lotsAsked(scout), [["1"], undefined, ["1", "2"]]);
});

test("a scout that fails with no close, as in Node 20, is followed by another", (t) => {
  const { stream, sockets, passAnswered } = connected(t);
  sockets[0].say({ type: "stale", lot: "1" });
  while (!sockets[1]) passAnswered(1);
  sockets[1].onerror();
  while (!sockets[2]) passAnswered(1);
  sockets[2].accept();
  sockets[2].say({ type: "lot", lot: "1", version: 8 });
  sockets[2].onerror();
  passAnswered(2);
  assert.deepEqual([stream.gateway, sockets[0].readyState], ["http://one", 1]);
});

test("a bidder whose lot is about to end scouts before its gap has run out", (t) => {
  const { stream, sockets, passAnswered } = connected(t);
  const ends_at = new Date(stream.clock.now() + 3000).toISOString();
  sockets[0].say({ type: "lot", lot: "1", version: 8, status: "open", ends_at });
  sockets[0].say({ type: "stale", lot: "1" });
  passAnswered(2);
  t.mock.timers.tick(100);
  assert.equal(sockets.length, 2);
});

test("a gateway that is still sending the lots that it owes is kept", (t) => {
  const { stream, sockets, passAnswered } = connected(t);
  const lots = Array.from({ length: 10 }, (_, n) => `${n + 2}`);
  stream.watch(lots);
  for (const lot of lots) {
    passAnswered(1);
    sockets[0].say({ type: "lot", lot, version: 1 });
  }
  assert.deepEqual([sockets.length, stream.stale], [1, false]);
});

test("a gateway that is only slow to answer a watch gets 8 s before any scout", (t) => {
  const { stream, sockets, passAnswered, holdBid } = connected(t);
  holdBid();
  stream.watch(["2"]);
  passAnswered(9);
  assert.deepEqual([sockets.length, stream.stale], [1, true]);
  passAnswered(4);
  assert.equal(sockets.length, 2);
});

test("a page with no lot to watch still leaves a gateway that has lost the sale", (t) => {
  const { stream, sockets, pass, passAnswered } = connected(t);
  stream.watchSale(() => {});
  stream.watch([]);
  assert.deepEqual(sockets[0].sent.at(-1).lots, [""]);
  sockets[0].say({ type: "no_lot" });
  assert.equal(stream.stale, false);
  sockets[0].say({ type: "stale", lot: null });
  assert.equal(stream.stale, true);
  passAnswered(4);
  sockets[1].accept();
  assert.deepEqual(sockets[1].sent, [{ type: "join", sale: "s", lots: [""] }]);
  sockets[1].say({ type: "no_lot" });
  pass(1100);
  assert.equal(stream.gateway, "https://two");
});

test("a sale that is watched after its lots are given up can go stale too", (t) => {
  const { stream, sockets } = connected(t);
  stream.watch([]);
  stream.watchSale(() => {});
  assert.deepEqual(sockets[0].sent.at(-1).lots, [""]);
  sockets[0].say({ type: "stale", lot: null });
  assert.equal(stream.stale, true);
});

test("the current lot is forgotten once it is no longer watched", (t) => {
  const { stream, sockets } = connected(t);
  stream.watchSale(() => {});
  stream.watch([]);
  stream.board.current = "2";
  stream.watch(["3"]);
  assert.equal(stream.board.current, null);
  sockets[0].say({ type: "lot", lot: "2", version: 1, turn: 1 });
  assert.equal(stream.board.current, null, "though a state was on its way");
});

test("a refused watch is stale, and takes the room of one that matters less", (t) => {
  const { stream, sockets, passAnswered } = connected(t);
  const listed = Array.from({ length: 15 }, (_, n) => `${n + 1}`);
  stream.watch(listed);
  for (const lot of listed) sockets[0].say({ type: "lot", lot, version: 7 });
  stream.watch(["31", ...listed]);
  sockets[0].say({ type: "error", status: 503, code: "overloaded", sale: "s", lot: "31" });
  assert.equal(stream.stale, true);
  sockets[0].sent.length = 0;
  passAnswered(2);
  const all = ["31", ...listed];
  assert.deepEqual(lotsAsked(sockets[0]), [listed.slice(0, 14), all]);
  for (const lot of ["31", "15"]) sockets[0].say({ type: "lot", lot, version: 7 });
  assert.equal(stream.stale, false);
});

test("an unanswered watch becomes stale, and a sale with no lots is not", (t) => {
  const { stream, sockets, passAnswered } = connected(t);
  stream.watch([""]);
  passAnswered(3);
  assert.equal(stream.stale, true);
  sockets[0].say({ type: "no_lot", sale: "s" });
  assert.equal(stream.stale, false);
});

test("after a sleep that stopped the stopwatch, the time is unknown until the next pong", (t) => {
  const { stream, sockets, pass } = connected(t);
  t.mock.method(Date, "now", () => 30_000);
  t.mock.method(performance, "now", () => 100);
  pass(100);
  assert.equal(stream.clock.known, false);
  assert.deepEqual(sockets[0].sent.at(-1), { type: "ping", id: 100 });
  sockets[0].say({ type: "pong", id: 100, server_time: "2030-01-01T00:00:30.000Z" });
  assert.equal(stream.clock.now(), Date.parse("2030-01-01T00:00:30.000Z"));
});

test("the editions of a sale that was not there yet are asked for again", (t) => {
  const { stream, sockets, pass } = connected(t);
  stream.watchSale(() => {});
  sockets[0].say({ type: "error", status: 404, code: "no_such_sale", sale: "s" });
  pass(2100);
  assert.equal(sockets[0].sent.filter(({ editions }) => editions).length, 2);
});

test("an underbidder who is made the buyer has won, whatever their list had said", (t) => {
  const { stream, sockets } = connected(t);
  /** @type {any} */
  const lot = { lot: "1", version: 8, status: "sold" };
  stream.board.takeMyBids([{ standing: "lost", amount: 100, kind: "max", lot }]);
  sockets[0].say({ type: "standing", lot: "1", version: 8, leads: true, adjustments: 1 });
  assert.equal(stream.board.standing("1"), "won");
});

test("a clock that a slow first pong has set wrong is mended at the next update", (t) => {
  const { stream, sockets, pass } = connected(t);
  stream.clock.forget();
  pass(2000);
  sockets[0].say({ type: "pong", id: 0, server_time: "2030-01-01T00:00:02.000Z" });
  assert.equal(stream.clock.now(), TIME + 3000);
  sayShort(sockets[0], TIME + 2000);
  assert.deepEqual(sockets[0].sent.at(-1), { type: "ping", id: 2000 });
  sockets[0].say({ type: "pong", id: 2000, server_time: "2030-01-01T00:00:02.000Z" });
  assert.equal(stream.clock.now(), TIME + 2000);
});

for (const status of [400, 403, 429])
  test(`a renewal that gets ${status} ends the standings that came before it`, (t) => {
    const { stream, sockets } = connected(t);
    const signedOut = t.mock.method(stream, "onsignedout");
    sockets[0].say({ type: "signed_in", bidder: "ada" });
    sockets[0].say({ type: "standing", lot: "1", version: 8, leads: true });
    sockets[0].say({ type: "lot", lot: "1", version: 8, status: "open" });
    assert.equal(stream.board.standing("1"), "leading");
    stream.renew("bad");
    sockets[0].say({ type: "error", status, code: "refused" });
    sockets[0].say({ type: "lot", lot: "1", version: 9, status: "sold" });
    assert.deepEqual(
      [stream.board.standing("1"), stream.takesBids, signedOut.mock.callCount()],
      ["unknown", false, status === 429 ? 0 : 1],
    );
  });
