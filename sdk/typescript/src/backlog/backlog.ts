/**
 * The calls that wait in the client, so that the queues of sockets, which are not fair, stay short
 * (docs/guides/retries.md). The Rust SDK has the same rules.
 *
 * A call needs a permit of two windows: that of its flow, which confines the backlog of one database, and that of the
 * client, which bounds the sum of many light flows. Each flow is first in, first out, and flows take turns for the
 * client's window.
 *
 * The client's window protects only the queues that all flows share. So a flow whose answers show no delay passes it,
 * and a call stops counting in it once it is refused or overdue. A failed region then does not delay the others.
 */

import type { Call } from "../call.js";
import { RequestError } from "../errors.js";
import { BURST_SIZE, Flow, TARGET_DELAY_MS } from "./flow.js";
import { Turns } from "./turns.js";
import { DelayWindow } from "./window.js";

/** A call that is sent with less time left would probably expire in flight, and waste the capacity that it uses. */
const MIN_REMAINING_MS = 1000;
/**
 * A call is overdue after twice the latency that 95% of the answers stay below, within these bounds. With a fixed time,
 * the calls of an overload that has exceeded it would escape the client's window.
 */
const MIN_OVERDUE_MS = 1000;
const MAX_OVERDUE_MS = 5000;
/** The changes of that time by a later and by an earlier answer. */
const OVERDUE_GROWTH = 1.01;
const OVERDUE_DECAY = 0.9995;
/** The time for which an idle flow keeps its baseline. */
const IDLE_FLOW_TIMEOUT_MS = 60_000;
/** The permits of this period leave the client's window together. */
const GROUP_DURATION_MS = 100;

interface PermitGroup {
  readonly startMs: number;
  /** Its permits that count in the client's window. It is 0 once the group has expired. */
  permitCount: number;
}

/** The position of one call in the windows. */
export interface Permit {
  readonly sentMs: number;
  /** The calls of the flow that were in flight at `sentMs`. */
  readonly load: number;
  /** `undefined` once the call has left the client's window. */
  group: PermitGroup | undefined;
  /** The latency of a refused call includes its backoffs. */
  wasRefused: boolean;
}

export class Backlog {
  readonly #flows = new Map<string, Flow>();
  /**
   * Twice that of a flow, so that one flow cannot fill it. With a slow start, the answers of a few idle nodes would
   * outweigh those of saturated ones.
   */
  readonly #window = new DelayWindow(2 * TARGET_DELAY_MS, 2 * BURST_SIZE, 0);
  #overdueMs = MIN_OVERDUE_MS;
  /** Oldest first. */
  readonly #groups: PermitGroup[] = [];
  /** The flows that wait only for `#window`, and those that are about to pass it. */
  readonly #turns = new Turns();
  readonly #priorityFlows: Flow[] = [];
  /** The flow whose queue was the longest when it last grew. */
  #longestFlow: Flow | undefined;
  #sweepTimeMs = performance.now();
  /** Set while flows wait, because permits expire without any reply. */
  #expiryTimer: ReturnType<typeof setTimeout> | undefined;
  #isServing = false;
  /** Shared, because the stack trace of an error costs more than a call. */
  readonly refusal = new RequestError(
    "overloaded",
    "the database is overloaded, and the call cannot leave the client's queue within overloadTimeoutMs and its deadline",
    { retryable: true },
  );

  constructor(private readonly overloadTimeoutMs: number) {}

  /** Returns the flow with `key`, which stays valid while it has a call. */
  openFlow(key: string): Flow {
    let flow = this.#flows.get(key);
    if (flow) return flow;
    const expiryMs = performance.now() - IDLE_FLOW_TIMEOUT_MS;
    if (this.#sweepTimeMs < expiryMs) {
      this.#sweepTimeMs = performance.now();
      for (const [key, flow] of this.#flows) if (flow.isIdle() && flow.progressMs < expiryMs) this.#flows.delete(key);
    }
    this.#flows.set(key, (flow = new Flow()));
    return flow;
  }

  /** Returns whether a new call of `flow` with `deadlineMs` would not be sent in time. */
  exceedsWait(flow: Flow, deadlineMs: number): boolean {
    const nowMs = performance.now();
    return flow.exceedsWait(nowMs, this.#getWaitEndMs(nowMs, deadlineMs, nowMs) - nowMs);
  }

  /** Returns the time until which a call from `startMs` may be sent, if its wait counts from `waitStartMs`. */
  #getWaitEndMs(startMs: number, deadlineMs: number, waitStartMs: number): number {
    const sendDeadlineMs = deadlineMs - Math.min(MIN_REMAINING_MS, (deadlineMs - startMs) / 2);
    return Math.min(sendDeadlineMs, waitStartMs + this.overloadTimeoutMs);
  }

  /** Ends the newest call of the longest queue with `error` if that queue is longer than the one of `flow`. */
  evictCall(flow: Flow, error: RequestError): boolean {
    if (!this.#longestFlow || this.#longestFlow.waitingCount <= flow.waitingCount + 1) return false;
    this.#longestFlow.getNewestCall()!.failCall(error);
    return true;
  }

  /** Gives the new `call` of `flow` a permit and returns true, or else queues it. */
  addCall(call: Call, flow: Flow): boolean {
    const nowMs = call.startMs;
    call.flow = flow;
    if (flow.waitingCount === 0 && flow.hasCapacity(nowMs) && (this.#window.hasCapacity() || flow.priorityCount > 0)) {
      this.#issuePermit(nowMs, call, flow);
      return true;
    }
    call.waitInBacklog();
    flow.pushCall(nowMs, call);
    if (flow.waitingCount > (this.#longestFlow?.waitingCount ?? 0)) this.#longestFlow = flow;
    this.#requestTurn(nowMs, flow);
    this.#serveCalls(nowMs);
    return false;
  }

  /** Records the answer to `call`. `removeCall` must follow. */
  recordAnswer({ flow, permit }: Call): void {
    if (!flow || !permit) return;
    const nowMs = performance.now();
    const latencyMs = nowMs - permit.sentMs;
    const delayMs = flow.recordAnswer(nowMs, latencyMs, permit.load);
    if (permit.wasRefused) return;
    this.#window.recordAnswer(latencyMs, delayMs);
    const factor = 2 * latencyMs > this.#overdueMs ? OVERDUE_GROWTH : OVERDUE_DECAY;
    this.#overdueMs = Math.min(Math.max(this.#overdueMs * factor, MIN_OVERDUE_MS), MAX_OVERDUE_MS);
  }

  /** Records that an attempt was refused as `overloaded`. The call keeps its permit, so that no other takes its turn. */
  recordOverload({ flow, permit }: Call): void {
    if (!flow || !permit) return;
    const nowMs = performance.now();
    permit.wasRefused = true;
    this.#leaveClientWindow(permit);
    flow.recordReply(nowMs);
    flow.window.recordRefusal();
    this.#requestTurn(nowMs, flow);
    this.#serveCalls(nowMs);
  }

  /** Releases the permit of `call`, or its position in a queue. It must not have the state `backlogged`. */
  removeCall(call: Call): void {
    const { flow, permit } = call;
    if (!flow) return;
    call.flow = call.permit = undefined;
    if (!permit) return flow.recordRemoval();
    const nowMs = performance.now();
    this.#leaveClientWindow(permit);
    flow.recordEndedCall(nowMs);
    this.#requestTurn(nowMs, flow);
    this.#serveCalls(nowMs);
  }

  #issuePermit(nowMs: number, call: Call, flow: Flow): void {
    if (nowMs >= (this.#groups.at(-1)?.startMs ?? -Infinity) + GROUP_DURATION_MS)
      this.#groups.push({ startMs: nowMs, permitCount: 0 });
    const group = flow.isStalled(nowMs) ? undefined : this.#groups.at(-1);
    flow.recordSentCall(nowMs, this.#overdueMs);
    call.permit = { sentMs: nowMs, load: flow.window.inFlightCount, group, wasRefused: false };
    if (!group) return;
    group.permitCount++;
    this.#window.inFlightCount++;
  }

  #leaveClientWindow(permit: Permit): void {
    if (permit.group?.permitCount) {
      permit.group.permitCount--;
      this.#window.inFlightCount--;
    }
    permit.group = undefined;
  }

  #requestTurn(nowMs: number, flow: Flow): void {
    if (flow.hasTurn || flow.waitingCount === 0 || !flow.hasCapacity(nowMs)) return;
    flow.hasTurn = true;
    if (flow.priorityCount > 0) this.#priorityFlows.push(flow);
    else this.#turns.addFlow(flow);
  }

  #takeTurn(): Flow | undefined {
    return this.#priorityFlows.pop() ?? (this.#window.hasCapacity() ? this.#turns.takeFlow() : undefined);
  }

  /** Sends the waiting calls for which the windows have capacity. */
  #serveCalls(nowMs: number): void {
    if (this.#isServing) return;
    this.#isServing = true;
    while (this.#groups.length > 0 && nowMs >= this.#groups[0]!.startMs + this.#overdueMs) {
      const group = this.#groups.shift()!;
      this.#window.inFlightCount -= group.permitCount;
      group.permitCount = 0;
    }
    for (let flow; (flow = this.#takeTurn()); this.#requestTurn(nowMs, flow)) {
      flow.hasTurn = false;
      this.#sendOldestCall(nowMs, flow);
    }
    this.#isServing = false;
    if (this.#window.hasCapacity()) {
      clearTimeout(this.#expiryTimer);
      this.#expiryTimer = undefined;
    } else {
      this.#expiryTimer ??= setTimeout(this.#handleExpiryTimer, GROUP_DURATION_MS);
    }
  }

  readonly #handleExpiryTimer = (): void => {
    this.#expiryTimer = undefined;
    this.#serveCalls(performance.now());
  };

  /** Sends the first call of `flow` that has time left, and refuses those before it. */
  #sendOldestCall(nowMs: number, flow: Flow): void {
    for (let call; (call = flow.getOldestCall()); call.failCall(this.refusal)) {
      // A stall is no overload, so it does not count toward `overloadTimeoutMs`.
      if (nowMs > this.#getWaitEndMs(call.startMs, call.deadlineMs, Math.max(call.startMs, flow.drainStartMs)))
        continue;
      call.state = "queued";
      flow.recordRemoval();
      this.#issuePermit(nowMs, call, flow);
      return call.queueAttempt();
    }
  }
}
