/**
 * Bounds the connections of calls that are too large to share one with many others. A pool of calls gets a connection
 * only while it holds fewer than are free, so it leaves half of them to the others. Normally each database has a pool.
 *
 * An outage of a region stalls any number of databases, so all stalled calls share one pool. One that does not fit closes
 * its attempts, and waits. Meanwhile a database has its own pool only if it has answered since the oldest stalled call
 * began. The others share the pool of stalled calls if they have one, and otherwise a second pool.
 *
 * Only an answer shows that a stall has ended. So a database without a connection in the pool of stalled calls preempts
 * one of another database, and gets the next free one. Among such databases, `priority` decides.
 */

import type { AnswerTimes } from "./answer-times.js";
import { MAX_BATCH_LENGTH } from "./batcher.js";
import type { Call } from "./call.js";

/** A shorter call never waits. */
const MIN_LIMITED_LENGTH = 1000;

class Pool {
  /** In the unit of `MAX_BATCH_LENGTH` per connection. */
  usedLength = 0;
  /** Oldest first. */
  readonly waitingShares = new Set<Share>();
}

class DatabaseUsage {
  readonly pool = new Pool();
  /** Those that wait in a pool of several databases. */
  readonly deferredShares = new Set<Share>();
  callCount = 0;
  stalledCount = 0;
  /** Its calls that have a connection in the pool of stalled calls. */
  stalledConnectionCount = 0;
  /**
   * Is higher if its stall is more likely to be short: the time at which the stall began, or the deadline of that call
   * if the database had answered during the stall of another. It is `undefined` from an answer until the next stall.
   */
  priority: number | undefined;
}

interface Share {
  readonly call: Call;
  readonly usage: DatabaseUsage;
  /** The pool in which the call waits or has a connection. */
  pool: Pool;
  admissionTimeMs: number;
}

function measureCall(call: Call): number {
  return call.request.batchLine?.length ?? MAX_BATCH_LENGTH;
}

function getPriority({ usage }: Share): number {
  return usage.priority ?? Infinity;
}

export class ConnectionLimiter {
  #freeLength: number;
  readonly #shares = new Map<Call, Share>();
  readonly #usages = new Map<string | undefined, DatabaseUsage>();
  /** Oldest first. */
  readonly #stalledShares = new Set<Share>();
  readonly #stalledPool = new Pool();
  /** Those that have a connection in `#stalledPool`, in the order in which they got it. */
  readonly #stalledConnections = new Set<Share>();
  readonly #unconfirmedPool = new Pool();
  /** Those with waiting calls, in round-robin order. */
  readonly #waitingPools = new Set<Pool>();

  /** A call is stalled if its database has answered nothing for `stallTimeoutMs` since the call got a connection. */
  constructor(
    maxConnectionCount: number,
    private readonly stallTimeoutMs: number,
    private readonly answerTimes: AnswerTimes,
    private readonly startCall: (call: Call) => void,
  ) {
    this.#freeLength = maxConnectionCount * MAX_BATCH_LENGTH;
  }

  /** Starts the next attempt of `call`, at once or when a connection is free. */
  startAttempt(call: Call): void {
    const isLimited = measureCall(call) >= MIN_LIMITED_LENGTH && this.#freeLength < Infinity && !call.isLongPoll();
    if (!isLimited || this.#shares.has(call)) return this.startCall(call);
    const usage = this.#usages.get(call.getDatabase()) ?? new DatabaseUsage();
    this.#usages.set(call.getDatabase(), usage);
    usage.callCount++;
    const share = { call, usage, pool: usage.pool, admissionTimeMs: Infinity };
    this.#shares.set(call, share);
    this.#requestConnection(share);
  }

  removeCall(call: Call): void {
    const share = this.#shares.get(call);
    if (!share) return;
    this.#shares.delete(call);
    if (--share.usage.callCount === 0) this.#usages.delete(call.getDatabase());
    this.#clearStall(share);
    if (!this.#leavePool(share)) return;
    const [successor] = share.usage.deferredShares;
    if (successor?.pool === this.#stalledPool && this.#preemptConnections(share.usage)) {
      this.#leavePool(successor);
      this.#admitCall(successor, this.#stalledPool);
    }
    this.#admitWaitingCalls();
  }

  /** Handles a failure or a timeout of an attempt of `call`. Returns whether the call now waits for a connection. */
  suspendIfStalled(call: Call): boolean {
    const share = this.#shares.get(call);
    if (!share || this.#stalledShares.has(share)) return false;
    const progressTimeMs = Math.max(share.admissionTimeMs, this.answerTimes.getTimeMs(call.getDatabase()));
    if (performance.now() < progressTimeMs + this.stallTimeoutMs) return false;
    this.#leavePool(share);
    const isConfirmed = this.#stalledShares.size > 0 && this.#hasAnsweredSinceOldestStall(share);
    share.usage.priority ??= isConfirmed ? call.deadlineMs : performance.now();
    this.#stalledShares.add(share);
    share.usage.stalledCount++;
    const hasCapacity = this.#hasCapacity(this.#stalledPool) || this.#preemptConnections(share.usage);
    if (hasCapacity) this.#takeConnection(share, this.#stalledPool);
    else this.#waitInPool(share, this.#stalledPool);
    this.#admitWaitingCalls();
    return !hasCapacity;
  }

  /** Returns the waiting calls of `database`, which has just answered, to its own pool. */
  resumeDatabase(database: string | undefined): void {
    const usage = this.#usages.size > 0 && this.#usages.get(database);
    if (!usage) return;
    usage.priority = undefined;
    if (usage.deferredShares.size === 0) return;
    for (const share of [...usage.deferredShares]) {
      this.#leavePool(share);
      this.#clearStall(share);
      this.#requestConnection(share);
    }
  }

  #choosePool(share: Share): Pool {
    if (this.#stalledShares.has(share)) return this.#stalledPool;
    if (this.#hasAnsweredSinceOldestStall(share)) return share.usage.pool;
    return share.usage.stalledCount > 0 ? this.#stalledPool : this.#unconfirmedPool;
  }

  #hasAnsweredSinceOldestStall({ call }: Share): boolean {
    const [oldestStall] = this.#stalledShares;
    return !oldestStall || this.answerTimes.getTimeMs(call.getDatabase()) > oldestStall.admissionTimeMs;
  }

  /** Frees capacity in `#stalledPool` if `usage` has no connection there. Returns whether it may take one now. */
  #preemptConnections(usage: DatabaseUsage): boolean {
    if (usage.stalledConnectionCount > 0) return false;
    while (!this.#hasCapacity(this.#stalledPool)) {
      const share = this.#choosePreemptedShare();
      if (!share) return false;
      this.#leavePool(share);
      this.#waitInPool(share, this.#stalledPool);
    }
    return true;
  }

  /** Prefers a database with several connections, then the lowest priority, then the oldest connection. */
  #choosePreemptedShare(): Share | undefined {
    let lowestShare: Share | undefined;
    for (const share of this.#stalledConnections) {
      // In any other state, the batcher is about to start an attempt.
      if (!this.#stalledShares.has(share) || (share.call.state !== "sent" && share.call.state !== "waiting")) continue;
      if (share.usage.stalledConnectionCount > 1) return share;
      if (!lowestShare || getPriority(share) < getPriority(lowestShare)) lowestShare = share;
    }
    return lowestShare;
  }

  /** Returns the oldest waiting call. In `#stalledPool`, databases without a connection come first, by priority. */
  #chooseWaitingShare(pool: Pool): Share {
    let highestShare: Share | undefined;
    for (const share of pool === this.#stalledPool ? pool.waitingShares : []) {
      if (share.usage.stalledConnectionCount > 0) continue;
      if (!highestShare || getPriority(share) > getPriority(highestShare)) highestShare = share;
    }
    return highestShare ?? pool.waitingShares.values().next().value!;
  }

  #hasCapacity({ usedLength }: Pool): boolean {
    return this.#freeLength >= MAX_BATCH_LENGTH && usedLength < this.#freeLength;
  }

  #requestConnection(share: Share): void {
    const pool = this.#choosePool(share);
    if (pool.waitingShares.size === 0 && this.#hasCapacity(pool)) this.#admitCall(share, pool);
    else this.#waitInPool(share, pool);
  }

  #waitInPool(share: Share, pool: Pool): void {
    share.pool = pool;
    pool.waitingShares.add(share);
    this.#waitingPools.add(pool);
    if (pool !== share.usage.pool) share.usage.deferredShares.add(share);
    share.call.waitForConnection();
  }

  #takeConnection(share: Share, pool: Pool): void {
    share.pool = pool;
    pool.usedLength += measureCall(share.call);
    this.#freeLength -= measureCall(share.call);
    if (pool !== this.#stalledPool) return;
    this.#stalledConnections.add(share);
    share.usage.stalledConnectionCount++;
  }

  #admitCall(share: Share, pool: Pool): void {
    this.#takeConnection(share, pool);
    if (!this.#stalledShares.has(share)) share.admissionTimeMs = performance.now();
    this.startCall(share.call);
  }

  /** Returns whether that has freed a connection. */
  #leavePool(share: Share): boolean {
    const { pool } = share;
    if (pool.waitingShares.delete(share)) {
      share.usage.deferredShares.delete(share);
      if (pool.waitingShares.size === 0) this.#waitingPools.delete(pool);
      return false;
    }
    pool.usedLength -= measureCall(share.call);
    this.#freeLength += measureCall(share.call);
    if (this.#stalledConnections.delete(share)) share.usage.stalledConnectionCount--;
    return true;
  }

  #clearStall(share: Share): void {
    if (this.#stalledShares.delete(share)) share.usage.stalledCount--;
  }

  #admitWaitingCalls(): void {
    // The iteration also visits each element that is added again.
    for (const pool of this.#waitingPools) {
      if (this.#freeLength < MAX_BATCH_LENGTH) return;
      if (!this.#hasCapacity(pool)) continue;
      const share = this.#chooseWaitingShare(pool);
      this.#leavePool(share);
      if (this.#waitingPools.delete(pool)) this.#waitingPools.add(pool);
      if (this.#choosePool(share) === pool) this.#admitCall(share, pool);
      else this.#requestConnection(share);
    }
  }
}
