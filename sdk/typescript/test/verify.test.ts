/** `kuroshio verify` records the SDK and both stock Deno KV clients under faults. */

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";

import { reserveBasePort } from "./dev-cluster.js";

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
