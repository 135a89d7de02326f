import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { GAVEL } from "../e2e/cluster.js";
import { until } from "../e2e/timing.js";
import { NEVER, STEP, TERMS, upTo } from "./plan.js";
import { forAll } from "./wire.js";

/** @import { Rig } from "./main.js" */

const SALE = "/v1/sales/noticed";
const RATE = Number(process.env.NOTICES ?? 1000);
const SECONDS = Number(process.env.NOTICE_SECONDS ?? 20);
const BIDDERS = 1000;

/**
 * Just enough of an SMTP server to note when each message has arrived whole.
 * @param {(message: string) => void} arrived
 */
async function startMailServer(arrived) {
  const server = createServer({ noDelay: true }, (socket) => {
    let [input, inMessage] = ["", false];
    socket.on("error", () => {}).write("220 bench\r\n");
    socket.setEncoding("latin1").on("data", (chunk) => {
      input += chunk;
      if (!input.endsWith(inMessage ? "\r\n.\r\n" : "\r\n")) return;
      if (inMessage) arrived(input);
      inMessage = input === "DATA\r\n";
      socket.write(
        inMessage ? "354 go on\r\n" : input === "QUIT\r\n" ? "221 bye\r\n" : "250 ok\r\n",
      );
      input = "";
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return server;
}

/**
 * Times conditions of sale, and outbid notices from when each bid was due to be sent.
 * @param {Rig} rig
 */
export async function timeNotices({ cluster, staff, watch }) {
  const lots = upTo(RATE * SECONDS);
  await staff.send("PUT", SALE, { ...TERMS, registration: "open" });
  const specs = lots.map((lot) => ({ lot: `${lot}`, title: "Jug", opening: STEP, ends_at: NEVER }));
  for (let i = 0; i < specs.length; i += 10_000)
    await staff.send("POST", `${SALE}/lots`, specs.slice(i, i + 10_000));
  const text = "Lots are sold as seen. ".repeat(4000);
  await watch.time("Save conditions of 92,000 characters", () =>
    staff.send("PUT", `${SALE}/conditions`, { text }),
  );
  const bidders = await forAll(upTo(BIDDERS), (n) => staff.as(`reader-${n}`));
  await watch.time("1,000 bidders read and accept them, 64 at a time", () =>
    forAll(bidders, async (bidder) => {
      const { version } = await bidder.get(`${SALE}/conditions`);
      const body = { accepts_conditions: version };
      assert.equal(
        (await bidder.send("PUT", `${SALE}/my/registration`, body)).accepted_conditions,
        1,
      );
    }),
  );
  await forAll([...bidders.entries()], ([n, bidder]) =>
    bidder.send("PUT", "/v1/my/profile", { email: `${n}@home.example` }),
  );
  /** @type {(lot: number, turn: number) => Promise<unknown>} */
  const bid = (lot, turn) =>
    bidders[(lot + turn) % BIDDERS].send("POST", `${SALE}/lots/${lot}/bids`, {
      amount: turn * STEP,
    });
  await forAll(lots, (lot) => bid(lot, 1));

  /** @type {Map<number, number>} */
  const arrivals = new Map();
  const server = await startMailServer((message) => {
    const lot = Number(/^Subject: Outbid: lot (\d+)/m.exec(message)?.[1]);
    assert.ok(!arrivals.has(lot) && message.includes(`To: ${(lot + 1) % BIDDERS}@`), message);
    arrivals.set(lot, performance.now());
  });
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  const options = [
    "--dir",
    cluster.dir,
    "--from=bids@house.example",
    `--mail=smtp://127.0.0.1:${port}`,
  ];
  const notifier = spawn(GAVEL, ["notify", ...options], { stdio: ["ignore", "inherit", "pipe"] });
  try {
    notifier.stderr.pipe(process.stderr);
    await once(notifier.stderr, "data");
    await watch.time(
      "A new notifier reads the house's feed, and sends its first notice",
      async () => {
        await bid(lots[0], 2);
        await until(() => arrivals.size);
      },
    );
    const start = performance.now();
    const due = (/** @type {number} */ lot) => start + (lot * 1000) / RATE;
    await watch.time(
      `Outbid ${RATE} bidders a second for ${SECONDS} s, until all are told`,
      async () => {
        const bids = [];
        for (const lot of lots.slice(1)) {
          if (due(lot) > performance.now()) await sleep(due(lot) - performance.now());
          bids.push(bid(lot, 2));
        }
        await Promise.all(bids);
        await until(() => arrivals.size === lots.length);
      },
    );
    const delays = lots.slice(1).map((lot) => Number(arrivals.get(lot)) - due(lot));
    delays.sort((a, b) => a - b);
    for (const rank of [50, 99])
      watch.note(
        `From one such bid to its notice, p${rank}`,
        delays[Math.floor((delays.length * rank) / 100)],
      );
  } finally {
    notifier.kill();
    await once(notifier, "exit");
    server.close();
  }
}
