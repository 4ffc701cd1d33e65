// Retries for an unavailable database use the whole retry budget, so calls to a healthy database cannot leave a dead gateway.
// Usage: node retry-budget-starves-other-databases.mjs [--control]
import { importSdk, IS_CONTROL, runScenario, sleepFor } from "./clients_cluster.mjs";

await runScenario(async (cluster) => {
  const { BundleBuilder, Client } = await importSdk();
  const [sharedClient, separateClient] = [0, 1].map(() => new Client({ gatewayUrls: cluster.urls, token: cluster.token }));
  const remoteNodes = cluster.nodes.filter(({ region }) => region !== cluster.region);
  await sharedClient.createDatabases([{ name: "remote", homeRegion: remoteNodes[0].region }, { name: "local", homeRegion: cluster.region }]);
  const addGold = (client, name) => client.getDatabase(name).commit(new BundleBuilder().addToCounter(["gold"], 1));

  process.kill(cluster.nodes[2].pid, "SIGKILL");
  await sleepFor(5000);
  for (const { pid } of remoteNodes) process.kill(pid, "SIGSTOP");
  if (!IS_CONTROL) setInterval(() => addGold(sharedClient, "remote"), 5);

  const timeCommits = async (client) => {
    const timeCommit = async (_, index) => {
      await sleepFor(100 * index);
      const startMs = Date.now();
      return { ...(await addGold(client, "local")), latencyMs: Date.now() - startMs };
    };
    const outcomes = await Promise.all(Array.from({ length: 400 }, timeCommit));
    const failures = outcomes.filter(({ status }) => status !== "committed");
    const slowCount = outcomes.filter(({ latencyMs }) => latencyMs > 5000).length;
    return { failureCount: failures.length, text: `${failures.length} of ${outcomes.length} failed, ${slowCount} took over 5 s. ${failures[0]?.message ?? ""}` };
  };
  const [expected, actual] = await Promise.all([separateClient, sharedClient].map(timeCommits));
  console.log(`expected (local commits through a separate client): ${expected.text}\nactual (through the shared client): ${actual.text}`);
  return actual.failureCount > 0 && expected.failureCount === 0;
}, ["--regions", "2", "--rtt-ms", "20", "--set", "memory_mib = 4096"]);
