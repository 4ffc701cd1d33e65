/** Starts `kuroshio dev`. `KUROSHIO_PROGRAM` is the path of the program. */

import assert from "node:assert/strict";
import { spawn, type ChildProcess } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer, type Server } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleepFor } from "node:timers/promises";

/** Generous, because tests share the machine. */
export const WAIT_TIMEOUT_MS = 120_000;
/** The client ports of one cluster. */
const PORT_BLOCK_SIZE = 50;
/** The distance from a node's client port to its peer port. */
const PEER_PORT_OFFSET = 1000;

interface DevNode {
  name: string;
  region: string;
  url: string;
  pid: number;
  command: string[];
}

export interface DevCluster {
  admin_token: string;
  regions: string[];
  nodes: DevNode[];
  /** Kills `node`, starts it again, and waits until it is ready. */
  restartNode: (node: DevNode) => Promise<void>;
  stopNodes: () => Promise<void>;
}

export async function waitUntil(description: string, condition: () => boolean | Promise<boolean>): Promise<void> {
  const deadlineMs = Date.now() + WAIT_TIMEOUT_MS;
  while (!(await condition())) {
    assert.ok(Date.now() < deadlineMs, `timed out waiting until ${description}`);
    await sleepFor(20);
  }
}

function listenOnPort(port: number): Promise<Server | undefined> {
  return new Promise((resolve) => {
    const server = createServer().on("error", () => resolve(undefined));
    server.unref().listen(port, "127.0.0.1", () => resolve(server));
  });
}

async function isTcpPortFree(port: number): Promise<boolean> {
  const server = await listenOnPort(port);
  if (server) await once(server.close(), "close");
  return server !== undefined;
}

function isUdpPortFree(port: number): Promise<boolean> {
  return new Promise((resolve) => {
    const socket = createSocket("udp4").on("error", () => socket.close(() => resolve(false)));
    socket.bind(port, "127.0.0.1", () => socket.close(() => resolve(true)));
  });
}

async function areNodePortsFree(basePort: number): Promise<boolean> {
  for (let port = basePort; port < basePort + PORT_BLOCK_SIZE - 1; port++) {
    const peerPort = port + PEER_PORT_OFFSET;
    const isFree = (await isTcpPortFree(port)) && (await isTcpPortFree(peerPort)) && (await isUdpPortFree(peerPort));
    if (!isFree) return false;
  }
  return true;
}

/** Reserves a block of ports for the life of this process, by listening on its last port. */
export async function reserveBasePort(): Promise<number> {
  for (let basePort = 23_000; basePort < 24_000; basePort += PORT_BLOCK_SIZE) {
    if (!(await listenOnPort(basePort + PORT_BLOCK_SIZE - 1))) continue;
    if (await areNodePortsFree(basePort)) return basePort;
  }
  throw new Error("no block of ports from 23000 to 23999 is free");
}

export async function startDevCluster(flags: string[]): Promise<DevCluster> {
  const program = process.env.KUROSHIO_PROGRAM ?? assert.fail("KUROSHIO_PROGRAM is not set, expected a path");
  const directory = mkdtempSync(join(tmpdir(), "kuroshio-"));
  const allFlags = [`--data-dir=${directory}`, `--base-port=${await reserveBasePort()}`, ...flags];
  const children: ChildProcess[] = [];
  const exits: Promise<unknown>[] = [];
  const startProcess = (path: string, processArguments: string[], stderr: "inherit" | "ignore") => {
    const child = spawn(path, processArguments, { stdio: ["ignore", "ignore", stderr] });
    children.push(child);
    exits.push(once(child, "exit"));
    process.once("exit", () => child.kill());
    return child;
  };
  const dev = startProcess(program, ["dev", ...allFlags], "inherit");
  const clusterPath = join(directory, "cluster.json");
  await waitUntil("cluster.json exists", () => {
    assert.equal(dev.exitCode, null, "`kuroshio dev` ended");
    return existsSync(clusterPath);
  });
  const restartNode = async (node: DevNode) => {
    process.kill(node.pid, "SIGKILL");
    await waitUntil(`${node.name} has ended`, () => !existsSync(`/proc/${node.pid}`));
    node.pid = startProcess(node.command[0]!, node.command.slice(1), "ignore").pid!;
    await waitUntil(`${node.name} is ready`, async () => !!(await fetch(`${node.url}/readyz`).catch(() => null))?.ok);
  };
  const stopNodes = async () => {
    for (const child of children) child.kill();
    await Promise.all(exits);
    rmSync(directory, { recursive: true });
  };
  return { ...(JSON.parse(readFileSync(clusterPath, "utf8")) as DevCluster), restartNode, stopNodes };
}
