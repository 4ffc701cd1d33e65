// Controls a `kuroshio dev` cluster of separate processes through signals and the HTTP API.
import { spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import http from "node:http";
import os from "node:os";
import path from "node:path";

export const BINARY = path.resolve(process.env.KUROSHIO_BINARY ?? "target/release/kuroshio");
export const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));
export const randomInt = (bound) => Math.floor(Math.random() * bound);
export const pickElement = (list) => list[randomInt(list.length)];

export function createRequestId() {
  const bytes = randomBytes(16);
  bytes.writeUIntBE(Date.now(), 0, 6);
  bytes[6] = (bytes[6] & 15) | 0x70;
  bytes[8] = (bytes[8] & 63) | 0x80;
  return bytes.toString("hex").replace(/(.{8})(.{4})(.{4})(.{4})(.{12})/, "$1-$2-$3-$4-$5");
}

export async function waitUntil(predicate, timeoutMs, description, intervalMs = 100) {
  for (const deadlineMs = Date.now() + timeoutMs; ; await sleep(intervalMs)) {
    const result = await predicate();
    if (result) return result;
    if (Date.now() > deadlineMs) throw new Error(`timeout after ${timeoutMs} ms: ${description}`);
  }
}

export class Cluster {
  agent = new http.Agent({ keepAlive: true });
  children = [];
  startMs = Date.now();

  /** `settings` are lines of node.toml, and `flags` those of `kuroshio dev`. */
  async start(flags, settings = []) {
    this.directory = fs.mkdtempSync(path.join(os.tmpdir(), "kuroshio-"));
    this.dataDirectory = path.join(this.directory, "cluster");
    const command = [BINARY, "dev", "--data-dir", this.dataDirectory, "--base-port", process.env.BASE_PORT ?? "12000"];
    for (const [name, value] of Object.entries(flags)) command.push(`--${name}`, String(value));
    for (const line of ["memory_mib = 512", "worker_thread_count = 1", "disk_reserve_mib = 64", ...settings]) command.push("--set", line);
    process.on("exit", () => this.stop());
    for (const signal of ["SIGTERM", "SIGINT"]) process.on(signal, () => process.exit(2));
    this.startProcess(command, path.join(this.directory, "dev.log"));
    this.descriptorPath = path.join(this.dataDirectory, "cluster.json");
    await waitUntil(() => fs.existsSync(this.descriptorPath), 120_000, "cluster.json");
    const descriptor = JSON.parse(fs.readFileSync(this.descriptorPath));
    ({ admin_token: this.token, regions: this.regions, nodes: this.nodes } = descriptor);
    return this;
  }

  startProcess(command, logPath) {
    const log = fs.openSync(logPath, "a");
    const child = spawn(command[0], command.slice(1), { stdio: ["ignore", log, log], detached: true });
    fs.closeSync(log);
    child.unref();
    this.children.push(child);
    return child;
  }

  stop() {
    for (const child of this.children.splice(0)) {
      if (child.exitCode === null && child.signalCode === null) try { process.kill(-child.pid, "SIGKILL"); } catch { /* The process has already ended. */ }
    }
    if (process.env.LOG_DIRECTORY) {
      fs.mkdirSync(process.env.LOG_DIRECTORY, { recursive: true });
      for (const node of this.nodes ?? []) try { fs.copyFileSync(this.getLogPath(node), path.join(process.env.LOG_DIRECTORY, `${node.name}.log`)); } catch { /* The node has no log. */ }
    }
    fs.rmSync(this.directory, { recursive: true, force: true, maxRetries: 20 });
  }

  printEvent(...message) { console.log(`[${((Date.now() - this.startMs) / 1000).toFixed(1).padStart(6)} s]`, ...message); }
  getLogPath(node) { return path.join(this.dataDirectory, "nodes", node.name, "node.log"); }
  findNode(name) { return this.nodes.find((node) => node.name === name); }
  listNodes(region) { return this.nodes.filter((node) => node.region === region); }
  isRunning(node) {
    try { return node.pid !== null && !/\) Z /.test(fs.readFileSync(`/proc/${node.pid}/stat`, "utf8")); } catch { return false; }
  }
  signalNode(node, signal) { if (this.isRunning(node)) process.kill(node.pid, signal); }
  async stopNode(node, signal = "SIGKILL") {
    this.signalNode(node, signal);
    await waitUntil(() => !this.isRunning(node), 60_000, `the exit of ${node.name}`, 10);
    node.pid = null;
  }
  startNode(node) { node.pid = this.startProcess(node.command, this.getLogPath(node)).pid; }
  injectFaults(node, faults) { return this.sendRequest(node, "PUT", "/v1/node/faults", faults, 5000); }
  waitUntilReady(nodes = this.nodes, timeoutMs = 90_000) {
    const isReady = async (node) => (await this.sendRequest(node, "GET", "/readyz", undefined, 3000)).status === 200;
    return waitUntil(async () => (await Promise.all(nodes.map(isReady))).every(Boolean), timeoutMs, "/readyz");
  }

  /** Returns {status, body}. The status is 0 after a transport error. */
  sendRequest(node, method, requestPath, body, timeoutMs = 12_000, token = this.token) {
    return new Promise((resolve) => {
      const fail = (error) => { clearTimeout(timer); resolve({ status: 0, body: { error: String(error) } }); };
      const request = http.request(node.url + requestPath, { method, agent: this.agent, headers: { authorization: `Bearer ${token}` } }, (response) => {
        const chunks = [];
        response.on("data", (chunk) => chunks.push(chunk)).on("error", fail).on("end", () => {
          clearTimeout(timer);
          const text = Buffer.concat(chunks).toString();
          let decoded;
          try { decoded = response.headers["content-type"]?.endsWith("/json") ? JSON.parse(text) : { text }; } catch { decoded = { malformed: text.slice(0, 300) }; }
          resolve({ status: response.statusCode, body: decoded });
        });
      });
      const timer = setTimeout(() => request.destroy(new Error("timeout")), timeoutMs);
      request.on("error", fail).end(body === undefined ? undefined : typeof body === "string" ? body : JSON.stringify(body));
    });
  }

  /** Repeats one request on random `nodes` until its status is not retryable or `timeoutMs` has elapsed. */
  async sendUntilFinal(nodes, method, requestPath, body, timeoutMs = 60_000, attemptTimeoutMs = 12_000) {
    for (const deadlineMs = Date.now() + timeoutMs; ; await sleep(100)) {
      const reply = await this.sendRequest(pickElement(nodes), method, requestPath, body, attemptTimeoutMs);
      if (![0, 429, 503].includes(reply.status) || Date.now() > deadlineMs) return reply;
    }
  }

  /** Like `sendUntilFinal`, but returns the body, and throws unless the status is 2xx. */
  async requireReply(nodes, method, requestPath, body) {
    const reply = await this.sendUntilFinal(nodes, method, requestPath, body);
    if (reply.status < 200 || reply.status > 299) throw new Error(`${method} ${requestPath} returned ${reply.status} ${JSON.stringify(reply.body)}`);
    return reply.body;
  }

  commitMutations(nodes, name, mutations, checks = []) {
    return this.requireReply(nodes, "POST", `/v1/databases/${name}/commit`, { request_id: createRequestId(), checks, mutations });
  }

  /** Opens an event stream, and calls `onMessage({type, id, data, comment})`. `ended` resolves at its end. */
  openEventStream(node, requestPath, onMessage, headers = {}) {
    const stream = {};
    stream.ended = new Promise((resolve) => {
      const options = { agent: false, headers: { authorization: `Bearer ${this.token}`, accept: "text/event-stream", ...headers } };
      stream.request = http.get(node.url + requestPath, options, (response) => {
        let buffer = "";
        stream.response = response.setEncoding("utf8");
        response.on("error", () => {}).on("close", () => resolve({ status: response.statusCode, text: buffer })).on("data", (chunk) => {
          buffer += chunk;
          if (response.statusCode !== 200 || !(chunk.includes("\n"))) return;
          const blocks = buffer.split("\n\n");
          buffer = blocks.pop();
          for (const block of blocks) {
            const message = {};
            for (const line of block.split("\n")) {
              const index = line.indexOf(":");
              message[{ "": "comment", event: "type" }[line.slice(0, index)] ?? line.slice(0, index)] = line.slice(index + 2);
            }
            onMessage(message);
          }
        });
      }).on("error", () => resolve({ status: 0 }));
    });
    return stream;
  }

  /** Returns the sums over all nodes of the metrics whose names match `pattern`. */
  async sumMetrics(pattern) {
    const sums = {};
    for (const node of this.nodes) {
      for (const line of ((await this.sendRequest(node, "GET", "/metrics")).body.text ?? "").split("\n")) {
        const match = /^(\w+)(?:\{.*\})? (\S+)$/.exec(line);
        if (match && pattern.test(match[1])) sums[match[1]] = (sums[match[1]] ?? 0) + Number(match[2]);
      }
    }
    return sums;
  }
}

/** Exits with 1 if `test(isControl)` returns `isBroken`, with 0 if not, and with 2 if it throws. */
export async function runTest(test) {
  try {
    const { expected, actual, isBroken } = await test(process.argv.includes("--control"));
    console.log(`expected: ${expected}\nactual: ${actual}`);
    process.exit(isBroken ? 1 : 0);
  } catch (error) {
    console.error(error);
    process.exit(2);
  }
}
