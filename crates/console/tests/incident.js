// What the holder of a token for one group sees after a stall and during outages, behind a proxy with a path prefix.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import {
  changeResponses, clickButton, getPanel, getRows, INJECTED_DETAIL, input, inspectPage, openView, page, runTests, saveDownload, signIn,
  waitForError,
} from "./driver.js";

/**
 * `request` waited for `waitMs`, and is the only one of `group-1`. Its release ends with a space, and its token is revoked.
 * @type {{url: string, token: string, adminToken: string, downloadDirectory: string,
 *   request: {id: string, release: string, signature: string}, waitMs: number}}
 */
const { url, token, adminToken, request, waitMs, downloadDirectory } = input;

const getTile = (/** @type {string} */ hasText) => page.locator(".tiles .panel", { hasText }).locator("strong");
const waitForTile = (/** @type {string} */ name, /** @type {RegExp} */ hasText) => getTile(name).filter({ hasText }).waitFor();
const waitForNoError = () => page.getByRole("alert").waitFor({ state: "hidden" });

async function waitForPolls() {
  for (let count = 0; count < 2; count++) await page.waitForResponse(/\/v1\/status/);
}

/** @param {RegExp} pattern */
const failCalls = (pattern) => page.route(pattern, (route) => route.fulfill({ status: 503, json: { detail: INJECTED_DETAIL } }));

async function testListThatCannotBeLoaded() {
  await page.goto(url);
  await failCalls(/\/v1\/exclusions/);
  await signIn(token);
  await waitForError(INJECTED_DETAIL);
  await waitForPolls();
  await waitForError(INJECTED_DETAIL);
  assert.match(await getPanel("Proven cheaters").innerText(), /Not loaded\.$/);
  await openView("Evidence");
  await getPanel("Bans").getByText("None.").waitFor();
  assert.match(await getPanel("Exclusions").innerText(), /Not loaded\.$/);
  await page.unrouteAll({ behavior: "wait" });
  await getPanel("Exclusions").getByText("None.").waitFor();
  await waitForNoError();
}

async function testIdleFigures() {
  await openView("Overview");
  await page.locator(".tiles", { hasText: /^Signatures\/s01 signed, 0 refused since this gateway loaded its stateLatency p50–p99 –/ }).waitFor();
  const expected = waitMs < 120_000 ? `${(waitMs / 1000).toFixed(1)} s` : `${Math.round(waitMs / 60_000)} min`;
  await getTile("Longest wait").getByText(expected, { exact: true }).waitFor();
  await page.locator(".tiles .panel", { hasText: "Longest wait" }).getByText("in the last 5 min").waitFor();
  await inspectPage("overview-idle");
  await changeResponses(/\/v1\/status/, (status) => ({ ...status, max_wait_period_ms: 40_000 }));
  await page.locator(".tiles .panel", { hasText: "Longest wait" }).getByText("in the last 40.0 s").waitFor();
  await page.unrouteAll({ behavior: "wait" });
}

async function testHungGateway() {
  await openView("Overview");
  await waitForTile("Pending", /^\d/);
  // The delays that the page requests are summed, so that the limit does not depend on the machine's speed.
  const delaysMs = await page.evaluateHandle(() => {
    const observed = { interval: 0, timeout: 0 };
    const [createTimer, createSignal] = [setTimeout, AbortSignal.timeout];
    Object.assign(window, {
      setTimeout: (/** @type {() => void} */ callback, /** @type {number} */ ms) => createTimer(callback, observed.interval = ms),
    });
    AbortSignal.timeout = (ms) => createSignal.call(AbortSignal, observed.timeout = ms);
    return observed;
  });
  await page.route(/\/v1\//, () => {});
  await waitForError("does not answer");
  await waitForTile("Pending", /^–$/);
  assert.deepEqual(new Set(await getTile("").allTextContents()), new Set(["–"]));
  assert.doesNotMatch(await page.locator("#view").innerText(), /None\./);
  await page.waitForFunction(({ interval, timeout }) => interval && timeout && interval + timeout <= 5000, delaysMs);
  await page.unrouteAll();
  await waitForTile("Pending", /^\d/);
  await waitForNoError();
}

async function testSearch() {
  const row = getRows("Requests").filter({ hasText: request.id.slice(0, 8) });
  await openView("Requests");
  await row.waitFor();
  await page.getByLabel("Request id").fill("00000000");
  await clickButton("Search");
  await getPanel("Requests").getByText("None.").waitFor();
  await page.getByLabel("Request id").fill(` ${request.id.slice(0, 8)} `);
  await page.getByLabel("Release").fill(` ${request.release}`);
  await clickButton("Search");
  await getPanel("Requests").getByText("begins or ends with a space").waitFor();
  await page.getByLabel("Release").fill(request.release);
  await clickButton("Search");
  await row.waitFor();

  await failCalls(/\/v1\/requests\?/);
  await clickButton("Search");
  await waitForError(INJECTED_DETAIL);
  await waitForPolls();
  await waitForError(INJECTED_DETAIL);
  assert.equal(await row.count(), 0);
  await page.unrouteAll({ behavior: "wait" });
  await row.waitFor();
  await waitForNoError();
}

async function testSignature() {
  await getRows("Requests").getByRole("link").first().click();
  await getPanel("Signature").getByText(request.signature).waitFor();
  await saveDownload(page.getByRole("button", { name: "Download" }), (fileName) => join(downloadDirectory, fileName));
  const payloadPath = join(downloadDirectory, "payload");
  await saveDownload(getPanel("Statement").getByRole("button"), () => payloadPath);
  await getPanel("Statement").getByText(`sha256:${createHash("sha256").update(await readFile(payloadPath)).digest("hex")}`).waitFor();
  await page.locator("dl", { hasText: /Token namepipelineToken revoked.*UTC/ }).waitFor();
  await inspectPage("signature");
  await page.goBack();
  await getRows("Requests").waitFor();
  assert.equal(await page.getByLabel("Release").inputValue(), request.release);
}

async function testBackAndReload() {
  await clickButton("Sign out");
  await signIn(adminToken);
  await openView("Groups");
  await page.getByLabel("Search").fill("roup-");
  await clickButton("Next");
  await getRows("Groups").getByRole("link").first().click();
  await getPanel("Members").waitFor();
  for (const navigate of [() => page.goBack(), () => page.reload()]) {
    await navigate();
    await page.getByText("26 to 30 of 30").waitFor();
    assert.equal(await page.getByLabel("Search").inputValue(), "roup-");
  }
}

await runTests([testListThatCannotBeLoaded, testIdleFigures, testSearch, testSignature, testBackAndReload, testHungGateway]);
