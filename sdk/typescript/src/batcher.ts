/**
 * Combines calls into HTTP requests.
 *
 * The queue is sent in a microtask, so the calls that start together share a request, and a lone call waits for
 * nothing. A microtask runs before any other incoming request does, so in an edge runtime no call depends on the I/O of
 * another one. Where I/O belongs to the process, a busy client also leaves an interval between two flushes.
 */

import type { Call } from "./call.js";
import { HttpCarrier, type CarrierContext } from "./carrier.js";
import type { Gateway } from "./gateways.js";
import { HAS_SHARED_IO } from "./runtime.js";

/** In UTF-16 code units. A gateway parses an ASCII body of this size without a change of threads. */
export const MAX_BATCH_LENGTH = 32_000;
const MAX_BATCH_CALL_COUNT = 256;
/** The number of calls in flight from which flushes are paced. */
const MIN_PACED_CALL_COUNT = 8;
const FLUSH_INTERVAL_MS = 1;
/** Fewer calls get no request of their own for their preferred gateway, because a request costs more than a hop. */
const MIN_PREFERRED_CALL_COUNT = 8;

function appendToGroup<Key>(groups: Map<Key, Call[]>, key: Key, call: Call): void {
  const group = groups.get(key);
  if (group) group.push(call);
  else groups.set(key, [call]);
}

function splitIntoBatches(calls: Call[]): Call[][] {
  const batches: Call[][] = [];
  let [batch, batchLength] = [[] as Call[], Infinity];
  for (const call of calls) {
    const lineLength = (call.request.batchLine?.length ?? Infinity) + 1;
    if (batchLength + lineLength > MAX_BATCH_LENGTH || batch.length === MAX_BATCH_CALL_COUNT) {
      [batch, batchLength] = [[], 0];
      batches.push(batch);
    }
    batch.push(call);
    batchLength += lineLength;
  }
  return batches;
}

export class Batcher {
  /** The unfinished calls that have a `batchLine`. The owner maintains it. */
  pendingCount = 0;
  readonly #context: CarrierContext;
  #queue: Call[] = [];
  #nextFlushTimeMs = 0;

  constructor(context: CarrierContext) {
    this.#context = context;
  }

  /** Sends the next attempt of `call`. */
  sendCall(call: Call): void {
    const feedDatabase = call.attemptCount === 0 && call.request.feedDatabase;
    const feedGateway = feedDatabase && this.#context.pool.findFeedGateway(feedDatabase);
    if (feedGateway) return void new HttpCarrier(this.#context, feedGateway, [call]);
    if (!call.request.batchLine) return this.#sendCalls([call]);
    const isFirstCall = this.#queue.push(call) === 1;
    // An edge runtime can end a request before its microtask runs, so there no call relies on that of another.
    if (!HAS_SHARED_IO) return queueMicrotask(this.#flushQueue);
    if (!isFirstCall) return;
    const isPaced = this.pendingCount > MIN_PACED_CALL_COUNT && performance.now() < this.#nextFlushTimeMs;
    if (isPaced) setTimeout(this.#flushQueue, FLUSH_INTERVAL_MS);
    else queueMicrotask(this.#flushQueue);
  }

  readonly #flushQueue = (): void => {
    const calls = this.#queue;
    if (calls.length === 0) return;
    this.#queue = [];
    this.#sendCalls(calls);
    this.#nextFlushTimeMs = performance.now() + FLUSH_INTERVAL_MS;
  };

  #sendCalls(calls: Call[]): void {
    const { pool } = this.#context;
    const assignedCalls = new Map<Gateway, Call[]>();
    const callsByPreference = new Map<Gateway | undefined, Call[]>();
    for (const call of calls) {
      if (call.state !== "queued") continue;
      if (call.copyGateway || call.carriers.length > 0 || call.gatewayFailures) {
        const gateway = call.copyGateway ?? pool.chooseOtherGateway(call.listTriedGateways());
        appendToGroup(assignedCalls, gateway, call);
      } else {
        const database = call.attemptCount === 0 && call.request.database;
        appendToGroup(callsByPreference, database ? pool.findPreferredGateway(database) : undefined, call);
      }
    }
    for (const [gateway, group] of assignedCalls) {
      for (const batch of splitIntoBatches(group)) new HttpCarrier(this.#context, gateway, batch);
    }
    const otherCalls: Call[] = [];
    for (const [gateway, group] of callsByPreference) {
      const isSeparate = callsByPreference.size === 1 || (gateway && group.length >= MIN_PREFERRED_CALL_COUNT);
      if (isSeparate) this.#sendGroup(group, gateway);
      else for (const call of group) otherCalls.push(call);
    }
    this.#sendGroup(otherCalls, undefined);
  }

  #sendGroup(calls: Call[], preferredGateway: Gateway | undefined): void {
    const { pool } = this.#context;
    for (const batch of splitIntoBatches(calls)) {
      // A call with an extended timeout would not notice a silent gateway.
      const trialGateway = batch[0]!.hasExtendedTimeout() ? undefined : pool.takeTrialGateway();
      new HttpCarrier(this.#context, trialGateway ?? pool.chooseGateway(batch.length, preferredGateway), batch);
    }
  }
}
