// Chromium, and the steps that the browser tests share. The lab's tests in `operations::console` prepare a cluster
// and pass it as JSON.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";

export const input = JSON.parse(process.argv[2]);
/** @type {{url: string, token: string}} */
const { url, token } = input;
const screenshotDirectory = process.env.FROSTPROOF_SCREENSHOT_DIR;

const TIMEOUT_MS = 120_000;

const browser = await chromium.launch({
  executablePath: process.env.FROSTPROOF_CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  args: ["--disable-gpu", "--disable-quic"],
});
export const page = await browser.newPage({ ignoreHTTPSErrors: true, viewport: { width: 1280, height: 800 } });
page.setDefaultTimeout(TIMEOUT_MS);

/** @type {string[]} */
const violations = [];
page.on("pageerror", (error) => violations.push(`exception: ${error}`));
page.on("dialog", (dialog) => violations.push(`dialog: ${dialog.message()}`));
page.on("console", (message) => /Content Security|Trusted/.test(message.text()) && violations.push(message.text()));
page.on("request", (call) => {
  if (call.url().includes(token) || !call.url().startsWith(url) || call.method() !== "GET") {
    violations.push(`call: ${call.method()} ${call.url()}`);
  }
});

/** The `detail` of a failure that a test injects. */
export const INJECTED_DETAIL = "injected failure";

// The page gets every response of the gateway, even during an election. Any other 5xx, and a content type that is not JSON, are violations.
page.on("response", async (response) => {
  if (!response.url().includes("/v1/")) return;
  // A navigation discards the body.
  const body = response.status() < 500 ? null : await response.text().catch(() => null);
  if (body?.includes(INJECTED_DETAIL)) return;
  const isJson = (response.ok() ? /^application\/json\b/ : /^application\/(problem\+)?json\b/).test(response.headers()["content-type"]);
  const isElection = response.status() === 503 && body?.includes("this gateway cannot confirm that its state is current");
  if (!isJson || (body !== null && !isElection)) violations.push(`response: ${response.url()}: ${response.status()} ${body}`);
});

/**
 * Repeats `check` until it passes. A loaded machine causes elections, during which the console rightly removes what a test inspects.
 * @param {() => Promise<unknown>} check
 */
export async function waitUntilPasses(check) {
  const deadlineMs = performance.now() + TIMEOUT_MS;
  for (;;) {
    try {
      return await check();
    } catch (error) {
      if (performance.now() > deadlineMs) throw error;
      await sleep(100);
    }
  }
}

/**
 * @template Value
 * @param {() => Promise<Value>} readValue
 * @param {Value} expected
 */
export const waitForValue = (readValue, expected) => waitUntilPasses(async () => assert.deepEqual(await readValue(), expected));

/**
 * Clicks `button` until a download starts, which fails during an election.
 * @param {import("playwright-core").Locator} button
 * @param {(fileName: string) => string} getPath
 */
export const saveDownload = (button, getPath) => waitUntilPasses(async () => {
  const [download] = await Promise.all([page.waitForEvent("download", { timeout: TIMEOUT_MS / 10 }), button.click()]);
  await download.saveAs(getPath(download.suggestedFilename()));
});

/**
 * Changes the gateway's successful responses to the calls that match `pattern`.
 * @param {RegExp} pattern
 * @param {(json: any) => object} change
 */
export const changeResponses = (pattern, change) => page.route(pattern, async (route) => {
  // Like Chromium, it retries once if the server has closed an idle connection.
  const response = await route.fetch({ maxRetries: 1 });
  await route.fulfill(response.ok() ? { json: change(await response.json()) } : { response });
});

export const getPanel = (/** @type {string} */ name) => page.getByRole("region", { name, exact: true });
export const getRows = (/** @type {string} */ name) => getPanel(name).locator("tbody tr");
export const clickButton = (/** @type {string} */ name) => page.getByRole("button", { name }).click();
export const openView = (/** @type {string} */ name) => page.getByRole("navigation").getByRole("link", { name }).click();
export const waitForError = (/** @type {string} */ hasText) => page.getByRole("alert").filter({ hasText }).waitFor();

/** @param {string} name */
export async function inspectPage(name) {
  if (screenshotDirectory) await page.screenshot({ path: join(screenshotDirectory, `${name}.png`), fullPage: true });
  assert.equal(await page.locator("main img, main script").count(), 0, `${name} has injected elements`);
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), `${name} overflows`);
}

/** @param {string} value */
export async function signIn(value) {
  await page.getByLabel("API token").fill(value);
  await clickButton("Sign in");
}

/** @param {(() => Promise<void>)[]} tests */
export async function runTests(tests) {
  try {
    for (const test of tests) await test();
    assert.deepEqual(violations, []);
  } catch (error) {
    console.error(violations, await page.locator("body").innerText());
    throw error;
  } finally {
    await browser.close();
  }
}
