import assert from "node:assert/strict";
import { once } from "node:events";
import { Agent, request } from "node:http";
import { text } from "node:stream/consumers";
import { newKey } from "../src/client/http.js";

const AT_ONCE = 64;
const agent = new Agent({ keepAlive: true });

/**
 * Calls a gateway once, and fails on any error. The pages' client would hide one by trying again.
 * @param {string} gateway
 * @param {string} token
 */
export function caller(gateway, token) {
  /**
   * @param {string} method
   * @param {string} target
   * @param {object} [body] sent as JSON, unless it is a Buffer
   * @returns {Promise<any>}
   */
  const send = async (method, target, body) => {
    const key = method === "GET" ? {} : { "idempotency-key": newKey() };
    const headers = { authorization: `Bearer ${token}`, ...key };
    const call = request(gateway + target, { method, headers, agent });
    call.end(Buffer.isBuffer(body) ? body : JSON.stringify(body));
    const [response] = await once(call, "response");
    const answer = await text(response);
    assert.ok(response.statusCode < 300, `${method} ${target}: ${answer.slice(0, 500)}`);
    return response.headers["content-type"].includes("json") ? JSON.parse(answer) : answer;
  };
  return {
    token,
    send,
    get: (/** @type {string} */ target) => send("GET", target),
    /**
     * Every item of a list, in the largest pages.
     * @param {string} target
     * @param {string} name the member that holds a page's items
     * @param {Record<string, string>} filter
     */
    async all(target, name, filter = {}) {
      const items = [];
      for (let after = ""; after !== null;) {
        const query = new URLSearchParams({ ...filter, limit: "1000", after });
        const page = await send("GET", `${target}?${query}`);
        items.push(...page[name]);
        after = page.next;
      }
      return items;
    },
    /** @param {string} bidder */
    async as(bidder) {
      return caller(gateway, (await send("POST", "/v1/tokens", { bidder })).token);
    },
  };
}

/**
 * Does the work for each item, several at a time, and returns the results in order.
 * @template T, R
 * @param {T[]} items
 * @param {(item: T) => Promise<R>} work
 */
export async function forAll(items, work) {
  /** @type {R[]} */
  const results = [];
  const queue = items.entries();
  const drain = async () => {
    for (const [index, item] of queue) results[index] = await work(item);
  };
  await Promise.all(Array.from({ length: AT_ONCE }, drain));
  return results;
}

/**
 * Opens a stream, sends the messages, and returns the first `count` answers of a type.
 * @param {string} gateway
 * @param {object[]} messages
 * @param {string} type
 * @param {number} count
 * @returns {Promise<any[]>}
 */
export function converse(gateway, messages, type, count) {
  const socket = new WebSocket(`${gateway.replace("http", "ws")}/v1/stream`);
  /** @type {any[]} */
  const answers = [];
  return new Promise((resolve, reject) => {
    socket.onopen = () => messages.forEach((message) => socket.send(JSON.stringify(message)));
    socket.onclose = () => reject(new Error("the stream closed"));
    socket.onmessage = ({ data }) => {
      const answer = JSON.parse(data);
      if (answer.type === "error") reject(new Error(data));
      if (answer.type === type && answers.push(answer) === count) resolve(answers);
    };
  }).finally(() => socket.close());
}
