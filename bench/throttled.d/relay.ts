// Bun as a bare broadcaster, which checks no token and has no limits.
//
//   bun relay.ts HOST PORT GATEWAY WRITES_A_SECOND
//
// Guests share one stream to the gateway for each sale, and are swept at a fixed rate. A page with a
// token gets a stream of its own, through which everything is passed on.
type Json = Record<string, any>;
type Socket = { data: Page; send(data: string | Uint8Array): void; close(): void };
type Watch = { since: number; base: number };
type Page = { watches: Map<Topic, Watch>; at: number; sale?: Sale; own?: Upstream };

const [host, port, gateway, rate] = Bun.argv.slice(2);
const ca = await Bun.file("ca.pem").text();
const TERMS = "the sale's terms";
const LONGEST_SLICE_MS = 4;
const sales = new Map<string, Sale>();
const guests = new Set<Socket>();

class Upstream {
  socket = new WebSocket(`wss://${gateway}/v1/stream`, { tls: { ca } });
  #opened = new Promise((resolve) => (this.socket.onopen = resolve));

  constructor(take: (data: string | Uint8Array) => void) {
    this.socket.onmessage = ({ data }) => take(data);
  }

  async send(text: string) {
    await this.#opened;
    this.socket.send(text);
  }
}

/** A lot, the current lot, or the terms. `at` and `base` count the sale's changes. */
class Topic {
  state: Json = {};
  at = 0;
  base = 0;
  update?: Uint8Array;
  text?: string;

  show(socket: Socket, watch: Watch) {
    if (this.state.version < watch.since) return;
    if (watch.base === this.base && this.update) return socket.send(this.update);
    watch.base = this.base;
    socket.send((this.text ??= JSON.stringify(this.state)));
  }
}

function varints(bytes: Uint8Array): number[] {
  const numbers = [0];
  let unit = 1;
  for (const byte of bytes) {
    numbers[numbers.length - 1] += (byte & 127) * unit;
    unit = byte < 128 ? 1 : unit * 128;
    if (byte < 128) numbers.push(0);
  }
  return numbers;
}

class Sale {
  topics = new Map([[TERMS, new Topic()]]);
  newestFirst: Topic[] = [];
  changes = 0;
  beat?: Uint8Array;
  upstream = new Upstream((data) =>
    typeof data === "string" ? this.takeState(JSON.parse(data)) : this.takeUpdate(data),
  );

  takeState(state: Json) {
    const isCurrent = state.turn || state.type === "no_lot";
    const topic = this.topics.get(state.type === "sale" ? TERMS : isCurrent ? "" : state.lot);
    if (topic) this.change(topic, { state, base: this.changes + 1, update: undefined });
  }

  takeUpdate(update: Uint8Array) {
    const [, ref, version, bids, price, ask, end] = varints(update);
    const topic = this.newestFirst.find(({ state }) => ref && state.ref === ref);
    if (!topic) {
      this.beat = update;
      this.changes++;
      return;
    }
    const figures = { version, bids, price, ask, ends_at: new Date(end).toISOString() };
    this.change(topic, { state: { ...topic.state, ...figures }, update });
  }

  change(topic: Topic, fields: Partial<Topic>) {
    Object.assign(topic, fields, { at: ++this.changes, text: undefined });
    this.newestFirst = [topic, ...this.newestFirst.filter((other) => other !== topic)];
    this.beat = undefined;
  }

  join(socket: Socket, { sale, lots = [], versions = [] }: Json) {
    const known = this.topics.size;
    const before = socket.data.watches;
    const watches = (socket.data.watches = new Map());
    const same: string[] = [];
    [...lots, TERMS].forEach((name, i) => {
      const topic = this.topics.get(name) ?? new Topic();
      const watch = before.get(topic) ?? { since: versions[i] ?? 0, base: 0 };
      this.topics.set(name, topic);
      watches.set(topic, watch);
      if (before.has(topic) || !topic.at) return;
      if (topic.state.version === watch.since) same.push(name);
      else topic.show(socket, watch);
    });
    if (same.length) socket.send(JSON.stringify({ type: "same", lots: same }));
    if (!before.size) socket.data.at = this.changes;
    if (this.topics.size === known) return;
    const all = [...this.topics.keys()].slice(1);
    this.upstream.send(JSON.stringify({ type: "join", sale, lots: all, editions: true }));
  }

  catchUp(socket: Socket) {
    const page = socket.data;
    for (const topic of this.newestFirst) {
      if (topic.at <= page.at) break;
      const watch = page.watches.get(topic);
      if (watch) topic.show(socket, watch);
    }
    if (this.beat) socket.send(this.beat);
    page.at = this.changes;
  }
}

function receive(socket: Socket, text: string) {
  const page = socket.data;
  const message = JSON.parse(text);
  if (message.token) page.own ??= new Upstream((data) => socket.send(data));
  if (page.own) return void page.own.send(text);
  if (message.type === "join") {
    page.sale = sales.get(message.sale) ?? new Sale();
    sales.set(message.sale, page.sale);
    page.sale.join(socket, message);
    guests.add(socket);
  }
  if ("id" in message)
    socket.send(JSON.stringify({ type: "pong", id: message.id, server_time: new Date() }));
}

Bun.serve({
  hostname: host,
  port: Number(port),
  tls: { cert: Bun.file("cert.pem"), key: Bun.file("key.pem") },
  fetch(request, server) {
    if (!server.upgrade(request, { data: { watches: new Map(), at: 0 } })) return new Response();
  },
  websocket: {
    message: receive,
    close(socket: Socket) {
      guests.delete(socket);
      socket.data.own?.socket.close();
    },
  },
});

let lap = guests.values();
let sweptAt = performance.now();
setInterval(() => {
  const now = performance.now();
  const turns = (Math.min(now - sweptAt, LONGEST_SLICE_MS) * Number(rate)) / 1000;
  sweptAt = now;
  for (let turn = 0; turn < turns; turn++) {
    const socket = lap.next().value;
    if (!socket) lap = guests.values();
    else if (socket.data.at !== socket.data.sale!.changes) socket.data.sale!.catchUp(socket);
  }
}, 1);
