/**
 * Starts calls at a fixed rate, and checks every reply (docs/performance.md).
 *
 * Usage: `generate-load.js purchase|read|VALUE_BYTES RATE DURATION_S DATABASE URL,... [fetch]`, with the token in
 * `KUROSHIO_TOKEN`. It prints the number of calls, the calls per second, and the p50 and p99 in milliseconds.
 */

import assert from "node:assert/strict";
import process from "node:process";

import { BundleBuilder, Client, requireCommitted } from "@kuroshio/client";

const PLAYER_COUNT = 1000;
const MAX_PENDING_COUNT = 8192;

const [workload, rateText, durationText, name = "", urls = "", senderName] = process.argv.slice(2);
const [callsPerMs, durationMs] = [Number(rateText) / 1000, Number(durationText) * 1000];
const token = process.env.KUROSHIO_TOKEN ?? "";
const sender = senderName === "fetch" ? fetch : undefined;
const database = new Client({ gatewayUrls: urls.split(","), token, fetch: sender }).getDatabase(name);
assert.match(workload ?? "", /^(?:purchase|read|\d+)$/);

function buildBundle(player: number) {
  if (workload !== "purchase") return new BundleBuilder().setValue(["value", player], "x".repeat(Number(workload)));
  return new BundleBuilder()
    .checkAtLeast(["gold", player], 100)
    .addToCounter(["gold", player], -100)
    .setValue(["item", player, "sword"], { json: { level: 1 } });
}

const latenciesMs: number[] = [];

async function runCall(player: number, dueMs: number): Promise<void> {
  if (workload === "read") assert.equal((await database.getEntry(["profile", player]))?.key[1], player);
  else requireCommitted(await database.commit(buildBundle(player) as BundleBuilder<never>));
  latenciesMs.push(performance.now() - dueMs);
}

function waitForTick(): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, 1));
}

for (const [prefix, value] of Object.entries({ gold: 2n ** 40n, profile: "x".repeat(100) })) {
  const bundle = new BundleBuilder();
  for (let player = 0; player < PLAYER_COUNT; player++) bundle.setValue([prefix, player], value);
  requireCommitted(await database.commit(bundle));
}
console.log("ready");

const startMs = performance.now();
let callCount = 0;
while (performance.now() - startMs < durationMs) {
  const dueCount = Math.min((performance.now() - startMs) * callsPerMs, latenciesMs.length + MAX_PENDING_COUNT);
  for (; callCount < dueCount; callCount++) void runCall(callCount % PLAYER_COUNT, startMs + callCount / callsPerMs);
  await waitForTick();
}
while (latenciesMs.length < callCount) await waitForTick();
const callsPerS = (callCount * 1000) / (performance.now() - startMs);
// The first quarter is the warm-up of the compiler and the connections.
const sortedMs = Float64Array.from(latenciesMs)
  .subarray(callCount >> 2)
  .sort();
const percentiles = [0.5, 0.99].map((fraction) => sortedMs[Math.floor(sortedMs.length * fraction)]!.toFixed(2));
console.log([callCount, callsPerS.toFixed(0), ...percentiles].join(" "));
