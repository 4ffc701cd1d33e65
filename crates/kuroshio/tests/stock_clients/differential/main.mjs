// `main.mjs run PATH SEED ROUND_DURATION_MS` executes the operations of SEED on the empty database at KV_URL and on
// the client's own SQLite store at PATH, and compares every result.
// `main.mjs compare PATH` only compares the keys and values of the two.
//
// A run consists of rounds. The SQLite store removes expired keys up to a minute late, or when it is opened. So all
// short expiries of a round end at one deadline, after its last operation, and the store is then opened again.
import assert from "node:assert/strict";
import process from "node:process";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect, isDeepStrictEqual } from "node:util";
import { openKv, openLocalKv } from "../client.mjs";
import { COMMIT_VERSIONSTAMP, Generator, UNTIL_ROUND_DEADLINE } from "./generator.mjs";
import { catchFailure, Failure, Store } from "./store.mjs";

const ROUND_COUNT = 3;
const OPERATIONS_PER_ROUND = 100;
const WATCHES_PER_ROUND = 4;
const CONVERGENCE_TIMEOUT_MS = 60_000;
/** The machine was too slow to finish a round's operations before its deadline, so their results are undefined. */
const ROUND_TIMEOUT_EXIT_CODE = 75;

const [action, localPath, seed, roundDurationMs] = process.argv.slice(2);

function assertEqualResults(actual, expected) {
  if (isDeepStrictEqual(actual, expected)) return;
  if (actual instanceof Failure) assert.fail(`only Kuroshio threw: ${actual.getCause()}; expected ${inspect(expected)}`);
  if (expected instanceof Failure) assert.fail(`only the local store threw: ${expected.getCause()}`);
  assert.deepEqual(actual, expected);
}

async function waitUntilEqual(getActual, expected) {
  const deadlineMs = Date.now() + CONVERGENCE_TIMEOUT_MS;
  while (!isDeepStrictEqual(await getActual(), expected)) {
    if (Date.now() > deadlineMs) assert.deepEqual(await getActual(), expected);
    await sleep(1);
  }
}

const removeRepetitions = (frames) => frames.filter((frame, index) => !isDeepStrictEqual(frame, frames[index - 1]));

class Run {
  #generator = new Generator(seed);
  #local;
  #remote;
  #scratch;
  #watches = [];
  #operationCount = 0;
  #previousLabel = null;
  #roundDeadlineMs;
  /** An upper bound of the round's short deadlines, which each client computes from its own reading of the clock. */
  #maxExpiryMs = 0;
  counts = { committed: 0, checkFailed: 0, threw: 0, frames: 0, expired: 0 };

  constructor(local, remote, scratch) {
    [this.#local, this.#remote, this.#scratch] = [local, remote, scratch];
  }

  async runRound() {
    this.#roundDeadlineMs = Date.now() + Number(roundDurationMs);
    for (let index = 0; index < OPERATIONS_PER_ROUND; index++) {
      const startsWatch = index % (OPERATIONS_PER_ROUND / WATCHES_PER_ROUND) === 0;
      await this.#runOperation(startsWatch ? this.#generator.generateWatch() : this.#generator.generateOperation());
    }
    await this.#runOperation({ kind: "listAll" });
    await this.#compareExpiry();
    this.#watches = [];
  }

  async #runOperation(operation) {
    this.#operationCount++;
    try {
      await this.#compareOperation(operation);
    } catch (error) {
      const description = inspect(operation, { depth: 5, maxArrayLength: 12, maxStringLength: 40 });
      console.error(`seed ${seed}, operation ${this.#operationCount}: ${description}`);
      throw error;
    }
  }

  #requireOpenRound() {
    if (Date.now() >= this.#roundDeadlineMs) process.exit(ROUND_TIMEOUT_EXIT_CODE);
  }

  #compareOperation(operation) {
    switch (operation.kind) {
      case "get":
        return this.#compareRead((store) => store.getEntry(operation.key));
      case "getMany":
        return this.#compareRead((store) => store.getEntries(operation.keys));
      case "list":
        return this.#compareRead((store) => store.listPages(operation));
      case "listAll":
        return this.#compareRead((store) => store.listAllEntries());
      case "watch":
        return this.#startWatches(operation);
      default:
        return this.#compareWrite(operation);
    }
  }

  #executeOnBoth(execute) {
    return Promise.all([this.#remote, this.#local].map((store) => catchFailure(() => execute(store))));
  }

  async #compareRead(read) {
    const [actual, expected] = await this.#executeOnBoth(read);
    this.#requireOpenRound();
    assertEqualResults(actual, expected);
  }

  async #resolveCheck({ key, version }) {
    if (version !== "current") return { key, label: version === "previous" ? this.#previousLabel : null };
    return { key, label: (await catchFailure(() => this.#local.getEntry(key))).label ?? null };
  }

  async #compareWrite(operation) {
    const checks = await Promise.all(operation.checks.map((check) => this.#resolveCheck(check)));
    const expireIn = this.#roundDeadlineMs - Date.now();
    const mutations = operation.mutations.map((mutation) =>
      mutation.expireIn === UNTIL_ROUND_DEADLINE ? { ...mutation, expireIn } : mutation
    );
    const [write, label] = [{ kind: operation.kind, checks, mutations }, `commit ${this.#operationCount}`];
    const [actual, expected] = await this.#executeOnBoth((store) =>
      store === this.#local ? this.#commitLocally(write, label) : store.commitWrite(write, label)
    );
    this.#maxExpiryMs = Math.max(this.#maxExpiryMs, Date.now() + expireIn);
    this.#requireOpenRound();
    assertEqualResults(actual, expected);
    this.counts[expected instanceof Failure ? "threw" : expected ? "committed" : "checkFailed"]++;
    if (expected === true) {
      if (write.kind === "atomic") this.#previousLabel = label;
      const stampedKey = mutations.find(({ key }) => key.at(-1) === COMMIT_VERSIONSTAMP)?.key;
      if (stampedKey) this.#generator.addKey([...stampedKey.slice(0, -1), label]);
    }
    for (const watch of this.#watches) await this.#compareFrames(watch);
  }

  /** The SQLite store keeps the mutations that precede a type error, so a scratch copy of the keys is written first. */
  async #commitLocally(write, label) {
    const operandKeys = write.mutations.filter(({ type }) => type !== "set" && type !== "delete").map(({ key }) => key);
    // Mutations that all have one operand type and distinct keys under "bulk" cannot have a type error.
    const trialResult = operandKeys.length === 0 || operandKeys[0][0] === "bulk" || await catchFailure(async () => {
      for (const key of operandKeys) {
        const entry = await this.#local.getEntry(key);
        const mutation = { type: entry.label === null ? "delete" : "set", key, value: entry.value };
        await this.#scratch.commitWrite({ kind: "single", checks: [], mutations: [mutation] });
      }
      return this.#scratch.commitWrite({ ...write, checks: [] }, label);
    });
    const isAborted = trialResult instanceof Failure && await this.#local.commitWrite({ ...write, kind: "atomic", mutations: [] });
    return isAborted ? trialResult : this.#local.commitWrite(write, label);
  }

  async #startWatches(operation) {
    const [remote, local] = await this.#executeOnBoth((store) => store.startWatch(operation));
    if (remote instanceof Failure || local instanceof Failure) return assertEqualResults(remote, local);
    this.#watches.push({ ...operation, local, remote });
    await this.#compareFrames(this.#watches.at(-1));
  }

  /** Waits until both watches have delivered the current state, and compares their frames since the last call. */
  async #compareFrames({ keys, raw, local, remote }) {
    await waitUntilEqual(() => local.getFrames().at(-1), await this.#local.getEntries(keys));
    // A raw watch may repeat a frame at any time.
    const getFrames = (watch) => (raw ? removeRepetitions(watch.getFrames()) : watch.getFrames());
    const expected = getFrames(local);
    const isRoundOver = () => Date.now() >= this.#roundDeadlineMs;
    await waitUntilEqual(() => getFrames(remote).length >= expected.length || isRoundOver(), true);
    this.#requireOpenRound();
    assert.deepEqual(getFrames(remote), expected);
    this.counts.frames += expected.length - 1;
    for (const watch of [local, remote]) watch.discardOldFrames();
  }

  async #compareExpiry() {
    const entryCount = (await this.#local.listAllEntries()).length;
    while (Date.now() <= this.#maxExpiryMs) await sleep(10);
    this.#local.kv = await openLocalKv(localPath);
    // The watches come first, because they must report an expiry that no read has met.
    for (const { keys, remote } of this.#watches) {
      await waitUntilEqual(() => remote.getFrames().at(-1), await this.#local.getEntries(keys));
    }
    const expected = await this.#local.listAllEntries();
    await waitUntilEqual(() => this.#remote.listAllEntries(), expected);
    this.counts.expired += entryCount - expected.length;
  }
}

const [local, remote] = [new Store(await openLocalKv(localPath)), new Store(await openKv())];
if (action === "run") {
  const run = new Run(local, remote, new Store(await openLocalKv(":memory:")));
  for (let index = 0; index < ROUND_COUNT; index++) await run.runRound();
  console.log(`seed ${seed}: ${JSON.stringify(run.counts)}`);
  assert.ok(run.counts.committed > 0, "no write committed");
} else {
  const listPairs = async (store) => (await store.listAllEntries()).map(({ key, value }) => [key, value]);
  assert.deepEqual(await listPairs(remote), await listPairs(local));
}
process.exit(0);
