// In workerd, a client never uses a gateway again after one restart of it, because each readiness probe ends with its incoming request.
import net from "node:net";
import { BASE_PORT, IS_CONTROL, runScenario, sleepFor } from "./gateways_cluster.mjs";

/** The one-way delay between the worker and each gateway. */
const DELAY_MS = Number(process.env.DELAY_MS ?? 5);

/** Starts a TCP proxy that delays each chunk, and returns its URL. */
function startDelayProxy(port, targetUrl) {
  net.createServer((client) => {
    const upstream = net.connect(Number(new URL(targetUrl).port), "127.0.0.1");
    for (const [source, sink] of [[client, upstream], [upstream, client]]) {
      source.setNoDelay(true).on("error", () => {});
      source.on("data", (chunk) => setTimeout(() => sink.write(chunk), DELAY_MS));
      source.on("close", () => setTimeout(() => sink.destroy(), DELAY_MS + 1));
    }
  }).listen(port, "127.0.0.1");
  return `https://localhost:${port}`;
}

await runScenario(async (cluster) => {
  await cluster.runCommand("db", "create", "game", "--home-region", "us-east");
  const urls = DELAY_MS > 0 ? cluster.urls.map((url, index) => startDelayProxy(BASE_PORT + 50 + index, url)) : cluster.urls;
  // The control keeps each incoming request alive for 200 ms after its response, so that a probe can finish.
  await cluster.startWorker(`import { BundleBuilder, Client } from "./sdk/index.js";
    const urls = ${JSON.stringify(urls)};
    let [client, commitCounts, probeCount] = [undefined, [0, 0, 0], 0];
    const originalFetch = fetch;
    globalThis.fetch = (url, init) => {
      if (url.endsWith("/commit")) commitCounts[urls.indexOf(new URL(url).origin)]++;
      probeCount += url.endsWith("/readyz");
      return originalFetch(url, init);
    };
    export default { async fetch(request, _, context) {
      if (!request.url.endsWith("/commit")) {
        const counts = { commitCounts, probeCount };
        [commitCounts, probeCount] = [[0, 0, 0], 0];
        return Response.json(counts);
      }
      client ??= new Client({ gatewayUrls: urls, token: "${cluster.token}" });
      const index = Math.floor(Math.random() * 30);
      const outcome = await client.getDatabase("game-" + index).commit(new BundleBuilder().addToCounter(["gold"], 1));
      if (${IS_CONTROL}) context.waitUntil(scheduler.wait(200));
      return new Response(outcome.status);
    } };`, BASE_PORT - 1);
  const databases = Array.from({ length: 30 }, (_, index) => ({ name: `game-${index}`, home_region: "us-east" }));
  await cluster.sendRequest(cluster.nodes[0], "POST", "/v1/databases", { databases });
  const callWorker = (route) => fetch(`http://127.0.0.1:${BASE_PORT - 1}/${route}`);
  const runLoad = async (durationMs) => {
    await callWorker("counts");
    for (const endMs = Date.now() + durationMs; Date.now() < endMs; await sleepFor(5)) {
      const status = await (await callWorker("commit")).text();
      if (status !== "committed") throw new Error(`the status is ${status}, expected committed`);
    }
    return (await callWorker("counts")).json();
  };
  const before = await runLoad(3000);
  if (before.commitCounts.includes(0)) throw new Error(`commitCounts is ${before.commitCounts} before any restart, expected no 0`);
  for (const node of cluster.nodes) {
    node.process.kill("SIGTERM");
    await new Promise((resolve) => node.process.on("exit", resolve));
    await runLoad(1000);
    cluster.startNode(node);
    await cluster.waitForNode(node);
    await runLoad(3000);
  }
  const after = await runLoad(Number(process.env.OBSERVATION_MS ?? 20_000));
  console.log(`commits per gateway: ${before.commitCounts} before a rolling restart, ${after.commitCounts} after it, with ${after.probeCount} probes`);
  return after.commitCounts.includes(0);
});
