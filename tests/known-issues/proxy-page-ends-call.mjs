// A 404 page from one gateway's proxy ends a commit and a `watchChanges` iterator whose attempts on a healthy gateway are open.
// Usage: node proxy-page-ends-call.mjs [--control]
import http from "node:http";
import { BASE_PORT, importSdk, IS_CONTROL, runScenario, sleepFor } from "./clients_cluster.mjs";

const OUTAGE_MS = 12_000;

await runScenario(async (cluster) => {
  const { BundleBuilder, Client, requireCommitted } = await importSdk();
  // A reverse proxy whose node is gone. Proxies that derive their routes from running containers answer 404 then.
  const proxy = http.createServer((_, response) => response.writeHead(IS_CONTROL ? 502 : 404).end("no route"));
  await new Promise((resolve) => proxy.listen(BASE_PORT + 50, "127.0.0.1", resolve));
  const client = new Client({ gatewayUrls: [cluster.urls[0], `http://127.0.0.1:${BASE_PORT + 50}`], token: cluster.token });
  const homeNodes = cluster.nodes.filter(({ region }) => region !== cluster.region);
  const game = await client.createDatabase({ name: "game", homeRegion: homeNodes[0].region });
  const addGold = () => game.commit(new BundleBuilder().addToCounter(["gold"], 1));
  for (let index = 0; index < 5; index++) requireCommitted(await addGold());

  for (const { pid } of homeNodes) process.kill(pid, "SIGSTOP");
  const commit = addGold().then(({ status, reason, retryable }) => (reason ? `${status}, ${reason}, retryable ${retryable}` : status));
  const nextEvent = game.watchChanges({ after: 5, signal: AbortSignal.timeout(50_000) }).next();
  const watch = nextEvent.then(({ value }) => `event ${value?.sequence}`, (error) => `throws ${error.reason}`);
  await sleepFor(OUTAGE_MS);
  for (const { pid } of homeNodes) process.kill(pid, "SIGCONT");
  const [expected, actual] = ["commit: committed; watchChanges: event 6", `commit: ${await commit}; watchChanges: ${await watch}`];
  console.log(`expected: ${expected}\nactual:   ${actual}`);
  return actual !== expected;
}, ["--regions", "2", "--rtt-ms", "20"]);
