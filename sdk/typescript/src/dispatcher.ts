/** The unfinished calls of a client. Nothing runs while there is none. */

import { AnswerTimes } from "./answer-times.js";
import { Batcher } from "./batcher.js";
import { CallList } from "./call-list.js";
import { Call, type CallContext, type CallOptions, type CallRequest } from "./call.js";
import type { ResolvedConfig } from "./config.js";
import { ConnectionLimiter } from "./connection-limiter.js";
import { RequestError } from "./errors.js";
import { GatewayPool, type Gateway } from "./gateways.js";
import { createSender } from "./http.js";
import type { DecodeReply } from "./response.js";
import { RetryBudget } from "./retry.js";
import { HAS_SHARED_IO } from "./runtime.js";
import { SequenceTable } from "./sequence-table.js";
import { Throttle } from "./throttle.js";
import { Timer } from "./timer.js";

/** A gateway begins its response to a batch within 100 ms. */
const MIN_SILENCE_TIMEOUT_MS = 300;
/** The silence timeout as a part of the attempt timeout, which a client with distant gateways raises. */
const SILENCE_TIMEOUT_RATIO = 0.15;
/** The part of the silence timeout from which a gateway can be late. */
const LATE_SILENCE_RATIO = 1 / 8;
/** The part of the attempt timeout after which a call that has failed or timed out can count as stalled. */
const STALL_TIMEOUT_RATIO = 0.5;

export interface ClientMetrics {
  /** The calls that were started. Each is one round trip unless it is retried. */
  callCount: number;
  /** The attempts after the first of their call. */
  retryCount: number;
  pendingCallCount: number;
}

export class Dispatcher implements CallContext {
  readonly retryBudget: RetryBudget;
  readonly sequences = new SequenceTable();
  readonly #pool: GatewayPool;
  readonly #batcher: Batcher;
  readonly #limiter: ConnectionLimiter;
  readonly #answerTimes: AnswerTimes;
  readonly #calls = new CallList();
  readonly #throttles = new Map<string | undefined, Throttle>();
  #callCount = 0;
  #retryCount = 0;

  constructor(readonly config: ResolvedConfig) {
    const startExchange = createSender(config);
    this.retryBudget = new RetryBudget(config.minRetriesPerS);
    this.#answerTimes = new AnswerTimes(config.totalTimeoutMs);
    const silenceTimeoutMs = Math.max(config.attemptTimeoutMs * SILENCE_TIMEOUT_RATIO, MIN_SILENCE_TIMEOUT_MS);
    this.#pool = new GatewayPool(config.gatewayUrls, startExchange, {
      minSilenceMs: silenceTimeoutMs * LATE_SILENCE_RATIO,
      hedgeCalls: (gateway, minStartMs) => {
        for (const call of this.#calls) if (!this.#findThrottle(call)) call.hedgeAttempt(gateway, minStartMs);
      },
    });
    this.#batcher = new Batcher({
      token: config.token,
      pool: this.#pool,
      startExchange,
      attemptTimeoutMs: config.attemptTimeoutMs,
      silenceTimeoutMs,
      recordReply: (call, gateway, creditCount, kind) => {
        const throttle = creditCount === 0 ? this.#startThrottle(call) : this.#findThrottle(call);
        throttle?.recordReply(gateway, creditCount, kind);
      },
      handleSilence: (gateway, calls) => this.#handleSilence(gateway, calls),
    });
    // Without shared I/O, a reply to one incoming request would send the calls of another.
    const maxConnectionCount = HAS_SHARED_IO ? config.maxConnectionCount : Infinity;
    const stallTimeoutMs = config.attemptTimeoutMs * STALL_TIMEOUT_RATIO;
    this.#limiter = new ConnectionLimiter(maxConnectionCount, stallTimeoutMs, this.#answerTimes, (call) => {
      if (call.attemptCount > 0) this.#retryCount++;
      this.#batcher.sendCall(call);
    });
  }

  getMetrics(): ClientMetrics {
    return { callCount: this.#callCount, retryCount: this.#retryCount, pendingCallCount: this.#calls.size };
  }

  /** Rejects with a `RequestError`, or with the reason of `options.signal`. */
  sendRequest<T>(request: CallRequest, decodeReply: DecodeReply<T>, options: CallOptions = {}): Promise<T> {
    return new Promise<T>((resolve, reject) => {
      options.signal?.throwIfAborted();
      if (!HAS_SHARED_IO) this.#removeAbandonedCalls();
      const { maxPendingCallCount } = this.config;
      if (this.#calls.size >= maxPendingCallCount && !this.#evictStalledCall(request)) {
        const message = `the client has reached maxPendingCallCount ${maxPendingCallCount}`;
        // Without the timer, a caller that retries at once would keep the pending calls from completing.
        new Timer(reject).setTimeout(() => reject(new RequestError("overloaded", message, { retryable: true })), 0);
        return;
      }
      const call = new Call(this, request, decodeReply, options, resolve, reject);
      this.#callCount++;
      this.#calls.addCall(call);
      if (!call.hasExtendedTimeout()) this.#answerTimes.recordCall(call.getDatabase(), call.startMs);
      if (request.batchLine) this.#batcher.pendingCount++;
      const throttle = this.#findThrottle(call);
      if (throttle) throttle.addCall(call);
      else this.sendAttempt(call);
    });
  }

  sendAttempt(call: Call): void {
    this.#limiter.startAttempt(call);
  }

  recordAnswer(call: Call): void {
    this.#answerTimes.recordAnswer(call.getDatabase());
    this.#limiter.resumeDatabase(call.getDatabase());
  }

  recordFinalError(call: Call): void {
    this.#answerTimes.recordFinalError(call.getDatabase());
  }

  suspendIfStalled(call: Call): boolean {
    return this.#limiter.suspendIfStalled(call);
  }

  throttleCall(call: Call, refusal: RequestError): boolean {
    const throttle = this.#startThrottle(call);
    throttle?.addCall(call, refusal);
    this.#limiter.releaseUnlessStalled(call);
    return throttle !== undefined;
  }

  #startThrottle(call: Call): Throttle | undefined {
    // Without shared I/O, a reply to one incoming request would send the calls of another.
    if (!HAS_SHARED_IO || this.#calls.size === 0) return undefined;
    const key = call.request.throttleKey;
    const throttle =
      this.#throttles.get(key) ?? new Throttle(this.config.overloadTimeoutMs, () => this.#throttles.delete(key));
    this.#throttles.set(key, throttle);
    return throttle;
  }

  #findThrottle(call: Call): Throttle | undefined {
    return this.#throttles.size > 0 ? this.#throttles.get(call.request.throttleKey) : undefined;
  }

  removeCall(call: Call): void {
    if (this.#calls.removeCall(call)) {
      if (call.request.batchLine) this.#batcher.pendingCount--;
      if (!call.hasExtendedTimeout()) this.#answerTimes.recordCallEnd(call.getDatabase());
      this.#limiter.removeCall(call);
    }
    // Their timers would keep the process alive.
    if (this.#calls.size === 0) for (const throttle of this.#throttles.values()) throttle.releaseCalls();
  }

  /**
   * Ends the oldest call in favor of `request` if only the database of the former has answered nothing for the attempt
   * timeout. An outage of a region would otherwise leave no room to the calls of the others.
   */
  #evictStalledCall(request: CallRequest): boolean {
    const { attemptTimeoutMs } = this.config;
    if (this.#answerTimes.measureWaitMs(request.database ?? request.feedDatabase) >= attemptTimeoutMs) return false;
    for (const call of this.#calls) {
      if (call.hasExtendedTimeout()) continue;
      const progressTimeMs = Math.max(call.startMs, this.#answerTimes.getTimeMs(call.getDatabase()));
      if (performance.now() < progressTimeMs + attemptTimeoutMs) return false;
      // In an edge runtime, only its own incoming request may stop its timers and I/O, so it just stops counting.
      if (HAS_SHARED_IO) call.failWithTimeout();
      else this.removeCall(call);
      return true;
    }
    return false;
  }

  /** An edge runtime drops the timers and the I/O of an incoming request that has ended, so its calls never finish. */
  #removeAbandonedCalls(): void {
    const nowMs = performance.now();
    for (const call of this.#calls) {
      if (call.deadlineMs >= nowMs) break;
      this.removeCall(call);
    }
  }

  #handleSilence(gateway: Gateway, carriedCalls: Call[]): void {
    // If every gateway is suspected, the cause is probably this process or its network, and moving is useless.
    if (this.#pool.gateways.every((other) => other === gateway || other.isSuspected)) return;
    const otherCalls = HAS_SHARED_IO && !gateway.isSuspected ? this.#calls : [];
    gateway.recordSilence();
    for (const call of carriedCalls) call.leaveGateway(gateway);
    for (const call of otherCalls) if (call.request.batchLine) call.leaveGateway(gateway);
  }
}

/** Appends the parameters that are not `undefined` to `path`. */
export function appendQuery(path: string, parameters: Record<string, string | number | bigint | undefined>): string {
  const pairs = Object.entries(parameters).filter(([, value]) => value !== undefined);
  return `${path}?${pairs.map(([name, value]) => `${name}=${encodeURIComponent(String(value))}`).join("&")}`;
}
