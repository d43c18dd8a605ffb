// Visits each view of a cluster with cheaters, under load.

import assert from "node:assert/strict";
import { join } from "node:path";
import {
  changeResponses, clickButton, getPanel, getRows, input, inspectPage, openView, page, runTests, saveDownload, signIn, waitForError,
  waitForValue, waitUntilPasses,
} from "./driver.js";

/**
 * @type {{url: string, token: string, groupCount: number, downloadDirectory: string,
 *   request: {id: string, key: string, release: string}}}
 */
const { url, token, groupCount, request, downloadDirectory } = input;

async function testSignIn() {
  const response = await page.goto(url);
  assert.match(response?.headers()["content-security-policy"] ?? "", /default-src 'none'/);
  await signIn("tökén");
  await waitForError("ASCII");
  await signIn("unknown");
  await waitForError("unknown or revoked");
  await inspectPage("sign-in");
  const startedAtMs = performance.now();
  await signIn(token);
  await getPanel("Groups by spare members").getByRole("link", { name: "cannot sign" }).waitFor();
  console.log(`${groupCount} groups loaded in ${Math.round(performance.now() - startedAtMs)} ms`);
}

async function testOverview() {
  await page.locator(".tiles .panel", { hasText: "Signatures/s" }).locator("strong", { hasText: /^[1-9]/ }).waitFor();
  await page.locator(".tiles .panel", { hasText: "Latency p50" }).locator("strong", { hasText: /\d m?s/ }).waitFor();
  await page.waitForFunction(() => (document.querySelector("polyline")?.points.length ?? 0) >= 4);
  await getPanel("Slow members").getByRole("link", { name: "signer-3", exact: true }).first().waitFor();
  await getRows("Coordinators").filter({ hasText: /coordinator-1banned/ }).waitFor();
  await waitUntilPasses(async () => {
    // A banned coordinator's last report must not keep describing honest members as slow.
    const rows = await getRows("Slow members").allTextContents();
    assert.ok(rows.length > 0 && rows.every((row) => !row.includes("coordinator-1")), rows.join());
  });
  const listCheaters = async () => (await getPanel("Proven cheaters").getByRole("link").allTextContents()).sort();
  await waitForValue(listCheaters, ["coordinator-1", ...[10, 11, 12, 13, 14, 9].map((index) => `signer-${index}`)]);
  await inspectPage("overview");
  await page.emulateMedia({ colorScheme: "dark" });
  await page.setViewportSize({ width: 400, height: 800 });
  await inspectPage("overview-narrow-dark");
  await page.emulateMedia({ colorScheme: "light" });
  await page.setViewportSize({ width: 1280, height: 800 });
}

async function testGroups() {
  await page.getByRole("link", { name: "cannot sign" }).click();
  await getRows("Groups").first().waitFor();
  await waitForValue(() => getPanel("Groups").locator("tbody a").allTextContents(), ["group-2"]);
  await page.getByRole("link", { name: "Show all groups" }).click();
  await page.getByText(`1 to 25 of ${groupCount.toLocaleString("en-US")}`).waitFor();
  await inspectPage("groups");
  await clickButton("Next");
  await page.getByText("26 to 50 of").waitFor();
  await page.getByLabel("Search").fill(`group-${groupCount - 1}`);
  await waitForValue(() => getPanel("Groups").locator("tbody a").allTextContents(), [`group-${groupCount - 1}`]);
  await page.getByLabel("Search").fill("group-2");
  await page.getByRole("link", { name: "group-2", exact: true }).click();
  await getRows("Members").first().waitFor();
  await waitForValue(() => getRows("Members").filter({ hasText: "excluded" }).count(), 6);
  await inspectPage("group");
}

/** Each cause begins and ends without a new edition. */
async function testGatewayVerdict() {
  const isListed = () => getPanel("Problems").getByText("group-3 cannot sign: injected cause").count();
  const changeGroup = (/** @type {(group: any) => object} */ change) => changeResponses(/\/v1\/groups/, (json) => {
    for (const group of json.items ?? [json]) {
      if (group.id === "group-3") Object.assign(group, { can_sign: false, detail: "injected cause" }, change(group));
    }
    return json;
  });
  const restoreGroup = async () => {
    await page.unrouteAll({ behavior: "wait" });
    await waitForValue(async () => (await getPanel("Problems").getByText(/group-[23] cannot sign/).allTextContents()).map((text) => text.slice(0, 7)), ["group-2"]);
  };
  await changeGroup(({ members }) => ({
    spare_member_count: -10, members: members.map((/** @type {object} */ member) => ({ ...member, state: "offline", reason: "not_enrolled" })),
  }));
  await page.goto(`${url}/console/#overview`);
  await page.reload();
  await waitForValue(isListed, 1);
  await restoreGroup();

  // Every coordinator rejects the group's requests.
  await changeGroup(() => ({}));
  await changeResponses(/\/v1\/status/, (status) => ({ ...status, cluster: { ...status.cluster, stalled_groups: { "group-3": {} } } }));
  await waitForValue(isListed, 1);
  await restoreGroup();
}

async function testRequests() {
  await page.getByRole("main").getByRole("link", { name: "Requests" }).click();
  await getRows("Requests").filter({ hasText: "refused" }).getByRole("link").first().click();
  await page.getByText("group_below_threshold").waitFor();
  await openView("Requests");
  const newestRow = getRows("Requests").filter({ hasText: await getRows("Requests").getByRole("link").first().innerText() });
  await inspectPage("requests");
  await page.getByLabel("Release").fill(request.release);
  await page.getByRole("link", { name: "Older" }).click();
  await newestRow.waitFor({ state: "detached" });
  await getRows("Requests").first().waitFor();
  assert.equal(await newestRow.count(), 0);
  assert.equal(await page.getByLabel("Release").inputValue(), request.release, "paging discarded the input");
  await clickButton("Search");
  const row = getRows("Requests").filter({ hasText: request.id.slice(0, 8) });
  await row.waitFor();
  await waitForValue(() => row.locator("bdi").allTextContents(), [request.key, request.release, "admin"]);
  await inspectPage("requests-with-markup");
  await page.getByLabel("Requester").fill("nobody");
  await clickButton("Search");
  await getPanel("Requests").getByText("None.").waitFor();
  await page.getByLabel("Requester").fill("admin");
  await page.getByLabel("Digest").fill("ab".repeat(32));
  await page.getByLabel("Since").fill("2020-01-31");
  await page.getByLabel("Until").fill("2999-01-31 12:00:00 UTC");
  await Promise.all([page.waitForResponse((response) => response.ok() && response.url().includes("until=2999")), clickButton("Search")]);
  await getPanel("Requests").getByText(/Listed at .* UTC/).waitFor();
  await page.getByLabel("Digest").fill("");
  await clickButton("Search");
  const attemptsResponse = page.waitForResponse((response) => response.ok() && response.url().includes(`${request.id}/attempts`));
  await row.getByRole("link").first().click();
  await getRows("Attempts").first().waitFor();
  await waitForValue(() => getPanel(`Request ${request.id}`).locator("dd bdi").allTextContents(), [request.key, request.release, "admin"]);
  const { items } = await (await attemptsResponse).json();
  await waitForValue(() => getRows("Attempts").count(), items.length);
  await waitForValue(async () => (await getRows("Attempts").first().locator(".badge").allTextContents()).sort(), items[0].selected.sort());
  await inspectPage("request");
  for (const [attemptCount, roundCount, expected] of [[1, 2, "1 attempt and 1 probe round,"], [2, 2, "2 attempts, as"], [40, 16, "40 attempts, of which"]]) {
    await changeResponses(/\/v1\/requests\/\w+(\/attempts)?\?/, (json) => ({ ...json, attempt_count: attemptCount, items: Array(roundCount).fill(items[0]) }));
    await page.reload();
    await getPanel("Attempts").getByText(`${expected}`).waitFor();
    await page.unrouteAll({ behavior: "wait" });
  }
  const { selected } = items[0];
  const createAttempt = (/** @type {number} */ start_offset_ms, /** @type {string[]} */ silent) => ({ start_offset_ms, selected, silent, declined: [], invalid: [] });
  await changeResponses(/\/attempts\?/, (json) => ({ ...json, items: [createAttempt(0, [selected[0]]), createAttempt(90, []), createAttempt(160, selected)] }));
  await changeResponses(/\/submission\?/, (json) => ({ ...json, forwarded_for: ["192.0.2.1"] }));
  await page.setViewportSize({ width: 400, height: 800 });
  await page.reload();
  await getRows("Attempts").nth(2).waitFor();
  await waitForValue(() => getRows("Attempts").locator(".badge.warning").allTextContents(), [selected[0]]);
  await waitUntilPasses(async () => assert.ok(Number((await page.locator("dd", { hasText: "192.0.2.1" }).boundingBox())?.width) > 150));
  await page.setViewportSize({ width: 1280, height: 800 });
  await page.unrouteAll({ behavior: "wait" });
  // The gateway's error message quotes the id.
  await page.goto(`${url}/console/#requests/detail?${new URLSearchParams({ id: request.key })}`);
  await waitForError("<img src=x onerror=alert(1)>");
  await inspectPage("unknown-request");
}

async function testEvidence() {
  await openView("Evidence");
  // The token survives a reload.
  await page.reload();
  for (const [panelName, directoryName] of [["Exclusions", "exclusion"], ["Bans", "ban"]]) {
    for (const name of ["Bundle", "Manifest"]) {
      await saveDownload(getRows(panelName).first().getByRole("button", { name }), () => join(downloadDirectory, directoryName, name));
    }
  }
  await inspectPage("evidence");
  await page.getByLabel("Search").fill("group-2");
  await waitForValue(() => getRows("Exclusions").count(), 6);
}

async function testOutageAndSignOut() {
  await page.context().setOffline(true);
  await waitForError("does not answer");
  await page.context().setOffline(false);
  await page.getByRole("alert").waitFor({ state: "hidden" });
  await clickButton("Sign out");
  await page.getByLabel("API token").waitFor();
  assert.equal(await page.evaluate(() => sessionStorage.length + localStorage.length), 0);
  assert.equal(await page.locator("#view").textContent(), "");
}

await runTests([testSignIn, testOverview, testGroups, testRequests, testEvidence, testGatewayVerdict, testOutageAndSignOut]);
