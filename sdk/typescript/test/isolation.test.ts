/** One failing database, one failing gateway or a slow link does not stall a client. A `fetch` plays the gateways. */

import assert from "node:assert/strict";

import { BundleBuilder, Client, type ClientConfig } from "@kuroshio/client";

import { sleepFor, testInVirtualTime, TICK_MS } from "./virtual-time.js";

const STAMP = { sequence: 1, versionstamp: "0".repeat(20), time_ms: 0 };
const COMMIT = JSON.stringify({ status: "committed", ...STAMP, results: [] });
const PAGE = JSON.stringify({ events: [{ ...STAMP, changes: [] }], next_after: 1, position: "1-0-0000" });
const REFUSAL = { status: "unknown", retryable: true, reason: "unavailable", message: "" };

/** The gateway at `index` has the port `index + 1`. All answer readiness probes. */
function createClient(
  handleRequest: (index: number, path: string, body: string) => Response | Promise<Response>,
  config?: Partial<ClientConfig>,
): Client {
  const sendRequest = async (url: string, { body }: RequestInit) => {
    const { port, pathname } = new URL(url);
    return pathname === "/readyz" ? new Response() : await handleRequest(Number(port) - 1, pathname, body as string);
  };
  const gatewayUrls = ["http://127.0.0.1:1", "http://127.0.0.1:2"];
  return new Client({ gatewayUrls, token: "token", fetch: sendRequest, ...config });
}

testInVirtualTime("a database that exhausts the retry budget stops no failover or retry of another", async () => {
  let healthyRequestCount = 0;
  const client = createClient(
    (index, path, body) => {
      if (path.includes("healthy")) {
        if (index === 0) throw new TypeError("connection refused");
        if (++healthyRequestCount % 2 === 0) return new Response(COMMIT);
      }
      if (path !== "/v1/batch") return Response.json(REFUSAL, { status: 503 });
      const lines = body
        .split("\n")
        .map((_, index) => `${JSON.stringify({ index, status_code: 503, body: REFUSAL })}\n`);
      return new Response(lines.join(""), { headers: { "content-type": "application/x-ndjson" } });
    },
    { minRetriesPerS: 1 },
  );
  const commitTo = (name: string) => client.getDatabase(name).commit(new BundleBuilder());
  const failingCommits = Array.from({ length: 2000 }, () => commitTo("failing"));
  while (client.getMetrics().retryCount < 9500) await sleepFor(50);
  await sleepFor(1000);
  for (let index = 0; index < 10; index++) assert.equal((await commitTo("healthy")).status, "committed");
  assert.equal(client.getMetrics().pendingCallCount, failingCommits.length);
});

testInVirtualTime("a proxy's page ends a call only if every gateway has sent one", async () => {
  let pageCount = 0;
  const sendPage = () => (pageCount++, new Response("no route", { status: 404 }));
  const client = createClient(
    async (index) => {
      if (index === 0) return sendPage();
      for (let waitCount = 0; pageCount < 3 && waitCount < 300; waitCount++) await sleepFor(10);
      return new Response(COMMIT);
    },
    { attemptTimeoutMs: 20 },
  );
  assert.equal((await client.getDatabase("game").commit(new BundleBuilder())).status, "committed");

  pageCount = 0;
  const outcome = await createClient(sendPage).getDatabase("game").commit(new BundleBuilder());
  assert.deepEqual([outcome.status === "unknown" && !outcome.retryable, pageCount], [true, 2]);
});

testInVirtualTime("a page that arrives for longer than the total timeout is requested once", async () => {
  let pollCount = 0;
  const sendPageSlowly = () => {
    const parts = [...Array<string>(100).fill(" "), PAGE];
    const pull = async (controller: ReadableStreamDefaultController<Uint8Array>) => {
      await sleepFor(1000);
      controller.enqueue(new TextEncoder().encode(parts.shift()));
      if (parts.length === 0) controller.close();
    };
    pollCount++;
    return new Response(new ReadableStream({ pull }));
  };
  const database = createClient(sendPageSlowly).getDatabase("game");
  const { value } = await database.watchChanges({ after: 0 }).next();
  assert.deepEqual([value?.sequence, pollCount], [1n, 1]);
});

testInVirtualTime("only a large request may take longer than the attempt timeout on a ready gateway", async () => {
  const countRetries = async (valueLength: number) => {
    const client = createClient(() => sleepFor(9000).then(() => new Response(COMMIT)));
    const bundle = new BundleBuilder();
    for (let index = 0; index < 10; index++) bundle.setValue([index], "x".repeat(valueLength));
    await client.getDatabase("game").commit(bundle);
    return client.getMetrics().retryCount;
  };
  assert.deepEqual(await Promise.all([1, 50_000].map(countRetries)), [2, 0]);
});

/** Returns the time that a commit takes if a balancer drops its first `silentCount` attempts, and serves others. */
async function measureBehindBalancer(valueLength: number, silentCount: number): Promise<number> {
  const client = createClient(
    (_, path) => (path.includes("silent") && silentCount-- > 0 ? new Promise(() => undefined) : new Response(COMMIT)),
    { gatewayUrls: ["http://127.0.0.1:1"] },
  );
  const bundle = new BundleBuilder();
  for (let index = 0; index < 10; index++) bundle.setValue([index], "x".repeat(valueLength));
  const startMs = performance.now();
  const outcome = client.getDatabase("silent").commit(bundle);
  while (client.getMetrics().pendingCallCount > 0) {
    // No retry has the same time, so no batch forms.
    await sleepFor(730);
    await client.getDatabase("served").commit(bundle);
  }
  assert.equal((await outcome).status, "committed");
  return performance.now() - startMs;
}

testInVirtualTime("an upload is repeated once later ones have shown that the link is fast", async () => {
  assert.ok((await measureBehindBalancer(50_000, 1)) < 4000);
});

testInVirtualTime("a call continues after three silent attempts while their URL serves others", async () => {
  assert.ok((await measureBehindBalancer(1, 3)) < 12_000);
});

testInVirtualTime("a transfer leaves a slow gateway for one that has carried as much quickly", async () => {
  const readResult = JSON.stringify({ ...STAMP, entries: [], ranges: [{ entries: [], count: 0, cursor: null }] });
  const pull = async (controller: ReadableStreamDefaultController<Uint8Array>) => {
    await sleepFor(100);
    controller.enqueue(new TextEncoder().encode(" ".repeat(1000)));
  };
  const bundle = new BundleBuilder();
  for (let index = 0; index < 10; index++) bundle.setValue([index], "x".repeat(50_000));
  for (const isUpload of [false, true]) {
    let fastIndex: number | undefined;
    const client = createClient((index) => {
      if (index === (fastIndex ??= index)) return new Response(isUpload ? COMMIT : readResult.padEnd(500_000));
      return isUpload ? new Promise(() => undefined) : new Response(new ReadableStream({ pull }));
    });
    const database = client.getDatabase("game");
    while (client.getMetrics().retryCount < 2) {
      const startMs = performance.now();
      await (isUpload ? database.commit(bundle) : database.read({ ranges: [{ prefix: ["a"] }] }));
      assert.ok(performance.now() - startMs < 2500, `a call took ${performance.now() - startMs} ms`);
    }
  }
});

testInVirtualTime("a call continues if a balancer passes its first three attempts to a paused node", async () => {
  const client = createClient(() => (performance.now() < 5000 ? new Promise(() => undefined) : new Response(COMMIT)), {
    gatewayUrls: ["http://127.0.0.1:3"],
  });
  assert.equal((await client.getDatabase("game").commit(new BundleBuilder())).status, "committed");
});

const READ_RESULT = JSON.stringify({ ...STAMP, entries: [], ranges: [{ entries: [], count: 0, cursor: null }] });
const listItems = (client: Client, name: string) =>
  client.getDatabase(name).read({ ranges: [{ prefix: ["item"], limit: 100 }] });

for (const [callsPerTick, hasColdDatabases] of [
  [0.5, true],
  [5, false],
] as const) {
  testInVirtualTime(`${100 * callsPerTick} large calls/s to a failed region leave connections to others`, async () => {
    let [openCount, peakCount, isRegionDown] = [0, 0, true];
    const sendRequest = async (url: string, { signal }: RequestInit) => {
      if (!url.includes("remote") || !isRegionDown) return new Response(READ_RESULT);
      peakCount = Math.max(peakCount, ++openCount);
      await new Promise((resolve) => signal!.addEventListener("abort", resolve));
      openCount--;
      throw new TypeError("the request was aborted");
    };
    const client = createClient(() => new Response(), { fetch: sendRequest });
    const [localReads, remoteReads] = [[] as Promise<number>[], [] as Promise<boolean>[]];
    for (let tickCount = 0; tickCount < 3500; tickCount++, await sleepFor(TICK_MS)) {
      while (remoteReads.length < tickCount * callsPerTick) {
        const read = listItems(client, `remote-${remoteReads.length}`);
        remoteReads.push(read.then(Boolean, () => false));
      }
      if (tickCount % 20 !== 0) continue;
      const startMs = performance.now();
      const read = listItems(client, hasColdDatabases ? `local-${tickCount}` : "local");
      localReads.push(read.then(() => performance.now() - startMs));
    }
    isRegionDown = false;
    const maxLatencyMs = Math.max(...(await Promise.all(localReads)));
    assert.ok(maxLatencyMs <= (hasColdDatabases ? 100 : 2500), `maxLatencyMs is ${maxLatencyMs}`);
    // A call has at most three open attempts.
    assert.ok(peakCount <= 3 * 512, `peakCount is ${peakCount}`);
    assert.ok((await Promise.all(remoteReads)).slice(-1000 * callsPerTick).every(Boolean));
    assert.equal(client.getMetrics().pendingCallCount, 0);
  });
}

testInVirtualTime("the calls of a failed region leave room in maxPendingCallCount to others", async () => {
  const client = createClient(
    (_, path) => (path.includes("local") ? new Response(COMMIT) : new Promise(() => undefined)),
    {
      maxPendingCallCount: 100,
    },
  );
  const commitTo = (name: string) => client.getDatabase(name).commit(new BundleBuilder());
  const remoteCommits = [];
  for (; remoteCommits.length < 100; await sleepFor(TICK_MS))
    remoteCommits.push(commitTo(`remote-${remoteCommits.length}`));
  await sleepFor(2000);
  const refusal = await commitTo("remote-99");
  assert.equal(refusal.status === "unknown" && refusal.reason, "overloaded");
  assert.equal((await commitTo("local")).status, "committed");
  const evicted = await remoteCommits[0]!;
  assert.deepEqual(
    [evicted.status === "unknown" && evicted.reason, client.getMetrics().pendingCallCount],
    ["timeout", 99],
  );
});

const createNotFoundResponse = () =>
  Response.json({ ...REFUSAL, retryable: false, reason: "database_not_found" }, { status: 404 });

for (const [remoteDatabaseCount, hasAnswered, pauseMs] of [
  [1, true, 2500],
  [1, false, 9000],
  [2000, true, 9000],
  [2000, false, 2500],
] as const) {
  const name = `a ${hasAnswered ? "warm" : "cold"} database resumes after a pause beside ${remoteDatabaseCount} stalled`;
  testInVirtualTime(name, async () => {
    let [errorTimeMs, resumeTimeMs, isFinished] = [0, 0, false];
    const client = createClient(async (_, path, body) => {
      if (!path.includes("local")) await new Promise(() => undefined);
      if (body.includes("missing"))
        return sleepFor(Math.max(errorTimeMs - performance.now(), 0)).then(createNotFoundResponse);
      if (performance.now() < resumeTimeMs) await sleepFor(resumeTimeMs - performance.now());
      return new Response(READ_RESULT);
    });
    const sendRemoteReads = async () => {
      for (let index = 0; !isFinished; index++, await sleepFor(2 * TICK_MS))
        listItems(client, `remote-${index % remoteDatabaseCount}`).catch(() => undefined);
    };
    void sendRemoteReads();
    await sleepFor(15_000);
    if (hasAnswered) await listItems(client, "local");
    [errorTimeMs, resumeTimeMs] = [performance.now() + 2300, performance.now() + pauseMs];
    // The call that keeps the database's connection ends without an answer.
    const request = { ranges: [{ prefix: ["missing"], limit: 100 }] };
    const failedRead = assert.rejects(client.getDatabase("local").read(request), { reason: "database_not_found" });
    await Promise.all([failedRead, ...Array.from({ length: 4 }, () => listItems(client, "local"))]);
    isFinished = true;
    const delayMs = performance.now() - resumeTimeMs;
    assert.ok(delayMs <= 100, `the reads ended ${delayMs} ms after the pause`);
  });
}

/** Returns the time from the end of a pause until the reads of `localCount` databases end, beside a failed region. */
async function measureResumption(localCount: number, remoteCount: number, hasAnswered: boolean, pauseMs: number) {
  let [resumeTimeMs, isFinished] = [0, false];
  const client = createClient(async (_, path) => {
    if (!path.includes("local")) await new Promise(() => undefined);
    if (performance.now() < resumeTimeMs) await sleepFor(resumeTimeMs - performance.now());
    return new Response(READ_RESULT);
  });
  const sendRemoteReads = async () => {
    for (let index = 0; !isFinished; index++, await sleepFor(2 * TICK_MS))
      listItems(client, `remote-${index % remoteCount}`).catch(() => undefined);
  };
  const readLocalDatabases = () =>
    Promise.all(Array.from({ length: localCount }, (_, index) => listItems(client, `local-${index}`)));
  void sendRemoteReads();
  await sleepFor(20_000);
  if (hasAnswered) await readLocalDatabases();
  resumeTimeMs = performance.now() + pauseMs;
  await readLocalDatabases().finally(() => (isFinished = true));
  return performance.now() - resumeTimeMs;
}

for (const [localCount, remoteCount, hasAnswered, pauseMs] of [
  [400, 1, true, 3500],
  [400, 300, true, 3500],
  [400, 2000, true, 3500],
  [1, 300, false, 20_000],
  [100, 300, false, 20_000],
] as const) {
  const name = `${localCount} ${hasAnswered ? "warm" : "cold"} databases resume beside ${remoteCount} stalled`;
  testInVirtualTime(name, async () => {
    const delayMs = await measureResumption(localCount, remoteCount, hasAnswered, pauseMs);
    assert.ok(delayMs <= 200, `the reads ended ${delayMs} ms after the pause`);
  });
}

// An expected failure: see `journal/bugs/open/cold-database-waits-behind-later-stalls.md`.
testInVirtualTime("a cold database still waits behind 200 later stalls", () =>
  assert.rejects(measureResumption(1, 5000, false, 12_000), { reason: "timeout" }),
);

for (const ending of ["a final error", "an overload", "a final error beside a pending call"]) {
  testInVirtualTime(`${ending} does not mark a database as stalled at maxPendingCallCount`, async () => {
    const reason = ending === "an overload" ? "overloaded" : "database_not_found";
    const refusalInit = { status: 429 };
    const client = createClient(
      (_, path, body) => {
        if (path.endsWith("local/commit")) return new Response(COMMIT);
        if (!body.includes("failing")) return new Promise(() => undefined);
        return reason === "overloaded" ? Response.json({ ...REFUSAL, reason }, refusalInit) : createNotFoundResponse();
      },
      { maxPendingCallCount: 10, gatewayUrls: ["http://127.0.0.1:1"] },
    );
    const database = client.getDatabase("local");
    if (ending === "a final error beside a pending call") {
      void client.getDatabase("remote").commit(new BundleBuilder());
      await sleepFor(TICK_MS);
      database.read({ keys: [["slow"]] }).catch(() => undefined);
      await sleepFor(TICK_MS);
    }
    await assert.rejects(database.read({ ranges: [{ prefix: ["failing"], limit: 100 }] }), { reason });
    for (; client.getMetrics().pendingCallCount < 10; await sleepFor(TICK_MS))
      void client.getDatabase("remote").commit(new BundleBuilder());
    await sleepFor(3000);
    assert.equal((await database.commit(new BundleBuilder())).status, "committed");
  });
}

testInVirtualTime("a lone call leaves a silent gateway, but not a slow database or a slow link", async () => {
  for (const fault of ["gateway", "database", "link"]) {
    for (const valueLength of [1, 50_000]) {
      let firstPort: string | undefined;
      const sendRequest = async (url: string) => {
        const { port, pathname } = new URL(url);
        if (fault === "gateway" && port === (firstPort ??= port)) await new Promise(() => undefined);
        if (fault === "link" || (fault === "database" && pathname !== "/readyz")) await sleepFor(1500);
        return new Response(COMMIT);
      };
      const [client, startMs] = [createClient(() => new Response(), { fetch: sendRequest }), performance.now()];
      await client.getDatabase("game").commit(new BundleBuilder().setValue(["key"], "x".repeat(valueLength)));
      assert.equal(client.getMetrics().retryCount, Number(fault === "gateway"));
      if (fault === "gateway") assert.ok(performance.now() - startMs < (valueLength === 1 ? 400 : 600));
    }
  }
});

testInVirtualTime("a token request leaves a gateway that refuses its connection", async () => {
  const token = { id: "id", token: "secret", databases: ["game"], access: "read", description: "", issued_at_ms: 1 };
  for (const route of ["/v1/tokens", "/rotate"]) {
    let refusalCount = 0;
    const client = createClient((_, path) => {
      if (path.endsWith(route) && refusalCount++ === 0) throw new TypeError("connection refused");
      return Response.json({ ...token, unconfirmed_nodes: [] });
    });
    const call =
      route === "/rotate" ? client.rotateToken("id") : client.createToken({ databases: ["game"], access: "read" });
    assert.equal((await call).token, "secret");
  }
});
