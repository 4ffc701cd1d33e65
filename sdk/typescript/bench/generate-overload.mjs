// Offers the open-loop load of one process of scripts/measure-overload.py, and checks the outcomes against counters.
// Usage: `generate-overload.mjs PLAN_FILE`. It prints "measuring" after the warm-up, and then the results as JSON.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import http from "node:http";
import process from "node:process";
import { text } from "node:stream/consumers";
import { setTimeout as sleepFor } from "node:timers/promises";

import { BundleBuilder, Client } from "../dist/index.js";

const plan = JSON.parse(readFileSync(process.argv[2], "utf8"));
const { urls, token } = plan;
const client = new Client({ gatewayUrls: urls, token, totalTimeoutMs: plan.timeoutMs });
/** Each bundle adds 1 to this key. */
const TOTAL_KEY = ["total", String(plan.processIndex)];
const drawIndex = (count) => Math.floor(Math.random() * count);

/** Each function commits one addition per key, and returns `committed` or the reason of the failure. */
const senders = {
  typescript() {
    return async (database, keys) => {
      const bundle = keys.reduce((bundle, key) => bundle.addToCounter(key, 1), new BundleBuilder());
      const outcome = await client.getDatabase(database).commit(bundle);
      return outcome.status === "committed" ? outcome.status : outcome.reason;
    };
  },
  http() {
    const options = {
      method: "POST",
      headers: { authorization: `Bearer ${token}` },
      agent: new http.Agent({ keepAlive: true, maxFreeSockets: Infinity }),
    };
    return (database, keys) => {
      const [time, random] = [Date.now().toString(16).padStart(12, "0"), randomBytes(9).toString("hex")];
      const request_id = `${time.slice(0, 8)}-${time.slice(8)}-7${random.slice(0, 3)}-8${random.slice(3, 6)}-${random.slice(6)}`;
      const body = JSON.stringify({ request_id, mutations: keys.map((key) => ({ op: "add", key, amount: 1 })) });
      const url = `${urls[drawIndex(urls.length)]}/v1/databases/${database}/commit`;
      return new Promise((resolve, reject) => http.request(url, options, resolve).on("error", reject).end(body))
        .then(text)
        .then((reply) => JSON.parse(reply))
        .then((outcome) => outcome.reason ?? outcome.status);
    };
  },
  deno() {
    process.env.DENO_KV_ACCESS_TOKEN = token;
    const handles = new Map();
    return async (database, keys) => {
      const url = `${urls[drawIndex(urls.length)]}/kv/${database}`;
      if (!handles.has(url)) handles.set(url, globalThis.Deno.openKv(url));
      const operation = keys.reduce((operation, key) => operation.sum(key, 1n), (await handles.get(url)).atomic());
      return (await operation.commit()).ok ? "committed" : "check_failed";
    };
  },
};
const sendCommit = senders[plan.client]();

/** Returns the results of the measured calls of `tenant`, after a check of its first database. */
async function runTenant({ databases, cumulativeWeights, keyCount, mutationCount, phases }) {
  const results = { excessesMs: [], unansweredCount: 0, completedCount: 0, sendDelaysMs: [] };
  let [committedCount, undecidedCount, pendingCount] = [0n, 0n, 0];
  const runCall = async (dueMs) => {
    const weight = Math.random() * cumulativeWeights.at(-1);
    const index = cumulativeWeights.findIndex((sum) => weight < sum);
    const keys = Array.from({ length: mutationCount - 1 }, () => ["counter", drawIndex(keyCount)]);
    const sentMs = Date.now();
    pendingCount++;
    const status = await sendCommit(databases[index].name, [TOTAL_KEY, ...keys]).catch(() => "unavailable");
    pendingCount--;
    if (index === 0 && status === "committed") committedCount++;
    else if (index === 0 && status !== "overloaded") undecidedCount++;
    if (dueMs < plan.startMs) return;
    results.sendDelaysMs.push(sentMs - dueMs);
    if (status !== "committed") return void results.unansweredCount++;
    results.excessesMs.push(Math.round(Date.now() - dueMs - databases[index].rttMs));
    results.completedCount += Number(Date.now() < phases.at(-1).endMs);
  };
  let dueMs = plan.warmupStartMs;
  for (const { endMs, ratePerS } of phases) {
    for (; dueMs < endMs; dueMs += 1000 / ratePerS) {
      // A late generator must still read its sockets.
      if (dueMs > Date.now() || drawIndex(64) === 0) await sleepFor(Math.max(dueMs - Date.now(), 0));
      void runCall(dueMs);
    }
  }
  while (pendingCount > 0) await sleepFor(10);
  const total = (await client.getDatabase(databases[0].name).getEntry(TOTAL_KEY))?.value ?? 0n;
  assert.ok(
    total >= committedCount && total <= committedCount + undecidedCount,
    `the total is ${total}, expected ${committedCount} plus at most ${undecidedCount}`,
  );
  return results;
}

void sleepFor(plan.startMs - Date.now()).then(() => console.log("measuring"));
const results = await Promise.all(plan.tenants.map(runTenant));
process.stdout.write(`${JSON.stringify(results)}\n`, () => process.exit(0));
