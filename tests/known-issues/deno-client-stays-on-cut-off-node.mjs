// Behind a TCP load balancer that checks /readyz, a Deno KV client without a watch stays on a node that is cut off.
import { BASE_PORT, IS_CONTROL, runScenario, sleepFor, waitUntil } from "./gateways_cluster.mjs";

const OBSERVATION_MS = Number(process.env.OBSERVATION_MS ?? 70_000);
// The control also opens a watch, which makes the cut-off node retire the connection.
const CLIENT_SOURCE = `const store = await Deno.openKv(Deno.env.get("KV_URL"));
  if (${IS_CONTROL}) void Array.fromAsync(store.watch([["unused"]]));
  const reportCall = (kind, call, startMs = Date.now()) =>
    call.then(() => "ok", String).then((result) => console.log(JSON.stringify({ kind, result, startMs })));
  setInterval(() => (reportCall("get", store.get(["gold"])), reportCall("set", store.set(["gold"], 1))), 500);`;

await runScenario(async (cluster) => {
  await cluster.runCommand("db", "create", "game", "--home-region", "us-east");
  // "balance first" sends each new connection to the first ready node.
  const servers = cluster.nodes.map((node) => `  server ${node.name} 127.0.0.1:${new URL(node.url).port} check check-ssl verify none inter 1s fall 2 rise 1`);
  const config = `global\n  nbthread 1\n  maxconn 1000\nlisten gateways\n  mode tcp\n  timeout connect 2s\n  timeout client 120s\n  timeout server 120s
  bind 127.0.0.1:${BASE_PORT - 2}\n  balance first\n  option httpchk GET /readyz\n${servers.join("\n")}\n`;
  cluster.startProcess(["haproxy", "-db", "-f", cluster.writeFile("haproxy.cfg", config)]);
  await sleepFor(1000);
  const startClient = () => {
    const results = [];
    const environment = { ...cluster.buildEnvironment(), KV_URL: `https://localhost:${BASE_PORT - 2}/kv/game` };
    const command = ["deno", "run", "-A", "--unstable-kv", cluster.writeFile("client.mjs", CLIENT_SOURCE)];
    cluster.startProcess(command, environment, (line) => results.push(JSON.parse(line)));
    return results;
  };
  const results = startClient();
  await waitUntil(() => results.filter(({ result }) => result === "ok").length >= 4, 20_000, "the first calls succeed");

  await cluster.partitionNodes([cluster.nodes[0]]);
  const cutMs = Date.now();
  await waitUntil(() => cluster.readLog().includes(`Server gateways/${cluster.nodes[0].name} is DOWN`), 20_000, "the balancer excludes the node");
  console.log(`the balancer excluded the node after ${Date.now() - cutMs} ms`);
  const laterResults = startClient();
  await waitUntil(() => laterResults.some(({ kind, result }) => kind === "set" && result === "ok"), 20_000, "a new client commits");
  const countResults = (isSuccess) => results.filter(({ result, startMs }) => startMs > cutMs && (result === "ok") === isSuccess).length;
  while (Date.now() < cutMs + OBSERVATION_MS && countResults(true) === 0) await sleepFor(100);
  console.log("first error:", results.find(({ result }) => result !== "ok")?.result);
  console.log(`${Date.now() - cutMs} ms after the cut: ${countResults(true)} calls of the connected client succeeded and ${countResults(false)} threw; ${laterResults.length} calls of a new client ended`);
  return countResults(true) === 0;
});
