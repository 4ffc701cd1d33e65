/** Runs the schedules that scripts/generate-transact-schedules.py describes. The Rust SDK runs the same ones. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { BundleBuilder, CommitError, requireCommitted } from "@kuroshio/client";
import type { JsonValue, Key, MutationResult, Transaction, Value } from "@kuroshio/client";

import { collectItems, createRange, useCluster } from "./harness.js";

const cluster = await useCluster(["--regions=1"]);
const MAX_RUN_COUNT = 20;
const MAX_LINK_COUNT = 5000;
const INVALID_VALUE = { json: createRange(65).reduce<JsonValue>((child) => [child], 0) };

type Step = [operation: string, ...operands: (string | number | boolean)[]];

interface Schedule {
  max_run_count: number;
  initial: Step[];
  cached: Key[];
  cached_slot_count: number;
  stale: Step[];
  race: Step[];
  race_index: number;
  calls: Step[][];
  expected: string[];
}

class ThrownResult extends Error {}

function formatEntries(entries: { key: Key; value: Value | null }[]): string {
  return entries.flatMap(({ key, value }) => (value === null ? [] : `${Number(key.at(-1))}=${value as bigint}`)).join();
}

function applyWrite(target: Transaction | BundleBuilder<MutationResult[]>, prefix: Key, step: Step): void {
  const [operation, name, index, operand] = step;
  const key = [...prefix, name!, index!];
  if (operation === "set") target.setValue(key, BigInt(operand!));
  else if (operation === "set_invalid") target.setValue(key, INVALID_VALUE);
  else if (operation === "delete") target.deleteKey(key);
  else if (operation === "add") target.addToCounter(key, BigInt(operand!), { min: 0 });
  else if (operation === "delete_slots") target.deleteRange({ prefix: [...prefix, "slot"] });
  else if (operation === "purge_slots" && "purgeRange" in target) target.purgeRange({ prefix: [...prefix, "slot"] });
  else assert.fail(`the operation is ${operation}`);
}

async function executeSteps(transaction: Transaction, prefix: Key, steps: Step[]): Promise<string> {
  const reads: string[] = [];
  const getCounter = (...key: Key) => transaction.getValue([...prefix, ...key]) as Promise<bigint | null>;
  for (const step of steps) {
    const [operation, first, second] = step;
    if (operation === "get" || operation === "increment") {
      const counter = await getCounter(first!, second!);
      reads.push(String(counter ?? ""));
      if (operation === "increment") transaction.setValue([...prefix, first!, second!], (counter ?? 0n) + 1n);
    } else if (operation === "list") {
      const options = { limit: Number(first), reverse: Boolean(second) };
      reads.push(formatEntries(await transaction.listValues({ prefix: [...prefix, "slot"] }, options)));
    } else if (operation === "get_slots") {
      const keys = createRange(1001).map((index) => [...prefix, "slot", index]);
      const values = await transaction.getValues(keys);
      reads.push(formatEntries(keys.map((key, index) => ({ key, value: values[index]! }))));
    } else if (operation === "link") {
      const node = Number(await getCounter("link", 0));
      transaction.setValue([...prefix, "link", node], BigInt(3 - node));
    } else if (operation === "follow") {
      let node = 1;
      for (let linkCount = 0, next; (next = await getCounter("link", node)); node = Number(next)) {
        if (++linkCount > MAX_LINK_COUNT) throw new RangeError("endless loop");
      }
      reads.push(String(node));
    } else if (operation === "return_if_found") {
      if (reads.some(Boolean)) break;
    } else if (operation === "throw") {
      throw new ThrownResult(`thrown:${reads.join(";")}`);
    } else {
      applyWrite(transaction, prefix, step);
    }
  }
  return reads.join(";");
}

/** Returns a description of the violation, if there is one. */
async function runSchedule(name: string, prefix: Key, schedule: Schedule): Promise<string | undefined> {
  const otherDatabase = cluster.connectClient().getDatabase(name);
  const commitSteps = async (steps: Step[]) => {
    const bundle = new BundleBuilder<MutationResult[]>();
    for (const step of steps.splice(0)) applyWrite(bundle, prefix, step);
    if (bundle.mutations.length > 0) requireCommitted(await otherDatabase.commit(bundle));
  };
  // Requests are sent one at a time, so that the race can fall between two concurrent ones.
  let [requestIndex, lastRequest] = [-Infinity, Promise.resolve() as Promise<unknown>];
  const sendRequest = (url: string, init: RequestInit) => {
    if (init.method !== "POST") return fetch(url, init);
    const race = requestIndex++ === schedule.race_index ? schedule.race : [];
    const response = lastRequest.then(() => commitSteps(race)).then(() => fetch(url, init));
    lastRequest = response.catch(() => undefined);
    return response;
  };
  const config = { fetch: sendRequest, maxTransactionRunCount: schedule.max_run_count };
  const database = cluster.connectClient(config).getDatabase(name);
  await commitSteps(schedule.initial);
  const cachedKeys = [...schedule.cached, ...createRange(schedule.cached_slot_count).map((index) => ["slot", index])];
  while (cachedKeys.length > 0)
    await database.read({ keys: cachedKeys.splice(-1000).map((key) => [...prefix, ...key]) });
  await commitSteps(schedule.stale);
  requestIndex = 0;
  const runCall = async (steps: Step[]) => {
    let [runCount, hasLooped] = [0, false];
    const result = await database
      .transact((transaction) => {
        runCount++;
        return executeSteps(transaction, prefix, steps).catch((error: Error) => {
          hasLooped ||= error instanceof RangeError;
          throw error;
        });
      })
      .then(
        ({ value }) => value,
        (error: Error) => (error instanceof CommitError ? error.outcome.reason : error.message),
      );
    return hasLooped ? "endless loop" : runCount > MAX_RUN_COUNT ? `${runCount} runs` : result;
  };
  const results = await Promise.all(schedule.calls.map(runCall));
  await commitSteps(schedule.race);
  const actual = [...results, formatEntries(await collectItems(otherDatabase.listEntries({ prefix })))].join("|");
  return schedule.expected.includes(actual) ? undefined : `line ${Number(prefix[0])} has the result ${actual}`;
}

test("the results of each schedule equal those of a serial execution", async () => {
  const lines = readFileSync("../../tests/transact-schedules.jsonl", "utf8").trimEnd().split("\n");
  const [remainingLines, violations] = [lines.entries(), [] as string[]];
  const runSchedules = async () => {
    const { name } = (await cluster.createDatabase()).database;
    for (const [index, line] of remainingLines) {
      const violation = await runSchedule(name, [index + 1], JSON.parse(line) as Schedule);
      if (violation) violations.push(violation);
    }
  };
  await Promise.all(createRange(4).map(runSchedules));
  assert.deepEqual(violations, []);
});
