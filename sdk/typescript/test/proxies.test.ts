/** The refusals of a node without `no_http_proxy`, directly and behind an HTTP proxy that repeats each POST request. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer, request as sendRequest, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { after, test, type TestContext } from "node:test";

import { BundleBuilder, Client, type Transaction } from "@kuroshio/client";

import { startDevCluster, waitUntil } from "./dev-cluster.js";

const cluster = await startDevCluster(["--regions=1"]);
after(cluster.stopNodes);
const [node, declaredNode] = [cluster.nodes[0]!, cluster.nodes[1]!];
const configPath = node.command.find((argument) => argument.endsWith("node.toml"))!;
writeFileSync(configPath, readFileSync(configPath, "utf8").replace("no_http_proxy = true", ""));
await cluster.restartNode(node);
const admin = new Client({ gatewayUrls: [node.url], token: cluster.admin_token });

/** Returns its URL, and the first copy of each POST request, which it has delayed while the node answered the second. */
async function startProxy(context: TestContext, nodeUrl = node.url, removesAddress = false) {
  const delayedCopies: (() => Promise<IncomingMessage>)[] = [];
  const server = createServer((request, response) => {
    void text(request).then(async (body) => {
      const { method, headers } = request;
      const sendCopy = () =>
        new Promise<IncomingMessage>((resolve, reject) =>
          sendRequest(nodeUrl + request.url!, { method, headers }, resolve)
            .on("error", reject)
            .end(body),
        );
      if (method === "POST") delayedCopies.push(sendCopy);
      const reply = await sendCopy();
      if (removesAddress) delete reply.headers["kuroshio-client-address"];
      reply.pipe(response.writeHead(reply.statusCode!, reply.headers));
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, delayedCopies };
}

/** Sends `callCount` concurrent commits, and returns those that end as `unknown` after a refusal by the quota. */
async function listRefusedCommits(name: string, url: string, callCount: number, sender?: typeof fetch) {
  const client = new Client({ gatewayUrls: [url], token: cluster.admin_token, fetch: sender, totalTimeoutMs: 300 });
  const commitBundle = () => client.getDatabase(name).commit(new BundleBuilder());
  const outcomes = await Promise.all(Array.from({ length: callCount }, commitBundle));
  return outcomes.flatMap((outcome) =>
    outcome.status === "unknown" && outcome.message.includes("max_commits_per_s") ? [outcome] : [],
  );
}

/** Sends `delayedCopies` until `requestId` has committed. */
async function waitForDelayedCommit(
  name: string,
  requestId: string,
  delayedCopies: (() => Promise<IncomingMessage>)[],
) {
  await waitUntil("a delayed copy has applied", async () => {
    if ((await admin.getDatabase(name).lookup(requestId)).status === "committed") return true;
    for (const sendCopy of delayedCopies) await text(await sendCopy());
    return false;
  });
}

for (const callCount of [1, 20]) {
  const name = `game-${callCount}`;
  await admin.createDatabase({ name, homeRegion: node.region, maxCommitsPerS: 1 });

  test(`${callCount} refused commits are rate_limited if no proxy can have copied them`, async () => {
    for (const [url, sender] of [
      [node.url, undefined],
      [declaredNode.url, fetch],
    ] as const) {
      // A call whose timeout falls within an attempt is `unavailable`.
      await waitUntil(`a commit through ${url} is rate_limited`, async () =>
        (await listRefusedCommits(name, url, callCount, sender)).some(({ reason }) => reason === "rate_limited"),
      );
    }
  });

  test(`${callCount} refused commits are not rate_limited if a proxy's copies can apply`, async (context) => {
    const { url, delayedCopies } = await startProxy(context);
    const requestIds: string[] = [];
    for (const sender of [undefined, fetch]) {
      const minCount = requestIds.length + 3;
      await waitUntil("three commits were refused", async () => {
        for (const { reason, refusal, requestId } of await listRefusedCommits(name, url, callCount, sender)) {
          assert.deepEqual([reason, refusal], ["unavailable", "rate_limited"]);
          requestIds.push(requestId);
        }
        return requestIds.length >= minCount;
      });
    }
    await admin.createDatabase({ name, homeRegion: node.region, maxCommitsPerS: null });
    for (const requestId of requestIds) await waitForDelayedCommit(name, requestId, delayedCopies);
  });
}

// Expected failures: see `journal/bugs/open/hidden-proxy-applies-refused-commit.md`. They assert the wrong reason.
for (const [name, nodeUrl, removesAddress] of [
  ["no-http-proxy", declaredNode.url, false],
  ["removed-address", node.url, true],
] as const) {
  test(`with ${name}, a commit that is rate_limited behind a proxy still applies`, async (context) => {
    await admin.createDatabase({ name, homeRegion: node.region, maxCommitsPerS: 1 });
    const { url, delayedCopies } = await startProxy(context, nodeUrl, removesAddress);
    let requestId: string | undefined;
    await waitUntil("a commit is rate_limited", async () => {
      requestId = (await listRefusedCommits(name, url, 1)).find(({ reason }) => reason === "rate_limited")?.requestId;
      return requestId !== undefined;
    });
    await admin.createDatabase({ name, homeRegion: node.region, maxCommitsPerS: null });
    assert.notEqual((await admin.getDatabase(name).lookup(requestId!)).status, "committed");
    await waitForDelayedCommit(name, requestId!, delayedCopies);
  });
}

for (const hasEffect of [false, true]) {
  test(`a rate-limited commit of a stale run, whose copy ${hasEffect ? "applies" : "is delayed"}, is resolved`, async () => {
    const name = `stale-${hasEffect}`;
    await admin.createDatabase({ name, homeRegion: node.region });
    const refuseCommits = async (url: string, init: RequestInit) => {
      if (!url.endsWith("/commit")) return await fetch(url, init);
      if (hasEffect) await (await fetch(url, init)).text();
      const refusal = { status: "unknown", reason: "rate_limited", retryable: true, message: "" };
      return Response.json(refusal, { status: 429, headers: { "kuroshio-client-address": "127.0.0.1:1" } });
    };
    const config = { gatewayUrls: [node.url], token: cluster.admin_token, fetch: refuseCommits };
    const database = new Client({ ...config, totalTimeoutMs: 5000 }).getDatabase(name);
    const claimReward = async (transaction: Transaction) =>
      (await transaction.getValue(["reward"])) ? "already claimed" : (transaction.setValue(["reward"], 1n), "claimed");
    await database.transact((transaction) => transaction.getValue(["reward"]));
    if (!hasEffect) await admin.getDatabase(name).transact(claimReward);
    assert.equal((await database.transact(claimReward)).value, hasEffect ? "claimed" : "already claimed");
  });
}
