/**
 * Bounds the connections of calls that are too large to share one with many others. A call keeps its share until it
 * ends, so no retry or failover waits here. A database gets a connection only while it holds fewer than are free, so
 * one that stalls leaves half of them to the others.
 */

import { MAX_BATCH_LENGTH } from "./batcher.js";
import type { Call } from "./call.js";

/** A shorter call never waits. */
const MIN_LIMITED_LENGTH = 1000;

interface DatabaseUsage {
  /** In the unit of `MAX_BATCH_LENGTH` per connection. */
  usedLength: number;
  /** Oldest first. */
  waitingCalls: Set<Call>;
}

function measureCall(call: Call): number {
  return call.request.batchLine?.length ?? MAX_BATCH_LENGTH;
}

export class ConnectionLimiter {
  #freeLength: number;
  readonly #usages = new Map<string | undefined, DatabaseUsage>();
  /** Those with waiting calls, in round-robin order. */
  readonly #waitingUsages = new Set<DatabaseUsage>();

  constructor(
    maxConnectionCount: number,
    private readonly startCall: (call: Call) => void,
  ) {
    this.#freeLength = maxConnectionCount * MAX_BATCH_LENGTH;
  }

  /** Starts `call`, at once or when a connection is free. */
  addCall(call: Call): void {
    if (!this.#isLimited(call)) return this.startCall(call);
    const usage = this.#usages.get(call.getDatabase()) ?? { usedLength: 0, waitingCalls: new Set() };
    this.#usages.set(call.getDatabase(), usage);
    if (usage.waitingCalls.size === 0 && this.#hasCapacity(usage)) return this.#admitCall(usage, call);
    call.waitForConnection();
    usage.waitingCalls.add(call);
    this.#waitingUsages.add(usage);
  }

  /** Must be called once for each added call. */
  removeCall(call: Call): void {
    if (!this.#isLimited(call)) return;
    const usage = this.#usages.get(call.getDatabase())!;
    const releasedLength = usage.waitingCalls.delete(call) ? 0 : measureCall(call);
    usage.usedLength -= releasedLength;
    this.#freeLength += releasedLength;
    if (usage.waitingCalls.size === 0) {
      this.#waitingUsages.delete(usage);
      if (usage.usedLength === 0) this.#usages.delete(call.getDatabase());
    }
    if (releasedLength > 0) this.#admitWaitingCalls();
  }

  #isLimited(call: Call): boolean {
    return measureCall(call) >= MIN_LIMITED_LENGTH && this.#freeLength < Infinity && !call.isLongPoll();
  }

  #hasCapacity({ usedLength }: DatabaseUsage): boolean {
    return this.#freeLength >= MAX_BATCH_LENGTH && usedLength < this.#freeLength;
  }

  #admitCall(usage: DatabaseUsage, call: Call): void {
    usage.usedLength += measureCall(call);
    this.#freeLength -= measureCall(call);
    this.startCall(call);
  }

  #admitWaitingCalls(): void {
    // The iteration also visits each element that is added again.
    for (const usage of this.#waitingUsages) {
      if (this.#freeLength < MAX_BATCH_LENGTH) return;
      if (!this.#hasCapacity(usage)) continue;
      const [call] = usage.waitingCalls;
      usage.waitingCalls.delete(call!);
      this.#waitingUsages.delete(usage);
      if (usage.waitingCalls.size > 0) this.#waitingUsages.add(usage);
      this.#admitCall(usage, call!);
    }
  }
}
