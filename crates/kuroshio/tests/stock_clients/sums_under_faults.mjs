// Adds 1 to a new key per write until standard input ends, and then checks that no write applied twice and that
// every acknowledged one applied. It prints one line per acknowledged write to standard output.
// With USE_REQUEST_IDS=true, each write has a request id and is repeated until it is acknowledged.
import assert from "node:assert/strict";
import process from "node:process";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeno, listEntries, openKv } from "./client.mjs";

const WORKER_COUNT = 32;
const prefix = [process.env.KEY_PREFIX];
const usesRequestIds = process.env.USE_REQUEST_IDS === "true";

async function retryCall(call) {
  for (;;) {
    try {
      return await call();
    } catch {
      await sleep(20);
    }
  }
}

let isRunning = true;
process.stdin.on("end", () => (isRunning = false)).resume();
const kv = await retryCall(openKv);
const isAcknowledged = [];

function commitSum(index) {
  const key = [...prefix, index];
  if (usesRequestIds) {
    const check = { key: ["$request_id", key.join("/")], versionstamp: null };
    return retryCall(() => kv.atomic().check(check).sum(key, 1n).commit());
  }
  // A number sum takes the gateway's read-modify-write path.
  const write = isDeno && index % 4 === 0 ? kv.atomic().mutate({ type: "sum", key, value: 1 }) : kv.atomic().sum(key, 1n);
  return write.commit().catch(() => sleep(20));
}

async function runWorker() {
  while (isRunning) {
    const index = isAcknowledged.push(false) - 1;
    const result = await commitSum(index);
    if (result !== undefined) {
      assert.ok(result.ok);
      isAcknowledged[index] = true;
      console.log(index);
    }
  }
}
await Promise.all(Array.from({ length: WORKER_COUNT }, runWorker));

const entries = await retryCall(() => listEntries(kv, { prefix }, { batchSize: 500 }));
const totals = new Map(entries.map(({ key, value }) => [key[1], Number(value.value ?? value)]));
const summary = {
  writeCount: isAcknowledged.length,
  thrownCount: isAcknowledged.filter((isOk) => !isOk).length,
  doubledCount: [...totals.values()].filter((total) => total !== 1).length,
  lostCount: isAcknowledged.filter((isOk, index) => isOk && !totals.has(index)).length,
};
console.error(prefix[0], JSON.stringify(summary));
assert.ok(usesRequestIds || summary.thrownCount > 0, "no fault interrupted a write");
assert.deepEqual([summary.doubledCount, summary.lostCount], [0, 0]);
process.exit(0);
