/**
 * One HTTP exchange. It uses `fetch`, except on Node.js, where `node:http` saves about 1 ms per request
 * (journal/decisions/typescript-sdk.md), and on Bun, where it has no limit of concurrent requests.
 * Deno 2.7.14 and later use it for a loopback `http` URL, because their `fetch` would send the token to `HTTP_PROXY`.
 */

import { LOOPBACK_HOST, type ResolvedConfig } from "./config.js";
import { adjustIdleCount, closeIdleConnections } from "./idle-connections.js";
import { recordDateHeader } from "./request-id.js";
import { loadNodeModule, POOLED_FETCH_OPTIONS, protectBody, UNPOOLED_FETCH_OPTIONS } from "./runtime.js";

export interface HttpRequest {
  method: "GET" | "POST" | "PUT" | "DELETE";
  path: string;
  body?: string;
}

export interface HttpResponse {
  statusCode: number;
  /** Whether the body went to the `ChunkHandler`, in which case `text` is empty. */
  isStreamed: boolean;
  /** Whether its media type is that of one JSON document. */
  isJson: boolean;
  text: string;
  gatewayId: number | undefined;
  preferredGatewayId: number | undefined;
  /** The time that the node asks its clients to add to the latency of a probe. */
  penaltyMs: number | undefined;
  /** Whether a proxy may have sent the request more than once: the node has not seen it come from this client's socket. */
  mayHaveCopies: boolean;
}

export interface Exchange {
  /** Rejects after a network error or `abort`. */
  response: Promise<HttpResponse>;
  abort: () => void;
  /** Whether it avoids the idle connections. Where `fetch` cannot bypass its pool, this is an estimate. */
  hasNewConnection: boolean;
}

/** Receives the parts of a successful response to a batch as they arrive. It must not throw. */
type ChunkHandler = (text: string, response: HttpResponse) => void;

/**
 * A request to a gateway that `isUnresponsive` avoids its idle connections, because they may be silent too.
 * `handleProgress` is called for each part of a successful response that does not go to `handleChunk`.
 */
export type StartExchange = (
  gateway: { url: string; isUnresponsive: boolean; isSilent: boolean },
  request: HttpRequest,
  handleChunk?: ChunkHandler,
  handleProgress?: (length: number) => void,
) => Exchange;

/** The used part of `node:http` and `node:https`. */
interface NodeHttp {
  Agent: new (options: object) => NodeAgent;
  request(url: string, options: object, handleResponse: (response: NodeResponse) => void): NodeRequest;
}

interface NodeAgent {
  freeSockets: Record<string, { destroy(): void }[]>;
}

interface NodeRequest {
  reusedSocket: boolean;
  on(event: "error", listener: (error: Error) => void): void;
  end(body?: string): void;
  destroy(): void;
}

interface NodeSocket {
  localAddress?: string;
  localPort?: number;
}

interface NodeResponse {
  statusCode: number;
  headers: Record<string, string | undefined>;
  socket?: NodeSocket;
  setEncoding(encoding: "utf8"): void;
  on(event: "data" | "end", listener: (chunk: string) => void): void;
  on(event: "error", listener: (error: Error) => void): void;
}

const LINES_MEDIA_TYPE = "application/x-ndjson";
/** Shorter than the idle timeout of a node and of common load balancers. */
const IDLE_SOCKET_TIMEOUT_MS = 50_000;

/** Returns whether the runtime's `error` shows that an exchange got no connection. Browsers do not tell. */
export function isConnectFailure(error: unknown): boolean {
  if (error instanceof AggregateError) return error.errors.length > 0 && error.errors.every(isConnectFailure);
  return error instanceof Error && "syscall" in error && ["connect", "getaddrinfo"].includes(String(error.syscall));
}

function formatLocalAddress({ localAddress, localPort }: NodeSocket = {}): string {
  return localAddress?.includes(":") ? `[${localAddress}]:${localPort}` : `${localAddress}:${localPort}`;
}

/** Returns a response whose `text` is still empty. `fetch` does not reveal its `socket`. */
function parseHead(
  statusCode: number,
  getHeader: (name: string) => string | null | undefined,
  isBatch: boolean,
  socket?: NodeSocket,
): HttpResponse {
  recordDateHeader(getHeader("date"));
  const clientAddress = getHeader("kuroshio-client-address");
  const getNumber = (name: string) => {
    const text = getHeader(name);
    return text ? Number(text) : undefined;
  };
  return {
    statusCode,
    isStreamed: isBatch && statusCode === 200 && getHeader("content-type")?.startsWith(LINES_MEDIA_TYPE) === true,
    isJson: getHeader("content-type")?.startsWith("application/json") === true,
    text: "",
    gatewayId: getNumber("kuroshio-gateway"),
    preferredGatewayId: getNumber("kuroshio-preferred-gateway"),
    penaltyMs: getNumber("kuroshio-penalty-ms"),
    mayHaveCopies: !!clientAddress && clientAddress !== formatLocalAddress(socket),
  };
}

function createBodyHandler(
  response: HttpResponse,
  handleChunk?: ChunkHandler,
  handleProgress?: (length: number) => void,
): (text: string) => void {
  if (response.isStreamed) return (text) => handleChunk!(text, response);
  return (text) => {
    response.text += text;
    if (response.statusCode === 200) handleProgress?.(text.length);
  };
}

/** Returns the sender for one gateway. */
function createNodeSender(
  modules: NodeHttp[],
  headers: object,
  batchHeaders: object,
  maxFreeSockets: number,
): StartExchange {
  let agent: NodeAgent | undefined;
  return ({ url, isUnresponsive }, { method, path, body }, handleChunk, handleProgress) => {
    const module = modules[Number(url.startsWith("https:"))]!;
    agent ??= new module.Agent({
      keepAlive: true,
      maxFreeSockets,
      timeout: IDLE_SOCKET_TIMEOUT_MS,
      // Without this option, Deno takes the proxy of the environment if `NODE_USE_ENV_PROXY` is set.
      proxyEnv: {},
    });
    if (isUnresponsive) for (const socket of Object.values(agent.freeSockets).flat()) socket.destroy();
    let request: NodeRequest | undefined;
    const response = new Promise<HttpResponse>((resolve, reject) => {
      const options = { method, headers: handleChunk ? batchHeaders : headers, agent };
      request = module.request(url + path, options, (message) => {
        const getHeader = (name: string) => message.headers[name];
        const response = parseHead(message.statusCode, getHeader, handleChunk !== undefined, message.socket);
        message.setEncoding("utf8");
        message.on("data", createBodyHandler(response, handleChunk, handleProgress));
        message.on("end", () => resolve(response));
        message.on("error", reject);
      });
      // Deno re-sends a request with this flag, and the refusal of that copy would hide one that can take effect.
      request.reusedSocket = false;
      request.on("error", reject);
      request.end(body);
    });
    return { response, abort: () => request?.destroy(), hasNewConnection: isUnresponsive };
  };
}

async function readChunks(body: ReadableStream<Uint8Array>, handleChunk: (text: string) => void): Promise<void> {
  const [reader, decoder] = [body.getReader(), new TextDecoder()];
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    handleChunk(decoder.decode(chunk.value, { stream: true }));
  }
}

export function createSender(config: ResolvedConfig): StartExchange {
  const headers = { authorization: `Bearer ${config.token}`, "content-type": "application/json" };
  const batchHeaders = { ...headers, "content-type": LINES_MEDIA_TYPE };
  const loadModules = (allowsDeno: boolean) =>
    config.fetch ? [] : ["node:http", "node:https"].flatMap((name) => loadNodeModule<NodeHttp>(name, allowsDeno) ?? []);
  const maxFreeSockets = Math.ceil(config.maxConnectionCount / 2 / config.gatewayUrls.length);
  const senders = new Map(
    config.gatewayUrls.map((url) => {
      const modules = loadModules(url.startsWith("http:") && LOOPBACK_HOST.test(new URL(url).hostname));
      if (modules.length === 0) return [url, createFetchSender(config, headers, batchHeaders)];
      return [url, createNodeSender(modules, headers, batchHeaders, maxFreeSockets)];
    }),
  );
  return (gateway, request, handleChunk, handleProgress) =>
    senders.get(gateway.url)!(gateway, request, handleChunk, handleProgress);
}

function createFetchSender(
  config: ResolvedConfig,
  headers: Record<string, string>,
  batchHeaders: Record<string, string>,
): StartExchange {
  const [pooledOptions, unpooledOptions] = config.fetch ? [] : [POOLED_FETCH_OPTIONS, UNPOOLED_FETCH_OPTIONS];
  return ({ url, isUnresponsive, isSilent }, { method, path, body }, handleChunk, handleProgress) => {
    const [controller, callFetch] = [new AbortController(), config.fetch ?? fetch];
    const sendProbe = (signal: AbortSignal) =>
      callFetch(`${url}/readyz`, { ...pooledOptions, method: "GET", headers, redirect: "manual", signal });
    const isPoolEmpty = isSilent && closeIdleConnections(url, sendProbe);
    const isPooled = !(isUnresponsive && unpooledOptions);
    if (isPooled) adjustIdleCount(url, -1);
    const sendRequest = async () => {
      const init = {
        ...(isPooled ? pooledOptions : unpooledOptions),
        method,
        headers: handleChunk ? batchHeaders : headers,
        body: body && protectBody(body),
        redirect: "manual",
        signal: controller.signal,
      } as const;
      const message = await callFetch(url + path, init);
      const response = parseHead(message.status, (name) => message.headers.get(name), handleChunk !== undefined);
      if (message.body) await readChunks(message.body, createBodyHandler(response, handleChunk, handleProgress));
      if (isPooled) adjustIdleCount(url, 1);
      return response;
    };
    return { response: sendRequest(), abort: () => controller.abort(), hasNewConnection: isPoolEmpty || !isPooled };
  };
}
