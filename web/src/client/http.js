import { backoff } from "./backoff.js";

const TIMEOUT_MS = 8000;
const ATTEMPTS = 4;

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
  #turn = 0;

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
   * @param {string} target
   * @returns {Promise<any>}
   */
  get(target) {
    return this.#send("GET", target, {}, ATTEMPTS);
  }

  /**
   * Every attempt carries the same key, so the command takes effect at most once.
   * @param {"PUT" | "POST"} method
   * @param {string} target
   * @param {unknown} body
   * @param {{key?: string, attempts?: number}} options
   * @returns {Promise<any>}
   */
  write(method, target, body = {}, { key = newKey(), attempts = ATTEMPTS } = {}) {
    const headers = { "content-type": "application/json", "idempotency-key": key };
    return this.#send(method, target, { headers, body: JSON.stringify(body) }, attempts);
  }

  /**
   * One page of a list.
   * @param {string} target
   * @param {string | null} after
   */
  page(target, after, limit = 1000) {
    return this.get(`${target}?${new URLSearchParams({ limit: `${limit}`, after: after ?? "" })}`);
  }

  /**
   * Every item of a list.
   * @param {string} target
   * @param {string} name the member that holds a page's items
   * @returns {Promise<any[]>}
   */
  async all(target, name) {
    const items = [];
    let after = null;
    do {
      const page = await this.page(target, after);
      items.push(...page[name]);
      after = page.next;
    } while (after);
    return items;
  }

  /**
   * @param {string} method
   * @param {string} target
   * @param {{headers?: Record<string, string>, body?: string}} request
   * @param {number} attempts
   */
  async #send(method, target, request, attempts) {
    for (let failures = 1; ; failures++) {
      const turn = this.#turn;
      try {
        return await this.#attempt(method, target, request);
      } catch (error) {
        if (!(error instanceof Problem && error.passing) || failures >= attempts) throw error;
        // Requests that fail together move on one gateway, not one each.
        this.#turn = turn + 1;
        await new Promise((resolve) => setTimeout(resolve, backoff(failures)));
      }
    }
  }

  /**
   * @param {string} method
   * @param {string} target
   * @param {{headers?: Record<string, string>, body?: string}} request
   */
  async #attempt(method, target, { headers, body }) {
    let response, answer;
    try {
      response = await fetch(this.gateway + target, {
        method,
        body,
        headers: { ...headers, ...(this.token ? { authorization: `Bearer ${this.token}` } : {}) },
        signal: AbortSignal.timeout(TIMEOUT_MS),
      });
      const isCsv = response.headers.get("content-type")?.startsWith("text/csv");
      // Anything else that is not JSON came from a proxy or a captive portal, and is no answer.
      answer = await (isCsv ? response.blob() : response.json());
    } catch {
      throw new Problem({ status: 0, code: "unreachable", detail: "No gateway answered." });
    }
    if (!response.ok) throw new Problem({ ...answer, status: response.status });
    return answer;
  }
}
