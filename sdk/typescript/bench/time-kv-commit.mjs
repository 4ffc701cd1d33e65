// Times small commits of a stock Deno KV client: Deno's own, or `@deno/kv` from .test-tools/ on Node.js.
// Usage: `time-kv-commit.mjs DATABASE_URL`, with the token in KUROSHIO_TOKEN.

import assert from "node:assert/strict";
import { createRequire } from "node:module";
import process from "node:process";

const DURATION_MS = 8000;

process.env.DENO_KV_ACCESS_TOKEN = process.env.KUROSHIO_TOKEN;
const { openKv } = globalThis.Deno ?? createRequire(new URL("../../../.test-tools/", import.meta.url))("@deno/kv");
const kv = await openKv(process.argv[2], { accessToken: process.env.KUROSHIO_TOKEN });
const writeKey = async () => assert.ok((await kv.set(["small", 0], "x".repeat(100))).ok);

// Lets the runtime compile the code path.
for (let round = 0; round < 10; round++) await Promise.all(Array.from({ length: 200 }, writeKey));
const latenciesMs = [];
for (const endMs = performance.now() + DURATION_MS; performance.now() < endMs; ) {
  const sentMs = performance.now();
  await writeKey();
  latenciesMs.push(performance.now() - sentMs);
}
const p50Ms = latenciesMs.sort((left, right) => left - right)[latenciesMs.length >> 1];
console.log(`${"write 1 x 100 B".padEnd(32)} p50 ${p50Ms.toFixed(2).padStart(8)} ms   ${latenciesMs.length} samples`);
kv.close();
