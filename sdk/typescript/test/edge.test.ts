/** The SDK in `workerd`, the runtime of Cloudflare Workers, which ends the I/O and timers of a finished request. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, mkdtempSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";

import { WAIT_TIMEOUT_MS } from "./dev-cluster.js";
import { createRange, useCluster, waitUntil } from "./harness.js";

const cluster = await useCluster(["--regions=1"]);
const workerdPath = (createRequire(import.meta.url)("workerd") as { default: string }).default;

/** Starts `edge-worker.mjs` with a new database, and returns a function that makes it run an action. */
async function startWorker(context: TestContext, totalTimeoutMs = WAIT_TIMEOUT_MS) {
  const directory = mkdtempSync(join(tmpdir(), "kuroshio-worker-"));
  context.after(() => rmSync(directory, { recursive: true }));
  cpSync("dist", join(directory, "sdk"), { recursive: true });
  cpSync("test/edge-worker.mjs", join(directory, "worker.mjs"));
  const sdkPaths = readdirSync(directory, { recursive: true, encoding: "utf8" }).filter((path) => path.endsWith(".js"));
  const modules = ["worker.mjs", ...sdkPaths].map((path) => `(name = "${path}", esModule = embed "${path}")`);
  const gatewayUrl = cluster.nodes[0]!.url;
  writeFileSync(
    join(directory, "config.capnp"),
    `using Workerd = import "/workerd/workerd.capnp";
    const config :Workerd.Config = (
      services = [
        (name = "main", worker = (modules = [${modules.join()}], compatibilityDate = "2026-01-01", globalOutbound = "node")),
        (name = "node", external = (address = "${new URL(gatewayUrl).host}", http = ())),
      ],
      v8Flags = ["--expose-gc"],
      sockets = [(name = "http", address = "127.0.0.1:0", http = (), service = "main")],
    );`,
  );
  const flags = ["serve", "--control-fd=3", "config.capnp"];
  const workerd = spawn(workerdPath, flags, { cwd: directory, stdio: ["ignore", "inherit", "inherit", "pipe"] });
  context.after(() => workerd.kill("SIGKILL"));
  const signal = AbortSignal.timeout(WAIT_TIMEOUT_MS);
  const { port } = JSON.parse(String(await once(workerd.stdio[3]!, "data", { signal }))) as { port: number };
  const { name } = (await cluster.createDatabase()).database;
  const config = {
    gatewayUrls: [gatewayUrl],
    token: cluster.admin_token,
    attemptTimeoutMs: WAIT_TIMEOUT_MS,
    totalTimeoutMs,
    maxTransactionRunCount: 1,
  };
  return async (action: string): Promise<unknown> => {
    const init = { method: "POST", body: JSON.stringify({ config, name, action }) };
    const response = await fetch(`http://127.0.0.1:${port}`, { ...init, signal: AbortSignal.timeout(WAIT_TIMEOUT_MS) });
    assert.equal(response.status, 200, `the status of the action "${action}"`);
    return await response.json();
  };
}

test("no commit depends on another incoming request", async (context) => {
  const runAction = await startWorker(context);
  const runRound = async () => (await Promise.all([runAction("abandon commits"), runAction("commit")]))[1] as number[];
  const values = (await Promise.all(createRange(50).map(runRound))).flat();
  assert.deepEqual(
    values.sort((left, right) => left - right),
    createRange(500).map((index) => index + 1),
  );
});

test("the transactions of concurrent requests do not fail each other", async (context) => {
  const runAction = await startWorker(context);
  const values = (await Promise.all(createRange(30).map(() => runAction("transact")))).flat() as number[];
  assert.deepEqual(
    values.sort((left, right) => left - right),
    createRange(90).map((index) => index + 1),
  );
});

test("waiting transactions stay within the 10,000 timers of their request", async (context) => {
  const runAction = await startWorker(context);
  assert.equal(await runAction("queue transactions"), true);
});

for (const action of ["many commits", "many transactions"]) {
  test(`${action} share the last 100 timers of their request`, async (context) => {
    const runAction = await startWorker(context);
    assert.deepEqual(await runAction(action), { committed: 3000 });
  });
}

test("a call ends if its request has no timer left", async (context) => {
  const runAction = await startWorker(context);
  assert.deepEqual(await runAction("commits without timers"), { unknown: 10 });
});

test("no transaction waits for the claim of a finished request", async (context) => {
  const runAction = await startWorker(context);
  const values = [];
  for (const action of ["abandon transactions", "transact", "abandon transactions", "transact"]) {
    values.push(...((await runAction(action)) as number[]));
  }
  assert.equal(new Set(values).size, 8);
});

test("no feed iterator waits for the poll of a finished request", async (context) => {
  const runAction = await startWorker(context);
  await runAction("abandon watch");
  assert.equal(await runAction("watch"), 1);
});

test("the client does not retain the feed iterator of a finished request", async (context) => {
  const runAction = await startWorker(context, 5000);
  await Promise.all(createRange(10).map(() => runAction("abandon idle watch")));
  await waitUntil("no iterator is reachable", async () => (await runAction("count retained watches")) === 0);
});

test("the calls of a finished request stop counting toward maxPendingCallCount", async (context) => {
  const runAction = await startWorker(context, 10);
  await runAction("abandon commits");
  await waitUntil("only the newest calls count", async () => (await runAction("abandon commits")) === 10);
});
