// A TypeScript client lists inventories in 2,000 databases of a remote region, 40 times per second, and in one local database.
// The remote region stops. Its calls then hold all of `maxConnectionCount`, and the reads of the healthy database wait or fail.
// Usage: node region-outage-blocks-local-range-reads.mjs [--control]. The control has the same outage, with pages of 20 entries
// for the remote databases, which the limit exempts.
import process from "node:process";
import { formatJson, importSdk, IS_CONTROL, runScenario, sleepFor } from "./clients_cluster.mjs";

const REMOTE_DATABASE_COUNT = 2000;
const OUTAGE_MS = 45_000;
const MAX_LATENCY_MS = 3000;

await runScenario(
  async (cluster) => {
    const { Client } = await importSdk();
    const client = new Client({ gatewayUrls: cluster.urls, token: cluster.token });
    const remoteNodes = cluster.nodes.filter(({ region }) => region !== cluster.region);
    const remoteNames = Array.from({ length: REMOTE_DATABASE_COUNT }, (_, index) => `remote-${index}`);
    await client.createDatabases(remoteNames.map((name) => ({ name, homeRegion: remoteNodes[0].region })));
    await client.createDatabase({ name: "local", homeRegion: cluster.region });
    const listItems = (name, limit) => client.getDatabase(name).read({ ranges: [{ prefix: ["item", 42], limit }] });
    await Promise.all([...remoteNames, "local"].map((name) => listItems(name, 20)));

    for (const { pid } of remoteNodes) process.kill(pid, "SIGSTOP");
    const localReads = [];
    for (let [index, startMs] = [0, performance.now()]; index * 25 < OUTAGE_MS; await sleepFor(startMs + ++index * 25 - performance.now())) {
      listItems(remoteNames[index % REMOTE_DATABASE_COUNT], IS_CONTROL ? 20 : 100).catch(() => undefined);
      if (index % 8 !== 0) continue;
      const readStartMs = performance.now();
      const describeRead = (error) => ({ latencyMs: Math.round(performance.now() - readStartMs), reason: error?.reason });
      localReads.push(listItems("local", 100).then(() => describeRead(), describeRead));
    }
    const results = await Promise.all(localReads);
    const slowCount = results.filter(({ latencyMs }) => latencyMs > MAX_LATENCY_MS).length;
    const failureCount = results.filter(({ reason }) => reason).length;
    const maxLatencyMs = Math.max(...results.map(({ latencyMs }) => latencyMs));
    console.log(`expected: the ${results.length} reads of the local database succeed within ${MAX_LATENCY_MS} ms`);
    console.log(`actual: ${formatJson({ slowCount, failureCount, maxLatencyMs })}`);
    return failureCount > 0 || slowCount > results.length / 10;
  },
  ["--regions", "2"],
);
