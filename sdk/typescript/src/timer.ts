/**
 * The timers whose number follows that of the calls.
 *
 * `workerd` permits 10,000 native timers per incoming request, and ends them with it. So in an edge runtime the timers
 * of one request share a native one, and those of two requests never do. Nothing names the current request, but a
 * microtask runs before any other request does. Hence the timers that first start together form a group, and stay in it.
 */

import { RequestError } from "./errors.js";
import { HAS_SHARED_IO } from "./runtime.js";

/** The timers that have started and have no group yet. */
const ungroupedTimers = new Set<Timer>();

function createTimerError(error: unknown): RequestError {
  return new RequestError("overloaded", `the runtime refused a timer: ${String(error)}`, { retryable: true });
}

class TimerGroup {
  readonly #dueTimesMs = new Map<Timer, number>();
  #nativeTimer: ReturnType<typeof setTimeout> | undefined;
  /** That of the native timer. It is `-Infinity` while callbacks run, because the native timer is set after them. */
  #dueTimeMs = Infinity;

  addTimer(timer: Timer, dueTimeMs: number): void {
    this.#dueTimesMs.set(timer, dueTimeMs);
    if (dueTimeMs < this.#dueTimeMs) this.#setNativeTimer(dueTimeMs);
  }

  removeTimer(timer: Timer): void {
    if (this.#dueTimesMs.delete(timer) && this.#dueTimesMs.size === 0) this.#setNativeTimer(Infinity);
  }

  adoptUngroupedTimers(): void {
    for (const timer of ungroupedTimers) timer.joinGroup(this);
  }

  #setNativeTimer(dueTimeMs: number): void {
    clearTimeout(this.#nativeTimer);
    this.#dueTimeMs = dueTimeMs;
    if (dueTimeMs === Infinity) return;
    try {
      this.#nativeTimer = setTimeout(this.#runDueTimers, Math.ceil(dueTimeMs - performance.now()));
    } catch (error) {
      const timers = [...this.#dueTimesMs.keys()];
      this.#dueTimesMs.clear();
      this.#dueTimeMs = Infinity;
      queueMicrotask(() => timers.forEach((timer) => timer.handleError?.(createTimerError(error))));
    }
  }

  readonly #runDueTimers = (): void => {
    const nowMs = Math.max(performance.now(), this.#dueTimeMs);
    const dueTimers = [...this.#dueTimesMs].filter(([, dueTimeMs]) => dueTimeMs <= nowMs);
    this.#dueTimeMs = -Infinity;
    try {
      for (const [timer, dueTimeMs] of dueTimers) {
        // An earlier callback may have stopped or restarted it.
        if (this.#dueTimesMs.get(timer) !== dueTimeMs) continue;
        this.#dueTimesMs.delete(timer);
        timer.runCallback();
      }
    } finally {
      this.adoptUngroupedTimers();
      this.#setNativeTimer([...this.#dueTimesMs.values()].reduce((left, right) => Math.min(left, right), Infinity));
    }
  };
}

function groupTimers(): void {
  if (ungroupedTimers.size > 0) new TimerGroup().adoptUngroupedTimers();
}

/** A restartable timer. In an edge runtime, only one incoming request may use it. */
export class Timer {
  #nativeTimer: ReturnType<typeof setTimeout> | undefined;
  #group: TimerGroup | undefined;
  #callback: (() => void) | undefined;
  #dueTimeMs = Infinity;

  /** `handleError` runs in place of the callback if the runtime refuses a native timer. */
  constructor(readonly handleError?: (error: RequestError) => void) {}

  /** Runs `callback` after `delayMs`, in place of any earlier one. */
  setTimeout(callback: () => void, delayMs: number): void {
    if (HAS_SHARED_IO) {
      clearTimeout(this.#nativeTimer);
      this.#nativeTimer = setTimeout(callback, delayMs);
      return;
    }
    [this.#callback, this.#dueTimeMs] = [callback, performance.now() + delayMs];
    if (this.#group) return this.#group.addTimer(this, this.#dueTimeMs);
    ungroupedTimers.add(this);
    // An edge runtime can end a request before its microtask runs, so no timer relies on that of another.
    queueMicrotask(groupTimers);
  }

  setInterval(callback: () => void, intervalMs: number): void {
    this.setTimeout(() => {
      this.setInterval(callback, intervalMs);
      callback();
    }, intervalMs);
  }

  clearTimeout(): void {
    if (HAS_SHARED_IO) clearTimeout(this.#nativeTimer);
    else if (this.#group) this.#group.removeTimer(this);
    else ungroupedTimers.delete(this);
  }

  joinGroup(group: TimerGroup): void {
    ungroupedTimers.delete(this);
    this.#group = group;
    group.addTimer(this, this.#dueTimeMs);
  }

  runCallback(): void {
    this.#callback!();
  }
}
