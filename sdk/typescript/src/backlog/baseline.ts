/**
 * The latency that a flow would have without a queue.
 *
 * It is the lowest recent latency. A move of the database raises it, which a window must not take for a queue: it would
 * shrink without any gain. The latency of a flow's own queue is proportional to its calls in flight, and that of a path
 * is not.
 */

/** The time constants with which the baseline follows a higher latency, if the flow's queue can be its cause and if not. */
const SLOW_RISE_TIME_MS = 60_000;
const FAST_RISE_TIME_MS = 5000;
/** The longest round trip between regions, with a commit. A lasting queue would otherwise raise the baseline forever. */
const MAX_RISEN_BASELINE_MS = 350;
/** A latency is that of the path if it changes by less than this ratio while the load changes by the next. */
const CONSTANT_LATENCY_RATIO = 1.1;
const LOAD_CHANGE_RATIO = 2;
/** Added to both loads of a comparison, because small ones vary at random. */
const LOAD_OFFSET = 16;

/** No call waits; calls wait; or calls wait behind a window of about the smallest size, which can remove no delay. */
export type FlowLoad = "unlimited" | "backlogged" | "minimal";

function computeRatio(left: number, right: number): number {
  return Math.max(left, right) / Math.max(Math.min(left, right), 1);
}

export class Baseline {
  #latencyMs: number | undefined;
  #sampleTimeMs = 0;
  /** The first of the consecutive samples that have about the latency of the latest. */
  #referenceLatencyMs = Infinity;
  #referenceLoad = 0;

  /** Returns the queue delay in the `latencyMs` of a call that was sent with `load` calls of its flow in flight. */
  recordSample(nowMs: number, latencyMs: number, load: number, flowLoad: FlowLoad): number {
    const baselineMs = this.#latencyMs ?? latencyMs;
    const riseTimeMs = flowLoad === "backlogged" ? SLOW_RISE_TIME_MS : FAST_RISE_TIME_MS;
    let risenMs = baselineMs + ((latencyMs - baselineMs) * (nowMs - this.#sampleTimeMs)) / riseTimeMs;
    const isConstant = computeRatio(latencyMs, this.#referenceLatencyMs) <= CONSTANT_LATENCY_RATIO;
    if (!isConstant || computeRatio(load + LOAD_OFFSET, this.#referenceLoad + LOAD_OFFSET) >= LOAD_CHANGE_RATIO) {
      if (isConstant) risenMs = latencyMs;
      this.#referenceLatencyMs = latencyMs;
      this.#referenceLoad = load;
    }
    if (flowLoad !== "minimal") risenMs = Math.min(risenMs, MAX_RISEN_BASELINE_MS);
    this.#latencyMs = Math.min(Math.max(risenMs, baselineMs), latencyMs);
    this.#sampleTimeMs = nowMs;
    return latencyMs - this.#latencyMs;
  }
}
