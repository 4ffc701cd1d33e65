// Adds 100 through a proxy that forwards each request unchanged, and replaces the first reply to a write by a 502.
// Prints the total. With USE_REQUEST_IDS, the write has a request id.
import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import process from "node:process";
import { openKv } from "./client.mjs";

const url = new URL(process.env.KV_URL);
const nodePort = Number(url.port);
let hasReplacedReply = false;
const proxy = createServer((client) => {
  const node = connect(nodePort, url.hostname);
  let hasWrite = false;
  client.on("data", (chunk) => (hasWrite ||= chunk.includes("/atomic_write"))).pipe(node);
  node.on("data", (chunk) => {
    if (!hasWrite || hasReplacedReply) return client.write(chunk);
    hasReplacedReply = true;
    node.destroy();
    client.end("HTTP/1.1 502 Bad Gateway\r\nconnection: close\r\ncontent-length: 0\r\n\r\n");
  });
  node.on("end", () => client.end());
});
await once(proxy.listen(0, url.hostname), "listening");
url.port = proxy.address().port;

const kv = await openKv(url.href);
const key = ["gold", process.env.USE_REQUEST_IDS];
const write = kv.atomic().sum(key, 100n);
if (process.env.USE_REQUEST_IDS === "true") write.check({ key: ["$request_id", "resent"], versionstamp: null });
assert.ok((await write.commit()).ok && hasReplacedReply);
console.log(String((await kv.get(key)).value.value));
process.exit(0);
