/** The delay and the rate of retries. */

import { Timer } from "./timer.js";

const FIRST_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 1000;
const BUDGET_CAPACITY = 10_000;
const RETRIES_PER_ANSWER = 0.1;
/** A database leaves this many tokens to the others for each that it has taken and not returned. */
const RESERVED_TOKENS_PER_DEBT = 5;
const MAX_DEBT = 100;
/** The table of debts starts again at this size. */
const MAX_DATABASE_COUNT = 100_000;

/** Returns a random time between half of and all of a limit that doubles with `failureCount`. */
export function drawBackoffMs(failureCount: number): number {
  return Math.min(FIRST_BACKOFF_MS * 2 ** failureCount, MAX_BACKOFF_MS) * (0.5 + Math.random() / 2);
}

export function sleepFor(delayMs: number): Promise<void> {
  return new Promise((resolve, reject) => new Timer(reject).setTimeout(resolve, delayMs));
}

/**
 * A token bucket that keeps retries from multiplying an overload: unsuccessful ones are limited to a tenth of the
 * goodput plus a fixed rate. A retried call that is answered returns its token, so a backlog drains at full speed.
 * The last tokens go to the databases that owe the fewest, so failing ones cannot stop the retries of the others.
 */
export class RetryBudget {
  #tokenCount = BUDGET_CAPACITY;
  #refillTimeMs = performance.now();
  /** The tokens that each database has taken and not returned. Administration calls have the key `undefined`. */
  readonly #debts = new Map<string | undefined, number>();

  constructor(private readonly minRetriesPerS: number) {}

  recordAnswer(database: string | undefined, hasTakenToken: boolean): void {
    const tokenCount = RETRIES_PER_ANSWER + Number(hasTakenToken);
    this.#addTokens(tokenCount);
    const debt = (this.#debts.get(database) ?? 0) - tokenCount;
    if (debt > 0) this.#debts.set(database, debt);
    else this.#debts.delete(database);
  }

  /** Takes the token for one retry, or returns false if there is none for `database`. */
  takeToken(database: string | undefined): boolean {
    const nowMs = performance.now();
    this.#addTokens(((nowMs - this.#refillTimeMs) * this.minRetriesPerS) / 1000);
    this.#refillTimeMs = nowMs;
    const debt = this.#debts.get(database) ?? 0;
    if (this.#tokenCount < 1 + RESERVED_TOKENS_PER_DEBT * debt) return false;
    this.#tokenCount--;
    if (this.#debts.size >= MAX_DATABASE_COUNT) this.#debts.clear();
    this.#debts.set(database, Math.min(debt + 1, MAX_DEBT));
    return true;
  }

  #addTokens(tokenCount: number): void {
    this.#tokenCount = Math.min(this.#tokenCount + tokenCount, BUDGET_CAPACITY);
  }
}
