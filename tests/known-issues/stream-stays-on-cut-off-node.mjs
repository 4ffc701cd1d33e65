// An event stream and a gRPC WatchChanges on a node that is cut off keep reporting an idle feed, while other nodes commit.
import fs from "node:fs";
import http2 from "node:http2";
import { IS_CONTROL, runScenario, sleepFor, waitUntil } from "./gateways_cluster.mjs";

const OBSERVATION_MS = Number(process.env.OBSERVATION_MS ?? 50_000);

await runScenario(async (cluster) => {
  await cluster.runCommand("db", "create", "game", "--home-region", "us-east");
  const [cutNode, healthyNode] = [cluster.nodes[2], cluster.nodes[0]];
  const commitMarker = async (marker) => {
    const body = { request_id: marker, mutations: [{ op: "set", key: ["marker"], value: { string: marker } }] };
    const isCommitted = async () => (await cluster.sendRequest(healthyNode, "POST", "/v1/databases/game/commit", body)).text.includes('"committed"');
    await waitUntil(isCommitted, 30_000, `the commit of ${marker}`);
  };
  const openStream = (name, headers, body) => {
    const session = http2.connect(cutNode.url, { ca: fs.readFileSync(cluster.authorityPath) }).on("error", () => {});
    const state = { name, text: "", chunkCount: 0, endMs: undefined };
    const stream = session.request({ authorization: `Bearer ${cluster.token}`, ...headers }).on("error", () => {});
    stream.on("data", (chunk) => ((state.text += chunk.toString("latin1")), state.chunkCount++)).on("close", () => (state.endMs = Date.now()));
    stream.end(body);
    return state;
  };
  // ChangesRequest { database: "game" }, and Watch { keys: [{ key: ["marker"] }] }.
  const grpcBody = Buffer.from("\0\0\0\0\x06\x0a\x04game", "latin1");
  const kvBody = Buffer.from("\x0a\x0a\x0a\x08\x02marker\0", "latin1");
  const streams = [
    openStream("event stream", { ":path": "/v1/databases/game/changes?after=now", accept: "text/event-stream" }),
    openStream("WatchChanges", { ":method": "POST", ":path": "/kuroshio.v1.Kuroshio/WatchChanges", "content-type": "application/grpc" }, grpcBody),
    openStream("KV watch", { ":method": "POST", ":path": "/kv/game/watch" }, kvBody),
  ];
  await waitUntil(() => streams.every(({ chunkCount }) => chunkCount > 0), 10_000, "the first chunk of each stream");
  await commitMarker("before-cut");
  await waitUntil(() => streams.every(({ text }) => text.includes("before-cut")), 10_000, "the first event of each stream");

  if (!IS_CONTROL) await cluster.partitionNodes([cutNode]);
  const startMs = Date.now();
  await commitMarker("after-cut");
  for (const stream of streams) stream.chunkCount = 0;
  const isSettled = ({ text, endMs }) => endMs !== undefined || text.includes("after-cut");
  while (Date.now() < startMs + OBSERVATION_MS && !streams.every(isSettled)) await sleepFor(100);

  console.log(`/readyz of ${cutNode.name}: ${(await cluster.sendRequest(cutNode, "GET", "/readyz")).status}`);
  console.log(`the event stream's last line: ${JSON.stringify(streams[0].text.trim().split("\n").filter((line) => /\w/.test(line)).at(-1).slice(0, 60))}`);
  const describeStream = ({ name, text, chunkCount, endMs }) => {
    if (endMs) return `${name}: ended after ${endMs - startMs} ms`;
    return text.includes("after-cut") ? `${name}: delivered` : `${name}: open without the event after ${Date.now() - startMs} ms, with ${chunkCount} keep-alives`;
  };
  console.log(streams.map(describeStream).join("; "));
  return !streams.every(isSettled);
});
