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

/** Below the console's timeout for the status, which an election can exceed. */
const STATUS_REPLAY_DELAY_MS = 1000;

const isStatusCall = (/** @type {import("playwright-core").Route} */ route) => route.request().url().includes("/v1/status");

/**
 * Returns the gateway's response unchanged, or null if it shows an election. Any other 5xx, a content type that is not JSON and a
 * failed call are violations.
 * @param {import("playwright-core").Route} route
 */
async function fetchUnlessElecting(route) {
  try {
    // Like Chromium, it retries once if the server has closed an idle connection.
    const response = await route.fetch({ timeout: 0, maxRetries: 1 });
    const [status, headers, body] = [response.status(), response.headers(), await response.body()];
    assert.match(headers["content-type"], response.ok() ? /^application\/json\b/ : /^application\/problem\+json\b/);
    const json = JSON.parse(body.toString());
    if (status === 503 && json.detail.startsWith("this gateway cannot confirm that its state is current")) return null;
    assert.ok(status < 500, `status ${status}: ${body}`);
    if (status === 200 && isStatusCall(route) && (json.leader === null || json.cluster.coordinators.length === 0)) return null;
    return { status, headers, body };
  } catch (error) {
    violations.push(`response: ${route.request().url()}: ${error}`);
    throw error;
  }
}

/** @type {Map<string, Awaited<ReturnType<typeof fetchUnlessElecting>>>} By Authorization header. */
const lastStatuses = new Map();

/** @type {Set<Promise<unknown>>} The calls that the page no longer waits for, until each has a response. */
const replayedCalls = new Set();

/**
 * Repeats a call that got the previous status, so that a status that stays leaderless or unanswered fails the test.
 * @param {import("playwright-core").Route} route
 * @param {ReturnType<typeof fetchUnlessElecting>} firstCall
 */
function trackReplayedCall(route, firstCall) {
  const repeatCall = async () => {
    for (let call = firstCall; !(await call); call = fetchUnlessElecting(route)) await sleep(100);
  };
  // `fetchUnlessElecting` records its errors.
  const call = repeatCall().catch(() => {}).finally(() => replayedCalls.delete(call));
  replayedCalls.add(call);
}

/** @param {import("playwright-core").Route} route */
async function forwardCall(route) {
  const { authorization } = route.request().headers();
  const lastStatus = isStatusCall(route) ? lastStatuses.get(authorization) : null;
  while (!page.isClosed()) {
    const call = fetchUnlessElecting(route);
    const response = await (lastStatus ? Promise.race([call, sleep(STATUS_REPLAY_DELAY_MS, null)]) : call) ?? lastStatus;
    if (lastStatus && response === lastStatus) trackReplayedCall(route, call);
    if (response && isStatusCall(route)) lastStatuses.set(authorization, response);
    if (response) return route.fulfill(response);
    await sleep(100);
  }
}

// A loaded machine causes elections, during which the console rightly removes what a test is inspecting. So a call waits for the
// new leader, and a poll of the status gets the previous one. An outage that a test injects with `page.route` takes precedence.
await page.context().route(/\/v1\//, (route) => forwardCall(route).catch(() => route.abort().catch(() => {})));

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
    const hasResponses = await Promise.race([Promise.all(replayedCalls), sleep(TIMEOUT_MS, false, { ref: false })]);
    assert.ok(hasResponses, `${replayedCalls.size} polls of the status still show an election or have no response`);
    assert.deepEqual(violations, []);
  } catch (error) {
    console.error(violations, await page.locator("body").innerText());
    throw error;
  } finally {
    await browser.close();
  }
}
