/**
 * The calls of one database and class that wait for credits (docs/overload.md).
 *
 * A refusal costs the cluster a large part of a commit, so the excess of an overloaded database waits in the client.
 * Each reply releases as many calls as it has credits, and a timer releases probes. Calls leave in order until the
 * oldest has used half of its time, and then newest first, so that the admitted calls stay fast in a lasting overload.
 */

import type { Call } from "./call.js";
import type { RequestError } from "./errors.js";
import type { Gateway } from "./gateways.js";

/** The credits of an answer that names none, because its gateway no longer limits the database. */
export const UNLIMITED_CREDIT_COUNT = 8;
const PROBE_INTERVAL_MS = 10;
/** The probes without a refusal after which the overload has ended, and the timer releases all calls. */
const MAX_PROBE_COUNT = 100;

export class Throttle {
  /** Oldest first, from `#headIndex` on. Calls that have finished are skipped. */
  #calls: Call[] = [];
  #headIndex = 0;
  #probeCount = 0;
  readonly #probeTimer = setInterval(
    () => this.releaseCalls(++this.#probeCount < MAX_PROBE_COUNT ? 1 : Infinity, undefined),
    PROBE_INTERVAL_MS,
  );

  /** `handleEnd` is called when a credit finds no call. The throttle must not be used afterwards. */
  constructor(
    private readonly refusal: RequestError,
    private readonly overloadTimeoutMs: number,
    private readonly handleEnd: () => void,
  ) {}

  /** Adds a new call or a refused one. */
  addCall(call: Call): void {
    if (call.attemptCount > 0) this.#probeCount = 0;
    call.waitForCredit(this.refusal);
    this.#calls.push(call);
  }

  /** Sends up to `creditCount` calls, to the `gateway` that granted the credits if there is one. */
  releaseCalls(creditCount: number, gateway: Gateway | undefined): void {
    for (let index = 0; index < creditCount; index++) {
      const call = this.#takeCall();
      if (!call) {
        clearInterval(this.#probeTimer);
        return this.handleEnd();
      }
      call.queueAttempt(gateway);
    }
  }

  #takeCall(): Call | undefined {
    if (this.#headIndex > this.#calls.length / 2)
      [this.#calls, this.#headIndex] = [this.#calls.slice(this.#headIndex), 0];
    while (this.#headIndex < this.#calls.length) {
      const head = this.#calls[this.#headIndex]!;
      const isOverdue =
        head.state === "throttled" && head.overloadDeadlineMs! - performance.now() < this.overloadTimeoutMs / 2;
      const call = isOverdue ? this.#calls.pop()! : this.#calls[this.#headIndex++]!;
      if (call.state === "throttled") return call;
    }
    return undefined;
  }
}
