import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { detour } from "./detour.js";

/** @import { Page } from "playwright-core" */

/** Only catches a hang. It outlasts the two minutes that a paused lot may be given back. */
export const HANG_MS = Number(process.env.HANG_MS ?? 180_000);

/** Long enough for a clerk to have seen a change. */
export const LOOK_MS = 500;

/**
 * Asks until the answer is truthy, and returns it.
 * @template T
 * @param {() => T | Promise<T>} ask
 */
export async function until(ask) {
  for (const start = performance.now(); performance.now() - start < HANG_MS; await sleep(5)) {
    const answer = await ask();
    if (answer) return answer;
  }
  throw new Error(`still waiting for ${ask}`);
}

/**
 * From its next load, the page's stopwatch moves only by `advance`. The stopwatch times the guard
 * against stray taps, the countdown, and the silence after which a stream is doubted.
 * @param {Page} page
 */
export function stopStopwatch(page) {
  return page.addInitScript(() => void (performance.now = () => 10_000));
}

/**
 * Moves a page's stopwatch on, whether it is stopped or running.
 * @param {Page} page
 * @param {number} millis
 */
export function advance(page, millis) {
  return page.evaluate((millis) => {
    const now = performance.now.bind(performance);
    performance.now = () => now() + millis;
  }, millis);
}

/**
 * Lets time pass for a page. A running stopwatch is waited for, since a jump would put the page
 * ahead of the ledger, and date its bids too late.
 * @param {Page} page
 * @param {number} millis
 */
export async function linger(page, millis) {
  const now = () => page.evaluate(() => performance.now());
  const start = await now();
  await sleep(millis);
  if ((await now()) === start) await advance(page, millis);
  await until(async () => (await now()) - start >= millis);
}

/**
 * Stops a page's stopwatch, so that it counts down from the last time that a gateway told it.
 * Returns a function that gives that time.
 * @param {Page} page
 */
export async function stopCountdown(page) {
  let told = 0;
  await stopStopwatch(page);
  page.on("websocket", (socket) =>
    socket.on("framereceived", ({ payload }) => {
      if (typeof payload !== "string") return;
      const { type, server_time } = JSON.parse(`${payload}`);
      if (type === "pong") told = Date.parse(server_time);
    }),
  );
  return () => told;
}

/**
 * Waits until a countdown shows exactly this much time.
 * @param {Page} page
 * @param {string} selector
 * @param {() => number} millis
 */
export async function countsDown(page, selector, millis) {
  let shown = "";
  await until(async () => {
    shown = await page.innerText(selector);
    const [, minutes, seconds] = /^(\d+):(\d\d)$/.exec(shown) ?? [];
    return Number(minutes) * 60 + Number(seconds) === Math.ceil(millis() / 1000);
  }).catch(() => assert.fail(`${selector} shows ${shown} with ${millis()} ms left`));
}

/**
 * Waits until the page has drawn all that it has been told.
 * @param {Page} page
 */
export function drawn(page) {
  return page.evaluate(
    () => new Promise((done) => requestAnimationFrame(() => requestAnimationFrame(done))),
  );
}

/**
 * Holds up a page's requests to a route, or only their answers, until `release` or `lose`. They
 * never time out, so the page does not give up. Unlike `page.route`, this takes effect at once.
 * @param {Page} page
 * @param {string} route the end of the path
 * @param {"request" | "answer"} what
 */
export async function holdUp(page, route, what) {
  await detour(page);
  const hold = await page.evaluateHandle(
    ([route, what]) => {
      const hold = { reached: false, release: () => {}, lose: () => {} };
      const released = new Promise((release, lose) => Object.assign(hold, { release, lose }));
      const { fetch } = window;
      window.fetch = async (url, init) => {
        if (!`${url}`.split("?")[0].endsWith(`/${route}`)) return fetch(url, init);
        const send = () => fetch(url, { ...init, signal: null });
        const early = what === "answer" ? await send() : undefined;
        // A 503 is no answer, and the page must be free to ask again.
        if (early?.status === 503) return early;
        hold.reached = true;
        await released;
        return early ?? send();
      };
      return hold;
    },
    [route, what],
  );
  return {
    reached: () => until(() => hold.evaluate(({ reached }) => reached)),
    release: () => hold.evaluate(({ release }) => release()),
    lose: () => hold.evaluate(({ lose }) => lose()),
  };
}
