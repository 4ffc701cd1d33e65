// Starts a `kuroshio dev` cluster of separate processes, and sends HTTP requests to it.
import { spawn } from 'node:child_process';
import fs from 'node:fs';
import http from 'node:http';
import os from 'node:os';
import path from 'node:path';
import crypto from 'node:crypto';

export const BINARY = path.resolve(process.env.KUROSHIO_BINARY ?? 'target/release/kuroshio');
export const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));
export const getTimeMs = () => performance.timeOrigin + performance.now();

export function createUuid(timeMs = Date.now()) {
  const time = Math.floor(timeMs).toString(16).padStart(12, '0');
  return `${time.slice(0, 8)}-${time.slice(8)}-7${crypto.randomUUID().slice(15)}`;
}

export function isRunning(pid) {
  try { return !/\) Z /.test(fs.readFileSync(`/proc/${pid}/stat`, 'utf8')) || fs.readdirSync(`/proc/${pid}/task`).length > 1; } catch { return false; }
}

export async function waitUntil(predicate, timeoutMs, intervalMs = 100) {
  for (const deadline = Date.now() + timeoutMs; Date.now() < deadline; await sleep(intervalMs)) {
    const result = await predicate();
    if (result) return result;
  }
  return false;
}

export class Cluster {
  agent = new http.Agent({ keepAlive: true, maxSockets: 3000 });

  async startCluster(flags) {
    this.directory = fs.mkdtempSync(path.join(os.tmpdir(), 'kuroshio-history-'));
    this.dataDirectory = path.join(this.directory, 'cluster');
    const log = fs.openSync(path.join(this.directory, 'dev.log'), 'a');
    const command = ['dev', '--data-dir', this.dataDirectory, '--base-port', process.env.BASE_PORT ?? '10000', ...flags.map(String)];
    this.supervisor = spawn(BINARY, command, { stdio: ['ignore', log, log], detached: true });
    this.nodes = [];
    process.on('exit', () => this.stopCluster());
    for (const signal of ['SIGINT', 'SIGTERM']) process.on(signal, () => process.exit(2));
    const descriptorPath = path.join(this.dataDirectory, 'cluster.json');
    await waitUntil(() => fs.existsSync(descriptorPath) || this.supervisor.exitCode !== null, 90000);
    if (!fs.existsSync(descriptorPath)) {
      console.log('set-up failed:', fs.readFileSync(path.join(this.directory, 'dev.log'), 'utf8'));
      process.exit(2);
    }
    const descriptor = JSON.parse(fs.readFileSync(descriptorPath, 'utf8'));
    Object.assign(this, { token: descriptor.admin_token, regions: descriptor.regions, nodes: descriptor.nodes });
    for (const node of this.nodes) {
      node.port = Number(new URL(node.url).port);
      node.logPath = path.join(node.data_directory, '..', 'node.log');
    }
    return this;
  }

  stopCluster() {
    for (const pid of [-this.supervisor.pid, ...this.nodes.map((node) => node.pid).filter(Boolean)]) try { process.kill(pid, 'SIGKILL'); } catch { /* The failure is expected. */ }
    for (let count = 0; count < 2 || (count < 200 && this.nodes.some((node) => node.pid && isRunning(node.pid))); count++) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 100);
    if (!this.keepsDirectory) fs.rmSync(this.directory, { recursive: true, force: true, maxRetries: 5 });
  }

  signalNode(node, signal) { try { if (node.pid) process.kill(node.pid, signal); } catch { /* The failure is expected. */ } }

  async stopNode(node, signal = 'SIGKILL') {
    const pid = node.pid;
    if (!pid) return true;
    node.isStopping = true;
    this.signalNode(node, signal);
    const hasExited = await waitUntil(() => !isRunning(pid), 40000, 20);
    if (!hasExited) { this.signalNode(node, 'SIGKILL'); await waitUntil(() => !isRunning(pid), 20000, 20); }
    node.pid = null;
    return hasExited;
  }

  startNode(node) {
    const log = fs.openSync(node.logPath, 'a');
    const child = spawn(node.command[0], node.command.slice(1), { stdio: ['ignore', log, log] });
    fs.closeSync(log);
    Object.assign(node, { pid: child.pid, isStopping: false });
  }

  getNode(name) { return this.nodes.find((node) => node.name === name); }

  /** Returns {code, body}; code 0 is a transport error. With `handleLine`, a 200 reply is streamed line by line. */
  sendRequest(node, method, url, body, { timeoutMs = 15000, headers = {}, handleLine, control } = {}) {
    return new Promise((resolve) => {
      const finish = (result) => { clearTimeout(timer); resolve(result); };
      const request = http.request({ host: '127.0.0.1', port: node.port, method, path: url, agent: this.agent, headers: { authorization: `Bearer ${this.token}`, ...headers } }, (response) => {
        let text = '';
        const isStream = handleLine && response.statusCode === 200;
        if (control) control.response = response;
        response.setEncoding('utf8');
        response.on('data', (chunk) => {
          text += chunk;
          if (!isStream || !chunk.includes('\n') || request.destroyed) return;
          const lines = text.split('\n');
          text = lines.pop();
          lines.forEach(handleLine);
        });
        response.on('end', () => { let decoded = text; try { decoded = JSON.parse(text); } catch { /* The failure is expected. */ } finish({ code: response.statusCode, body: decoded, headers: response.headers }); });
        response.on('error', () => finish({ code: 0, body: {} }));
      });
      const timer = setTimeout(() => { request.destroy(); finish({ code: 0, body: {} }); }, timeoutMs);
      if (control) control.request = request;
      request.on('error', () => finish({ code: 0, body: {} }));
      request.end(body === undefined || typeof body === 'string' ? body : JSON.stringify(body));
    });
  }

  setFaults(node, faults) { return this.sendRequest(node, 'PUT', '/v1/node/faults', faults); }

  async listUnreadyNodes() {
    const replies = await Promise.all(this.nodes.map((node) => this.sendRequest(node, 'GET', '/readyz', undefined, { timeoutMs: 3000 })));
    return replies.flatMap((reply, index) => reply.code === 200 ? [] : [`${this.nodes[index].name}: ${JSON.stringify(reply.body)}`]);
  }

  waitUntilReady(timeoutMs = 90000) { return waitUntil(async () => (await this.listUnreadyNodes()).length === 0, timeoutMs, 200); }
}
