/** The calls of one class to one database. */

import type { Call } from "../call.js";
import { Baseline } from "./baseline.js";
import { DelayWindow, MIN_SIZE } from "./window.js";

export const TARGET_DELAY_MS = 150;
export const BURST_SIZE = 1024;
const SLOW_START_GAIN = 0.5;

export class Flow {
  readonly window = new DelayWindow(TARGET_DELAY_MS, BURST_SIZE, SLOW_START_GAIN);
  waitingCount = 0;
  /** Whether the flow waits only for the client's window. */
  hasTurn = false;
  /** The round in which the flow has its next turn, unless it has `priorityCount`. */
  nextRound = 0;
  /** The calls that may still pass a full window of the client, because answers have shown no delay. */
  priorityCount = 0;
  /** The later of the latest reply and the time at which the window ceased to be empty. */
  progressMs = performance.now();
  /** The later of the end of the latest stall and the time at which the queue ceased to be empty. */
  drainStartMs = this.progressMs;
  /** The calls that were sent since `drainStartMs`. */
  #drainedCount = 0;
  /** Oldest first, from `#headIndex` on. Calls that no longer wait are skipped. */
  #calls: Call[] = [];
  #headIndex = 0;
  readonly #baseline = new Baseline();
  /** The flow is stalled once its calls in flight have had no reply for this time. */
  #stallTimeoutMs = 0;
  /** Whether the latest call that left the window did so during a stall, which then outlasts an empty window. */
  #wasStalled = false;

  isIdle(): boolean {
    return this.window.inFlightCount === 0 && this.waitingCount === 0 && !this.hasTurn;
  }

  isStalled(nowMs: number): boolean {
    return this.window.inFlightCount > 0 && nowMs >= this.progressMs + this.#stallTimeoutMs;
  }

  /** A stalled flow has the smallest window, so that the backlog of an outage does not fill the gateways' memory. */
  hasCapacity(nowMs: number): boolean {
    return this.window.hasCapacity() && (this.window.inFlightCount < MIN_SIZE || !this.isStalled(nowMs));
  }

  /** Returns whether the queue needs more than `maxWaitMs` to drain. A shorter period, or a stall, predicts nothing. */
  exceedsWait(nowMs: number, maxWaitMs: number): boolean {
    const elapsedMs = nowMs - this.drainStartMs;
    const isTooLong = this.waitingCount * elapsedMs > this.#drainedCount * maxWaitMs;
    return elapsedMs >= maxWaitMs && isTooLong && !this.isStalled(nowMs);
  }

  pushCall(nowMs: number, call: Call): void {
    if (this.waitingCount++ === 0) [this.drainStartMs, this.#drainedCount] = [nowMs, 0];
    this.#calls.push(call);
  }

  /** Records that a call of the queue has left the state `backlogged`. */
  recordRemoval(): void {
    this.waitingCount--;
    while (this.#headIndex < this.#calls.length && this.#calls[this.#headIndex]!.state !== "backlogged")
      this.#headIndex++;
    while (this.#headIndex < this.#calls.length && this.#calls.at(-1)!.state !== "backlogged") this.#calls.pop();
    if (this.#headIndex > this.#calls.length / 2)
      [this.#calls, this.#headIndex] = [this.#calls.slice(this.#headIndex), 0];
  }

  getOldestCall(): Call | undefined {
    return this.#calls[this.#headIndex];
  }

  getNewestCall(): Call | undefined {
    return this.#calls.at(-1);
  }

  recordSentCall(nowMs: number, stallTimeoutMs: number): void {
    this.#stallTimeoutMs = stallTimeoutMs;
    if (this.window.inFlightCount++ === 0 && !this.#wasStalled) this.progressMs = nowMs;
    this.#drainedCount++;
    this.priorityCount = Math.max(this.priorityCount - 1, 0);
  }

  recordEndedCall(nowMs: number): void {
    this.#wasStalled = this.isStalled(nowMs);
    this.window.inFlightCount--;
  }

  recordReply(nowMs: number): void {
    if (this.isStalled(nowMs)) [this.drainStartMs, this.#drainedCount] = [nowMs, 0];
    this.progressMs = nowMs;
  }

  /** Returns the queue delay in the `latencyMs` of a call that was sent with `load` calls in flight. */
  recordAnswer(nowMs: number, latencyMs: number, load: number): number {
    const { window } = this;
    this.recordReply(nowMs);
    const flowLoad = this.waitingCount === 0 ? "unlimited" : window.size < 2 * MIN_SIZE ? "minimal" : "backlogged";
    const delayMs = this.#baseline.recordSample(nowMs, latencyMs, load, flowLoad);
    window.recordAnswer(latencyMs, delayMs);
    this.priorityCount = window.isDelayLow(delayMs) ? Math.min(this.priorityCount + 2, window.inFlightCount + 1) : 0;
    return delayMs;
  }
}
