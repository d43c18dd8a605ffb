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

const browser = await chromium.launch({
  executablePath: process.env.FROSTPROOF_CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  args: ["--disable-gpu", "--disable-quic"],
});
export const page = await browser.newPage({ ignoreHTTPSErrors: true, viewport: { width: 1280, height: 800 } });
page.setDefaultTimeout(120_000);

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

/**
 * Returns null unless the gateway is ready and has the leader's report.
 * @param {import("playwright-core").Route} route
 * @param {number} timeout In milliseconds, or 0 for none.
 */
async function fetchFromReadyGateway(route, timeout) {
  const response = await route.fetch({ timeout });
  const body = await response.body();
  if (response.status() >= 500 || /"ready":false|"coordinators":\[\],/.test(isStatusCall(route) ? body.toString() : "")) return null;
  return { status: response.status(), contentType: "application/json", body };
}

const isStatusCall = (/** @type {import("playwright-core").Route} */ route) => route.request().url().includes("/v1/status");
/** @type {Map<string, Awaited<ReturnType<typeof fetchFromReadyGateway>>>} By Authorization header. */
const lastStatuses = new Map();

// A loaded machine causes elections, during which the console rightly removes what a test is inspecting. So each call waits for a
// ready gateway, and the page sees only the outages that a test injects with `page.route`, which takes precedence.
await page.context().route(/\/v1\//, async (route) => {
  const { authorization } = route.request().headers();
  const lastStatus = isStatusCall(route) ? lastStatuses.get(authorization) : null;
  while (!page.isClosed()) {
    const response = await fetchFromReadyGateway(route, lastStatus ? 1000 : 0).catch(() => null) ?? lastStatus;
    if (response && isStatusCall(route)) lastStatuses.set(authorization, response);
    if (response) return route.fulfill(response).catch(() => {});
    await sleep(100);
  }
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
