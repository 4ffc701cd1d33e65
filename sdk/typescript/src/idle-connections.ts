/**
 * Closes the idle connections of `fetch`, which has no method for that: each aborted request closes the one that it
 * took from the pool. Their number is an estimate for all clients, because they share the pools of the runtime.
 */

import { HAS_SHARED_IO } from "./runtime.js";

/** The connections that one call of `closeIdleConnections` closes. An edge runtime limits the outgoing requests. */
const MAX_CLOSED_COUNT = HAS_SHARED_IO ? 256 : 16;
/** Long enough for a busy runtime to assign a connection to each request. */
const ABORT_DELAY_MS = 500;

/** By gateway URL. */
const idleCounts = new Map<string, number>();

export function adjustIdleCount(url: string, difference: number): void {
  idleCounts.set(url, Math.max((idleCounts.get(url) ?? 0) + difference, 0));
}

/** Calls `sendProbe` for idle connections to `url`, and returns whether the estimate of the remaining ones is 0. */
export function closeIdleConnections(url: string, sendProbe: (signal: AbortSignal) => Promise<Response>): boolean {
  const idleCount = idleCounts.get(url) ?? 0;
  if (idleCount === 0) return true;
  const [controller, closedCount] = [new AbortController(), Math.min(idleCount, MAX_CLOSED_COUNT)];
  const runProbe = async () => await (await sendProbe(controller.signal)).text();
  const timer = setTimeout(() => controller.abort(), ABORT_DELAY_MS);
  void Promise.allSettled(Array.from({ length: closedCount }, runProbe)).then(() => clearTimeout(timer));
  adjustIdleCount(url, -closedCount);
  return closedCount === idleCount;
}
