/** `kuroshio verify` records the SDK and both stock Deno KV clients under faults. */

import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { createInterface } from "node:readline";
import { test } from "node:test";

import { reserveBasePort } from "./dev-cluster.js";
import { useCluster } from "./harness.js";

const STOCK_LABELS = ["committed without an id", "failed checks", "rejected", "reads", "watch frames"];
const EXPECTED_LABELS = {
  Deno: STOCK_LABELS,
  "@deno/kv": STOCK_LABELS,
  "TypeScript SDK": [
    "committed",
    "committed transactions",
    "combined transactions",
    "read-only transactions",
    "reads",
    "feed events",
  ],
};

async function runVerify(...flags: string[]) {
  const program = process.env.KUROSHIO_PROGRAM ?? assert.fail("KUROSHIO_PROGRAM is not set, expected a path");
  // The slow disk keeps stock writes in flight, so that a kill separates some from their replies.
  const devFlags = ["--regions=1", "--fsync-delay-ms=100", `--base-port=${await reserveBasePort()}`];
  const commandArguments = ["verify", "--seed=1", ...flags, "--", ...devFlags];
  const { status, stdout, stderr } = spawnSync(program, commandArguments, { encoding: "utf8" });
  return { status, output: stdout + stderr };
}

test("the SDK and the stock clients see no violation under faults", async () => {
  const { status, output } = await runVerify(
    ...["--duration-s=25", "--round-s=20", "--rate=2000", "--databases=8"],
    "--faults=kill,terminate,kill-all,pause,partition,stage-failure",
    "--deno=deno",
    "--deno-kv-package=../../.test-tools/node_modules/@deno/kv",
    "--typescript-sdk=.",
  );
  assert.equal(status, 0, output);
  assert.match(output, /recovered/);
  for (const [library, labels] of Object.entries(EXPECTED_LABELS)) {
    for (const label of labels) assert.match(output, new RegExp(`^${library} .*"${label}": [1-9]`, "m"));
  }
});

test("a directory without the SDK is refused", async () => {
  const { status, output } = await runVerify("--typescript-sdk=../../docs");
  assert.equal(status, 1, output);
  assert.match(output, /--typescript-sdk \.\.\/\.\.\/docs.*Cannot find module '@kuroshio\/client'/s);
});

test("the driver of the SDK converts the key parts in every field", async (context) => {
  const cluster = await useCluster(["--regions=1", "--nodes-per-region=1"]);
  await cluster.connectClient().createDatabase({ name: "game", homeRegion: cluster.homeRegion });
  const config = JSON.stringify({ nodes: cluster.nodes, token: cluster.admin_token, packageDirectory: process.cwd() });
  const driver = spawn(process.execPath, ["../../tools/kuroshio-verify/clients/sdk.mjs"], {
    env: { ...process.env, KUROSHIO_VERIFY_CONFIG: config },
  });
  context.after(() => driver.kill());
  const lines = createInterface({ input: driver.stdout })[Symbol.asyncIterator]();

  const [member, bytes] = [{ bigint: "2" }, { bytes: "AP8=" }];
  const [prefix, key] = [[member], [member, bytes]];
  const value = { json: { bigint: "3" } };
  const read = { keys: [key], ranges: [{ prefix }], ranks: [{ prefix: [bytes], start_rank: 1, limit: 1 }] };
  const mutations = [
    { op: "push", prefix, value },
    { op: "pop", prefix, count: 1, into: key },
    { op: "set", key, value },
    { op: "set_score", prefix: [bytes], member, score: 1, mode: "set" },
  ];
  const checks = [{ range: { start: prefix, end: key }, count_at_most: 0 }];
  const entryText = JSON.stringify({ key, value }).slice(0, -1);
  for (const [method, parameters, expectedTexts] of [
    ["commit", { request_id: "first", checks, mutations, read }, [entryText, JSON.stringify({ member }).slice(0, -1)]],
    ["commit", { request_id: "second", checks: [{ key, versionstamp: null }], mutations: [] }, [entryText]],
    ["read", read, [entryText]],
    ["list", { range: { prefix } }, [entryText]],
    ["transact", { transactions: [{ keys: [key], ranges: [{ prefix }], mutations: [] }] }, [entryText]],
  ] as const) {
    const command = JSON.stringify({ id: 0, method, parameters: { database: "game", ...parameters } });
    // One call in ten has short timeouts, and may end as unknown. Each command is safe to repeat.
    let reply: string;
    do {
      driver.stdin.write(`${command}\n`);
      reply = String((await lines.next()).value);
    } while (/"retryable":true|"not_committed","run_count"/.test(reply) && !reply.includes(entryText));
    for (const text of expectedTexts) assert.ok(reply.includes(text), `${method} returned ${reply}, expected ${text}`);
  }
});
