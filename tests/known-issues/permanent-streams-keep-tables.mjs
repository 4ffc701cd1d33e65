// Bursts that have ended must not keep their token's share of the open requests.
// 60 HTTP/2 connections with one event stream each make 500 concurrent reads, one after another. With --control, they have no event stream.
import http2 from "node:http2";
import { IS_CONTROL, runScenario, sleepFor } from "./clients_cluster.mjs";

const waitForStatus = (stream) =>
  new Promise((resolve) => stream.on("response", (head) => resolve(head[":status"])).on("error", resolve).resume());

/** Makes `readCount` concurrent reads on a new connection, which stays open, and returns the number of failures. */
async function runBurst(url, token, readCount, hasEventStream) {
  const session = http2.connect(url, { maxSessionMemory: 1000 });
  const startRequest = (route, headers) =>
    session.request({ ":path": `/v1/databases/game/${route}`, authorization: `Bearer ${token}`, ...headers });
  if (hasEventStream) await waitForStatus(startRequest("changes?after=now", { accept: "text/event-stream" }));
  const streams = Array.from({ length: readCount }, () => startRequest("read", { ":method": "POST" }));
  const statuses = Promise.all(streams.map(waitForStatus));
  await sleepFor(100);
  for (const stream of streams) stream.end('{"keys": [["a"]]}');
  return (await statuses).filter((status) => status !== 200).length;
}

await runScenario(async (cluster) => {
  const [node] = cluster.nodes;
  await cluster.sendRequest(node, "PUT", "/v1/databases/game", { home_region: cluster.region });
  const createToken = async () =>
    JSON.parse((await cluster.sendRequest(node, "POST", "/v1/tokens", { databases: ["game"], access: "read" })).text).token;
  const [token, otherToken] = [await createToken(), await createToken()];
  for (let index = 0; index < 60; index++) await runBurst(node.url, token, 500, !IS_CONTROL);
  await sleepFor(20_000);
  const failureCounts = [await runBurst(node.url, token, 100, false), await runBurst(node.url, otherToken, 1000, false)];
  console.log(`expected: no failure\nactual: ${failureCounts[0]} of 100 reads, and ${failureCounts[1]} of 1,000 of another token`);
  return failureCounts.some((count) => count > 0);
}, ["--regions", "1", "--nodes-per-region", "1"]);
