// Follows a pending request to its cause: six members are offline. One gateway is down too.

import assert from "node:assert/strict";
import {
  changeResponses, getPanel, getRows, input, inspectPage, openView, page, runTests, signIn, waitForError, waitForValue,
} from "./driver.js";

/** @type {{url: string, token: string, peerPid: number, coordinatorPids: number[]}} */
const { url, token, peerPid, coordinatorPids } = input;

async function testStalledGroup() {
  await page.goto(url);
  await signIn(token);
  await getPanel("Problems").getByText("gateway-2 is down since").waitFor();
  await getPanel("Problems").getByText("group-0 cannot sign: group group-0 needs 10 members and lacks 1; offline: signer-").waitFor();
  for (const name of ["Pending", "Backfill"]) await page.locator(".tiles .panel", { hasText: name }).locator("strong", { hasText: /^1$/ }).waitFor();
  await inspectPage("problems");
  await getPanel("Problems").getByRole("link", { name: "group-0" }).click();
  const offlineRows = getRows("Members").filter({ hasText: /offline.*UTC/ });
  await offlineRows.nth(5).waitFor();
  await waitForValue(async () => (await offlineRows.getByRole("link").allTextContents()).sort(), [0, 1, 2, 3, 4, 5].map((index) => `signer-${index}`));
  await inspectPage("stalled-group");
  await page.getByRole("main").getByRole("link", { name: "Requests" }).click();
  await getRows("Requests").filter({ hasText: "pending" }).getByRole("link").first().click();
  await page.getByText(/needs 10 members and lacks 1; offline: signer-/).waitFor();
}

async function testRequestViewsDuringOutage() {
  const state = page.locator("#view .badge", { hasText: "pending" });
  for (const navigate of [() => page.reload(), () => page.goto(`${url}/console/#requests?group=group-0`).then(() => getRows("Requests").waitFor())]) {
    await navigate();
    await state.waitFor();
    await page.route(/\/v1\//, () => {});
    await waitForError("does not answer");
    assert.equal(await state.count(), 0, "a request's old state is shown");
    await page.unrouteAll();
    await state.waitFor();
  }
}

async function testPendingRowFinishes() {
  const id = (await getRows("Requests").getByRole("link").first().getAttribute("href"))?.split("id=")[1];
  const cancelRequest = () => fetch(`${url}/v1/requests/${id}/cancel`, { method: "POST", headers: { Authorization: `Bearer ${token}` } });
  while ((await cancelRequest()).status === 503);
  await getRows("Requests").filter({ hasText: "refused" }).waitFor();
}

async function testMissingLeaderReport() {
  const cluster = {
    connected_signer_count: 0, coordinators: [], slow_signers: [], offline_gateways: {}, offline_signers: {}, stalled_groups: {},
  };
  await changeResponses(/\/v1\/status/, (status) => ({ ...status, cluster, has_leader_report: false, has_coordinator_report: false }));
  await changeResponses(/\/v1\/groups/, (json) => {
    for (const group of json.items ?? [json]) group.can_sign = null;
    return json;
  });
  await openView("Overview");
  await page.reload();
  assert.equal(await getPanel("Groups by spare members").getByRole("link").innerText(), "unknown");
  await getPanel("Groups by spare members").getByRole("link").click();
  await getRows("Groups").filter({ hasText: "unknown" }).nth(3).waitFor();
  await page.unrouteAll({ behavior: "wait" });
}

/** The other running gateway is paused, so that this one has no majority. */
async function testElection() {
  await openView("Overview");
  const leader = page.locator(".tiles .panel", { hasText: "Leader" }).locator("strong");
  await leader.getByText("gateway-").waitFor();
  process.kill(peerPid, "SIGSTOP");
  await waitForError("this gateway cannot confirm that its state is current: no leader is known");
  await leader.getByText("–").waitFor();
  await inspectPage("no-leader");
  process.kill(peerPid, "SIGCONT");
  await leader.getByText("gateway-").waitFor();
  await page.getByRole("alert").waitFor({ state: "hidden" });
}

async function testMissingCoordinators() {
  for (const pid of coordinatorPids) process.kill(pid, "SIGSTOP");
  await getPanel("Problems").getByText("Every coordinator is disconnected").waitFor();
  await getPanel("Slow members").getByText("Unknown").waitFor();
  await inspectPage("no-coordinator");
  for (const pid of coordinatorPids) process.kill(pid, "SIGCONT");
  await getPanel("Slow members").getByText("None.").or(getRows("Slow members").first()).waitFor();
}

await runTests([
  testStalledGroup, testRequestViewsDuringOutage, testPendingRowFinishes, testMissingLeaderReport, testElection, testMissingCoordinators,
]);
