import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { isDeepStrictEqual } from "node:util";
import { bidUpTo, sees } from "./browser.js";
import { advance, drawn, stopStopwatch, until } from "./timing.js";

/** @import { Page } from "playwright-core" */
/** @import { Wiretap } from "./wiretap.js" */

/**
 * @typedef {object} Visitor A bidder's page, for which time passes only by `wait` and `bid`.
 * @property {(millis: number) => Promise<void>} wait first takes in all that it has been sent
 * @property {(pounds: number) => Promise<void>} bid places a maximum, after `BID_MS`
 * @property {() => Promise<unknown>} leave
 */

const ROOT = fileURLToPath(new URL("../../../", import.meta.url));
export const BID_MS = 400;

/** Runs in the page. Ties its timers to its stopwatch, but for those that only look at that. */
function followStopwatch() {
  const { setTimeout, setInterval, clearTimeout } = window;
  const loaded = Date.now();
  Date.now = () => loaded + performance.now();
  /** @type {Map<number, {task: () => void, due: number, every: number}>} */
  const timers = new Map();
  let last = 0;
  /** @type {(task: () => void, millis: number, every: number) => number} */
  const set = (task, millis, every) => {
    timers.set(--last, { task, due: performance.now() + millis, every });
    return last;
  };
  setInterval(() => {
    for (const timer of timers.values()) {
      if (timer.due > performance.now()) continue;
      timer.due += timer.every;
      timer.task();
    }
  }, 10);
  /** @type {Record<string, (first: any, millis: number) => unknown>} */
  const replacements = {
    setTimeout: (task, millis) => (millis ? set(task, millis, Infinity) : setTimeout(task)),
    setInterval: (task, millis) =>
      millis > 200 ? set(task, millis, millis) : setInterval(task, millis),
    clearTimeout: (id) => timers.delete(id) || clearTimeout(id),
    afterEveryTick: () => new Promise((done) => setTimeout(done, 210)),
  };
  Object.assign(window, replacements);
}

/** Runs in the page. Counts its unread answers, and the messages of each open stream. */
function countInput() {
  /** @type {Map<WebSocket, number>} */
  const streams = new Map();
  let unread = 0;
  const { fetch, WebSocket } = window;
  window.fetch = async (...request) => {
    unread++;
    const response = await fetch(...request);
    const text = response.text.bind(response);
    return Object.assign(response, { text: () => text().finally(() => unread--) });
  };
  window.WebSocket = class extends WebSocket {
    /** @param {string | URL} url */
    constructor(url) {
      super(url);
      this.addEventListener("open", () => streams.set(this, 0));
      this.addEventListener("message", () => streams.set(this, (streams.get(this) ?? 0) + 1));
      this.addEventListener("close", () => streams.delete(this));
    }
  };
  Object.assign(window, { input: () => [unread, ...streams.values()] });
}

/**
 * The bundled page, in a browser.
 * @param {Page} page
 * @param {Wiretap} tap
 * @param {string} link
 * @returns {Promise<Visitor>}
 */
export async function realPage(page, tap, link) {
  await stopStopwatch(page);
  await page.addInitScript(followStopwatch);
  await page.addInitScript(countInput);
  await page.goto(link);
  await sees(page, ".tap", "Bid");
  const tick = async () => {
    await page.evaluate("afterEveryTick()");
    await drawn(page);
  };
  return {
    async wait(millis) {
      await until(async () =>
        isDeepStrictEqual(await page.evaluate("input()"), [0, ...tap.delivered]),
      );
      await advance(page, millis);
      await tick();
    },
    bid: (pounds) => bidUpTo(page, `${pounds}`, BID_MS),
    leave: () => page.close(),
  };
}

/**
 * A page of `gavel load`.
 * @param {Wiretap} tap
 * @param {string} run
 * @param {string} staffToken
 * @returns {Promise<Visitor>}
 */
export async function simulatedPage(tap, run, staffToken) {
  const jdk = execFileSync(`${ROOT}gavel`, ["--java-home"], { encoding: "utf8" }).trim();
  const source = `${ROOT}testing/load/src/test/java/gavel/load/page/SteppedPage.java`;
  const java = spawn(
    `${jdk}/bin/java`,
    ["-cp", `${ROOT}cli/target/dist/lib/*`, source, run, staffToken, ...tap.urls],
    { stdio: ["pipe", "pipe", "inherit"] },
  );
  const violations = createInterface(java.stdout)[Symbol.asyncIterator]();
  /** @param {string} command */
  const tell = async (command) => {
    java.stdin.write(`${command}\n`);
    assert.equal((await violations.next()).value, "[]");
  };
  return {
    wait: (millis) => tell(`wait ${millis}`),
    async bid(pounds) {
      await tell(`wait ${BID_MS}`);
      await tell(`bid ${pounds * 100}`);
    },
    leave: async () => java.stdin.end(),
  };
}
