/**
 * Times the TypeScript SDK against a running cluster, and checks every reply (docs/performance.md).
 *
 * Usage: `time-requests.js commit|requests|feed GATEWAY_URL DATABASE [fetch]`, with the token in `KUROSHIO_TOKEN`.
 * The database's keys are overwritten.
 */

import assert from "node:assert/strict";
import { setMaxListeners } from "node:events";
import process from "node:process";

import { BundleBuilder, Client, requireCommitted, type MutationResult } from "@kuroshio/client";

const SUBSCRIBER_COUNT = 10_000;
const CATCH_UP_EVENT_COUNT = 20_000;
const WRITER_COUNT = 64;

const [command, gatewayUrl = "", name = "", senderName] = process.argv.slice(2);
const token = process.env.KUROSHIO_TOKEN ?? "";
const sender = senderName === "fetch" ? fetch : undefined;
const database = new Client({ gatewayUrls: [gatewayUrl], token, fetch: sender }).getDatabase(name);

async function writeKeys(prefix: string, keyCount: number, valueBytes: number): Promise<bigint> {
  const bundle = new BundleBuilder<MutationResult[]>();
  for (let index = 0; index < keyCount; index++) bundle.setValue([prefix, index], "x".repeat(valueBytes));
  return requireCommitted(await database.commit(bundle)).sequence;
}

async function printLatency(label: string, durationS: number, sendRequest: () => Promise<unknown>): Promise<void> {
  await sendRequest();
  const latenciesMs = [];
  for (const endMs = performance.now() + durationS * 1000; performance.now() < endMs;) {
    const sentMs = performance.now();
    await sendRequest();
    latenciesMs.push(performance.now() - sentMs);
  }
  const p50Ms = latenciesMs.sort((left, right) => left - right)[latenciesMs.length >> 1]!;
  console.log(`${label.padEnd(32)} p50 ${p50Ms.toFixed(2).padStart(8)} ms   ${latenciesMs.length} samples`);
}

function timeCommit(durationS: number): Promise<void> {
  return printLatency("write 1 x 100 B", durationS, () => writeKeys("small", 1, 100));
}

async function timeRequests(): Promise<void> {
  await timeCommit(1);
  await printLatency("read 1 x 100 B", 1, async () => assert.ok(await database.getEntry(["small", 0])));
  await printLatency("write 1,000 x 100 B", 1, () => writeKeys("list", 1000, 100));
  await printLatency("list 1,000 x 100 B", 1, async () => {
    const entries = [];
    for await (const entry of database.listEntries({ prefix: ["list"] })) entries.push(entry);
    assert.equal(entries.length, 1000);
  });
  await printLatency("write 1 x 256 KB", 1, () => writeKeys("document", 1, 256_000));
  await printLatency("read 1 x 256 KB", 1, async () => assert.ok(await database.getEntry(["document", 0])));
  await printLatency("write 16 x 64 KB", 1, () => writeKeys("large", 16, 64_000));
}

async function measureRate(action: () => Promise<unknown>): Promise<string> {
  const startMs = performance.now();
  await action();
  return ((CATCH_UP_EVENT_COUNT * 1000) / (performance.now() - startMs)).toFixed(0);
}

async function timeFeed(): Promise<void> {
  let sequence = await writeKeys("small", 1, 100);
  const lastSequence = sequence + BigInt(CATCH_UP_EVENT_COUNT);
  const runWriter = async (_: unknown, writerIndex: number) => {
    for (let index = writerIndex; index < CATCH_UP_EVENT_COUNT; index += WRITER_COUNT) await writeKeys("small", 1, 100);
  };
  const commitRate = await measureRate(() => Promise.all(Array.from({ length: WRITER_COUNT }, runWriter)));
  console.log(`${WRITER_COUNT} writers: ${commitRate} commits/s`);
  const eventRate = await measureRate(async () => {
    for await (const event of database.watchChanges({ after: sequence })) {
      assert.equal(event.sequence, ++sequence);
      if (sequence === lastSequence) break;
    }
  });
  console.log(`catch-up: ${eventRate} events/s`);

  const controller = new AbortController();
  setMaxListeners(0, controller.signal);
  const subscribers = Array.from({ length: SUBSCRIBER_COUNT }, () =>
    database.watchChanges({ after: lastSequence, signal: controller.signal }),
  );
  await printLatency(`event to ${SUBSCRIBER_COUNT} subscribers`, 2, async () => {
    const events = Promise.all(subscribers.map((subscriber) => subscriber.next()));
    const expectedSequence = await writeKeys("small", 1, 100);
    for (const { value } of await events) assert.equal(value?.sequence, expectedSequence);
  });
  controller.abort();
}

/** Lets the runtime compile the code path, which a remote commit runs only seven times per second. */
async function warmUpRuntime(): Promise<void> {
  for (let round = 0; round < 10; round++)
    await Promise.all(Array.from({ length: 200 }, () => writeKeys("small", 1, 100)));
}

if (command === "commit") await warmUpRuntime().then(() => timeCommit(8));
else if (command === "requests") await timeRequests();
else if (command === "feed") await timeFeed();
else throw new Error(`the command is ${command}, expected commit, requests or feed`);
