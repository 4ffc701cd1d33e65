// Drives the status page in headless Chromium. visibility.rs starts the cluster and the load.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createRequire } from "node:module";

const { TEST_TOOLS_DIRECTORY, NODE_URL, VIEWER_TOKEN, TENANT_TOKEN, ADMIN_TOKEN, US_WEST_3_PID, PAUSED_PIDS } = process.env;
const { chromium } = createRequire(`${TEST_TOOLS_DIRECTORY}/`)("playwright-core");
const executablePath = execFileSync("which", [process.env.CHROMIUM ?? "chromium"], { encoding: "utf8" }).trim();

const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
const page = await browser.newPage();
page.setDefaultTimeout(120_000);
const [requestedUrls, scriptErrors] = [[], []];
page.on("request", (request) => requestedUrls.push(request.url()));
page.on("pageerror", (error) => scriptErrors.push(error.message));

const firstRow = "#databases tbody tr:first-child";
const waitForText = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

/** Completes once the page has rendered a further ranking. */
async function waitForRanking() {
  for (let index = 0; index < 2; index++) await page.waitForResponse(/databases\/status/);
}

/** A lifetime that ends before the token is created is refused. */
async function createExpiringToken() {
  for (const lifetimeMs of [3000, 15_000, 60_000]) {
    const body = JSON.stringify({ databases: ["*"], access: "monitor", expires_at_ms: Date.now() + lifetimeMs });
    const response = await fetch(`${NODE_URL}/v1/tokens`, { method: "POST", headers: { authorization: `Bearer ${ADMIN_TOKEN}` }, body });
    if (response.ok) return (await response.json()).token;
  }
  assert.fail("no token was created");
}

async function signIn(token) {
  await page.getByLabel("Token").fill(token);
  await page.getByRole("button", { name: "Show status" }).click();
}

async function checkLiveCluster() {
  await signIn(`${VIEWER_TOKEN}\u200b`);
  await waitForText("#error", "U+200B");
  await signIn("wrong");
  await waitForText("#error", "not valid");
  await signIn(TENANT_TOKEN);
  await waitForText("#error", "does not permit");
  assert(await page.locator("main").isHidden());
  await signIn(await createExpiringToken());
  await waitForText("#error", /token expired on \d+ \w+ \d{4}\D+\d+:\d\d/);

  await signIn(VIEWER_TOKEN);
  await waitForText("#health", "Healthy");
  await waitForText("#notices li", "the loss of that region would stop the catalog");
  await waitForText("#summary", "6 of 6");
  await waitForText("#summary", /refused per second0 \/ 0/);
  await waitForText("#regions tr", /us-west3 of 3/);
  await waitForText("#links tr", /us-east–\d+ ms \d+\.\d%/);
  await waitForText("#databases tr", /gameus-east-\d/);
  await waitForText(firstRow, /^gameus-east-\d.*\d \/ \d+\.\d ms/);
  await waitForText("#database-count", "10 of 31");
  await page.getByLabel("Find by name").fill("idle-2");
  await waitForText("#database-count", "10 of 11");
  await waitForText(firstRow, /^an-idle-2us-east/);
  await waitForText("#database-note", "No database is named “idle-2”. The search is case-sensitive.");
  await page.getByLabel("Find by name").fill("an-idle-2");
  await waitForText(firstRow, /^an-idle-2us-east-\d0\.0000 B.*us-east$/);
  assert(await page.locator("#database-note").isHidden());
  await page.locator("#databases td").first().selectText();
  await waitForRanking();
  assert.equal(await page.evaluate("getSelection().toString()"), "an-idle-2");

  await page.route(/search=an-idle-3&/, async (interception) => {
    const json = await (await interception.fetch()).json();
    Object.assign(json.databases[0], { commits_per_s: 0.3, is_size_unknown: true });
    await interception.fulfill({ json });
  });
  await page.getByLabel("Find by name").fill("an-idle-3");
  assert.doesNotMatch(await page.locator("#databases").textContent(), /an-idle-2/);
  await waitForText(firstRow, /^an-idle-3us-east-\d0\.000unknown0 B0\.3/);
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
  await waitForText("#age:visible", /outdated: they arrived \d+ s ago/);
  await page.context().setOffline(false);
  await waitForText("#health", "problem");
  assert(await page.locator("#age").isHidden());

  await page.getByRole("button", { name: "Sign out" }).click();
  await page.reload();
  await page.getByLabel("Token").waitFor();
}

async function checkLostQuorum() {
  await signIn(VIEWER_TOKEN);
  await waitForText("#health", "problem");
  const signalNodes = (signal) => PAUSED_PIDS.split(" ").forEach((pid) => process.kill(Number(pid), signal));
  signalNodes("SIGSTOP");
  try {
    await waitForText("#error", "Sign in with the admin token");
    // The next request is overdue before it is refused.
    await page.waitForRequest("**/v1/cluster/status");
    await page.waitForTimeout(3500);
    assert.doesNotMatch(await page.locator("#error").textContent(), /has not answered/);
    await page.getByRole("button", { name: "Sign out" }).click();
    await signIn(ADMIN_TOKEN);
    await page.getByLabel("Find by name").fill("an-idle-4");
    await waitForText(firstRow, /^an-idle-4–0\.0000 B/);
  } finally {
    signalNodes("SIGCONT");
  }
}

try {
  await page.goto(`${NODE_URL}/status`);
  await (PAUSED_PIDS ? checkLostQuorum() : checkLiveCluster());
  assert.deepEqual(requestedUrls.filter((url) => !url.startsWith(NODE_URL) || url.includes(VIEWER_TOKEN)), []);
  assert.deepEqual(scriptErrors, []);
} finally {
  await browser.close();
}
