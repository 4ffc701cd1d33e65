/** The excess of a database waits in the client. A `fetch` plays a gateway with one queue, which is not fair. */

import assert from "node:assert/strict";

import { BundleBuilder, Client, type ClientConfig } from "@kuroshio/client";

import { sleepFor, testInVirtualTime, TICK_MS } from "./virtual-time.js";

const COMMIT = { status: "committed", sequence: 1, versionstamp: "0".repeat(20), time_ms: 0, results: [] };
const CALLS_PER_TICK = 20;
const HEARTBEAT_INTERVAL_MS = 100;

class ModelGateway {
  /** The request ids in the order of their arrival. */
  readonly receivedIds: string[] = [];
  readonly client: Client;
  isReady = true;
  /** The calls of databases with this prefix get only heartbeats. */
  stalledPrefix: string | undefined;
  readonly #queue: { database: string; answerCall: () => void }[] = [];
  #stalledCalls: { database: string; answerCall: () => void }[] = [];

  constructor(config?: Partial<ClientConfig>) {
    const fetch = (url: string, init: RequestInit) => this.#handleRequest(new URL(url).pathname, init.body as string);
    this.client = new Client({ gatewayUrls: ["http://127.0.0.1:1"], token: "token", fetch, ...config });
    setInterval(() => {
      if (!this.stalledPrefix) this.#queue.push(...this.#stalledCalls.splice(0));
      for (const call of this.#queue.splice(0, CALLS_PER_TICK)) call.answerCall();
    }, TICK_MS);
  }

  async #handleRequest(path: string, body: string): Promise<Response> {
    if (path === "/readyz") return new Response("", { status: this.isReady ? 200 : 503 });
    if (path !== "/v1/batch") return this.#queueCall(path.split("/")[3]!, body).then(() => Response.json(COMMIT));
    const start = (controller: ReadableStreamDefaultController<Uint8Array>) => {
      const writeLine = (text: string) => controller.enqueue(new TextEncoder().encode(`${text}\n`));
      const heartbeatTimer = setInterval(() => writeLine(""), HEARTBEAT_INTERVAL_MS);
      const replies = body.split("\n").map(async (line, index) => {
        await this.#queueCall((JSON.parse(line) as { database: string }).database, line);
        writeLine(JSON.stringify({ index, status_code: 200, body: COMMIT }));
      });
      void Promise.all(replies).then(() => (clearInterval(heartbeatTimer), controller.close()));
    };
    return new Response(new ReadableStream({ start }), { headers: { "content-type": "application/x-ndjson" } });
  }

  #queueCall(database: string, text: string): Promise<void> {
    this.receivedIds.push(/"request_id":"([^"]*)"/.exec(text)![1]!);
    const isStalled = this.stalledPrefix !== undefined && database.startsWith(this.stalledPrefix);
    return new Promise((answerCall) => (isStalled ? this.#stalledCalls : this.#queue).push({ database, answerCall }));
  }

  /** Commits to `database` under the request id `DATABASE/NUMBER`. */
  async sendCommit(database: string, number: number) {
    const [id, startMs] = [`${database}/${number}`, performance.now()];
    const outcome = await this.client.getDatabase(database).bindIncarnation(0).commit(new BundleBuilder(), id);
    const status = outcome.status === "unknown" ? outcome.reason : outcome.status;
    return { id, status, startMs, latencyMs: performance.now() - startMs };
  }

  /** Starts `callsPerTick` commits in each tick of `durationMs`, and returns their results. */
  async offerLoad(getDatabase: (number: number) => string, callsPerTick: number, durationMs: number) {
    const calls = [];
    for (const endMs = performance.now() + durationMs; performance.now() < endMs; await sleepFor(TICK_MS))
      for (let index = 0; index < callsPerTick; index++)
        calls.push(this.sendCommit(getDatabase(calls.length), calls.length));
    return Promise.all(calls);
  }
}

const listStatuses = (results: { status: string }[]) => [...new Set(results.map(({ status }) => status))].sort();
const findMaxLatencyMs = (results: { latencyMs: number }[]) =>
  results.reduce((maxMs, { latencyMs }) => Math.max(maxMs, latencyMs), 0);

testInVirtualTime("a burst waits in the client, is sent once and in order, and hardly delays a neighbor", async () => {
  const gateway = new ModelGateway();
  const [results, neighborResults] = await Promise.all([
    gateway.offerLoad(() => "hot", 2 * CALLS_PER_TICK, 4000),
    gateway.offerLoad(() => "light", 1, 8000),
  ]);
  assert.deepEqual(listStatuses([...results, ...neighborResults]), ["committed"]);
  assert.deepEqual(
    gateway.receivedIds.filter((id) => id.startsWith("hot")),
    results.map(({ id }) => id),
  );
  assert.ok(findMaxLatencyMs(results) > 3500 && findMaxLatencyMs(neighborResults) < 800);
});

testInVirtualTime("a lasting excess is refused at once, is never sent, and leaves the capacity in use", async () => {
  const gateway = new ModelGateway({ overloadTimeoutMs: 2000 });
  const results = await gateway.offerLoad(() => "hot", 3 * CALLS_PER_TICK, 8000);
  assert.deepEqual(listStatuses(results), ["committed", "overloaded"]);
  const committed = results.filter(({ status }) => status === "committed");
  assert.deepEqual(
    gateway.receivedIds,
    committed.map(({ id }) => id),
  );
  assert.ok(committed.length >= (8000 / TICK_MS) * CALLS_PER_TICK && findMaxLatencyMs(results) < 3000);
  const lateRefusals = results.filter(({ status, startMs }) => status === "overloaded" && startMs > 4000);
  const quickCount = lateRefusals.filter(({ latencyMs }) => latencyMs <= TICK_MS).length;
  assert.ok(quickCount > 0.9 * lateRefusals.length, `${quickCount} of ${lateRefusals.length} refusals were quick`);
});

testInVirtualTime("a light database passes the backlog of many others", async () => {
  const gateway = new ModelGateway();
  const [, neighborResults] = await Promise.all([
    gateway.offerLoad((number) => `hot-${number % 50}`, 2 * CALLS_PER_TICK, 6000),
    sleepFor(4000).then(() => gateway.offerLoad((number) => `light-${number % 100}`, 1, 2000)),
  ]);
  assert.deepEqual(listStatuses(neighborResults), ["committed"]);
  assert.ok(findMaxLatencyMs(neighborResults) < 1200, `the latency is ${findMaxLatencyMs(neighborResults)} ms`);
});

testInVirtualTime("an outage beyond overloadTimeoutMs fails no call, repeats none and blocks no other", async () => {
  const gateway = new ModelGateway({ overloadTimeoutMs: 5000 });
  gateway.stalledPrefix = "remote";
  setTimeout(() => (gateway.stalledPrefix = undefined), 12_000);
  const [results, localResults] = await Promise.all([
    gateway.offerLoad((number) => `remote-${number % 200}`, 30, 2000),
    sleepFor(2000).then(() => gateway.offerLoad(() => "local", 2, 5000)),
  ]);
  assert.deepEqual(listStatuses([...results, ...localResults]), ["committed"]);
  assert.equal(gateway.client.getMetrics().retryCount, 0);
  assert.ok(findMaxLatencyMs(localResults) < 300, `the latency is ${findMaxLatencyMs(localResults)} ms`);
});

testInVirtualTime("a batch with heartbeats is repeated once its gateway is not ready", async () => {
  const gateway = new ModelGateway();
  gateway.stalledPrefix = "game";
  const results = gateway.offerLoad(() => "game", 2, TICK_MS);
  await sleepFor(6000);
  assert.equal(gateway.receivedIds.length, 2);
  gateway.isReady = false;
  await sleepFor(2500);
  assert.equal(gateway.receivedIds.length, 4);
  gateway.stalledPrefix = undefined;
  assert.deepEqual(listStatuses(await results), ["committed"]);
});

testInVirtualTime(
  "at maxPendingCallCount, the newest calls of the longest queue yield to other databases",
  async () => {
    const gateway = new ModelGateway({ maxPendingCallCount: 2000 });
    const [results, neighborResults] = await Promise.all([
      gateway.offerLoad(() => "hot", 2001, TICK_MS),
      gateway.offerLoad(() => "light", 10, TICK_MS),
    ]);
    assert.deepEqual(listStatuses([...results.slice(0, 1990), ...neighborResults]), ["committed"]);
    assert.deepEqual(listStatuses(results.slice(1990)), ["overloaded"]);
    assert.equal(gateway.receivedIds.length, 2000);
  },
);

testInVirtualTime("calls that a quota refuses do not block the other calls of their database", async () => {
  const refusal = { status: "unknown", retryable: true, reason: "rate_limited", message: "" };
  const fetch = async (_: string, { body }: RequestInit) => {
    await sleepFor(TICK_MS);
    return (body as string).includes("limited") ? Response.json(refusal, { status: 429 }) : Response.json(COMMIT);
  };
  const database = new Client({ gatewayUrls: ["http://127.0.0.1:1"], token: "token", fetch }).getDatabase("game");
  const sendUnbatchedCommit = (key: string) => database.commit(new BundleBuilder().setValue([key], "x".repeat(20_000)));
  for (let index = 0; index < 50; index++) void sendUnbatchedCommit("limited");
  await sleepFor(5000);
  const startMs = performance.now();
  assert.equal((await sendUnbatchedCommit("other")).status, "committed");
  assert.ok(performance.now() - startMs < 100);
});
