/**
 * Retries and gateway failover.
 *
 * Calls rotate over the gateways. Every attempt of a call sends the same bytes, and so the same request id. An
 * attempt that times out stays open, so a slow reply still completes the call.
 * A gateway that fails or times out is suspected: it gets new calls only if all are, until it
 * answers a request or a readiness probe. Nothing runs while there is no call.
 */

import type { ResolvedConfig } from "./config.js";
import { redactToken, RequestError } from "./errors.js";
import { createSender, type Exchange, type HttpRequest, type StartExchange } from "./http.js";
import { interpretResponse, type DecodeReply } from "./response.js";
import { drawBackoffMs, RetryBudget } from "./retry.js";

const PROBE_INTERVAL_MS = 1000;
/** A single URL can be a load balancer, behind which a new connection reaches another node. */
const MIN_OPEN_ATTEMPT_LIMIT = 3;

interface Gateway {
  url: string;
  isSuspected: boolean;
  nextProbeTimeMs: number;
}

export interface CallOptions {
  /** The time that the node may deliberately take. It extends the attempt timeout and the total timeout. */
  waitMs?: number;
  /** Sends the request only once, because it is not idempotent. */
  isSingleAttempt?: boolean;
  signal?: AbortSignal;
}

export interface ClientMetrics {
  /** The calls that were started. Each is one round trip unless it is retried. */
  callCount: number;
  /** The attempts after the first of their call. */
  retryCount: number;
  pendingCallCount: number;
}

function describeNetworkError(gateway: Gateway, error: unknown, token: string): RequestError {
  const cause = error instanceof Error && error.cause instanceof Error ? error.cause : error;
  const message = `the request to ${gateway.url} failed: ${redactToken(String(cause), token)}`;
  return new RequestError("unavailable", message, { retryable: true });
}

export class Dispatcher {
  readonly metrics: ClientMetrics = { callCount: 0, retryCount: 0, pendingCallCount: 0 };
  readonly #gateways: Gateway[];
  readonly #startExchange: StartExchange;
  readonly #budget: RetryBudget;
  #nextGatewayIndex: number;

  constructor(readonly config: ResolvedConfig) {
    this.#gateways = config.gatewayUrls.map((url) => ({ url, isSuspected: false, nextProbeTimeMs: 0 }));
    this.#nextGatewayIndex = Math.floor(Math.random() * this.#gateways.length);
    this.#startExchange = createSender(config);
    this.#budget = new RetryBudget(config.minRetriesPerS);
  }

  /** Rejects with a `RequestError`, or with the reason of `options.signal`. */
  async sendRequest<T>(request: HttpRequest, decodeReply: DecodeReply<T>, options: CallOptions = {}): Promise<T> {
    options.signal?.throwIfAborted();
    const { maxPendingCallCount } = this.config;
    if (this.metrics.pendingCallCount >= maxPendingCallCount) {
      const message = `the client has reached maxPendingCallCount ${maxPendingCallCount}`;
      throw new RequestError("overloaded", message, { retryable: true });
    }
    this.metrics.callCount++;
    this.metrics.pendingCallCount++;
    try {
      return await new Promise<T>((resolve, reject) => this.#runCall(request, decodeReply, options, resolve, reject));
    } finally {
      this.metrics.pendingCallCount--;
    }
  }

  #runCall<T>(
    request: HttpRequest,
    decodeReply: DecodeReply<T>,
    { waitMs = 0, isSingleAttempt = false, signal }: CallOptions,
    resolve: (result: T) => void,
    reject: (error: unknown) => void,
  ): void {
    const totalTimeoutMs = this.config.totalTimeoutMs + waitMs;
    const openExchanges = new Map<Exchange, Gateway>();
    let attemptTimer: ReturnType<typeof setTimeout> | undefined;
    let lastError: RequestError | undefined;
    let [attemptCount, failureCount, isFinished] = [0, 0, false];

    const finishCall = () => {
      isFinished = true;
      clearTimeout(attemptTimer);
      clearTimeout(totalTimer);
      signal?.removeEventListener("abort", handleAbort);
      for (const exchange of openExchanges.keys()) exchange.abort();
    };
    const failCall = (error: unknown) => {
      finishCall();
      reject(error);
    };
    const handleAbort = () => failCall(signal?.reason);
    const totalTimer = setTimeout(() => {
      for (const gateway of openExchanges.values()) gateway.isSuspected = true;
      failCall(lastError ?? new RequestError("timeout", `no reply within ${totalTimeoutMs} ms`, { retryable: true }));
    }, totalTimeoutMs);

    const scheduleRetry = (delayMs: number) => {
      clearTimeout(attemptTimer);
      attemptTimer = setTimeout(() => {
        // At this limit, the next failure of an attempt schedules the retry.
        if (openExchanges.size >= Math.max(this.#gateways.length, MIN_OPEN_ATTEMPT_LIMIT)) return;
        if (!this.#budget.takeToken()) return scheduleRetry(drawBackoffMs(failureCount++));
        this.metrics.retryCount++;
        startAttempt();
      }, delayMs);
    };
    const handleResult = (gateway: Gateway, result: { result: T } | RequestError, isFromNode: boolean) => {
      gateway.isSuspected = !isFromNode;
      if (!(result instanceof RequestError)) {
        this.#budget.recordAnswer(attemptCount > 1);
        finishCall();
        return resolve(result.result);
      }
      // Another gateway may be reachable without the proxy that answered.
      const hasUntriedGateway = !isFromNode && attemptCount < this.#gateways.length;
      if (isSingleAttempt || !(result.retryable || hasUntriedGateway)) return failCall(result);
      lastError = result;
      scheduleRetry(hasUntriedGateway ? 0 : drawBackoffMs(failureCount++));
    };
    const startAttempt = () => {
      const gateway = this.#selectGateway([...openExchanges.values()]);
      attemptCount++;
      const exchange = this.#startExchange(gateway.url, request);
      openExchanges.set(exchange, gateway);
      if (!isSingleAttempt) {
        attemptTimer = setTimeout(() => {
          gateway.isSuspected = true;
          scheduleRetry(0);
        }, this.config.attemptTimeoutMs + waitMs);
      }
      exchange.response.then(
        (response) => {
          openExchanges.delete(exchange);
          if (isFinished) return;
          const result = interpretResponse(gateway.url, this.config.token, response, decodeReply);
          handleResult(gateway, result, !(result instanceof RequestError) || result.reason !== "unexpected_response");
        },
        (error) => {
          openExchanges.delete(exchange);
          if (!isFinished) handleResult(gateway, describeNetworkError(gateway, error, this.config.token), false);
        },
      );
    };

    signal?.addEventListener("abort", handleAbort);
    startAttempt();
  }

  /** Returns the next gateway in turn. It avoids first those in `busyGateways`, then the suspected ones. */
  #selectGateway(busyGateways: Gateway[]): Gateway {
    const idleGateways = this.#gateways.filter((gateway) => !busyGateways.includes(gateway));
    const candidates = idleGateways.length > 0 ? idleGateways : this.#gateways;
    const unsuspected = candidates.filter((gateway) => !gateway.isSuspected);
    const pool = unsuspected.length > 0 ? unsuspected : candidates;
    for (const gateway of candidates) {
      if (!pool.includes(gateway)) this.#probeGateway(gateway);
    }
    return pool[this.#nextGatewayIndex++ % pool.length]!;
  }

  #probeGateway(gateway: Gateway): void {
    const nowMs = performance.now();
    if (nowMs < gateway.nextProbeTimeMs) return;
    gateway.nextProbeTimeMs = nowMs + PROBE_INTERVAL_MS;
    const { response, abort } = this.#startExchange(gateway.url, { method: "GET", path: "/readyz" });
    const timer = setTimeout(abort, PROBE_INTERVAL_MS);
    void response
      .then(({ statusCode }) => (gateway.isSuspected &&= statusCode !== 200))
      .catch(() => undefined)
      .finally(() => clearTimeout(timer));
  }
}

/** Appends the parameters that are not `undefined` to `path`. */
export function appendQuery(path: string, parameters: Record<string, string | number | bigint | undefined>): string {
  const pairs = Object.entries(parameters).filter(([, value]) => value !== undefined);
  return `${path}?${pairs.map(([name, value]) => `${name}=${encodeURIComponent(String(value))}`).join("&")}`;
}
