// Checks the status page in headless Chromium, on 2 regions of 3 nodes. It prints one line for each expectation.
import { execFileSync } from "node:child_process";
import { createRequire } from "node:module";
import process from "node:process";
import { CHECKOUT, importSdk, runScenario, sleepFor, waitUntil } from "./clients_cluster.mjs";

const { chromium } = createRequire(`${CHECKOUT}/.test-tools/`)("playwright-core");
const executablePath = execFileSync("which", [process.env.CHROMIUM ?? "chromium"], { encoding: "utf8" }).trim();
const SEARCH_COUNT = 6;
let failureCount = 0;

function reportResult(expected, actual, isBroken) {
  failureCount += Number(isBroken);
  console.log(`${isBroken ? "BROKEN" : "ok"}: expected ${expected}; actual: ${actual}`);
}

async function signIn(browser, node, token) {
  const page = await browser.newPage();
  page.setDefaultTimeout(60_000);
  await page.goto(`${node.url}/status`);
  await page.getByLabel("Token").fill(token);
  await page.getByRole("button", { name: "Show status" }).click();
  return page;
}

const waitForRanking = (page, search) => page.waitForResponse((response) => response.url().includes(`search=${search}&`));

/** Returns the cells of the first row by their headings, once the page shows a new reply to `search`. */
async function searchDatabases(page, search) {
  await page.getByLabel("Find by name").fill(search);
  for (let index = 0; index < 2; index++) await waitForRanking(page, search);
  return await page.locator("#databases").evaluate(({ rows: [head, row] }) =>
    Object.fromEntries([...(row?.cells ?? [])].map((cell, index) => [head.cells[index].textContent, cell.textContent])),
  );
}

async function checkHealthyCluster(cluster, browser, page, commitAddition) {
  await searchDatabases(page, "game-2");
  const text = await page.locator("section", { has: page.locator("#databases") }).textContent();
  reportResult("a statement that no database is named game-2", text.includes("game-20") ? "the row of game-20" : text, !/no database/i.test(text));

  await page.locator("#databases td").first().selectText();
  for (let index = 0; index < 2; index++) await waitForRanking(page, "game-2");
  const selection = await page.evaluate("getSelection().toString()");
  reportResult("a selected name stays selected", JSON.stringify(selection), !selection.includes("game-20"));

  await searchDatabases(page, "ledger");
  const rates = [];
  for (let index = 0; index < 4; index++) {
    await commitAddition();
    await sleepFor(4000);
    rates.push(await page.locator("#databases td").nth(6).textContent());
  }
  reportResult("a rate above 0 for 0.25 commits per second", rates, rates.every((rate) => rate === "0"));

  const definition = { databases: ["*"], access: "monitor", expires_at_ms: Date.now() + 5000 };
  const { token } = JSON.parse((await cluster.sendRequest(cluster.nodes[0], "POST", "/v1/tokens", definition)).text);
  await sleepFor(6000);
  const expiredPage = await signIn(browser, cluster.nodes[0], token);
  const message = await expiredPage.locator("#error", { hasText: "expire" }).textContent();
  reportResult("a readable time of a token's expiry", message, /\d{13}/.test(message));
  await expiredPage.close();
}

/** Each of these requests is what one tab sends. */
async function checkConcurrentSearches(cluster, node) {
  const measureSearchMs = async (search) => {
    const startMs = performance.now();
    await cluster.sendRequest(node, "GET", `/v1/cluster/databases/status?search=${search}`);
    return Math.round(performance.now() - startMs);
  };
  const singleMs = await measureSearchMs("alone");
  const maxMs = Math.max(...(await Promise.all(Array.from({ length: SEARCH_COUNT }, (_, index) => measureSearchMs(index)))));
  reportResult(`${SEARCH_COUNT} searches beside a dead node take about ${singleMs} ms, as one does`, `${maxMs} ms`, maxMs > 2 * singleMs + 2000);
}

await runScenario(async (cluster) => {
  const { BundleBuilder, Client, requireCommitted } = await importSdk();
  const client = new Client({ gatewayUrls: cluster.urls, token: cluster.token });
  for (const name of ["ledger", "game-20"]) await client.createDatabase({ name, homeRegion: cluster.region });
  const commitAddition = async () => requireCommitted(await client.getDatabase("ledger").commit(new BundleBuilder().addToCounter(["gold"], 1)));
  await commitAddition();
  const servingNode = cluster.nodes.at(-1);
  const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
  const page = await signIn(browser, servingNode, cluster.token);
  await checkHealthyCluster(cluster, browser, page, commitAddition);

  const initialRow = await searchDatabases(page, "ledger");
  if (initialRow.Size === "0 B") throw new Error("the size of ledger is 0 B before the fault");
  const homeNodes = cluster.nodes.filter(({ region }) => region === cluster.region);
  const stoppedNodes = [homeNodes.find(({ name }) => name === initialRow.Leader), homeNodes.find(({ name }) => name !== initialRow.Leader)];
  for (const { pid } of stoppedNodes) process.kill(pid, "SIGKILL");
  const { Size: size } = await searchDatabases(page, "ledger");
  reportResult(`an unknown size or ${initialRow.Size} without a leader`, size, size === "0 B");

  await page.getByLabel("Find by name").fill("");
  await checkConcurrentSearches(cluster, cluster.nodes.at(-2));

  process.kill(servingNode.pid, "SIGKILL");
  await waitUntil(() => page.locator("#error").isVisible(), 30_000, "an error on the page");
  const state = await page.locator("#nodes tr", { hasText: servingNode.name }).textContent();
  const hasAge = /\bago\b|\bold\b|outdated/i.test(await page.locator("body").innerText());
  reportResult("the age of the figures after the loss of the serving node", hasAge || `none, beside "${state}"`, !hasAge);
  await browser.close();
  return failureCount > 0;
}, ["--regions", "2"]);
