/** Installs the output of `npm pack` outside the checkout, and runs the programs of docs/quickstart.md with it. */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { test } from "node:test";

import { BundleBuilder } from "@kuroshio/client";

import { useCluster } from "./harness.js";

const cluster = await useCluster(["--regions=1"]);

test("the packed SDK type-checks, and runs the quickstart on Node.js and Deno", async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "kuroshio-package-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const token = cluster.admin_token;
  const env = {
    ...process.env,
    KUROSHIO_URL: cluster.nodes[0]!.url,
    KUROSHIO_TOKEN: token,
    DENO_KV_ACCESS_TOKEN: token,
  };
  const runProgram = (program: string, ...args: string[]) =>
    execFileSync(program, args, {
      cwd: directory,
      encoding: "utf8",
      env: { ...env, DENO_NO_UPDATE_CHECK: "1" },
    }).trim();
  const game = await cluster.connectClient().createDatabase({ name: "game", homeRegion: cluster.homeRegion });
  await game.commit(new BundleBuilder().setValue(["gold", 42], 1000n));

  const quickstart = readFileSync("../../docs/quickstart.md", "utf8");
  for (const [, name, source] of quickstart.matchAll(/```[jt]s\n\/\/ (\S+)\n(.*?)```/gs)) {
    writeFileSync(join(directory, name!), source!);
  }
  writeFileSync(join(directory, "package.json"), "{}");
  // Packing must not rebuild `dist`, which the other test files are importing.
  const archiveName = runProgram("npm", "pack", "--silent", "--ignore-scripts", resolve("."));
  runProgram("npm", "install", "--offline", "--no-audit", "--no-fund", `./${archiveName}`);

  const typeRoots = resolve("node_modules/@types");
  const checkFlags = ["--noEmit", "--strict", "--checkJs", "--module", "nodenext", "--typeRoots", typeRoots];
  runProgram(resolve("node_modules/.bin/tsc"), ...checkFlags, "purchase.mjs");
  const denoFlags = ["run", "--allow-net=127.0.0.1", "--allow-env"];
  assert.equal(runProgram(process.execPath, "purchase.mjs"), "gold: 900");
  assert.equal(runProgram("deno", ...denoFlags, "purchase.mjs"), "gold: 800");
  assert.equal(runProgram("deno", ...denoFlags, "--unstable-kv", "reward.ts"), "gold: 850");
});
