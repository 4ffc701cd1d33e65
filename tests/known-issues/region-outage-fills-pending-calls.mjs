// While one region is cut off, a TypeScript client's calls to it fill maxPendingCallCount, and its calls to healthy databases fail.
import { IS_CONTROL, importSdk, runScenario, sleepFor } from "./gateways_cluster.mjs";

const CALLS_PER_S = Number(process.env.CALLS_PER_S ?? 1000);
const DURATION_MS = 35_000;
const { BundleBuilder, Client } = await importSdk();

await runScenario(async (cluster) => {
  const client = new Client({ gatewayUrls: cluster.urls, token: cluster.token });
  const remoteNames = Array.from({ length: 100 }, (_, index) => `remote-${index}`);
  await client.createDatabases(remoteNames.map((name) => ({ name, homeRegion: "japan" })));
  const localDatabase = await client.createDatabase({ name: "local", homeRegion: "us-east" });
  const commitAddition = (database) => database.commit(new BundleBuilder().addToCounter(["gold"], 1));
  await Promise.all(remoteNames.map((name) => commitAddition(client.getDatabase(name))));
  if (!IS_CONTROL) await cluster.partitionNodes(cluster.nodes.slice(3));

  const [startMs, failures] = [Date.now(), []];
  let [remoteCount, localCount, maxPendingCount] = [0, 0, 0];
  for (; Date.now() < startMs + DURATION_MS; await sleepFor(20)) {
    while (remoteCount < ((Date.now() - startMs) * CALLS_PER_S) / 1000) void commitAddition(client.getDatabase(remoteNames[remoteCount++ % remoteNames.length]));
    localCount++;
    void commitAddition(localDatabase).then(({ status, reason, message }) => status === "committed" || failures.push({ reason, message, timeMs: Date.now() - startMs }));
    maxPendingCount = Math.max(maxPendingCount, client.getMetrics().pendingCallCount);
  }
  const otherOutcome = await commitAddition(new Client({ gatewayUrls: cluster.urls, token: cluster.token }).getDatabase("local"));
  if (otherOutcome.status !== "committed") throw new Error(`another client's status is ${otherOutcome.status}, expected committed`);
  console.log("first failure:", JSON.stringify(failures[0]));
  console.log(`${failures.length} of ${localCount} commits to the healthy database failed; up to ${maxPendingCount} calls were pending`);
  return failures.length > 0;
}, { regions: ["us-east", "japan"], hasTls: false, host: "127.0.0.1" });
