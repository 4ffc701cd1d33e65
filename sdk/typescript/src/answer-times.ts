/** The time of each database's latest answer, which tells a stalled database from a busy one. */

/** The table starts again at this size. */
const MAX_DATABASE_COUNT = 100_000;

interface DatabaseTimes {
  answerTimeMs: number;
  /** The start of the first call since that answer. */
  waitStartMs: number;
}

export class AnswerTimes {
  /** Administration calls have the key `undefined`. */
  readonly #times = new Map<string | undefined, DatabaseTimes>();

  constructor(private readonly totalTimeoutMs: number) {}

  recordCall(database: string | undefined, startMs: number): void {
    const times = this.#openTimes(database);
    if (startMs >= times.waitStartMs + this.totalTimeoutMs) times.waitStartMs = startMs;
  }

  recordAnswer(database: string | undefined): void {
    const times = this.#openTimes(database);
    [times.answerTimeMs, times.waitStartMs] = [performance.now(), -Infinity];
  }

  getTimeMs(database: string | undefined): number {
    return this.#times.get(database)?.answerTimeMs ?? -Infinity;
  }

  /** Returns the age of the first call since the latest answer of `database`, or 0 if that call has timed out. */
  measureWaitMs(database: string | undefined): number {
    const waitMs = performance.now() - (this.#times.get(database)?.waitStartMs ?? -Infinity);
    return waitMs < this.totalTimeoutMs ? waitMs : 0;
  }

  #openTimes(database: string | undefined): DatabaseTimes {
    let times = this.#times.get(database);
    if (times) return times;
    if (this.#times.size >= MAX_DATABASE_COUNT) this.#times.clear();
    this.#times.set(database, (times = { answerTimeMs: -Infinity, waitStartMs: -Infinity }));
    return times;
  }
}
