// Follows a pending request to its cause: six members are offline. One gateway is down too.

import assert from "node:assert/strict";
import { getPanel, getRows, input, inspectPage, page, runTests, signIn } from "./driver.js";

/** @type {{url: string, token: string}} */
const { url, token } = input;

async function testStalledGroup() {
  await page.goto(url);
  await signIn(token);
  await getPanel("Problems").getByText("gateway-2 is down since").waitFor();
  await getPanel("Problems").getByText("group-0 cannot sign: 6 of 15").waitFor();
  await inspectPage("problems");
  await getPanel("Problems").getByRole("link", { name: "group-0" }).click();
  const offlineRows = getRows("Members").filter({ hasText: /offline.*UTC/ });
  await offlineRows.nth(5).waitFor();
  assert.deepEqual((await offlineRows.getByRole("link").allTextContents()).sort(), [0, 1, 2, 3, 4, 5].map((index) => `signer-${index}`));
  await inspectPage("stalled-group");
  await page.getByRole("main").getByRole("link", { name: "Requests" }).click();
  await getRows("Requests").filter({ hasText: "pending" }).getByRole("link").first().click();
  await page.getByText(/needs 10 members and lacks 1; offline: signer-/).waitFor();
}

await runTests([testStalledGroup]);
