// Shared set-up of the scripts in this directory: a cluster from `kuroshio init`, with its default TLS.
// KUROSHIO_BINARY names the program, KUROSHIO_CHECKOUT a checkout with sdk/typescript/dist, BASE_PORT the first port.
import { spawn } from "node:child_process";
import fs from "node:fs";
import http from "node:http";
import https from "node:https";
import os from "node:os";
import path from "node:path";
import process from "node:process";
import readline from "node:readline";
import { pathToFileURL } from "node:url";

export const IS_CONTROL = process.argv.includes("--control");
export const BASE_PORT = Number(process.env.BASE_PORT ?? 18000);
export const CHECKOUT = path.resolve(process.env.KUROSHIO_CHECKOUT ?? ".");
export const BINARY = path.resolve(process.env.KUROSHIO_BINARY ?? "target/release/kuroshio");
export const SDK_PATH = path.join(CHECKOUT, "sdk/typescript/dist/index.js");
export const BUN = path.join(CHECKOUT, "sdk/typescript/node_modules/bun/bin/bun.exe");
const WORKERD = path.join(CHECKOUT, "sdk/typescript/node_modules/@cloudflare/workerd-linux-64/bin/workerd");

export const sleepFor = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));
export const formatJson = (value) => JSON.stringify(value, (_, part) => (typeof part === "bigint" ? `${part}n` : part));
export const importSdk = () => import(pathToFileURL(SDK_PATH).href);

export async function waitUntil(predicate, timeoutMs, description) {
  for (const deadlineMs = Date.now() + timeoutMs; Date.now() < deadlineMs; await sleepFor(50)) {
    const result = await predicate();
    if (result) return result;
  }
  throw new Error(`timeout after ${timeoutMs} ms: ${description}`);
}

/** Runs a program to its end, and returns its exit code and output. */
export function captureProgram([program, ...programArguments], environment = {}, timeoutMs = 100_000) {
  return new Promise((resolve, reject) => {
    const env = { ...process.env, DENO_NO_UPDATE_CHECK: "1", NO_COLOR: "1", ...environment };
    const child = spawn(program, programArguments, { env, stdio: ["ignore", "pipe", "pipe"], timeout: timeoutMs });
    let [output, errorOutput] = ["", ""];
    child.stdout.on("data", (chunk) => (output += chunk));
    child.stderr.on("data", (chunk) => (errorOutput += chunk));
    child.on("error", reject).on("close", (exitCode) => resolve({ exitCode, output, errorOutput }));
  });
}

/** Like `captureProgram`, but returns the standard output, and throws unless the exit code is 0. */
export async function runProgram(command, environment, timeoutMs) {
  const { exitCode, output, errorOutput } = await captureProgram(command, environment, timeoutMs);
  if (exitCode !== 0) throw new Error(`${command.slice(0, 3).join(" ")}: exit ${exitCode}\n${output}${errorOutput}`);
  return output;
}

export class Cluster {
  directory = fs.mkdtempSync(path.join(os.tmpdir(), "kuroshio-clients-"));
  #processes = [];

  async startNodes({ regions = ["us-east"], host = "localhost", hasTls = true, planLines = "", configLines = "" } = {}) {
    const nodeTables = regions.flatMap((region, regionIndex) =>
      ["a", "b", "c"].map((zone, index) => {
        const port = BASE_PORT + 3 * regionIndex + index;
        return `[[node]]\nname = "${region}-${index + 1}"\nregion = "${region}"\nzone = "${zone}"\nhost = "${host}"
client_port = ${port}\npeer_port = ${port + 100}\ncore_count = 2\nmemory_mib = 512\n`;
      }),
    );
    const rttMs = regions.map((row) => regions.map((column) => (row === column ? 0 : 20)));
    const plan = `regions = ${JSON.stringify(regions)}\nrtt_ms = ${JSON.stringify(rttMs)}\n${planLines}\n[config]\nno_http_proxy = true
allow_plaintext_clients = ${!hasTls}\ntesting.allow_fault_injection = true\n${configLines}\n${nodeTables.join("\n")}`;
    const outputDirectory = path.join(this.directory, "cluster");
    await runProgram([BINARY, "init", "--plan", this.writeFile("plan.toml", plan), "--output-directory", outputDirectory]);
    this.descriptorPath = path.join(outputDirectory, "cluster.json");
    this.authorityPath = hasTls ? path.join(outputDirectory, "client-authority.crt") : undefined;
    const descriptor = JSON.parse(fs.readFileSync(this.descriptorPath, "utf8"));
    [this.token, this.nodes] = [descriptor.admin_token, descriptor.nodes];
    this.urls = this.nodes.slice(0, 3).map((node) => node.url);
    for (const node of this.nodes) this.startNode(node);
    for (const node of this.nodes) await this.waitForNode(node);
  }

  writeFile(name, content) {
    fs.writeFileSync(path.join(this.directory, name), content);
    return path.join(this.directory, name);
  }

  startNode(node) {
    node.process = this.startProcess([BINARY, "node", "--config", path.join(this.directory, "cluster/nodes", node.name, "node.toml")]);
  }

  async waitForNode(node) {
    const isReady = async () => (await this.sendRequest(node, "GET", "/readyz").catch(() => ({}))).status === 200;
    await waitUntil(isReady, 60_000, `${node.name} is ready`);
  }

  readLog() {
    return fs.readFileSync(path.join(this.directory, "output.log"), "utf8");
  }

  /** Starts `command`, which `stopNodes` ends. `handleLine` receives each line of its standard output. */
  startProcess([program, ...programArguments], environment = {}, handleLine = undefined) {
    const log = fs.openSync(path.join(this.directory, "output.log"), "a");
    const env = { ...process.env, DENO_NO_UPDATE_CHECK: "1", NO_COLOR: "1", ...environment };
    const child = spawn(program, programArguments, { env, stdio: ["pipe", handleLine ? "pipe" : log, log] });
    fs.closeSync(log);
    if (handleLine) readline.createInterface({ input: child.stdout }).on("line", handleLine);
    this.#processes.push(child);
    return child;
  }

  /** Returns the variables with which a client of any runtime reaches `urls`. */
  buildEnvironment(urls = this.urls, token = this.token) {
    const authority = this.authorityPath;
    const trust = authority && { KUROSHIO_AUTHORITY: authority, NODE_EXTRA_CA_CERTS: authority, DENO_CERT: authority };
    return { GATEWAY_URLS: urls.join(), KUROSHIO_TOKEN: token, DENO_KV_ACCESS_TOKEN: token, ...trust };
  }

  runCommand(...commandArguments) {
    return runProgram([BINARY, ...commandArguments, "--cluster", this.descriptorPath]);
  }

  /** Serves the module `source` in workerd on `port`. It imports the SDK from "./sdk/index.js", and trusts the cluster's authority. */
  async startWorker(source, port) {
    const directory = path.join(this.directory, `worker-${port}`);
    fs.cpSync(path.dirname(SDK_PATH), path.join(directory, "sdk"), { recursive: true });
    fs.writeFileSync(path.join(directory, "worker.mjs"), source);
    const sdkPaths = fs.readdirSync(directory, { recursive: true }).filter((name) => name.endsWith(".js"));
    const modules = ["worker.mjs", ...sdkPaths].map((name) => `(name = "${name}", esModule = embed "${name}")`);
    if (this.authorityPath) fs.copyFileSync(this.authorityPath, path.join(directory, "authority.crt"));
    const tlsOptions = this.authorityPath ? `, tlsOptions = (trustedCertificates = [embed "authority.crt"])` : "";
    fs.writeFileSync(
      path.join(directory, "config.capnp"),
      `using Workerd = import "/workerd/workerd.capnp";
      const config :Workerd.Config = (
        services = [
          (name = "main", worker = (modules = [${modules.join()}], compatibilityDate = "2026-01-01")),
          (name = "internet", network = (allow = ["127.0.0.0/8", "::1/128"]${tlsOptions})),
        ],
        sockets = [(name = "http", address = "127.0.0.1:${port}", http = (), service = "main")],
      );`,
    );
    const child = this.startProcess([WORKERD, "serve", path.join(directory, "config.capnp")]);
    await waitUntil(() => fetch(`http://127.0.0.1:${port}/ready`).then(() => true, () => false), 20_000, "workerd listens");
    return child;
  }

  sendRequest(node, method, requestPath, body) {
    const ca = this.authorityPath && fs.readFileSync(this.authorityPath);
    const options = { method, ca, agent: false, headers: { authorization: `Bearer ${this.token}` }, signal: AbortSignal.timeout(20_000) };
    return new Promise((resolve, reject) => {
      const request = (ca ? https : http).request(node.url + requestPath, options, (response) => {
        let text = "";
        response.on("data", (chunk) => (text += chunk)).on("error", reject);
        response.on("end", () => resolve({ status: response.statusCode, text }));
      });
      request.on("error", reject).end(body === undefined ? undefined : JSON.stringify(body));
    });
  }

  /** Drops all messages between the nodes of `side` and the others. An empty `side` ends the partition. */
  async partitionNodes(side) {
    for (const node of this.nodes) {
      const blockedPeers = this.nodes.filter((other) => side.includes(other) !== side.includes(node)).map(({ name }) => name);
      const { status, text } = await this.sendRequest(node, "PUT", "/v1/node/faults", { blocked_peers: blockedPeers });
      if (status >= 300) throw new Error(`PUT /v1/node/faults on ${node.name} returned ${status}: ${text}`);
    }
  }

  async stopNodes() {
    for (const child of this.#processes) child.kill("SIGKILL");
    await sleepFor(500);
    fs.rmSync(this.directory, { recursive: true, force: true });
  }
}

/** Exits with 1 if `detectBug` returns true, with 0 if it returns false, and with 2 if it throws. */
export async function runScenario(detectBug, options) {
  const cluster = new Cluster();
  const exitWith = async (exitCode) => {
    await cluster.stopNodes();
    process.exit(exitCode);
  };
  for (const event of ["SIGINT", "SIGTERM", "uncaughtException"]) {
    process.on(event, (cause) => (console.log("set-up failed:", cause), exitWith(2)));
  }
  try {
    await cluster.startNodes(options);
    await exitWith((await detectBug(cluster)) ? 1 : 0);
  } catch (error) {
    console.log("set-up failed:", error, fs.existsSync(path.join(cluster.directory, "output.log")) && cluster.readLog().slice(-1500));
    await exitWith(2);
  }
}
