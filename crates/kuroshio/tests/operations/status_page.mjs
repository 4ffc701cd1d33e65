// Drives the status page in headless Chromium. visibility.rs starts the cluster and the load.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createRequire } from "node:module";

const { TEST_TOOLS_DIRECTORY, NODE_URL, VIEWER_TOKEN, TENANT_TOKEN, US_WEST_3_PID } = process.env;
const { chromium } = createRequire(`${TEST_TOOLS_DIRECTORY}/`)("playwright-core");
const executablePath = execFileSync("which", [process.env.CHROMIUM ?? "chromium"], { encoding: "utf8" }).trim();

const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
const page = await browser.newPage();
page.setDefaultTimeout(120_000);
const [requestedUrls, scriptErrors] = [[], []];
page.on("request", (request) => requestedUrls.push(request.url()));
page.on("pageerror", (error) => scriptErrors.push(error.message));

const waitForText = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

async function signIn(token) {
  await page.getByLabel("Token").fill(token);
  await page.getByRole("button", { name: "Show status" }).click();
}

try {
  await page.goto(`${NODE_URL}/status`);
  await signIn(`${VIEWER_TOKEN}\u200b`);
  await waitForText("#error", "U+200B");
  await signIn("wrong");
  await waitForText("#error", "not valid");
  await signIn(TENANT_TOKEN);
  await waitForText("#error", "does not permit");
  assert(await page.locator("main").isHidden());

  await signIn(VIEWER_TOKEN);
  await waitForText("#health", "Healthy");
  await waitForText("#notices li", "the loss of that region would stop the catalog");
  await waitForText("#summary", "6 of 6");
  await waitForText("#summary", /refused per second0 \/ 0/);
  await waitForText("#regions tr", /us-west3 of 3/);
  await waitForText("#links tr", /us-east–\d+ ms \d+\.\d%/);
  await waitForText("#databases tr", /gameus-east-\d/);
  const firstRow = "#databases tbody tr:first-child";
  await waitForText(firstRow, /^gameus-east-\d.*\d \/ \d+\.\d ms/);
  await waitForText("#database-count", "10 of 31");
  await page.getByLabel("Find by name").fill("idle-2");
  await waitForText("#database-count", "10 of 11");
  await waitForText(firstRow, /^an-idle-2us-east/);
  await page.getByLabel("Find by name").fill("&limit=1");
  await waitForText("#databases", "No database was found");
  await page.getByLabel("Find by name").fill("");
  await waitForText(firstRow, /^game/);
  await page.getByLabel("Rank by").selectOption("reads");
  await waitForText(firstRow, /^an-idle-0/);
  await page.getByLabel("Rank by").selectOption("cpu");
  const route = page.locator("#latencies tr", { hasText: /us-westus-east/ });
  await route.waitFor();
  const [rttMs, p50Ms, p99Ms] = (await route.locator("td").allTextContents()).slice(3).map(parseFloat);
  assert(rttMs === 40 && p50Ms >= 39 && p99Ms >= p50Ms, `RTT ${rttMs}, p50 ${p50Ms}, p99 ${p99Ms}`);

  await page.reload();
  await waitForText("#nodes tr", /us-west-3.*ready/);
  process.kill(Number(US_WEST_3_PID), "SIGKILL");
  await waitForText("#problems li", "us-west-3: the node is unreachable");
  await waitForText("#nodes tr", /us-west-3.*unreachable/);

  // Names are validated elsewhere, so markup can be tested only by rewriting a reply.
  const markup = "<img src=x><b>bold</b>";
  await page.route(/\/v1\/cluster\//, async (interception) => {
    const text = await (await interception.fetch()).text();
    await interception.fulfill({ contentType: "application/json", body: text.replace(/us-west|game/g, markup) });
  });
  for (const id of ["problems", "notices", "latencies", "regions", "links", "databases", "nodes"]) await waitForText(`#${id}`, markup);
  assert.equal(await page.locator("img, b").count(), 0);

  // The latest route takes precedence, so the interception never has to be switched off and on while requests are in it.
  await page.route("**/v1/cluster/status", () => {});
  await waitForText("#error", "has not answered within");
  assert.equal(await page.locator("#health").textContent(), "");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await waitForText("#health", "problem");

  await page.context().setOffline(true);
  await waitForText("#error", "Cannot get the status");
  assert.equal(await page.locator("#health").textContent(), "");
  await page.context().setOffline(false);
  await waitForText("#health", "problem");

  await page.getByRole("button", { name: "Sign out" }).click();
  await page.reload();
  await page.getByLabel("Token").waitFor();
  assert.deepEqual(requestedUrls.filter((url) => !url.startsWith(NODE_URL) || url.includes(VIEWER_TOKEN)), []);
  assert.deepEqual(scriptErrors, []);
} finally {
  await browser.close();
}
