// In workerd, 12,000 concurrent commits of one incoming request exceed the limit of timers. Most apply, and the rest never end.
import { BASE_PORT, IS_CONTROL, runScenario } from "./gateways_cluster.mjs";

const CALL_COUNT = IS_CONTROL ? 9000 : 12_000;
/** Above the SDK's total timeout. */
const OBSERVATION_MS = 40_000;

await runScenario(async (cluster) => {
  await cluster.runCommand("db", "create", "game", "--home-region", "us-east");
  await cluster.startWorker(`import { BundleBuilder, Client } from "./sdk/index.js";
    const client = new Client({ gatewayUrls: ${JSON.stringify(cluster.urls)}, token: "${cluster.token}" });
    export default { async fetch(request) {
      if (!request.url.endsWith("/commit")) return new Response("");
      // Without a timer of its own, workerd ends the request with "your Worker's code had hung".
      const [timeout, counts] = [scheduler.wait(${OBSERVATION_MS}), { pending: ${CALL_COUNT} }];
      const recordResult = (result) => ((counts[result] = (counts[result] ?? 0) + 1), counts.pending--);
      const calls = Array.from({ length: ${CALL_COUNT} }, (_, player) =>
        client.getDatabase("game").commit(new BundleBuilder().addToCounter(["gold", player], 100)).then(({ status }) => status, String).then(recordResult));
      await Promise.race([Promise.all(calls), timeout]);
      return Response.json(counts);
    } };`, BASE_PORT - 1);
  const startMs = Date.now();
  const counts = await (await fetch(`http://127.0.0.1:${BASE_PORT - 1}/commit`)).json();
  console.log(`results of ${CALL_COUNT} commits after ${Date.now() - startMs} ms: ${JSON.stringify(counts)}`);
  return counts.pending > 0;
});
