/** One HTTP request to a gateway: a lone call on its own route, or several calls on the batch route. */

import type { Call, Carrier } from "./call.js";
import { CopyAllowance } from "./copy-allowance.js";
import { redactToken, RequestError } from "./errors.js";
import type { Gateway, GatewayPool } from "./gateways.js";
import { isConnectFailure } from "./http.js";
import type { Exchange, HttpRequest, HttpResponse, StartExchange } from "./http.js";
import { parseJson } from "./json.js";
import { describeBatchFailure, interpretReply, interpretResponse } from "./response.js";
import { HAS_SHARED_IO } from "./runtime.js";
import { Timer } from "./timer.js";

/** Silence is counted in ticks of a timer, so that one pause of this process does not look like it. */
const SILENCE_TICK_COUNT = 3;
/** The further rounds of probes for an upload, whose copy is costly, and which can make a slow link lose a probe. */
const UPLOAD_CONFIRMATION_COUNT = 2;
/** A shorter request body fits in the first packets of a connection. */
const MIN_UPLOAD_LENGTH = 4096;
/** The slowest link on which the uploads of a client are not copied: 256 kbit/s. */
const MIN_UPLOAD_LENGTH_PER_MS = 32;

export interface CarrierContext {
  readonly token: string;
  readonly pool: GatewayPool;
  readonly startExchange: StartExchange;
  readonly attemptTimeoutMs: number;
  readonly silenceTimeoutMs: number;
  /** Handles a `gateway` that has sent nothing for `silenceTimeoutMs`, although it got `calls`. */
  handleSilence(gateway: Gateway, calls: Call[]): void;
}

interface ReplyLine {
  index: number;
  status_code: number;
  preferred_gateway?: number;
  body: unknown;
}

export class HttpCarrier implements Carrier {
  readonly startMs = performance.now();
  readonly hasNewConnection: boolean;
  mayHaveCopies = false;
  readonly #context: CarrierContext;
  readonly #isBatch: boolean;
  readonly #exchange: Exchange;
  /** An element is removed when its reply arrives. */
  readonly #calls: (Call | undefined)[];
  #unansweredCount: number;
  #waitingCount: number;
  #incompleteLine = "";
  readonly #silenceTimer = new Timer();
  readonly #initialReceiptCount: number;
  /** The part of `gateway.inputLength` that precedes the request. */
  readonly #initialInputLength: number;
  /** The length of the request and of the response so far. */
  #transferLength: number;
  /** The arrival of the latest part of an incomplete reply. */
  #downloadTimeMs = -Infinity;
  #firstInputMs: number | undefined;
  #lastInputMs = -Infinity;
  /** Set from the start of a large request until its response begins. */
  #upload: { length: number; endTimeMs: number; probeTimer: Timer } | undefined;

  /** Sends `calls`. If there are several, each must have a `batchLine`. */
  constructor(
    context: CarrierContext,
    readonly gateway: Gateway,
    calls: Call[],
  ) {
    this.#context = context;
    this.#calls = calls;
    this.#unansweredCount = this.#waitingCount = calls.length;
    for (const call of calls) call.startAttempt(this);
    const { request: firstRequest, wasBacklogged } = calls[0]!;
    this.#isBatch = calls.length > 1 || (wasBacklogged && !!firstRequest.batchLine) || !!firstRequest.isBatchOnly;
    this.#initialReceiptCount = gateway.receiptCount;
    const request = this.#isBatch ? this.#prepareBatch(calls) : firstRequest;
    [this.#initialInputLength, this.#transferLength] = [gateway.inputLength, request.body?.length ?? 0];
    if (request.body && request.body.length >= MIN_UPLOAD_LENGTH) this.#startUpload(request.body.length);
    if (!this.#isBatch && !calls[0]!.hasExtendedTimeout()) this.#startSilenceProbes(calls[0]!);
    this.#exchange = context.startExchange(
      gateway,
      request,
      this.#isBatch ? (text, response) => this.#handleChunk(text, response) : undefined,
      (length) => this.#recordInput(length, true),
    );
    this.hasNewConnection = this.#exchange.hasNewConnection;
    this.#exchange.response.then(
      (response) => this.#handleResponse(response),
      (error) => this.#handleNetworkError(error),
    );
  }

  getProgressTimeMs(): number {
    if (!this.#upload) return this.#downloadTimeMs;
    // A balancer may pass probes to another node. A later upload that was fast shows that the link is not the cause.
    const { startMs, lengthPerMs } = this.gateway.lastUpload;
    if (startMs > this.startMs && this.#upload.length / lengthPerMs < this.#context.attemptTimeoutMs / 4)
      return -Infinity;
    return Math.min(this.gateway.readyTimeMs, this.#upload.endTimeMs - this.#context.attemptTimeoutMs);
  }

  chooseFasterGateway(call: Call): Gateway | undefined {
    const [{ pool, attemptTimeoutMs }, triedGateways] = [this.#context, call.listTriedGateways()];
    this.gateway.copyAllowance = new CopyAllowance();
    const inputMs = Math.max(performance.now() - (this.#firstInputMs ?? this.startMs), 1);
    const inputLength = ((this.gateway.inputLength - this.#initialInputLength) * attemptTimeoutMs) / inputMs;
    return pool.gateways
      .filter((gateway) => !gateway.isSuspected && !triedGateways.includes(gateway))
      .find(({ copyAllowance }) => copyAllowance.takeCopy(call.request.body?.length ?? 0, inputLength));
  }

  isOvertaken(): boolean {
    return this.#firstInputMs === undefined && this.gateway.receiptCount !== this.#initialReceiptCount;
  }

  confirmGateway(): boolean {
    if (performance.now() >= this.#lastInputMs + this.#context.attemptTimeoutMs / 2) return false;
    this.#context.pool.probeGateway(this.gateway);
    return !this.gateway.isUnready;
  }

  suspectGateway(): void {
    this.gateway.isSuspected = true;
    if (this.gateway.receiptCount === this.#initialReceiptCount) this.gateway.recordSilence();
  }

  releaseCall(): void {
    if (--this.#waitingCount > 0) return;
    this.#finishUpload();
    this.#silenceTimer.clearTimeout();
    // A response that has all its replies ends by itself, which keeps the connection.
    if (this.#unansweredCount > 0) this.#exchange.abort();
  }

  /**
   * Buffers hide the progress of an upload. It counts as continuing while its gateway answers readiness probes, for at
   * most the time that all uploads of the client take on a slow link.
   */
  #startUpload(length: number): void {
    const [{ pool, attemptTimeoutMs }, { startMs }] = [this.#context, this];
    // An edge runtime can abandon a request, whose length would then never be subtracted.
    if (HAS_SHARED_IO) pool.uploadLength += length;
    const probeTimer = new Timer();
    probeTimer.setInterval(() => {
      const durationMs = Math.max(pool.uploadLength, length) / MIN_UPLOAD_LENGTH_PER_MS;
      upload.endTimeMs = Math.max(upload.endTimeMs, startMs + durationMs);
      if (performance.now() < upload.endTimeMs) pool.probeGateway(this.gateway);
    }, attemptTimeoutMs / 4);
    const upload = (this.#upload = { length, endTimeMs: startMs, probeTimer });
  }

  #finishUpload(): void {
    if (!this.#upload) return;
    this.#upload.probeTimer.clearTimeout();
    if (HAS_SHARED_IO) this.#context.pool.uploadLength -= this.#upload.length;
    this.#upload = undefined;
  }

  #recordInput(length: number, isIncompleteReply: boolean): void {
    const { gateway, startMs } = this;
    gateway.receiptCount++;
    gateway.inputLength += length;
    this.#transferLength += length;
    this.#lastInputMs = performance.now();
    this.#firstInputMs ??= this.#lastInputMs;
    if (this.#upload)
      gateway.lastUpload = { startMs, lengthPerMs: this.#upload.length / (performance.now() - startMs) };
    this.#finishUpload();
    this.#silenceTimer.clearTimeout();
    if (isIncompleteReply) this.#downloadTimeMs = this.#lastInputMs;
  }

  /**
   * The route of a lone call has no heartbeat. Its gateway is silent if another one answers a later readiness probe
   * first, which excludes the client's own link as the cause.
   */
  #startSilenceProbes(call: Call): void {
    const [{ gateway }, { pool, silenceTimeoutMs }] = [this, this.#context];
    if (pool.gateways.length === 1) return;
    const tickMs = silenceTimeoutMs / SILENCE_TICK_COUNT;
    let [receiptCount, tickCount, witnessTimeMs] = [gateway.receiptCount, 0, -Infinity];
    let witness: Gateway | undefined;
    const maxTickCount = SILENCE_TICK_COUNT + (this.#upload ? UPLOAD_CONFIRMATION_COUNT : 0);
    this.#silenceTimer.setInterval(() => {
      if (gateway.readyTimeMs > this.startMs) return this.#silenceTimer.clearTimeout();
      if (gateway.receiptCount !== receiptCount) {
        [receiptCount, tickCount, witness] = [gateway.receiptCount, 0, undefined];
        return;
      }
      // No probe follows an unanswered one of the witness, because they would fill a slow link.
      if (witness && witness.readyTimeMs < witnessTimeMs) return;
      if (++tickCount === maxTickCount) {
        this.#silenceTimer.clearTimeout();
        return this.#context.handleSilence(gateway, [call]);
      }
      if (tickCount !== 2) pool.probeGateway(gateway, tickMs);
      if (tickCount === 1) return;
      pool.probeGateway((witness ??= pool.chooseOtherGateway([gateway])), tickMs);
      witnessTimeMs = witness.probeTimeMs;
    }, tickMs);
  }

  /** Starts the test for silence, and returns the request. */
  #prepareBatch(calls: Call[]): HttpRequest {
    const { gateway } = this;
    let [receiptCount, tickCount] = [gateway.receiptCount, 0];
    this.#silenceTimer.setInterval(() => {
      if (gateway.receiptCount !== receiptCount) [receiptCount, tickCount] = [gateway.receiptCount, 0];
      else if (++tickCount === SILENCE_TICK_COUNT) this.#context.handleSilence(gateway, calls);
    }, this.#context.silenceTimeoutMs / SILENCE_TICK_COUNT);
    const body = calls.map((call) => call.request.batchLine).join("\n");
    return { method: "POST", path: "/v1/batch", body };
  }

  #handleChunk(text: string, response: HttpResponse): void {
    this.mayHaveCopies = response.mayHaveCopies;
    this.#recordInput(text.length, !text.endsWith("\n"));
    const lines = text.split("\n");
    lines[0] = this.#incompleteLine + lines[0];
    this.#incompleteLine = lines.pop()!;
    try {
      for (const line of lines) if (line) this.#handleLine(parseJson(line) as ReplyLine);
    } catch {
      // The parser's message is omitted, because it quotes a part of the text, which can be a part of the token.
      this.#handleNetworkError("a line of the response is not the reply to an unanswered call");
      this.#exchange.abort();
    }
  }

  #handleLine({ index, status_code, preferred_gateway, body }: ReplyLine): void {
    const call = this.#calls[index];
    const result = call && interpretReply(this.#context.token, status_code, body, call.decodeReply);
    if (!result) throw new TypeError(`the reply with the index ${index} is invalid`);
    this.#deliverResult(index, result, true, preferred_gateway);
  }

  #handleResponse(response: HttpResponse): void {
    const [{ gateway }, { token, attemptTimeoutMs }] = [this, this.#context];
    this.mayHaveCopies = response.mayHaveCopies;
    this.#recordInput(0, false);
    if (response.statusCode === 200)
      gateway.copyAllowance.recordAnswer(this.#transferLength, performance.now() - this.startMs, attemptTimeoutMs);
    gateway.nodeId = response.gatewayId ?? gateway.nodeId;
    if (this.#waitingCount === 0) return;
    const result = this.#isBatch
      ? describeBatchFailure(gateway.url, token, response)
      : interpretResponse(gateway.url, token, response, this.#calls[0]!.decodeReply);
    const isFromNode = !(result instanceof RequestError) || result.reason !== "unexpected_response";
    this.#calls.forEach((_, index) => this.#deliverResult(index, result, isFromNode, response.preferredGatewayId));
  }

  #handleNetworkError(error: unknown): void {
    const cause = error instanceof Error && error.cause instanceof Error ? error.cause : error;
    const message = `the request to ${this.gateway.url} failed: ${redactToken(String(cause), this.#context.token)}`;
    const failure = new RequestError("unavailable", message, { retryable: true });
    if (isConnectFailure(cause)) for (const call of this.#calls) call?.recordConnectFailure();
    this.#calls.forEach((_, index) => this.#deliverResult(index, failure, false));
  }

  #deliverResult(index: number, result: { result: unknown } | RequestError, isFromNode: boolean, preferredId?: number) {
    const call = this.#calls[index];
    if (!call) return;
    this.#calls[index] = undefined;
    this.#unansweredCount--;
    if (call.state === "finished" || !call.carriers.includes(this)) return;
    if (!(result instanceof RequestError)) {
      const { database, feedDatabase } = call.request;
      if (database) this.#context.pool.recordPreference(database, preferredId);
      if (feedDatabase) this.#context.pool.recordFeedGateway(feedDatabase, this.gateway);
    }
    call.handleResult(this, result, isFromNode);
  }
}
