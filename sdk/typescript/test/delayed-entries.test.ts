/** Delayed pushes, waiting workers, absolute expiries and the causes of failed patches, against a real cluster. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { BundleBuilder, requireCommitted, type PatchOperation } from "@kuroshio/client";

import { useCluster } from "./harness.js";

const cluster = await useCluster(["--regions=1"]);
const JOBS = ["jobs", 1];

test("a worker waits for a due entry, and then for the end of its lease, without commits", async () => {
  const { database } = await cluster.createDatabase();
  const pushes = new BundleBuilder()
    .pushValue(JOBS, "late", { delayMs: 3_600_000 })
    .pushValue(JOBS, "cancelled", { delayMs: 1500 })
    .pushValue(JOBS, "due", { delayMs: 2000 })
    .popEntries(JOBS, 1, { minCount: 0 });
  const { results, timeMs, sequence } = requireCommitted(await database.commit(pushes));
  assert.deepEqual(results[3].entries, []);
  requireCommitted(await database.commit(new BundleBuilder().deleteKey(results[1].key)));
  let previous = { timeMs, sequence };
  for (let attempt = 0; attempt < 2; attempt++) {
    const claim = requireCommitted(await database.claimWhenDue(JOBS, 10, { leaseMs: 2000 }));
    assert.deepEqual(
      claim.results[0].entries.map(({ value }) => value),
      ["due"],
    );
    assert.ok(claim.timeMs >= previous.timeMs + 2000, `claimed ${claim.timeMs - previous.timeMs} ms later`);
    // The leader's confirmed time may lag, which costs a few empty claims.
    assert.ok(claim.sequence - previous.sequence <= 8n, `${claim.sequence - previous.sequence} commits`);
    previous = claim;
  }
});

test("a push wakes a waiting worker, and a signal ends its wait", async () => {
  const { database } = await cluster.createDatabase();
  requireCommitted(await database.commit(new BundleBuilder().pushValue(JOBS, "late", { delayMs: 3_600_000 })));
  for (const delayMs of [0, 100]) {
    const claim = database.claimWhenDue(JOBS, 10, { leaseMs: 3_600_000 });
    await sleep(300);
    requireCommitted(await database.commit(new BundleBuilder().pushValue(JOBS, `${delayMs}`, { delayMs })));
    assert.deepEqual(
      requireCommitted(await claim).results[0].entries.map(({ value }) => value),
      [`${delayMs}`],
    );
  }
  const claim = database.claimWhenDue(JOBS, 1, { leaseMs: 1, signal: AbortSignal.timeout(300) });
  await assert.rejects(claim, { name: "TimeoutError" });
  const refusal = await database.claimWhenDue([], 1, { leaseMs: 1 });
  assert.equal(refusal.status === "not_committed" && refusal.reason, "invalid_request");
});

test("a set takes the time at which it expires", async () => {
  const { database } = await cluster.createDatabase();
  const expiresAtMs = Date.now() + 3_600_000;
  const bundle = new BundleBuilder().setValue(["a"], "", { expiresAtMs }).setValue(["b"], "", { expiresAtMs: 1 });
  requireCommitted(await database.commit(bundle));
  const { entries } = await database.read({ keys: [["a"], ["b"]] });
  assert.deepEqual([entries[0]?.expiresAtMs, entries[1]], [expiresAtMs, null]);
  assert.throws(() => bundle.setValue(["a"], "", { expiresAtMs, ttlMs: 1 }), /expected at most one/);
  const call = database.transact((transaction) => transaction.setValue(["a"], "", { expiresAtMs } as object));
  await assert.rejects(call, /transact takes no options.expiresAtMs/);
});

test("a failed patch names its operation and its cause", async () => {
  const { database } = await cluster.createDatabase();
  requireCommitted(await database.commit(new BundleBuilder().setValue(["a"], { json: { gold: 5, name: "Ann" } })));
  const cases: [string, PatchOperation, number, string][] = [
    ["b", { op: "remove", path: "/gold" }, 0, "missing_key"],
    ["a", { op: "test", path: "/gald", value: 5 }, 1, "missing_path"],
    ["a", { op: "test", path: "/gold", value: 6 }, 1, "test_failed"],
    ["a", { op: "increment", path: "/gold", amount: -6, min: 0 }, 1, "out_of_bounds"],
    ["a", { op: "increment", path: "/name", amount: 1 }, 1, "not_a_number"],
  ];
  for (const [name, operation, patchIndex, error] of cases) {
    const bundle = new BundleBuilder().patchDocument([name], [{ op: "add", path: "/x", value: 1 }, operation]);
    const outcome = await database.commit(bundle);
    assert.deepEqual(outcome, { ...outcome, reason: "patch_failed", mutationIndex: 0, patchIndex, error });
    assert.deepEqual(await database.lookup(outcome.requestId), outcome);
  }
});
