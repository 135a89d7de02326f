import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import axe from "axe-core";
import { chromium } from "playwright-core";
import { routeStreamCalls } from "./detour.js";
import { advance, HANG_MS, linger } from "./timing.js";

/** @import { Page } from "playwright-core" */

export const PHONE = { width: 390, height: 844 };
const LAPTOP = { width: 1280, height: 800 };
const DOUBLE_TAP_MS = 1000;
/** Pages try each domain for a cookie, and Firefox reports those that it refuses as errors. */
const REFUSED_COOKIE = /^Cookie .* rejected for invalid domain/;

/** Axe yields between rules. Yielding only to microtasks, it scans a page that cannot change. */
const AXE = `((setTimeout) => { ${axe.source} })(
  (task, millis) => millis ? setTimeout(task, millis) : queueMicrotask(task))`;

/** Runs in the page. */
function askForNoSteering() {
  const { fetch } = window;
  window.fetch = (url, init) => fetch(`${url}`.replace(/(v1\/gateways)\?.*/, "$1"), init);
}

/** @param {string} program */
function onPath(program) {
  return execFileSync("which", [program], { encoding: "utf8" }).trim();
}

const chromiumOnPath = () => ({ executablePath: process.env.CHROMIUM ?? onPath("chromium") });

/** @param {string} profile a folder in which it keeps its history */
export function startLastingChromium(profile) {
  return chromium.launchPersistentContext(profile, chromiumOnPath());
}

/** @type {Record<string, () => Promise<any>>} */
const LAUNCHERS = {
  chromium: () => chromium.launch(chromiumOnPath()),
  // This channel drives an unpatched Firefox by WebDriver BiDi. Later Playwrights send it a command
  // that Firefox ESR 153 lacks.
  firefox: async () =>
    (await import("playwright-for-firefox")).firefox.launch({
      channel: "moz-firefox",
      executablePath: process.env.FIREFOX ?? onPath("firefox-esr"),
      // Keeps its own services from calling out.
      firefoxUserPrefs: { "network.dns.disabled": true },
    }),
};

/** @param {string} usual the browser to start, unless GAVEL_BROWSER names another */
export async function startBrowser(usual = "chromium") {
  /** @type {import("playwright-core").Browser} */
  const browser = await LAUNCHERS[process.env.GAVEL_BROWSER ?? usual]();
  /** @type {string[]} */
  const faults = [];
  return {
    /**
     * A device of its own, with its own storage. It is not in the zone of any sale here. Unless it
     * is `steered`, its pages start on the gateway that served them.
     */
    async device({ steered = false } = {}) {
      const context = await browser.newContext({
        viewport: LAPTOP,
        locale: "en-GB",
        timezoneId: "America/New_York",
      });
      context.setDefaultTimeout(HANG_MS);
      if (!steered) await context.addInitScript(askForNoSteering);
      const page = await context.newPage();
      await routeStreamCalls(page);
      page.on("pageerror", ({ stack = "" }) => REFUSED_COOKIE.test(stack) || faults.push(stack));
      page.on(
        "console",
        (line) => line.text().includes("Content Security Policy") && faults.push(line.text()),
      );
      return page;
    },
    /** Closes every device, and fails if a page threw or broke its security policy. */
    async reset() {
      await Promise.all(browser.contexts().map((context) => context.close()));
      assert.deepEqual(faults.splice(0), []);
    },
    stop: () => browser.close(),
  };
}

/**
 * Waits until something on the page says this.
 * @param {Page} page
 * @param {string} selector
 * @param {string | RegExp} hasText
 */
export async function sees(page, selector, hasText) {
  try {
    await page.locator(selector, { hasText }).first().waitFor();
  } catch {
    assert.fail(`no ${selector} says ${hasText} in:\n${await page.locator("body").innerText()}`);
  }
}

/**
 * @param {Page} page
 * @param {string | RegExp} name
 */
export function press(page, name) {
  return page.getByRole("button", { name }).first().click();
}

/**
 * Checks that a page fits a phone and a laptop, and breaks none of axe's accessibility rules on
 * either. SHOTS names a folder for pictures of both.
 * @param {Page} page
 * @param {string} name
 */
export async function fits(page, name) {
  for (const [size, viewport] of Object.entries({ phone: PHONE, laptop: LAPTOP })) {
    await page.setViewportSize(viewport);
    if (process.env.SHOTS)
      await page.screenshot({
        path: join(process.env.SHOTS, `${name}-${size}.png`),
        caret: "initial",
      });
    const width = await page.evaluate(() => document.documentElement.scrollWidth);
    assert.ok(width <= viewport.width, `${name} scrolls sideways on a ${size}`);
    assert.deepEqual(await barriers(page), [], `${name} on a ${size}`);
  }
}

/** @param {Page} page */
async function barriers(page) {
  await page.evaluate(AXE);
  // On paper the masthead and its heading are hidden.
  const rules = '{"page-has-heading-one": {enabled: !matchMedia("print").matches}}';
  /** @type {axe.AxeResults} */
  const { violations } = await page.evaluate(`axe.run({rules: ${rules}})`);
  return violations.flatMap(({ id, nodes }) =>
    nodes.map((node) => `${id} at ${node.target}: ${node.failureSummary}`),
  );
}

/**
 * Places a maximum from the bidder's page.
 * @param {Page} page
 * @param {string} amount
 * @param {number} [millis] how long the bidder reads the confirmation
 */
export async function bidUpTo(page, amount, millis) {
  await page.getByLabel("Your maximum").fill(amount);
  await press(page, "Set maximum");
  await confirm(page, millis);
}

/**
 * Confirms a bid as a person would: after long enough to have read it, and to be no double tap.
 * @param {Page} page
 */
export async function confirm(page, millis = DOUBLE_TAP_MS) {
  await sees(page, "dialog", "Confirm");
  await linger(page, millis);
  await press(page, "Confirm");
}

/**
 * Taps the bid button as a person would: long enough after the last tap, and after it has come
 * to say this.
 * @param {Page} page
 * @param {string} label
 */
export async function tap(page, label) {
  await sees(page, ".tap", label);
  await advance(page, DOUBLE_TAP_MS);
  await press(page, label);
}

/**
 * Tabs to a control, and types there.
 * @param {Page} page
 * @param {import("playwright-core").Locator} control
 * @param {string} keys
 */
export async function byKeyboard(page, control, keys) {
  await control.waitFor();
  for (let tabs = 0; !(await control.evaluate((it) => it === document.activeElement)); tabs++) {
    assert.ok(tabs < 60, "Tab never reaches it");
    await page.keyboard.press("Tab");
  }
  await page.keyboard.type(keys);
}
