/**
 * The scheduling state of one call of `transact`.
 *
 * In an edge runtime, a timer or a connection belongs to the incoming request that created it, and ends with it. So no
 * call runs code of another there. A waiting call polls for its task on a timer of its own, and a heartbeat tells the
 * others that its request has not ended.
 */

import type { Database } from "../database.js";
import { HAS_SHARED_IO } from "../runtime.js";
import { Timer } from "../timer.js";

/** The time after which a group starts no further turn, and the initial limit of one turn. */
export const TURN_TIMEOUT_MS = 1000;
const HEARTBEAT_INTERVAL_MS = 200;
const MAX_HEARTBEAT_AGE_MS = 1000;
const MIN_POLL_DELAY_MS = 2;

export class Ticket {
  /** Doubles when it is exceeded, so that a slow function completes a turn. */
  turnTimeoutMs = TURN_TIMEOUT_MS;
  /** The runs since the last counted conflict that were repeated because of the client's other calls. */
  deferralCount = 0;
  #heartbeatTimeMs = performance.now();
  readonly #timer = new Timer((error) => this.#probe?.handleError(error));
  /** Exists while the call waits for a turn. */
  #probe?: { dueTimeMs: number; intervalMs: number; handleError: (error: unknown) => void };
  #task?: () => void;
  #pollDelayMs = MIN_POLL_DELAY_MS;
  #handlePoll?: () => void;

  constructor(
    readonly database: Database,
    /** Tells the name of `database` and the incarnation to which it is bound. */
    readonly queueKey: string,
    /** Calls take their turns in this order. */
    readonly index: number,
    /** Whether another call of the client was unfinished at the start of this one. */
    readonly hasEarlierCall: boolean,
  ) {
    if (!HAS_SHARED_IO) this.#handleTimer();
  }

  /** Runs `task`, which grants the awaited turn, with the timers and the I/O of this call. */
  scheduleTask(task: () => void): void {
    if (HAS_SHARED_IO) task();
    else this.#task = task;
  }

  /** A call with a higher `conflictCount` with earlier waiters has longer to wait, and polls less often. */
  configurePolling(conflictCount: number, handlePoll: () => void): void {
    this.#pollDelayMs = Math.min(MIN_POLL_DELAY_MS + conflictCount, HEARTBEAT_INTERVAL_MS);
    this.#handlePoll = handlePoll;
  }

  /** Returns `turn`. In an outage every earlier turn times out, so a read after each `probeIntervalMs` can fail the call. */
  async waitForTurn<Turn>(turn: Promise<Turn>, probeIntervalMs: number): Promise<Turn> {
    const failure = new Promise<never>((_, handleError) => {
      this.#probe = { dueTimeMs: performance.now() + probeIntervalMs, intervalMs: probeIntervalMs, handleError };
    });
    this.#handleTimer();
    try {
      return await Promise.race([turn, failure]);
    } finally {
      this.#probe = undefined;
      if (HAS_SHARED_IO) this.#timer.clearTimeout();
    }
  }

  readonly #handleTimer = (): void => {
    const [probe, nowMs, isLate] = [this.#probe, performance.now(), this.isAbandoned()];
    this.#heartbeatTimeMs = nowMs;
    if (probe && nowMs >= probe.dueTimeMs) {
      probe.dueTimeMs = nowMs + probe.intervalMs;
      this.database.read({}).catch(probe.handleError);
    }
    // After a stall of the whole runtime, the heartbeats of the other calls are late too.
    if (probe && !isLate) this.#handlePoll?.();
    const task = probe && this.#task;
    const pollDelayMs = HAS_SHARED_IO && probe ? probe.dueTimeMs - nowMs : this.#pollDelayMs;
    this.#timer.setTimeout(this.#handleTimer, probe && !task ? pollDelayMs : HEARTBEAT_INTERVAL_MS);
    if (!task) return;
    this.#task = undefined;
    task();
  };

  /** Returns whether an edge runtime will probably run no further code of this call. */
  isAbandoned(maxHeartbeatAgeMs = MAX_HEARTBEAT_AGE_MS): boolean {
    return performance.now() - this.#heartbeatTimeMs > maxHeartbeatAgeMs;
  }

  stopHeartbeat(): void {
    this.#timer.clearTimeout();
    this.#heartbeatTimeMs = -Infinity;
  }
}
