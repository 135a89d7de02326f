import { Attempts } from "./attempts.js";
import { backoff, URGENT_DOUBLINGS } from "./backoff.js";
import { BUSY_COPY_AFTER_MS, COPY_AFTER_MS } from "./waits.js";

/** @import { Stream } from "./stream.js" */

const ATTEMPTS = 4;
/** How many may join an unanswered bid or command. */
export const COPIES = 2;
/** The cluster counts as busy for this long after an `overloaded`. */
const BUSY_MS = 10_000;
/** Reads that have waited for their stream are spread over this long. */
const DEFERRED_SPREAD_MS = 2000;
/** Any other 5xx, such as a proxy's 504, may follow a request that was carried out. */
const NOT_RECORDED = [
  "no_quorum",
  "overloaded",
  "keys_unavailable",
  "importing",
  "upgrading",
  "recovering",
];
const NOT_ON_STREAM = ["use_http", "use_gateway"];
const SUMS = ["hammer", "premium", "tax", "total"];

/**
 * @typedef {object} Retrying
 * @property {number} [attempts]
 * @property {number} [copies] how many may join an unanswered attempt, each through the next gateway
 * @property {() => Promise<unknown>} [beforeRetry] holds back each further attempt until it resolves
 * @property {boolean} [canWait] for the stream, through which alone it then goes
 * @property {AbortSignal} [outdated] cuts short the attempts then open; later ones are still made
 * @property {(stream: Stream, signal: AbortSignal) => Promise<any> | undefined} [onStream] makes
 *   the first attempt, if the stream is sound and can. It gives the stream's message, or null. A
 *   request that has copies goes back to the stream whenever that may be the quicker way
 */

/** An RFC 9457 problem from a gateway, or with status 0, no answer at all. */
export class Problem extends Error {
  /** @param {{status: number, code: string, detail: string} & Record<string, any>} body */
  constructor(body) {
    super(body.detail);
    this.status = body.status;
    this.code = body.code;
    this.body = body;
  }

  /** Whether asking again may get another answer. */
  get passing() {
    const limited = this.status === 429 && this.code !== "too_many_keys";
    return this.status === 0 || this.status >= 500 || limited;
  }
}

/**
 * Whether this is a problem that asking again may cure.
 * @param {unknown} error
 */
export function isPassing(error) {
  return error instanceof Problem && error.passing;
}

/**
 * Whether a request may have been carried out, for all that this answer tells.
 * @param {{status: number, code?: string}} answer
 */
export function leavesDoubt({ status, code = "" }) {
  return status === 0 || (status >= 500 && !NOT_RECORDED.includes(code));
}

/**
 * A 503 speaks only of its own attempt, and says "not recorded" even of a read.
 * @param {Problem} last
 * @param {string} method
 * @param {boolean} inDoubt whether any attempt may have been recorded
 */
function afterAllAttempts(last, method, inDoubt) {
  if (last.status === 0 && method !== "GET") {
    const detail = "No gateway answered, and this may or may not have been done";
    return new Problem({ ...last.body, detail });
  }
  if (last.status === 401 && method !== "GET" && inDoubt) {
    const detail = `${last.message}, and this may or may not have been done`;
    return new Problem({ ...last.body, detail, inDoubt });
  }
  const detail = "The saleroom is not answering";
  if (method === "GET")
    return ["no_quorum", "overloaded"].includes(last.code)
      ? new Problem({ ...last.body, detail })
      : last;
  if (!last.passing || last.code === "outcome_unknown" || !inDoubt) return last;
  return new Problem({
    status: 503,
    code: "outcome_unknown",
    detail: `${detail}, and this may or may not have been done`,
  });
}

/**
 * What a stream said, as HTTP would have given it.
 * @param {any} message null if no answer came
 */
function answerOf(message) {
  if (!message)
    return new Problem({ status: 0, code: "unreachable", detail: "No gateway answered." });
  const { type, ...body } = message;
  if (type === "answer")
    return body.status < 300 ? body.body : new Problem({ ...body.body, status: body.status });
  return type === "error" ? new Problem(body) : body;
}

/**
 * Waits for as long as a stream defers reads.
 * @param {Stream} stream
 */
async function defer(stream) {
  while (stream.defersReads) {
    await stream.whenReadable();
    if (!stream.urgent)
      await new Promise((resolve) => setTimeout(resolve, Math.random() * DEFERRED_SPREAD_MS));
  }
}

/**
 * Reads a sum of money that is too large for a number as a bigint.
 * @param {string} name
 * @param {unknown} value
 * @param {{source?: string}} [context]
 */
export function exactSums(name, value, context) {
  const rounded = typeof value === "number" && value > Number.MAX_SAFE_INTEGER;
  return rounded && SUMS.includes(name) && context?.source ? BigInt(context.source) : value;
}

/**
 * A tag for templates that escapes each id in a path.
 * @param {TemplateStringsArray} parts
 * @param {string[]} ids
 */
export function path(parts, ...ids) {
  return String.raw({ raw: parts }, ...ids.map(encodeURIComponent));
}

/** A fresh idempotency key. Unlike `randomUUID`, this works on a page served without TLS. */
export function newKey() {
  const bytes = crypto.getRandomValues(new Uint8Array(16));
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** Calls the HTTP interface, moving on to the next gateway whenever one fails. */
export class Http {
  /** Called when a read's token is refused. If this changes `token`, the read is made again. */
  onsignedout = () => {};

  #turn = 0;
  #busyUntil = 0;
  /** @type {Stream | undefined} */
  #stream;
  #canWait = () => false;

  /**
   * @param {string[]} gateways their URLs, the preferred one first
   * @param {string | null} token
   */
  constructor(gateways, token = null) {
    this.gateways = gateways;
    this.token = token;
  }

  get gateway() {
    return this.gateways[this.#turn % this.gateways.length];
  }

  /**
   * Has the next request go to a gateway that is known to work.
   * @param {string} gateway
   */
  prefer(gateway) {
    this.#turn = this.#turnOf(gateway);
  }

  /**
   * Has requests go first to this stream's gateway, and bids and reads on the stream itself. Commands are then
   * copied as bids are, and at once if the stream shows that its gateway has frozen.
   * @param {Stream} stream
   * @param {() => boolean} canWait whether a read that is made now can wait out the stream's faults
   */
  useStream(stream, canWait = () => false) {
    this.#stream = stream;
    this.#canWait = canWait;
  }

  /** @param {string} gateway */
  #turnOf(gateway) {
    const { length } = this.gateways;
    const at = this.gateways.indexOf(gateway);
    return at < 0 ? this.#turn : this.#turn + ((at - (this.#turn % length) + length) % length);
  }

  /**
   * @param {string} target
   * @returns {Promise<any>}
   */
  get(target) {
    const { token } = this;
    /** @type {Retrying} */
    const retrying = {
      canWait: this.#canWait(),
      onStream: (stream, signal) => stream.read(target, signal),
    };
    return this.#send("GET", target, {}, retrying).catch((error) => {
      if (!token || error.status !== 401) throw error;
      this.onsignedout();
      if (this.token === token) throw error;
      return this.#send("GET", target, {}, retrying);
    });
  }

  /**
   * One attempt that holds up the page, for an event that cannot wait.
   * @param {string} target
   * @returns {unknown} the body, or undefined after any failure
   */
  getBlocking(target) {
    try {
      const request = new XMLHttpRequest();
      request.open("GET", this.gateway + target, false);
      if (this.token) request.setRequestHeader("authorization", `Bearer ${this.token}`);
      request.send();
      return request.status === 200 ? JSON.parse(request.responseText, exactSums) : undefined;
    } catch {
      return undefined;
    }
  }

  /**
   * Every attempt carries the same key, so the command takes effect at most once.
   * @param {"PUT" | "POST" | "DELETE"} method
   * @param {string} target
   * @param {unknown} body or a function that gives it afresh for each attempt
   * @param {{key?: string, more?: Record<string, string>} & Retrying} options `more` is headers
   * @returns {Promise<any>}
   */
  write(method, target, body = {}, { key = newKey(), more, ...retrying } = {}) {
    const headers = () => ({
      "content-type": "application/json",
      "idempotency-key": key,
      ...more,
    });
    const json = () => JSON.stringify(typeof body === "function" ? body() : body);
    const copies = this.#stream ? COPIES : 0;
    return this.#send(method, target, { headers, body: json }, { copies, ...retrying });
  }

  /**
   * One page of a list.
   * @param {string} target
   * @param {string | null} after
   * @param {string} filter as a query string
   */
  page(target, after, limit = 1000, filter = "") {
    const query = new URLSearchParams(filter);
    query.set("limit", `${limit}`);
    query.set("after", after ?? "");
    return this.get(`${target}?${query}`);
  }

  /**
   * Every item of a list.
   * @param {string} target
   * @param {string} name the member that holds a page's items
   * @param {(page: any) => void} [onfirst] is given the whole of the first page
   * @returns {Promise<any[]>}
   */
  async all(target, name, onfirst) {
    const items = [];
    let after = null;
    do {
      const page = await this.page(target, after);
      if (!after) onfirst?.(page);
      items.push(...page[name]);
      after = page.next;
    } while (after);
    return items;
  }

  /**
   * @param {string} method
   * @param {string} target
   * @param {{headers?: () => Record<string, string>, body?: () => string}} request
   * @param {Retrying} retrying
   */
  async #send(method, target, request, retrying = {}) {
    const { attempts = ATTEMPTS, copies = 0, beforeRetry, outdated, onStream } = retrying;
    const own = retrying.canWait && this.#stream?.isSignedInWith(this.token) && this.#stream;
    if (own && own.defersReads) await defer(own);
    let stream = this.#stream?.sound ? this.#stream : undefined;
    let first = stream ? this.#turnOf(stream.gateway) : this.#turn;
    let shared = stream?.isSignedInWith(this.token);
    // A crowd's reads are never copied. Those of staff, whose stream is a stranger's, are few.
    const urgent = copies > 0 || !shared;
    let inDoubt = false;
    const waitMs = 1000 * (Number(new URLSearchParams(target.split("?")[1]).get("wait_s")) || 0);
    // A gateway's door may be jammed while the stream works, so a bid never gives the stream up.
    const standby = copies && onStream ? this.#stream : undefined;
    let isOnStream = false;
    const mayUseStandby = () =>
      !isOnStream && standby?.takesBids && standby.isSignedInWith(this.token);
    const made = new Attempts(waitMs, async (turn, signal) => {
      const via = turn === first ? shared && !isOnStream && stream : mayUseStandby() && standby;
      const streamed = via && onStream?.(via, signal);
      if (streamed) isOnStream = true;
      let answer = streamed && answerOf(await streamed);
      if (streamed) isOnStream = false;
      if (!streamed || NOT_ON_STREAM.includes(answer.code))
        answer = await this.#attempt(method, turn, target, request, signal);
      if (!isPassing(answer)) return { turn, answer, kind: "final" };
      inDoubt ||= leavesDoubt(answer);
      if (answer.code === "overloaded") this.#busyUntil = performance.now() + BUSY_MS;
      return { turn, answer, kind: answer.status === 0 ? "none" : "passing" };
    });
    outdated?.addEventListener("abort", () => made.cut());
    let isStreamBack = false;
    const stopListening = standby?.whenTakingBids(() => {
      if (!mayUseStandby()) return;
      isStreamBack = true;
      made.interrupt({ turn: first, answer: answerOf(null), kind: "none" });
    });
    try {
      for (let failures = 1; ; failures++) {
        const busy = performance.now() < this.#busyUntil;
        const copyAfter = busy ? BUSY_COPY_AFTER_MS : COPY_AFTER_MS;
        const probe = urgent && !busy ? stream?.probe.bind(stream) : undefined;
        const { turn, answer, kind } = await made.race(first, copies, copyAfter, probe);
        const passing = kind !== "final";
        // Requests that fail together move on one gateway, not one each.
        this.#turn = Math.max(this.#turn, passing ? turn + 1 : turn);
        if (!(answer instanceof Problem)) return answer;
        inDoubt ||= made.anyOpen;
        if (!passing || failures >= attempts) throw afterAllAttempts(answer, method, inDoubt);
        const wait = backoff(copies ? Math.min(failures, URGENT_DOUBLINGS) : failures);
        if (!isStreamBack) await made.pause(new Promise((resolve) => setTimeout(resolve, wait)));
        if (!isStreamBack && beforeRetry) await made.pause(Promise.resolve(beforeRetry()));
        // A crowd that took its refused reads to gateways would swamp them with handshakes.
        if (own) await defer(own);
        const stays = !urgent && answer.code === "overloaded" && stream?.sound;
        if (own && own.sound && !own.urgent) [stream, shared] = [own, true];
        else if (!stays) [stream, first] = [undefined, this.#turn];
        if (isStreamBack && mayUseStandby()) [stream, shared] = [standby, true];
        isStreamBack = false;
      }
    } finally {
      stopListening?.();
      made.close();
    }
  }

  /**
   * @param {string} method
   * @param {number} turn
   * @param {string} target
   * @param {{headers?: () => Record<string, string>, body?: () => string}} request
   * @param {AbortSignal} signal
   * @returns {Promise<any>} the body, or a `Problem`
   */
  async #attempt(method, turn, target, { headers, body }, signal) {
    let response, answer;
    try {
      response = await fetch(this.gateways[turn % this.gateways.length] + target, {
        method,
        body: body?.(),
        headers: {
          // The gateway then closes the connection soon, and a page at rest holds only its stream.
          accept: "*/*; idle=brief",
          ...headers?.(),
          ...(this.token ? { authorization: `Bearer ${this.token}` } : {}),
        },
        signal,
      });
      if (response.headers.get("reconnect")) this.#turn = Math.max(this.#turn, turn + 1);
      const isCsv = response.headers.get("content-type")?.startsWith("text/csv");
      // Anything else that is not JSON came from a proxy or a captive portal, and is no answer.
      answer = isCsv ? await response.blob() : JSON.parse(await response.text(), exactSums);
    } catch {
      return answerOf(null);
    }
    return response.ok ? answer : new Problem({ ...answer, status: response.status });
  }
}
