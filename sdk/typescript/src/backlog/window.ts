/** The number of calls that may be in flight, which follows the queue delay that their answers show. */

/** The smallest size, which keeps a light flow from being limited by the queue of another. */
export const MIN_SIZE = 16;
/** The growth per round trip by which small windows gain on large ones, so that clients converge to equal shares. */
const FAIRNESS_GAIN = 4;
/** The largest decrease per answer. A whole window of such answers halves the size. */
const MAX_STEP = 0.5;
/** The part of its unused size that a window loses with each answer above the target. */
const UNUSED_SIZE_DECAY = 0.05;

export class DelayWindow {
  size: number;
  inFlightCount = 0;

  /**
   * The size is constant at a delay of `targetDelayMs`. `burstSize` is the initial size, and the calls that the window
   * takes beyond twice its load. `slowStartGain` is the additional growth per answer while the delay is low.
   */
  constructor(
    private readonly targetDelayMs: number,
    private readonly burstSize: number,
    private readonly slowStartGain: number,
  ) {
    this.size = burstSize;
  }

  hasCapacity(): boolean {
    return this.inFlightCount < this.size;
  }

  /** Returns whether an answer with `delayMs` has passed no long queue. */
  isDelayLow(delayMs: number): boolean {
    return delayMs < this.targetDelayMs / 4;
  }

  /** In one round trip, the size moves half of the way to that which has the target delay by Little's law. */
  recordAnswer(latencyMs: number, delayMs: number): void {
    const error = Math.max(Math.min((this.targetDelayMs - delayMs) / Math.max(latencyMs, 1), 1), -1);
    // The unused part delays nothing, so a light user of a full queue would otherwise keep it for thousands of answers.
    if (error < 0) this.size -= UNUSED_SIZE_DECAY * Math.max(this.size - this.inFlightCount, 0);
    this.#changeSize(
      MAX_STEP * error + (this.isDelayLow(delayMs) ? this.slowStartGain : 0) + FAIRNESS_GAIN / this.size,
    );
  }

  recordRefusal(): void {
    this.#changeSize(-MAX_STEP);
  }

  #changeSize(change: number): void {
    this.size = Math.min(Math.max(this.size + change, MIN_SIZE), 2 * this.inFlightCount + this.burstSize);
  }
}
