// Plays a fleet's pages through a fault with the real `Stream`, on simulated sockets and time.
//   node simulate.mjs CLIENT_FOLDER FAULT [NAME=NUMBER ...]
// FAULT is restart, zone or one, or any of them after frozen-, for machines that go silent.
// One page here stands for `scale`.
import { resolve } from "node:path";
import { pathToFileURL } from "node:url";

const [folder, fault, ...given] = process.argv.slice(2);
const set = {
  scale: 25,
  pages: 300_000,
  broadcasters: 22,
  rate: 1000, // handshakes a second, at each server
  uneven: 0, // every seventh server is slower by this share
  closed: 1000, // ms for which a restarted port is closed, and up to half as long again
  ready: 5000, // ms until it serves, likewise
  ...Object.fromEntries(given.map((each) => [each.split("=")[0], +each.split("=")[1]])),
};

let now = 0;
const buckets = new Map();
const at = (due, task) => {
  const ms = Math.max(now + 1, Math.round(due));
  const timer = { task };
  buckets.get(ms)?.push(timer) ?? buckets.set(ms, [timer]);
  return timer;
};
const runUntil = (end) => {
  for (; now < end; buckets.delete(now)) for (const { task } of buckets.get(++now) ?? []) task?.();
};
const cancel = (timer) => timer && (timer.task = null);
Object.assign(globalThis, { setTimeout: (task, ms) => at(now + ms, task), clearTimeout: cancel });
globalThis.setInterval = (task, ms) => at(now + ms * Math.random(), function again() {
  task();
  at(now + ms, again);
});
performance.now = Date.now = () => now;

const counts = { dials: 0, refused: 0, handshakes: 0, atGateways: 0 };

/** It shakes hands in order of arrival, and skips those who have hung up. */
class Server {
  listens = true;
  frozen = false;
  readyAt = 0;
  rate = Infinity;
  line = [];
  busy = false;
  sockets = new Set();

  take(socket) {
    if (this.frozen) return void this.line.push(socket);
    if (!this.listens) return void (counts.refused++, socket.end());
    this.line.push(socket);
    if (!this.busy) this.serve();
  }

  serve() {
    if ((this.busy = now < this.readyAt)) return void at(this.readyAt, () => this.serve());
    let socket;
    while ((socket = this.line.shift()) && socket.readyState !== 0);
    if (!(this.busy = Boolean(socket))) return;
    counts.handshakes++;
    at(now + (1000 * set.scale) / this.rate, () => this.serve());
    // The client's keys and its upgrade each take a turn of a busy lane.
    at(now + 150, () => {
      if (socket.readyState !== 0) return;
      socket.readyState = 1;
      this.sockets.add(socket);
      socket.onopen?.();
    });
  }

  kill() {
    this.listens = false;
    for (const socket of this.sockets) socket.end();
  }
}

const named = (kind, count) => Array.from({ length: count }, (_, i) => `http://${kind}${i}`);
const [pool, gateways] = [named("b", set.broadcasters), named("g", 2)];
const servers = new Map([...pool, ...gateways].map((url) => [new URL(url).host, new Server()]));

globalThis.WebSocket = class {
  static OPEN = 1;
  readyState = 0;

  constructor(url) {
    const { host } = new URL(url);
    counts.dials++;
    counts.atGateways += host[0] === "g";
    this.server = servers.get(host);
    at(now + 10, () => this.server.take(this));
  }

  send(text) {
    const { type, id, lots } = JSON.parse(text);
    if (type === "join" && lots) this.say({ type: "same", lots });
    if (id !== undefined) this.say({ type: "pong", id, server_time: new Date(now).toISOString() });
  }

  say(message) {
    if (!this.server.frozen) at(now + 10, () => this.onmessage?.({ data: JSON.stringify(message) }));
  }

  close() {
    this.readyState = 3;
    this.server.sockets.delete(this);
  }

  end() {
    this.close();
    at(now + 10, () => this.onclose?.());
  }
};

const { Stream } = await import(pathToFileURL(resolve(folder, "stream.js")));
const shuffled = (urls) =>
  urls.map((url) => [Math.random(), url]).sort(([a], [b]) => a - b).map(([, url]) => url);
const pages = Array.from({ length: set.pages / set.scale }, (_, i) => {
  const own = pool[i % pool.length];
  const listed = own ? [own, ...shuffled(pool.filter((url) => url !== own)).slice(0, 5)] : [];
  const stream = new Stream(shuffled(gateways), "s", "token", listed);
  stream.watch(["1"]);
  return stream;
});
for (const server of servers.values()) server.serve();
runUntil(5000);
// A storm: every page has just heard something.
for (const [i, server] of [...servers.values()].entries()) {
  server.rate = set.rate * (i % 7 ? 1 : 1 - set.uneven);
  for (const socket of server.sockets) socket.say({ type: "same", lots: [] });
}
runUntil(5100);

const struckAt = now;
for (const name in counts) counts[name] = 0;
const hosts = [...servers.keys()];
const struck = { restart: hosts, zone: hosts.filter((_, i) => i % 3 === 2), one: hosts.slice(0, 1) }[
  fault.replace("frozen-", "")
];
for (const server of struck.map((host) => servers.get(host))) {
  if (fault.startsWith("frozen")) server.frozen = true;
  else server.kill();
  if (!fault.endsWith("restart")) continue;
  const slowness = 1 + Math.random() / 2;
  server.readyAt = now + Math.max(set.ready, set.closed) * slowness;
  at(now + set.closed * slowness, () => {
    server.kill();
    Object.assign(server, { listens: true, frozen: false }).serve();
  });
}
const waits = [];
const lost = pages.filter((stream) => struck.includes(new URL(stream.gateway).host));
for (const stream of lost) stream.onconnect = () => void (waits.push(now - struckAt), (stream.onconnect = () => {}));
while (waits.length < lost.length && now - struckAt < 120_000) runUntil(now + 500);

const share = (count) => (count / lost.length).toFixed(2);
const seconds = (part) => ((waits[Math.floor(part * (lost.length - 1))] ?? Infinity) / 1000).toFixed(1);
const fullest = set.scale * Math.max(...[...servers.values()].map(({ sockets }) => sockets.size));
console.log(
  `${[fault, ...given].join(" ").padEnd(42)} p50 ${seconds(0.5)} s, p99 ${seconds(0.99)} s; a page:`,
  `${share(counts.dials)} dials, ${share(counts.refused)} refused, ${share(counts.handshakes)} handshakes,`,
  `${share(counts.atGateways)} at gateways; fullest server ${fullest}`,
);
