/** The time of each database's latest answer, which tells a stalled database from a busy one. */

/** The table starts again at this size. */
const MAX_DATABASE_COUNT = 100_000;

interface DatabaseTimes {
  answerTimeMs: number;
  /** The start of the first call since that answer, the latest final error, and the latest time without a pending call. */
  waitStartMs: number;
  pendingCallCount: number;
}

export class AnswerTimes {
  /** Administration calls have the key `undefined`. */
  readonly #times = new Map<string | undefined, DatabaseTimes>();

  constructor(private readonly totalTimeoutMs: number) {}

  recordCall(database: string | undefined, startMs: number): void {
    const times = this.#openTimes(database);
    if (startMs >= times.waitStartMs + this.totalTimeoutMs) times.waitStartMs = startMs;
    times.pendingCallCount++;
  }

  /** Records the end of a call that was passed to `recordCall`. */
  recordCallEnd(database: string | undefined): void {
    const times = this.#openTimes(database);
    // The count is too low if the table has started again.
    times.pendingCallCount = Math.max(times.pendingCallCount - 1, 0);
    if (times.pendingCallCount === 0) times.waitStartMs = -Infinity;
  }

  /** Leaves the answer time unchanged, because a gateway also refuses an invalid request to a stalled database. */
  recordFinalError(database: string | undefined): void {
    this.#openTimes(database).waitStartMs = -Infinity;
  }

  recordAnswer(database: string | undefined): void {
    const times = this.#openTimes(database);
    [times.answerTimeMs, times.waitStartMs] = [performance.now(), -Infinity];
  }

  getTimeMs(database: string | undefined): number {
    return this.#times.get(database)?.answerTimeMs ?? -Infinity;
  }

  /** Returns the age of the `waitStartMs` of `database`, or 0 if it has none or that call has timed out. */
  measureWaitMs(database: string | undefined): number {
    const waitMs = performance.now() - (this.#times.get(database)?.waitStartMs ?? -Infinity);
    return waitMs < this.totalTimeoutMs ? waitMs : 0;
  }

  #openTimes(database: string | undefined): DatabaseTimes {
    let times = this.#times.get(database);
    if (times) return times;
    if (this.#times.size >= MAX_DATABASE_COUNT) this.#times.clear();
    this.#times.set(database, (times = { answerTimeMs: -Infinity, waitStartMs: -Infinity, pendingCallCount: 0 }));
    return times;
  }
}
