/**
 * One HTTP exchange. It uses `fetch`, except on Node.js, where `node:http` saves about 1 ms per request
 * (journal/typescript-sdk.md). That module is loaded without an import, so bundlers for other runtimes ignore it.
 */

import type { ClientConfig } from "./config.js";

export interface HttpRequest {
  method: "GET" | "POST" | "PUT" | "DELETE";
  path: string;
  body?: string;
}

export interface HttpResponse {
  statusCode: number;
  text: string;
}

export interface Exchange {
  /** Rejects after a network error or `abort`. */
  response: Promise<HttpResponse>;
  abort: () => void;
}

export type StartExchange = (gatewayUrl: string, request: HttpRequest) => Exchange;

/** The used part of `node:http` and `node:https`. */
interface NodeHttp {
  Agent: new (options: object) => object;
  request(url: string, options: object, handleResponse: (response: NodeResponse) => void): NodeRequest;
}

interface NodeRequest {
  on(event: "error", listener: (error: Error) => void): void;
  end(body?: string): void;
  destroy(): void;
}

interface NodeResponse {
  statusCode: number;
  setEncoding(encoding: "utf8"): void;
  on(event: "data" | "end", listener: (chunk: string) => void): void;
  on(event: "error", listener: (error: Error) => void): void;
}

interface Runtime {
  process?: { getBuiltinModule?: (name: string) => NodeHttp };
  navigator?: { userAgent?: string };
}

/** Shorter than the idle timeout of a node and of common load balancers. */
const IDLE_SOCKET_TIMEOUT_MS = 50_000;

function createNodeSender(loadModule: (name: string) => NodeHttp, headers: object): StartExchange {
  const [http, https] = ["node:http", "node:https"].map(loadModule).map((module) => ({
    module,
    agent: new module.Agent({ keepAlive: true, maxFreeSockets: Infinity, timeout: IDLE_SOCKET_TIMEOUT_MS }),
  }));
  return (gatewayUrl, { method, path, body }) => {
    const { module, agent } = gatewayUrl.startsWith("https:") ? https! : http!;
    let request: NodeRequest | undefined;
    const response = new Promise<HttpResponse>((resolve, reject) => {
      request = module.request(gatewayUrl + path, { method, headers, agent }, (response) => {
        let text = "";
        response.setEncoding("utf8");
        response.on("data", (chunk) => (text += chunk));
        response.on("end", () => resolve({ statusCode: response.statusCode, text }));
        response.on("error", reject);
      });
      request.on("error", reject);
      request.end(body);
    });
    return { response, abort: () => request?.destroy() };
  };
}

export function createSender(config: ClientConfig): StartExchange {
  const headers = { authorization: `Bearer ${config.token}`, "content-type": "application/json" };
  // Other runtimes emulate `process`, but name themselves in `navigator`, which Node.js 20 lacks.
  const { process, navigator } = globalThis as Runtime;
  const isNode = navigator?.userAgent?.startsWith("Node.js") ?? true;
  if (!config.fetch && isNode && process?.getBuiltinModule) {
    return createNodeSender((name) => process.getBuiltinModule!(name), headers);
  }
  return (gatewayUrl, { method, path, body }) => {
    const controller = new AbortController();
    const sendRequest = async () => {
      const init = { method, headers, body, redirect: "manual", signal: controller.signal } as const;
      const response = await (config.fetch ?? fetch)(gatewayUrl + path, init);
      return { statusCode: response.status, text: await response.text() };
    };
    return { response: sendRequest(), abort: () => controller.abort() };
  };
}
