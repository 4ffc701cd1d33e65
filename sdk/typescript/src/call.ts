/**
 * The attempts of one call. Each sends the same body, and so the same request id. An attempt times out only if its
 * response is silent, or its gateway is not ready. It stays open, so a slow reply still completes the call. One whose
 * transfer makes progress is copied only to a gateway that is known to be faster, because the copy may share its link.
 */

import { addAbortHandler } from "./abort-listeners.js";
import type { Permit } from "./backlog/backlog.js";
import type { Flow } from "./backlog/flow.js";
import type { ResolvedConfig } from "./config.js";
import { RequestError, type RefusalReason } from "./errors.js";
import type { Gateway } from "./gateways.js";
import type { HttpRequest } from "./http.js";
import type { DecodeReply } from "./response.js";
import { drawBackoffMs, type RetryBudget } from "./retry.js";
import { Timer } from "./timer.js";

/** A single URL can be a load balancer, behind which a new connection reaches another node. */
const MIN_OPEN_ATTEMPT_LIMIT = 3;
/** The attempt timeouts after which a silent new connection is replaced too: a balancer may have excluded its node. */
const NEW_CONNECTION_TIMEOUT_RATIO = 2.5;
/** The part of the total timeout after which an attempt is copied despite progress: only its gateway may be slow. */
const MAX_TRANSFER_RATIO = 2 / 3;
/** A longer request may be what delays a probe. */
const MAX_HEDGED_LENGTH = 4096;

export interface CallRequest extends HttpRequest {
  /** The database of a commit or a read, whose reply can name a preferred gateway. */
  database?: string;
  /** The database of a feed poll. */
  feedDatabase?: string;
  /** The request as a line of a batch, unless it must be sent alone. */
  batchLine?: string;
  /** With `batchLine`, whether the request has no `path`, because URLs drop the segments `.` and `..`. */
  isBatchOnly?: boolean;
  /** Names the database and the class whose calls share a queue and a window. */
  flowKey?: string;
  /** Whether the request changes nothing although its method is not GET. */
  isReadOnly?: boolean;
}

export interface CallOptions {
  /** The time that the node may deliberately take. It extends the attempt timeout and the total timeout. */
  waitMs?: number;
  /** Repeats the request only after a network error or a proxy's page, once per gateway, because a copy is a `conflict`. */
  isSingleAttempt?: boolean;
  /** Restarts the total timeout whenever a part of the reply arrives, because the caller would repeat the call. */
  extendsDeadline?: boolean;
  /** The time from which the total timeout counts, if the application's call began with another request. */
  startMs?: number;
  /** Is called before each attempt. */
  recordAttempt?: () => void;
  /** Is called for each attempt that got no connection, so that no gateway has received it. */
  recordConnectFailure?: () => void;
  signal?: AbortSignal;
}

/** An HTTP request that carries an attempt of one or more calls. */
export interface Carrier {
  readonly gateway: Gateway;
  readonly startMs: number;
  readonly hasNewConnection: boolean;
  /** That of its response, once it has begun. */
  readonly mayHaveCopies: boolean;
  /** Returns the latest time at which the transfer of the request or of a reply was seen to continue. */
  getProgressTimeMs(): number;
  /** Returns a gateway whose allowance pays for a copy of `call`, which has been in transfer for too long. */
  chooseFasterGateway(call: Call): Gateway | undefined;
  /** Returns whether it has received nothing, although other requests to its URL have since its start. */
  isOvertaken(): boolean;
  /** Returns whether its response has heartbeats, and its gateway is not known to be unready. It requests a probe. */
  confirmGateway(): boolean;
  /** Records that one of its attempts has timed out. */
  suspectGateway(): void;
  /** Records that one of its calls no longer waits for it. */
  releaseCall(): void;
}

/** What the calls of one client share. */
export interface CallContext {
  readonly config: ResolvedConfig;
  readonly retryBudget: RetryBudget;
  /** The error of a call that was not sent in time. */
  readonly backlogRefusal: RequestError;
  sendAttempt(call: Call): void;
  /** Records that a node has refused an attempt of `call` with the retryable `error`. */
  recordRefusal(call: Call, error: RequestError): void;
  /** Records that the database of `call` has answered it. */
  recordAnswer(call: Call): void;
  /** Records that a node has ended `call` with an error that is not retryable. */
  recordFinalError(call: Call): void;
  /** Returns whether `call`, whose attempt has failed or timed out, now waits for a connection. */
  suspendIfStalled(call: Call): boolean;
  removeCall(call: Call): void;
}

/** Returns whether `error` promises that the attempt which received it has no effect. */
export function excludesEffect(error: unknown): error is RequestError {
  if (!(error instanceof RequestError)) return false;
  return error.reason === "overloaded" || error.reason === "rate_limited" || error.status === "not_committed";
}

export class Call {
  /**
   * `backlogged` until it has a permit, `queued` until a carrier takes the next attempt, and `waiting` between a failure
   * or timeout and the retry.
   */
  state: "backlogged" | "queued" | "sent" | "waiting" | "finished" = "queued";
  attemptCount = 0;
  /** The carriers of the unanswered attempts, oldest first. */
  carriers: readonly Carrier[] = [];
  /** The latest network error or proxy's page of each gateway, since a node last refused the call. */
  gatewayFailures: Map<Gateway, RequestError> | undefined;
  readonly startMs = performance.now();
  deadlineMs: number;
  /** The flow in whose queue or window the call is. The backlog maintains both fields. */
  flow: Flow | undefined;
  permit: Permit | undefined;
  /** If set, its attempts use the batch route if they can, whose heartbeats tell a queue from a lost request. */
  wasBacklogged = false;
  /** The gateway whose allowance pays for the queued attempt. */
  copyGateway: Gateway | undefined;
  /** The links of the `CallList`. */
  previous: Call | undefined;
  next: Call | undefined;
  readonly #context: CallContext;
  readonly #removeAbortHandler: (() => void) | undefined;
  readonly #timer = new Timer((error) => this.state !== "finished" && this.failCall(error));
  #failureCount = 0;
  #hasTakenToken = false;
  /** The attempts whose refusal excludes an effect. */
  #ineffectiveAttemptCount = 0;
  #lastError: RequestError | undefined;

  constructor(
    context: CallContext,
    readonly request: CallRequest,
    readonly decodeReply: DecodeReply<unknown>,
    private readonly options: CallOptions,
    private readonly resolve: (result: never) => void,
    private readonly reject: (error: unknown) => void,
  ) {
    this.#context = context;
    this.deadlineMs = (options.startMs ?? this.startMs) + context.config.totalTimeoutMs + (options.waitMs ?? 0);
    const { signal } = options;
    this.#removeAbortHandler = signal && addAbortHandler(signal, () => this.failCall(signal.reason));
  }

  isLongPoll(): boolean {
    return this.request.feedDatabase !== undefined && !!this.options.waitMs;
  }

  /** Returns whether a gateway may take longer than the attempt timeout by design. */
  hasExtendedTimeout(): boolean {
    return !!this.options.waitMs;
  }

  recordConnectFailure(): void {
    this.options.recordConnectFailure?.();
  }

  startAttempt(carrier: Carrier): void {
    this.state = "sent";
    this.attemptCount++;
    this.options.recordAttempt?.();
    // `push` would allocate room for 17 elements.
    this.carriers = this.carriers.length === 0 ? [carrier] : [...this.carriers, carrier];
    const { isSingleAttempt, waitMs = 0 } = this.options;
    this.#setTimer(isSingleAttempt ? Infinity : this.#context.config.attemptTimeoutMs + waitMs);
  }

  /** Returns the gateways that have an open attempt or an element in `gatewayFailures`. */
  listTriedGateways(): Gateway[] {
    return [...new Set([...this.carriers.map(({ gateway }) => gateway), ...(this.gatewayFailures?.keys() ?? [])])];
  }

  /** Handles the end of the attempt in `carrier`. The call must not be finished. */
  handleResult(carrier: Carrier, result: { result: unknown } | RequestError, isFromNode: boolean): void {
    carrier.gateway.setResponsive(isFromNode);
    if (!(result instanceof RequestError)) {
      this.#context.retryBudget.recordAnswer(this.getDatabase(), this.#hasTakenToken);
      this.#context.recordAnswer(this);
      this.#finishCall();
      return this.resolve(result.result as never);
    }
    // Every copy of an invalid request is invalid, but another copy of a refused one may be admitted.
    if (excludesEffect(result) && !(result.retryable && carrier.mayHaveCopies)) this.#ineffectiveAttemptCount++;
    const gatewayCount = this.#context.config.gatewayUrls.length;
    const isLastAttempt = this.options.isSingleAttempt && (isFromNode || this.attemptCount >= gatewayCount);
    const isFinalError = isFromNode && !result.retryable;
    if (isFinalError) this.#context.recordFinalError(this);
    if (isLastAttempt || isFinalError) return this.failCall(result);
    this.carriers = this.carriers.filter((other) => other !== carrier);
    carrier.releaseCall();
    this.#lastError = result;
    this.gatewayFailures = isFromNode ? undefined : new Map(this.gatewayFailures).set(carrier.gateway, result);
    if (!result.retryable) {
      const pageCount = [...this.gatewayFailures!.values()].filter(({ retryable }) => !retryable).length;
      if (pageCount === gatewayCount && this.carriers.length === 0) return this.failCall(result);
      // A node may be reachable without the proxy that answered.
      this.#lastError = new RequestError(result.reason, result.message, { retryable: true });
    }
    if (isFromNode) this.#context.recordRefusal(this, result);
    if (this.state === "queued") return;
    if (!isFromNode && this.listTriedGateways().length < gatewayCount) return this.#retryCall(true);
    if (!this.#context.suspendIfStalled(this)) this.#startBackoff();
  }

  waitInBacklog(): void {
    this.state = "backlogged";
    this.wasBacklogged = true;
    this.#setTimer(Infinity);
  }

  /** Closes the open attempts, and keeps only the deadline. */
  waitForConnection(): void {
    this.state = "queued";
    for (const carrier of this.carriers) carrier.releaseCall();
    this.carriers = [];
    this.#setTimer(Infinity);
  }

  queueAttempt(copyGateway?: Gateway): void {
    this.state = "queued";
    this.copyGateway = copyGateway;
    this.#timer.clearTimeout();
    this.#context.sendAttempt(this);
  }

  /** Sends the call to another gateway if its latest attempt waits for `gateway`. */
  leaveGateway(gateway: Gateway): void {
    if (this.state === "sent" && this.carriers.at(-1)?.gateway === gateway) this.#retryCall(false);
  }

  /** Copies a small call to another gateway if its latest attempt went to `gateway` at or after `minStartMs`. */
  hedgeAttempt(gateway: Gateway, minStartMs: number): void {
    const carrier = this.carriers.at(-1);
    if (this.state !== "sent" || carrier?.gateway !== gateway || carrier.startMs < minStartMs) return;
    if ((this.request.batchLine?.length ?? Infinity) >= MAX_HEDGED_LENGTH) return;
    // Nearly every hedged call is answered, so a token that it returned would bound nothing.
    if (this.#context.retryBudget.takeToken(this.getDatabase())) this.queueAttempt();
  }

  getDatabase(): string | undefined {
    return this.request.database ?? this.request.feedDatabase;
  }

  /** A failover replaces an attempt that no node has answered or still holds, so it needs no token. */
  #retryCall(isFailover: boolean): void {
    const { config, retryBudget } = this.#context;
    const isAtLimit = this.carriers.length >= Math.max(config.gatewayUrls.length, MIN_OPEN_ATTEMPT_LIMIT);
    if (isAtLimit && !this.#isLatestAttemptSilent()) {
      this.state = "waiting";
      return this.#setTimer(config.attemptTimeoutMs);
    }
    if (performance.now() >= this.deadlineMs || !(isFailover || retryBudget.takeToken(this.getDatabase()))) {
      return this.#startBackoff();
    }
    this.#hasTakenToken ||= !isFailover;
    if (isAtLimit) {
      this.carriers.at(-1)!.releaseCall();
      this.carriers = this.carriers.slice(0, -1);
    }
    this.queueAttempt();
  }

  /** Returns whether the latest attempt may wait on a connection that was lost, or on a balancer's silent node. */
  #isLatestAttemptSilent(): boolean {
    const carrier = this.carriers.at(-1)!;
    const silenceMs = performance.now() - carrier.startMs - (this.options.waitMs ?? 0);
    const isOverdue = silenceMs >= NEW_CONNECTION_TIMEOUT_RATIO * this.#context.config.attemptTimeoutMs;
    return (
      (carrier.gateway.isUnresponsive && (!carrier.hasNewConnection || isOverdue)) ||
      (carrier.isOvertaken() && silenceMs >= 1.5 * this.#context.config.attemptTimeoutMs)
    );
  }

  #startBackoff(): void {
    this.state = "waiting";
    this.#setTimer(drawBackoffMs(this.#failureCount++));
  }

  /** Schedules a retry after `delayMs`, or the call's failure if its deadline comes first. */
  #setTimer(delayMs: number): void {
    const remainingMs = Math.max(Math.ceil(this.deadlineMs - performance.now()), 0);
    this.#timer.setTimeout(() => this.#handleTimer(delayMs >= remainingMs), Math.min(delayMs, remainingMs));
  }

  #handleTimer(isDeadline: boolean): void {
    const { attemptTimeoutMs, totalTimeoutMs } = this.#context.config;
    const progressTimeMs = Math.max(...this.carriers.map((carrier) => carrier.getProgressTimeMs()));
    let retryTimeMs = progressTimeMs + attemptTimeoutMs;
    if (!this.options.extendsDeadline) {
      retryTimeMs = Math.min(
        retryTimeMs,
        (this.carriers.at(-1)?.startMs ?? 0) + MAX_TRANSFER_RATIO * totalTimeoutMs + (this.options.waitMs ?? 0),
      );
    } else if (progressTimeMs + totalTimeoutMs > this.deadlineMs) {
      [this.deadlineMs, isDeadline] = [progressTimeMs + totalTimeoutMs, false];
    }
    const delayMs = retryTimeMs - performance.now();
    if (!isDeadline && delayMs > 0) {
      const gateway = this.carriers.at(-1)!.chooseFasterGateway(this);
      return gateway ? this.queueAttempt(gateway) : this.#setTimer(delayMs);
    }
    // A ready gateway still holds the request, and a copy would only lengthen the queue that delays it.
    const isInTransfer = performance.now() < progressTimeMs + attemptTimeoutMs;
    const isHeld = this.state === "sent" && !isInTransfer && this.carriers.at(-1)!.confirmGateway();
    if (this.state === "sent" && !isHeld) this.carriers.at(-1)!.suspectGateway();
    if (isDeadline) return this.failWithTimeout();
    if (this.#context.suspendIfStalled(this)) return;
    if (isHeld) this.#setTimer(attemptTimeoutMs / 2);
    else this.#retryCall(false);
  }

  /** Ends the call as at its deadline. */
  failWithTimeout(): void {
    if (this.state === "backlogged" && !this.flow!.isStalled(performance.now()))
      return this.failCall(this.#context.backlogRefusal);
    if (this.attemptCount === 0 && this.state === "queued") {
      const message = `all of maxConnectionCount ${this.#context.config.maxConnectionCount} were in use until the timeout`;
      return this.failCall(new RequestError("overloaded", message, { retryable: true }));
    }
    const timeoutMs = this.#context.config.totalTimeoutMs + (this.options.waitMs ?? 0);
    const message = `no reply within ${timeoutMs - Math.max(Math.floor(this.deadlineMs - performance.now()), 0)} ms`;
    this.failCall(this.#lastError ?? new RequestError("timeout", message, { retryable: true }));
  }

  failCall(error: unknown): void {
    this.#finishCall();
    const canHaveEffect =
      this.request.method !== "GET" && !this.request.isReadOnly && this.#ineffectiveAttemptCount < this.attemptCount;
    if (!canHaveEffect || !excludesEffect(error)) return this.reject(error);
    const message = `one attempt or a proxy's copy may take effect, and another was refused: ${error.message}`;
    // The other attempt may have reached a gateway of a later version, which accepts more.
    if (error.status === "not_committed") return this.reject(new RequestError(error.reason, message));
    this.reject(new RequestError("unavailable", message, { retryable: true, refusal: error.reason as RefusalReason }));
  }

  #finishCall(): void {
    this.state = "finished";
    this.#timer.clearTimeout();
    this.#removeAbortHandler?.();
    for (const carrier of this.carriers) carrier.releaseCall();
    this.#context.removeCall(this);
  }
}
