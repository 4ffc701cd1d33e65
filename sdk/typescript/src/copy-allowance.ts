/**
 * The large calls that a gateway may take over from a slower one.
 *
 * If the client's own link is slow, a copy only delays the original. A gateway therefore gets copies of unfinished
 * transfers only for the length that a recent request has shown that it carries within the attempt timeout.
 */

/** A request counts only if it took at most 1/4 of the attempt timeout. */
const MIN_SPEED_FACTOR = 4;
/** Buffers can hide the duration of a transfer, so it proves at most this multiple of its length. */
const MAX_SPEED_FACTOR = 16;
const EXPIRY_MS = 30_000;
/** The length of a reply is unknown, so a copy costs this multiple of the slow gateway's input in one timeout. */
const INPUT_COST_FACTOR = 8;

export class CopyAllowance {
  #length = 0;
  #expiryMs = 0;

  /** Records a request and its response, whose total `length` took `durationMs`. */
  recordAnswer(length: number, durationMs: number, timeoutMs: number): void {
    const speedFactor = Math.min(timeoutMs / durationMs, MAX_SPEED_FACTOR);
    if (speedFactor < MIN_SPEED_FACTOR || speedFactor * length < this.#getLength()) return;
    [this.#length, this.#expiryMs] = [speedFactor * length, performance.now() + EXPIRY_MS];
  }

  /** Deducts the copy of a call whose gateway delivers `inputLength` per attempt timeout, or returns false. */
  takeCopy(requestLength: number, inputLength: number): boolean {
    const cost = requestLength + INPUT_COST_FACTOR * inputLength;
    if (cost >= this.#getLength()) return false;
    this.#length -= cost;
    return true;
  }

  #getLength(): number {
    return performance.now() < this.#expiryMs ? this.#length : 0;
  }
}
