// The TypeScript SDK on Deno commits through one TCP balancer URL with TLS. The node behind its connection is paused, and the
// balancer sends new connections to the other nodes. --control: the same without TLS. --runtime=PROGRAM replaces Deno.
// OBSERVATION_S (default 70) is the time for which commits start after the pause.
import { spawn } from "node:child_process";
import net from "node:net";
import process from "node:process";
import readline from "node:readline";
import { fileURLToPath } from "node:url";
import { IS_CONTROL, importSdk, sleepFor, waitUntil } from "./clients_cluster.mjs";
import { runTlsScenario } from "./tls_cluster.mjs";

if (process.argv.includes("--worker")) {
  const { BundleBuilder, Client } = await importSdk();
  const game = new Client({ gatewayUrls: [process.env.GATEWAY_URL], token: process.env.KUROSHIO_TOKEN, allowPlaintext: true }).getDatabase("game");
  for (; ; await sleepFor(500)) {
    const startMs = Date.now();
    const { status, reason } = await game.commit(new BundleBuilder().addToCounter(["gold"], 1));
    console.log(JSON.stringify({ startMs, durationMs: Date.now() - startMs, status, reason }));
  }
}

await runTlsScenario(async (cluster) => {
  await cluster.runCommand("db", "create", "game", "--home-region", cluster.region);
  let [backends, connectionCount] = [cluster.nodes.slice(2), 0];
  net.createServer((client) => {
    const upstream = net.connect(4500, backends[connectionCount++ % backends.length].host);
    for (const [source, sink] of [[client, upstream], [upstream, client]]) source.on("error", () => sink.destroy()).pipe(sink);
  }).listen(5000, "10.77.0.100");
  const runtime = process.argv.find((argument) => argument.startsWith("--runtime="))?.split("=")[1];
  const [program, ...flags] = runtime ? [runtime] : ["deno", "run", "-A", "--no-lock", "--quiet"];
  const startWorker = () => {
    const GATEWAY_URL = `${IS_CONTROL ? "http" : "https"}://10.77.0.100:5000`;
    const authorityVariables = IS_CONTROL ? {} : { DENO_CERT: cluster.authorityPath, NODE_EXTRA_CA_CERTS: cluster.authorityPath };
    const env = { ...process.env, ...authorityVariables, GATEWAY_URL, KUROSHIO_TOKEN: cluster.token, DENO_NO_UPDATE_CHECK: "1" };
    const child = spawn(program, [...flags, fileURLToPath(import.meta.url), "--worker"], { env, stdio: ["ignore", "pipe", "inherit"] });
    process.on("exit", () => child.kill("SIGKILL"));
    const outcomes = [];
    readline.createInterface(child.stdout).on("line", (line) => outcomes.push(JSON.parse(line)));
    return outcomes;
  };
  const countCommits = (outcomes) => outcomes.filter(({ status }) => status === "committed").length;
  const outcomes = startWorker();
  await waitUntil(() => countCommits(outcomes) >= 3, 20_000, "3 commits before the pause");
  backends = cluster.nodes.slice(0, 2);
  process.kill(cluster.nodes[2].pid, "SIGSTOP");
  const [pauseMs, earlierConnectionCount] = [Date.now(), connectionCount];
  await sleepFor(1000 * Number(process.env.OBSERVATION_S ?? 70));
  const laterOutcomes = outcomes.filter(({ startMs }) => startMs > pauseMs);
  const firstCommit = laterOutcomes.find(({ status }) => status === "committed");
  const unknownCount = laterOutcomes.length - countCommits(laterOutcomes);
  const recoveryMs = firstCommit && firstCommit.startMs + firstCommit.durationMs - pauseMs;
  console.log({ committedCount: countCommits(laterOutcomes), unknownCount, recoveryMs, newConnectionCount: connectionCount - earlierConnectionCount });
  const newOutcomes = startWorker();
  await waitUntil(() => countCommits(newOutcomes) > 0, 20_000, "a commit of a new process through the same URL");
  return unknownCount > 0;
}, { isPlaintext: IS_CONTROL });
