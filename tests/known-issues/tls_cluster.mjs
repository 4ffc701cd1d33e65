// Three nodes from `kuroshio init`, with its default TLS toward clients. Each node has its own network namespace.
// It needs root, iproute2 and util-linux. The script executes itself again in a new network namespace.
import { execFileSync, spawnSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { BINARY, Cluster, runProgram, sleepFor, waitUntil } from "./clients_cluster.mjs";

const runShell = (command) => execFileSync("sh", ["-ec", command], { stdio: "inherit" });

export class TlsCluster extends Cluster {
  async startNodes({ isPlaintext = false, configLines = [] }) {
    runShell("ip link set lo up; ip link add bridge0 type bridge; ip address add 10.77.0.100/24 dev bridge0; ip link set bridge0 address 02:00:00:00:00:64 up");
    this.region = "us-east";
    this.nodes = [1, 2, 3].map((number) => ({ number, name: `node-${number}`, host: `10.77.0.${number}`, url: `${isPlaintext ? "http" : "https"}://10.77.0.${number}:4500` }));
    this.urls = this.nodes.map((node) => node.url);
    const planLines = ['regions = ["us-east"]', "rtt_ms = [[0]]", ...(isPlaintext ? [] : ['shared_hosts = ["10.77.0.100"]']), "[config]", "no_http_proxy = true", ...configLines];
    if (isPlaintext) planLines.push("allow_plaintext_clients = true");
    for (const { name, host, number } of this.nodes) {
      planLines.push("[[node]]", `name = "${name}"`, 'region = "us-east"', `zone = "zone-${number}"`, `host = "${host}"`, "core_count = 2", "memory_mib = 512");
    }
    const planPath = path.join(this.directory, "plan.toml");
    this.clusterDirectory = path.join(this.directory, "cluster");
    fs.writeFileSync(planPath, planLines.join("\n"));
    await runProgram([BINARY, "init", "--plan", planPath, "--output-directory", this.clusterDirectory]);
    this.descriptorPath = path.join(this.clusterDirectory, "cluster.json");
    this.authorityPath = path.join(this.clusterDirectory, "client-authority.crt");
    this.token = JSON.parse(fs.readFileSync(this.descriptorPath, "utf8")).admin_token;
    for (const node of this.nodes) await this.startMachine(node);
    await this.waitForHealth();
  }

  runCommand(...commandArguments) {
    return runProgram([BINARY, ...commandArguments], { KUROSHIO_CLUSTER: this.descriptorPath });
  }

  waitForHealth() {
    return this.runCommand("status", "--wait-s", "60");
  }

  async startMachine(node) {
    node.namespacePid = this.startProcess(["unshare", "--net", "sleep", "infinity"]).pid;
    const { namespacePid, number, host } = node;
    await waitUntil(() => fs.readlinkSync(`/proc/${namespacePid}/ns/net`) !== fs.readlinkSync("/proc/self/ns/net"), 5000, "the network namespace");
    runShell(`ip link add veth${number} type veth peer name eth0 address 02:00:00:00:00:0${number} netns ${namespacePid}
      ip link set veth${number} master bridge0 up
      nsenter -t ${namespacePid} -n sh -ec 'ip link set lo up; ip address add ${host}/24 dev eth0; ip link set eth0 up'`);
    node.command = ["nsenter", "-t", String(namespacePid), "-n", BINARY, "node", "--config", path.join(this.clusterDirectory, "nodes", node.name, "node.toml")];
    this.restartNode(node);
  }

  /** Ends the node and discards its TCP state without a FIN or RST, as a hard reset of its machine does. */
  async stopMachine(node) {
    runShell(`ip link delete veth${node.number}`);
    for (const pid of [node.pid, node.namespacePid]) process.kill(pid, "SIGKILL");
    await sleepFor(1000);
  }
}

/** Exits with 1 if `detectBug` returns true, with 0 if it returns false, and with 2 if it throws. */
export async function runTlsScenario(detectBug, options = {}) {
  if (!process.env.HAS_PRIVATE_NETWORK) {
    const env = { ...process.env, HAS_PRIVATE_NETWORK: "1" };
    if (spawnSync("unshare", ["--net", "true"], { stdio: "inherit" }).status !== 0) process.exit(2);
    process.exit(spawnSync("unshare", ["--net", ...process.argv], { env, stdio: "inherit" }).status ?? 2);
  }
  const cluster = new TlsCluster();
  const exitWith = async (exitCode) => {
    await cluster.stopNodes();
    process.exit(exitCode);
  };
  for (const event of ["SIGINT", "SIGTERM", "uncaughtException"]) process.on(event, (cause) => (console.log("set-up failed:", cause), exitWith(2)));
  try {
    await cluster.startNodes(options);
    await exitWith((await detectBug(cluster)) ? 1 : 0);
  } catch (error) {
    console.log("set-up failed:", error);
    await exitWith(2);
  }
}
