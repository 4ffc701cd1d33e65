// 150 HTTP/2 connections without a token each send 90 complete heads of 47 kB with an indexed :authority, and stay idle.
// --control: the :authority is not indexed.
import fs from "node:fs";
import net from "node:net";
import { IS_CONTROL, runScenario, sleepFor } from "./clients_cluster.mjs";

const readPeakMib = (pid) => Math.round(Number(/VmHWM:\s+(\d+)/.exec(fs.readFileSync(`/proc/${pid}/status`, "utf8"))[1]) / 1024);

const encodeFrame = (type, flags, id, payload) => Buffer.concat([Buffer.from([0, payload.length >> 8, payload.length, type, flags, 0, 0, 0, id]), payload]);
await runScenario(async (cluster) => {
  const [node] = cluster.nodes;
  const block = Buffer.concat([Buffer.from([0x82, 0x86, 0x84, IS_CONTROL ? 0x01 : 0x41, 1, 97]), ...Array(440).fill(Buffer.from(`\0\x03via\x64${"a".repeat(100)}`))]);
  const heads = Array.from({ length: 90 }, (_, index) => encodeFrame(1, 5, 1 + 2 * index, block));
  const input = Buffer.concat([Buffer.from("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), encodeFrame(4, 0, 0, Buffer.alloc(0)), ...heads]);
  for (let index = 0; index < 150; index++, await sleepFor(20)) net.connect(Number(new URL(node.url).port), "127.0.0.1").on("error", () => {}).resume().write(input);
  await sleepFor(4000);
  console.log(`peak ${readPeakMib(node.pid)} MiB, expected at most 512`);
  return readPeakMib(node.pid) > 512;
}, ["--regions", "1", "--nodes-per-region", "1"]);
