// A program that follows the JavaScript client's page of 0.4.0: CLIENT_FOLDER SALE STAFF_TOKEN GATEWAY...
import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";

const [folder, sale, staffToken, ...gateways] = process.argv.slice(2);
const { Http } = await import(`${folder}/http.js`);
const { Outbox } = await import(`${folder}/outbox.js`);
const { Stream } = await import(`${folder}/stream.js`);

/** @param {() => unknown} condition */
async function until(condition) {
  for (const deadline = Date.now() + 120_000; !condition(); await setTimeout(10))
    assert(Date.now() < deadline, `${condition}`);
}

/** @param {string} bidder */
async function device(bidder) {
  const { token } = await staff.write("POST", "/v1/tokens", { bidder });
  const storage = { length: 0, key() {}, getItem: () => null, setItem() {}, removeItem() {} };
  const stream = new Stream(gateways, sale, token);
  const shown = { price: 0, ask: 0, standing: "" };
  stream.board.onchange = () =>
    Object.assign(shown, stream.board.state("27A"), { standing: stream.board.standing("27A") });
  stream.watch(["27A"]);
  const outbox = new Outbox(new Http(gateways, token), storage, [sale, bidder]);
  outbox.onreceipt = (/** @type {object} */ receipt) => stream.board.takeReceipt(receipt);
  outbox.resume();
  return { stream, shown, outbox };
}

const staff = new Http(gateways, staffToken);
const lot = `/v1/sales/${sale}/lots/27A`;
const terms = { title: "T", currency: "GBP", registration: "open", soft_close_ms: 5000 };
await staff.write("PUT", `/v1/sales/${sale}`, terms);
await staff.write("PUT", lot, { title: "Vase", opening: 100, ends_at: new Date(Date.now() + 10_000) });
const devices = [await device("alice"), await device("bob")];
for (let count = 0; count < 41; count++) {
  const [me, rival] = [devices[count % 2], devices[(count + 1) % 2]];
  await until(() => me.shown.ask && !me.stream.stale);
  const amount = me.shown.ask;
  await me.outbox.place({ sale, lot: "27A", amount, kind: "max" });
  await until(() => me.shown.standing === "leading" && rival.shown.price === amount);
  await until(() => count === 0 || rival.shown.standing === "outbid");
  await setTimeout(250);
}
await until(() => devices[0].shown.standing === "won" && devices[1].shown.standing === "lost");
assert.equal((await staff.get(lot)).bids, 41);
process.exit();
