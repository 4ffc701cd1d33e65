/** A worker's wait for the entries of a queue, which takes reads and polls of the feed, but no commits. */

import { BundleBuilder } from "./bundle.js";
import type { Database } from "./database.js";
import type { Key } from "./key.js";
import type { CommitOutcome } from "./outcome.js";
import type { ReadResult } from "./read.js";
import type { Entry } from "./value.js";

const MAX_POLL_WAIT_MS = 30_000;
/** The bounds of the wait for an entry that was overdue and not yet claimable, as while the clocks of the replicas disagree. */
const MIN_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 1000;

export interface WorkerOptions {
  /** The time for which no other claim takes the entries. */
  leaseMs: number;
  /** Ends the wait, but not a claim that was sent. */
  signal?: AbortSignal;
}

export type ClaimOutcome = CommitOutcome<[{ entries: Entry[] }]>;

export async function claimDueEntries(
  database: Database,
  prefix: Key,
  count: number,
  { leaseMs, signal }: WorkerOptions,
): Promise<ClaimOutcome> {
  const bundle = new BundleBuilder().claimEntries(prefix, count, { leaseMs, minCount: 0 });
  const leases = ["$claim", prefix.length, ...prefix];
  const ranges = [
    { prefix, limit: 1 },
    { start: [...leases, 0], end: [...leases, Number.MAX_SAFE_INTEGER], limit: 1 },
  ];
  const findDueTimeMs = ({ ranges: [queue, leased] }: ReadResult) =>
    queue!.entries.length > 0 ? 0 : Number(leased!.entries[0]?.key[leases.length] ?? Infinity);
  let backoffMs = 0;
  for (;;) {
    signal?.throwIfAborted();
    const { read, readError, ...outcome } = await database.commitAndRead(bundle, { ranges });
    if (outcome.status !== "committed" || outcome.results[0].entries.length > 0) return outcome;
    if (!read) throw readError!;
    // The database's clock decides, and this estimate is never ahead of it.
    const offsetMs = outcome.timeMs - performance.now();
    let [dueTimeMs, after] = [findDueTimeMs(read), read.position];
    const isOverdue = dueTimeMs > 0 && dueTimeMs <= outcome.timeMs;
    backoffMs = isOverdue ? Math.min(Math.max(2 * backoffMs, MIN_BACKOFF_MS), MAX_BACKOFF_MS) : 0;
    if (isOverdue) dueTimeMs = outcome.timeMs + backoffMs;
    for (let remainingMs; (remainingMs = dueTimeMs - offsetMs - performance.now()) > 0;) {
      const waitMs = Math.min(Math.ceil(remainingMs), MAX_POLL_WAIT_MS);
      const page = await database.getChanges({ after, prefixes: [prefix, leases], omitEmpty: true, waitMs, signal });
      after = page.position;
      if (page.events.length === 0) continue;
      const result = await database.read({ ranges });
      [dueTimeMs, after] = [findDueTimeMs(result), result.position];
    }
  }
}
