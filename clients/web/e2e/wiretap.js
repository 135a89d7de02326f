import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, request } from "node:http";
import { monitorEventLoopDelay } from "node:perf_hooks";
import { buffer } from "node:stream/consumers";
import { varint } from "./relay.js";
import { until } from "./timing.js";

/** @import { IncomingMessage, ServerResponse } from "node:http" */
/** @import { AddressInfo } from "node:net" */
/** @import { Duplex } from "node:stream" */

/**
 * @typedef {object} Tapped A stream that passes through.
 * @property {Duplex} client
 * @property {string[]} owed the answers that the gateway has yet to give
 * @property {(string | Buffer)[] | null} held the messages that are kept from the client, if they are
 * @property {number} delivered
 */

const TEXT = 1;
const BINARY = 2;
const CLOSE = 8;
/** A freeze of the machine can cost a gateway its leases, and it then refuses streams for a while. */
const FREEZE_NS = 250e6;
const delays = monitorEventLoopDelay();
delays.enable();
/** @type {Record<string, string>} */
const ANSWERS = { ping: "pong", join: "pong", read: "answer", bid: "receipt" };

/**
 * Hears a WebSocket's messages, each of which is one frame of under 64 KiB.
 * @param {Duplex} socket
 * @param {(message: string | Buffer, frame: Buffer) => void} onmessage
 */
function readMessages(socket, onmessage) {
  let bytes = Buffer.alloc(0);
  socket.on("data", (chunk) => {
    bytes = Buffer.concat([bytes, chunk]);
    while (bytes.length >= 4) {
      const [masked, long] = [bytes[1] >= 128, (bytes[1] & 127) === 126];
      const start = (long ? 4 : 2) + (masked ? 4 : 0);
      const end = start + (long ? bytes.readUInt16BE(2) : bytes[1] & 127);
      if (bytes.length < end) return;
      const frame = bytes.subarray(0, end);
      bytes = bytes.subarray(end);
      const unmask = (/** @type {number} */ byte, /** @type {number} */ i) =>
        masked ? byte ^ frame[start - 4 + (i % 4)] : byte;
      const opcode = frame[0] & 15;
      if (opcode === CLOSE) socket.destroy();
      const payload = Buffer.from(frame.subarray(start).map(unmask));
      if (opcode === TEXT) onmessage(`${payload}`, frame);
      if (opcode === BINARY) onmessage(payload, frame);
    }
  });
}

/**
 * @param {Tapped} stream
 * @param {string | Buffer} text
 */
function deliver(stream, text) {
  if (stream.held) stream.held.push(text);
  else write(stream, text);
}

/**
 * @param {Tapped} stream
 * @param {string | Buffer} text
 */
function write(stream, text) {
  const size = Buffer.byteLength(text);
  const first = 0x80 | (typeof text === "string" ? TEXT : BINARY);
  const head = size < 126 ? [first, size] : [first, 126, size >> 8, size & 255];
  stream.client.write(Buffer.concat([Buffer.from(head), Buffer.from(text)]));
  stream.delivered++;
}

/**
 * Proxies in front of a cluster's gateways, which report what clients send. They wait out a 503, drop
 * `stale` and beats, and tell the time themselves, so what a client is told does not depend on the machine's speed.
 */
export class Wiretap {
  /** @type {string[]} */
  urls = [];
  /** @type {(gateway: number, request: IncomingMessage, body: string) => void} */
  onrequest = () => {};
  /** @type {(gateway: number, text: string) => void} */
  onmessage = () => {};
  /** The gateways whose streams' handshakes are kept waiting. @type {number[]} */
  stalled = [];
  /** The time that clients are told. */
  now = Date.now();

  /** @type {Set<Tapped>} */
  #streams = new Set();
  #requests = 0;
  /** @type {import("node:http").Server[]} */
  #servers = [];

  /** @param {string[]} gateways */
  async start(gateways) {
    for (const [i, url] of gateways.entries()) {
      const server = createServer({ keepAliveTimeout: 0, headersTimeout: 0, requestTimeout: 0 });
      server.on("request", (asked, answer) => this.#relay(i, url, asked, answer));
      server.on("upgrade", (asked, socket) => this.#upgrade(i, url, asked, socket));
      await once(server.listen(0, "127.0.0.1"), "listening");
      this.#servers.push(server);
      this.urls.push(`http://127.0.0.1:${/** @type {AddressInfo} */ (server.address()).port}`);
    }
  }

  /** Whether the gateways have answered everything. */
  get idle() {
    return this.#requests === 0 && [...this.#streams].every(({ owed }) => owed.length === 0);
  }

  /** How many messages each open stream has been given. */
  get delivered() {
    return [...this.#streams].map(({ delivered }) => delivered);
  }

  /**
   * The gateways are not idle until they have sent this lot's next state.
   * @param {string} lot
   */
  expectState(lot) {
    for (const { owed } of this.#streams) owed.push(`lot ${lot}`);
  }

  /** The open streams fall silent but for receipts and answers, until `release`. */
  hold() {
    for (const stream of this.#streams) stream.held = [];
  }

  /** Waits for something to have been held, and delivers it. */
  async release() {
    for (const stream of this.#streams) {
      await until(() => stream.held?.length);
      const { held } = stream;
      stream.held = null;
      for (const text of held ?? []) deliver(stream, text);
    }
  }

  /** @param {object} message */
  say(message) {
    for (const stream of this.#streams) deliver(stream, JSON.stringify(message));
  }

  /** @param {number} time */
  beat(time) {
    for (const stream of this.#streams) deliver(stream, varint(time));
  }

  async cut() {
    for (const { client } of this.#streams) client.destroy();
    await until(() => this.#streams.size === 0);
  }

  async stop() {
    await this.cut();
    for (const server of this.#servers) server.close().closeAllConnections();
  }

  /**
   * @param {number} gateway
   * @param {string} url
   * @param {IncomingMessage} asked
   * @param {ServerResponse} answer
   */
  async #relay(gateway, url, asked, answer) {
    this.#requests++;
    const body = await buffer(asked);
    this.onrequest(gateway, asked, `${body}`);
    const options = { method: asked.method, headers: asked.headers, agent: false };
    /** @type {IncomingMessage} */
    const given = await until(async () => {
      const [response] = await once(request(url + asked.url, options).end(body), "response");
      return response.statusCode === 503 ? void response.resume() : response;
    });
    let content = await buffer(given);
    if (asked.url === "/v1/gateways")
      content = Buffer.from(JSON.stringify({ ...JSON.parse(`${content}`), gateways: this.urls }));
    // The policy names the real gateways.
    delete given.headers["content-security-policy"];
    const headers = { ...given.headers, "content-length": content.length };
    answer.writeHead(given.statusCode ?? 0, headers).end(content, () => this.#requests--);
  }

  /**
   * @param {number} gateway
   * @param {string} url
   * @param {IncomingMessage} asked
   * @param {Duplex} client
   */
  async #upgrade(gateway, url, asked, client) {
    this.onrequest(gateway, asked, "");
    for (const event of ["error", "end"]) client.on(event, () => client.destroy());
    client.resume();
    await until(() => client.destroyed || !this.stalled.includes(gateway));
    if (client.destroyed) return;
    /** @type {any[]} */
    const [given, server, early] = await until(() => {
      const upgrading = request(url + asked.url, { headers: asked.headers, agent: false }).end();
      const refused = once(upgrading, "response").then(([refusal]) => {
        refusal.resume();
        assert(delays.max > FREEZE_NS, "a gateway refused a stream, though nothing was frozen");
        return null;
      });
      return Promise.race([once(upgrading, "upgrade"), refused]);
    });
    const lines = Object.entries(given.headers).map(([name, value]) => `${name}: ${value}\r\n`);
    client.write(`HTTP/1.1 101 Switching Protocols\r\n${lines.join("")}\r\n`);
    server.unshift(early);
    this.#join(gateway, client, server);
  }

  /**
   * @param {number} gateway
   * @param {Duplex} client
   * @param {Duplex} server
   */
  #join(gateway, client, server) {
    /** @type {Tapped} */
    const stream = { client, owed: [], held: null, delivered: 0 };
    this.#streams.add(stream);
    client.on("close", () => {
      this.#streams.delete(stream);
      server.destroy();
    });
    /** @type {Map<unknown, Buffer>} */
    const reads = new Map();
    readMessages(client, (text, frame) => {
      const { type, id, lots = [] } = JSON.parse(`${text}`);
      if (type === "read") reads.set(id, frame);
      if (type !== "join" || id !== undefined) stream.owed.push(ANSWERS[type]);
      // The last lot's answer comes last.
      if (type === "join" && id !== undefined) stream.owed.push(`lot ${lots.at(-1)}`);
      this.onmessage(gateway, `${text}`);
      server.write(frame);
    });
    readMessages(server, (text) => {
      if (typeof text !== "string") {
        const figures = text.subarray(text.findIndex((byte) => byte < 128) + 1);
        if (figures.length) deliver(stream, Buffer.concat([varint(this.now), figures]));
        return;
      }
      const message = JSON.parse(text);
      const { type, id, status, lot, lots = [lot] } = message;
      if (type === "answer" && status === 503) return void server.write(reads.get(id));
      const confirmed = ["lot", "same"].includes(type) ? lots : [];
      for (const answer of [type, ...confirmed.map((/** @type {string} */ lot) => `lot ${lot}`)]) {
        const answered = stream.owed.indexOf(answer);
        if (answered >= 0) stream.owed.splice(answered, 1);
      }
      const server_time = new Date(this.now);
      if (["receipt", "answer"].includes(type)) write(stream, text);
      else if (type === "pong") deliver(stream, JSON.stringify({ ...message, server_time }));
      else if (!["stale", "out_of_touch", "in_touch"].includes(type)) deliver(stream, text);
    });
  }
}
