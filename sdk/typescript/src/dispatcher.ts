/** The unfinished calls of a client. Nothing runs while there is none. */

import { AnswerTimes } from "./answer-times.js";
import { Backlog } from "./backlog/backlog.js";
import type { Flow } from "./backlog/flow.js";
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
  readonly backlogRefusal: RequestError;
  readonly sequences = new SequenceTable();
  readonly #pool: GatewayPool;
  readonly #batcher: Batcher;
  readonly #limiter: ConnectionLimiter;
  readonly #answerTimes: AnswerTimes;
  readonly #calls = new CallList();
  readonly #backlog: Backlog;
  readonly #callLimitRefusal: RequestError;
  #callCount = 0;
  #retryCount = 0;

  constructor(readonly config: ResolvedConfig) {
    const startExchange = createSender(config);
    this.retryBudget = new RetryBudget(config.minRetriesPerS);
    this.#backlog = new Backlog(config.overloadTimeoutMs);
    this.backlogRefusal = this.#backlog.refusal;
    const message = `the client has reached maxPendingCallCount ${config.maxPendingCallCount}`;
    this.#callLimitRefusal = new RequestError("overloaded", message, { retryable: true });
    this.#answerTimes = new AnswerTimes(config.totalTimeoutMs);
    const silenceTimeoutMs = Math.max(config.attemptTimeoutMs * SILENCE_TIMEOUT_RATIO, MIN_SILENCE_TIMEOUT_MS);
    this.#pool = new GatewayPool(config.gatewayUrls, startExchange, {
      minSilenceMs: silenceTimeoutMs * LATE_SILENCE_RATIO,
      hedgeCalls: (gateway, minStartMs) => {
        for (const call of this.#calls) if (!call.flow?.waitingCount) call.hedgeAttempt(gateway, minStartMs);
      },
    });
    this.#batcher = new Batcher({
      token: config.token,
      pool: this.#pool,
      startExchange,
      attemptTimeoutMs: config.attemptTimeoutMs,
      silenceTimeoutMs,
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
      // Without shared I/O, a reply to one incoming request would send the calls of another.
      const flow = HAS_SHARED_IO && request.flowKey ? this.#backlog.openFlow(request.flowKey) : undefined;
      const refusal = this.#findRefusal(request, flow, options);
      // Without the timer, a caller that retries at once would keep the pending calls from completing.
      if (refusal) return new Timer(reject).setTimeout(() => reject(refusal), 0);
      const call = new Call(this, request, decodeReply, options, resolve, reject);
      this.#callCount++;
      this.#calls.addCall(call);
      if (!call.hasExtendedTimeout()) this.#answerTimes.recordCall(call.getDatabase(), call.startMs);
      if (request.batchLine) this.#batcher.pendingCount++;
      if (!flow || this.#backlog.addCall(call, flow)) this.sendAttempt(call);
    });
  }

  /** Returns the error of a new call that cannot be sent in time, or for which no other call can be evicted. */
  #findRefusal(request: CallRequest, flow: Flow | undefined, { startMs }: CallOptions): RequestError | undefined {
    const { maxPendingCallCount, totalTimeoutMs } = this.config;
    if (flow?.waitingCount && this.#backlog.exceedsWait(flow, (startMs ?? performance.now()) + totalTimeoutMs))
      return this.backlogRefusal;
    if (this.#calls.size < maxPendingCallCount) return undefined;
    if ((flow && this.#backlog.evictCall(flow, this.#callLimitRefusal)) || this.#evictStalledCall(request))
      return undefined;
    return this.#callLimitRefusal;
  }

  sendAttempt(call: Call): void {
    this.#limiter.startAttempt(call);
  }

  recordAnswer(call: Call): void {
    this.#backlog.recordAnswer(call);
    this.#answerTimes.recordAnswer(call.getDatabase());
    this.#limiter.resumeDatabase(call.getDatabase());
  }

  recordFinalError(call: Call): void {
    this.#answerTimes.recordFinalError(call.getDatabase());
  }

  suspendIfStalled(call: Call): boolean {
    return this.#limiter.suspendIfStalled(call);
  }

  recordRefusal(call: Call, { reason }: RequestError): void {
    // Any other cause, such as a quota, may concern only this call, which must not block its flow.
    if (reason === "overloaded") this.#backlog.recordOverload(call);
    else this.#backlog.removeCall(call);
  }

  removeCall(call: Call): void {
    if (this.#calls.removeCall(call)) {
      if (call.request.batchLine) this.#batcher.pendingCount--;
      if (!call.hasExtendedTimeout()) this.#answerTimes.recordCallEnd(call.getDatabase());
      this.#limiter.removeCall(call);
      this.#backlog.removeCall(call);
    }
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
