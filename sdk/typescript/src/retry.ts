/** The delay and the rate of retries. */

const FIRST_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 1000;
const BUDGET_CAPACITY = 10_000;
const RETRIES_PER_ANSWER = 0.1;

/** Returns a random time between half of and all of a limit that doubles with `failureCount`. */
export function drawBackoffMs(failureCount: number): number {
  return Math.min(FIRST_BACKOFF_MS * 2 ** failureCount, MAX_BACKOFF_MS) * (0.5 + Math.random() / 2);
}

export function sleepFor(delayMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}

/**
 * A token bucket that keeps retries from multiplying an overload: unsuccessful ones are limited to a tenth of the
 * goodput plus a fixed rate. A retried call that is answered returns its token, so a backlog drains at full speed.
 */
export class RetryBudget {
  #tokenCount = BUDGET_CAPACITY;
  #refillTimeMs = performance.now();

  constructor(private readonly minRetriesPerS: number) {}

  recordAnswer(wasRetried: boolean): void {
    this.#addTokens(RETRIES_PER_ANSWER + Number(wasRetried));
  }

  /** Takes the token for one retry, or returns false if there is none. */
  takeToken(): boolean {
    const nowMs = performance.now();
    this.#addTokens(((nowMs - this.#refillTimeMs) * this.minRetriesPerS) / 1000);
    this.#refillTimeMs = nowMs;
    const hasToken = this.#tokenCount >= 1;
    this.#tokenCount -= Number(hasToken);
    return hasToken;
  }

  #addTokens(tokenCount: number): void {
    this.#tokenCount = Math.min(this.#tokenCount + tokenCount, BUDGET_CAPACITY);
  }
}
