/**
 * The calls of one database and class that wait for credits (docs/internals/overload.md).
 *
 * A refusal costs the cluster a large part of a commit, so the excess of an overloaded database waits in the client.
 * Each credit releases one call, and a timer releases probes. A backlog that shrinks or is constant completes whole, in
 * order. While it grows steeply, the newest call goes first. An overload starts when it has grown for
 * `overloadTimeoutMs`, and needs as long to drain, or when all replies of that time were refusals. Calls that get no
 * credit quickly then fail.
 */

import type { Call } from "./call.js";
import { RequestError } from "./errors.js";
import type { Gateway } from "./gateways.js";

/** The credits of an answer that names none, because its gateway does not limit the flow. */
const UNLIMITED_CREDIT_COUNT = 8;
const PROBE_INTERVAL_MS = 10;
/** The probes without a reply that names credits after which the throttle ends, and releases all calls. */
const MAX_PROBE_COUNT = 100;
/** The interval at which the growth of the backlog is tested. Only an answer or a refusal ends one. */
const GROWTH_INTERVAL_MS = 100;
/** The backlog has grown if it exceeds its maximum by more than one call for this many answers. */
const ANSWERS_PER_EXCESS_CALL = 32;
/** The growth per answer that leads to an overload soon after `overloadTimeoutMs`. */
const STEEP_GROWTH_RATIO = 0.8;
/** The part of the peak answer rate that remains after an interval. */
const PEAK_RETENTION_RATIO = 0.9;
/** The longest wait for a credit during an overload. */
const MAX_OVERLOAD_WAIT_MS = 40;

/** A refusal has the reason `overloaded`. A failure is any other retryable error, which a stall can cause. */
export type ReplyKind = "answer" | "refusal" | "failure";

export class Throttle {
  /** Oldest first, from `#headIndex` on. Calls that have finished are skipped. */
  #calls: Call[] = [];
  #headIndex = 0;
  /** The unspent credits, by the gateway that granted them. No count is 0. */
  readonly #creditCounts = new Map<Gateway, number>();
  /** The started calls minus the answered ones, and the highest value of that at the end of an interval. */
  #excessCount = 0;
  #maxExcessCount = 0;
  #intervalStartMs = performance.now();
  #intervalAnswerCount = 0;
  /** The most answers of a recent interval. It decays slowly, so that a short loss of capacity is no overload. */
  #peakAnswerCount = 0;
  /** The duration of the intervals with growth, minus that of the others. It is at most `overloadTimeoutMs`. */
  #growthMs = 0;
  /** The duration of the consecutive intervals without an answer. */
  #refusalMs = 0;
  /** Whether the previous interval had steep growth. */
  #wasGrowthSteep = false;
  /** An overload lasts until `#growthMs` is 0. */
  #isOverloaded = false;
  #probeCount = 0;
  readonly #probeTimer = setInterval(() => this.#handleTimer(), PROBE_INTERVAL_MS);
  /** Shared, because the stack trace of an error costs more than a call. */
  readonly #refusal = new RequestError(
    "overloaded",
    "the database is overloaded, and no gateway granted a credit for the call",
    { retryable: true },
  );

  /** The throttle must not be used after it has called `handleEnd`. */
  constructor(
    private readonly overloadTimeoutMs: number,
    private readonly handleEnd: () => void,
  ) {}

  /** Adds a new call, or one that got `refusal`. */
  addCall(call: Call, refusal?: RequestError): void {
    call.waitForCredit(refusal ?? this.#refusal);
    this.#calls.push(call);
    if (refusal) return;
    this.#excessCount++;
    // No call fails here. Its caller could add the next one in a microtask, and so block the event loop.
    this.#spendCredits();
  }

  /** Records a reply from `gateway`, and spends its credits. */
  recordReply(gateway: Gateway, creditCount: number | undefined, kind: ReplyKind): void {
    if (creditCount !== undefined) this.#probeCount = 0;
    const unspentCount = this.#creditCounts.get(gateway) ?? 0;
    // A gateway that withholds a credit has enough requests, so its earlier credits are obsolete.
    if (creditCount === 0) this.#creditCounts.delete(gateway);
    else this.#creditCounts.set(gateway, unspentCount + (creditCount ?? UNLIMITED_CREDIT_COUNT));
    this.#excessCount -= Number(kind === "answer");
    this.#intervalAnswerCount += Number(kind === "answer");
    const nowMs = performance.now();
    if (kind !== "failure") {
      if (nowMs >= this.#intervalStartMs + GROWTH_INTERVAL_MS) this.#finishInterval(nowMs);
    } else if (nowMs >= this.#intervalStartMs + MAX_PROBE_COUNT * PROBE_INTERVAL_MS) {
      // Failures prolong the throttle, but not its overload.
      [this.#growthMs, this.#refusalMs, this.#isOverloaded] = [0, 0, false];
    }
    this.#serveCalls(nowMs);
  }

  /** Sends all calls, and ends the throttle. */
  releaseCalls(): void {
    clearInterval(this.#probeTimer);
    this.handleEnd();
    while (this.#findOldestCall()) this.#takeCall().queueAttempt();
  }

  #isGrowthSteep(): boolean {
    return this.#excessCount - this.#maxExcessCount > STEEP_GROWTH_RATIO * this.#intervalAnswerCount;
  }

  #finishInterval(nowMs: number): void {
    this.#wasGrowthSteep = this.#isGrowthSteep();
    const answerCount = this.#intervalAnswerCount;
    [this.#intervalStartMs, this.#intervalAnswerCount] = [nowMs, 0];
    this.#peakAnswerCount = Math.max(answerCount, Math.floor(this.#peakAnswerCount * PEAK_RETENTION_RATIO));
    const hasGrown = this.#excessCount > this.#maxExcessCount + answerCount / ANSWERS_PER_EXCESS_CALL;
    const hasBacklog = this.#findOldestCall() !== undefined;
    this.#maxExcessCount = hasBacklog ? Math.max(this.#maxExcessCount, this.#excessCount) : this.#excessCount;
    this.#refusalMs = answerCount === 0 ? this.#refusalMs + GROWTH_INTERVAL_MS : 0;
    if (answerCount === 0 && this.#refusalMs >= this.overloadTimeoutMs) {
      [this.#growthMs, this.#isOverloaded] = [this.overloadTimeoutMs, true];
    } else if (hasBacklog && hasGrown) {
      this.#growthMs = Math.min(this.#growthMs + GROWTH_INTERVAL_MS, this.overloadTimeoutMs);
      const drainMs = ((this.#calls.length - this.#headIndex) * GROWTH_INTERVAL_MS) / this.#peakAnswerCount;
      this.#isOverloaded ||= Math.min(this.#growthMs, drainMs) === this.overloadTimeoutMs;
    } else {
      this.#growthMs = Math.max(this.#growthMs - GROWTH_INTERVAL_MS, 0);
      this.#isOverloaded &&= this.#growthMs > 0;
    }
  }

  #handleTimer(): void {
    this.#serveCalls();
    if (++this.#probeCount >= MAX_PROBE_COUNT) this.releaseCalls();
    else if (this.#findOldestCall()) this.#takeCall().queueAttempt();
  }

  /** Fails the excess of an overload, and sends the calls for which there are credits. */
  #serveCalls(nowMs = performance.now()): void {
    for (let call; this.#isOverloaded && (call = this.#findOldestCall()); call.failWithRefusal()) {
      if (nowMs <= call.throttleStartMs! + MAX_OVERLOAD_WAIT_MS) break;
    }
    this.#spendCredits();
  }

  #spendCredits(): void {
    while (this.#creditCounts.size > 0 && this.#findOldestCall()) {
      // The credits of one gateway are spent before those of the next, which keeps batches large.
      const [gateway, creditCount] = this.#creditCounts.entries().next().value!;
      if (creditCount > 1) this.#creditCounts.set(gateway, creditCount - 1);
      else this.#creditCounts.delete(gateway);
      this.#takeCall().queueAttempt(gateway);
    }
  }

  #findOldestCall(): Call | undefined {
    while (this.#headIndex < this.#calls.length && this.#calls[this.#headIndex]!.state !== "throttled")
      this.#headIndex++;
    if (this.#headIndex > this.#calls.length / 2)
      [this.#calls, this.#headIndex] = [this.#calls.slice(this.#headIndex), 0];
    return this.#calls[this.#headIndex];
  }

  /** `#findOldestCall` must have returned a call. */
  #takeCall(): Call {
    const isGrowing = this.#wasGrowthSteep || this.#isGrowthSteep() || this.#isOverloaded;
    if (!isGrowing) return this.#calls[this.#headIndex++]!;
    while (this.#calls.at(-1)!.state !== "throttled") this.#calls.pop();
    return this.#calls.pop()!;
  }
}
