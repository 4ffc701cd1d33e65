/** The connections of the SDK in each runtime, against a mock gateway. `runtime-worker.mjs` has the scenarios. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { cpSync, mkdtempSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { createServer, type ServerResponse } from "node:http";
import { createRequire } from "node:module";
import type { AddressInfo, Socket } from "node:net";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { test, type TestContext } from "node:test";
import { promisify } from "node:util";

import type { ClientConfig } from "@kuroshio/client";

import { WAIT_TIMEOUT_MS } from "./dev-cluster.js";

const COMMIT = JSON.stringify({
  status: "committed",
  sequence: 1,
  versionstamp: "0".repeat(20),
  time_ms: 0,
  results: [],
});
const REFUSAL = JSON.stringify({ status: "unknown", retryable: true, reason: "rate_limited", message: "" });
const POOL_CALL_COUNT = 30;
/** Names a version whose `node:http` is faulty, and fails if the SDK loads that module. */
const EARLIER_DENO_PRELOAD = `Object.defineProperty(navigator, "userAgent", { value: "Deno/2.7.9" });
  process.getBuiltinModule = (name) => { if (name === "node:http") throw new Error("node:http is loaded"); };`;
const PROXY_VARIABLES = ["HTTP_PROXY", "ALL_PROXY", "NO_PROXY"];
const COMMANDS = {
  node: [process.execPath, "main.js"],
  deno: ["deno", "run", "--allow-net=127.0.0.1", "main.js"],
  // For a host that is no loopback address, Deno uses `fetch`.
  "deno with fetch": ["deno", "run", "--allow-net=0.0.0.0", "main.js"],
  "earlier deno": ["deno", "run", "--allow-net=127.0.0.1", "--allow-env", "--preload=./earlier-deno.js", "main.js"],
  bun: [resolve("node_modules/.bin/bun"), "main.js"],
  workerd: [(createRequire(import.meta.url)("workerd") as { default: string }).default, "test", "config.capnp"],
};

/**
 * Returns the URL of a gateway that never answers for the database `stalled`. It answers the requests for `pool` once
 * it has `POOL_CALL_COUNT` of them, and ignores later requests on their connections. It closes the connection of the
 * first request for `reset`, and refuses the later ones.
 */
async function startGateway(context: TestContext): Promise<string> {
  const [poolResponses, lostSockets] = [[] as ServerResponse[], new Set<Socket>()];
  let resetRequestCount = 0;
  const server = createServer((request, response) => {
    request.resume().on("end", () => {
      if (request.url!.includes("/reset/"))
        return void (resetRequestCount++ === 0 ? request.socket.destroy() : response.writeHead(429).end(REFUSAL));
      if (lostSockets.has(request.socket) || request.url!.includes("/stalled/")) return;
      if (!request.url!.includes("/pool/") || poolResponses.length === POOL_CALL_COUNT)
        return void response.end(COMMIT);
      lostSockets.add(request.socket);
      if (poolResponses.push(response) === POOL_CALL_COUNT) for (const held of poolResponses) held.end(COMMIT);
    });
  });
  server.keepAliveTimeout = 0;
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

async function runScenario(
  context: TestContext,
  runtime: keyof typeof COMMANDS,
  name: string,
  timeouts: Partial<ClientConfig>,
  hasCustomFetch = false,
  variables: NodeJS.ProcessEnv = {},
): Promise<void> {
  const directory = mkdtempSync(join(tmpdir(), "kuroshio-runtime-"));
  context.after(() => rmSync(directory, { recursive: true }));
  cpSync("dist", join(directory, "sdk"), { recursive: true });
  cpSync("test/runtime-worker.mjs", join(directory, "worker.js"));
  const paths = readdirSync(directory, { recursive: true, encoding: "utf8" }).filter((path) => path.endsWith(".js"));
  const [url, allowPlaintext] = [await startGateway(context), runtime === "deno with fetch"];
  const gatewayUrls = [allowPlaintext ? url.replace("127.0.0.1", "0.0.0.0") : url];
  const config = { gatewayUrls, token: "token", allowPlaintext, ...timeouts };
  const call = `runScenario(${JSON.stringify({ name, config, hasCustomFetch })})`;
  const main = runtime === "workerd" ? `export default { test: () => ${call} };` : `await ${call}; process.exit(0);`;
  writeFileSync(join(directory, "main.js"), `import { runScenario } from "./worker.js"; ${main}`);
  writeFileSync(join(directory, "earlier-deno.js"), EARLIER_DENO_PRELOAD);
  writeFileSync(join(directory, "package.json"), '{"type": "module"}');
  const modules = ["main.js", ...paths].map((path) => `(name = "${path}", esModule = embed "${path}")`);
  writeFileSync(
    join(directory, "config.capnp"),
    `using Workerd = import "/workerd/workerd.capnp";
    const config :Workerd.Config = (services = [
      (name = "main", worker = (modules = [${modules.join()}], compatibilityDate = "2026-01-01")),
      (name = "internet", network = (allow = ["127.0.0.1/32"])),
    ]);`,
  );
  const [program, ...flags] = COMMANDS[runtime];
  const env = { ...process.env, DENO_NO_UPDATE_CHECK: "1", DO_NOT_TRACK: "1", ...variables };
  await promisify(execFile)(program!, flags, { cwd: directory, env, timeout: WAIT_TIMEOUT_MS, killSignal: "SIGKILL" });
}

for (const runtime of ["node", "deno", "deno with fetch", "bun", "workerd"] as const) {
  for (const hasCustomFetch of runtime === "workerd" ? [false] : [false, true]) {
    test(`on ${runtime}, calls leave lost idle connections${hasCustomFetch ? " of a custom fetch" : ""}`, (context) =>
      runScenario(context, runtime, "loseIdleConnections", {}, hasCustomFetch));
    test(`on ${runtime}, a reset commit is not rate_limited${hasCustomFetch ? " with a custom fetch" : ""}`, (context) =>
      runScenario(context, runtime, "resetConnection", { totalTimeoutMs: 2000 }, hasCustomFetch));
  }
  const timeouts = { attemptTimeoutMs: 2 * WAIT_TIMEOUT_MS, totalTimeoutMs: 2 * WAIT_TIMEOUT_MS };
  test(`on ${runtime}, the open requests of a stalled database delay no other`, (context) =>
    runScenario(context, runtime, "stallOtherDatabase", timeouts));
  if (runtime === "workerd") continue;
  test(`on ${runtime}, idle feed iterators share a poll`, (context) =>
    runScenario(context, runtime, "watchOtherDatabase", timeouts));
}

for (const runtime of ["node", "deno", "bun"] as const) {
  test(`on ${runtime}, the token of a loopback URL does not reach HTTP_PROXY`, async (context) => {
    let proxyRequestCount = 0;
    const proxy = createServer((_, response) => void (proxyRequestCount++, response.end(COMMIT)));
    await once(proxy.listen(0, "127.0.0.1"), "listening");
    context.after(() => proxy.close().closeAllConnections());
    const url = `http://127.0.0.1:${(proxy.address() as AddressInfo).port}`;
    const variables = { HTTP_PROXY: url, http_proxy: url, NO_PROXY: "", no_proxy: "", NODE_USE_ENV_PROXY: "1" };
    await runScenario(context, runtime, "commitOnce", { totalTimeoutMs: WAIT_TIMEOUT_MS }, false, variables);
    assert.equal(proxyRequestCount, 0);
  });
}

test("on an earlier Deno, a loopback URL uses fetch, and is refused if that would use a proxy", async (context) => {
  const proxyUrl = await startGateway(context);
  const commitWith = (variables: Record<string, string>, allowPlaintext = false) =>
    runScenario(context, "earlier deno", "commitOnce", { totalTimeoutMs: WAIT_TIMEOUT_MS, allowPlaintext }, false, {
      ...Object.fromEntries(
        PROXY_VARIABLES.flatMap((name) => [name, name.toLowerCase()]).map((name) => [name, undefined]),
      ),
      ...variables,
    });
  await commitWith({});
  for (const name of ["HTTP_PROXY", "http_proxy", "ALL_PROXY"]) {
    await assert.rejects(
      commitWith({ [name]: proxyUrl, NO_PROXY: "*,localhost,10.0.0.0/8" }),
      /127\.0\.0\.1 in NO_PROXY/,
    );
  }
  for (const exemptions of ["", "127.0.0.2/32", "127.0/8"]) {
    await assert.rejects(
      commitWith({ HTTP_PROXY: proxyUrl, NO_PROXY: exemptions, no_proxy: "127.0.0.1" }),
      /127\.0\.0\.1 in NO_PROXY/,
    );
  }
  for (const exemptions of ["localhost, 127.0.0.1", "127.0.0.0/8", "0.0.0.0/0"]) {
    await commitWith({ HTTP_PROXY: proxyUrl, no_proxy: exemptions });
  }
  await commitWith({ HTTP_PROXY: proxyUrl }, true);
});

test("on workerd, calls return to a failed gateway although no probe ends", (context) =>
  runScenario(context, "workerd", "returnToGateway", {}));

test("on workerd, a lasting failure is retried beyond overloadTimeoutMs", (context) =>
  runScenario(context, "workerd", "outlastStall", { overloadTimeoutMs: 700, totalTimeoutMs: WAIT_TIMEOUT_MS }));
