// A database above its `max_commits_per_s` uses the client's whole retry budget, so another database's calls fail when a gateway dies.
// Usage: node rate-limited-tenant-blocks-failover.mjs [--control]
import { importSdk, IS_CONTROL, runScenario, sleepFor } from "./clients_cluster.mjs";

await runScenario(async (cluster) => {
  const { BundleBuilder, Client } = await importSdk();
  const [sharedClient, separateClient] = [0, 1].map(() => new Client({ gatewayUrls: cluster.urls, token: cluster.token }));
  const homeRegion = cluster.region;
  await sharedClient.createDatabases([{ name: "limited", homeRegion, maxCommitsPerS: IS_CONTROL ? null : 50 }, { name: "healthy", homeRegion }]);
  const addGold = (client, name) => client.getDatabase(name).commit(new BundleBuilder().addToCounter(["gold"], 1));
  setInterval(() => Array.from({ length: 4 }, () => addGold(sharedClient, "limited")), 10);
  await sleepFor(15_000);

  const deadlineMs = Date.now() + 4000;
  // The pause of 150 ms ensures that calls are in flight on the node when it dies.
  setTimeout(() => process.kill(cluster.nodes[2].pid, "SIGSTOP"), 1850);
  setTimeout(() => process.kill(cluster.nodes[2].pid, "SIGKILL"), 2000);
  const runWorkers = async (client) => {
    const failures = [];
    const runWorker = async () => {
      while (Date.now() < deadlineMs) {
        const outcome = await addGold(client, "healthy");
        if (outcome.status !== "committed") failures.push(outcome.message);
      }
    };
    await Promise.all(Array.from({ length: 100 }, runWorker));
    return failures;
  };
  const [expected, actual] = await Promise.all([separateClient, sharedClient].map(runWorkers));
  console.log(`expected (as through a separate client): ${expected.length} failed commits to the healthy database`);
  console.log(`actual (through the shared client):      ${actual.length}. ${actual[0] ?? ""}`);
  return actual.length > 0 && expected.length === 0;
});
