// `kuroshio watch` never delivers a backlog whose page takes over 30 s on its link, and prints no error.
import net from "node:net";
import { BASE_PORT, BINARY, IS_CONTROL, runScenario, sleepFor } from "./gateways_cluster.mjs";

const BYTES_PER_S = 40_000;
const [EVENT_COUNT, VALUE_BYTES] = [200, 10_000];
const OBSERVATION_MS = 130_000;

await runScenario(async (cluster) => {
  await cluster.runCommand("db", "create", "game", "--home-region", "us-east");
  for (let index = 0; index < EVENT_COUNT; index++) {
    const body = { request_id: `id-${index}`, mutations: [{ op: "set", key: ["item", index], value: { string: "x".repeat(VALUE_BYTES) } }] };
    const { status } = await cluster.sendRequest(cluster.nodes[0], "POST", "/v1/databases/game/commit", body);
    if (status !== 200) throw new Error(`the status of a commit is ${status}, expected 200`);
  }
  let [receivedBytes, linkFreeMs] = [0, 0];
  net.createServer((client) => {
    const upstream = net.connect(BASE_PORT, "127.0.0.1");
    client.on("error", () => {}).on("close", () => upstream.destroy()).pipe(upstream);
    void (async () => {
      for await (const chunk of upstream) {
        for (let offset = 0; offset < chunk.length; offset += 2000) {
          const part = chunk.subarray(offset, offset + 2000);
          linkFreeMs = Math.max(linkFreeMs, Date.now() - 20) + (1000 * part.length) / BYTES_PER_S;
          await sleepFor(linkFreeMs - Date.now());
          client.write(part);
          receivedBytes += part.length;
        }
      }
    })().catch(() => {}).finally(() => client.destroy());
  }).listen(BASE_PORT - 1, "127.0.0.1");
  let eventCount = 0;
  // The control gives one request enough time for the page.
  const flags = ["--after", "0", "--url", `http://127.0.0.1:${BASE_PORT - 1}`, ...(IS_CONTROL ? ["--timeout-s", "300"] : [])];
  const [startMs, child] = [Date.now(), cluster.startProcess([BINARY, "watch", "game", ...flags], { KUROSHIO_TOKEN: cluster.token }, () => eventCount++)];
  while (eventCount < EVENT_COUNT && child.exitCode === null && Date.now() < startMs + OBSERVATION_MS) await sleepFor(200);
  console.log("notices:", cluster.readLog().split("\n").filter((line) => /^(retrying|continuing|error)/i.test(line)));
  console.log(`${eventCount} of ${EVENT_COUNT} events after ${Date.now() - startMs} ms and ${receivedBytes} received bytes; the exit code is ${child.exitCode}`);
  return eventCount === 0 && child.exitCode === null;
}, { hasTls: false, host: "127.0.0.1" });
