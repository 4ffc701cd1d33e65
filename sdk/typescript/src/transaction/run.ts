/**
 * Optimistic read-then-write transactions on top of one-shot bundles.
 *
 * A run of the caller's function reads from the client's cache where it can, and buffers its writes. It then commits
 * once, with a check for everything that it read. A failed check carries the key's current value, so the next run
 * needs no read. A run that has nothing to commit validates its reads instead. Hence every result that the caller
 * sees, exceptions included, comes from a run whose reads were one snapshot that was current during the call.
 * The queue orders and combines the commits that would conflict with each other.
 */

import type { ResolvedConfig } from "../config.js";
import type { Database, TransactionState } from "../database.js";
import type { ErrorReason } from "../errors.js";
import { CommitError, type CommitOutcome, type Committed, type Unknown } from "../outcome.js";
import { drawBackoffMs, sleepFor } from "../retry.js";
import { MAX_CHECK_COUNT } from "./batch.js";
import { createExclusiveFootprint, type Footprint } from "./footprint.js";
import { EXCLUSIVE_DEFERRAL_COUNT, getFailedMutationIndex, type TransactionQueues, type Turn } from "./queue.js";
import { ReadSet } from "./read-set.js";
import type { Ticket } from "./ticket.js";
import { TransactionRun, type Transaction } from "./transaction.js";

/** A stale cache explains the first conflict. Later ones mean contention, which a random delay reduces. */
const UNDELAYED_RUN_COUNT = 3;
/** The reasons with which a database refuses commits while it serves reads and has capacity for them. */
const WRITE_REFUSALS: ErrorReason[] = ["rate_limited", "permission_denied", "disk_full", "request_id_quota_exceeded"];

export type TransactionFunction<T> = (transaction: Transaction) => T | Promise<T>;

export interface TransactionOutput<T> {
  /** What the last run returned. */
  value: T;
  /** The commit of its writes, or `null` if it wrote nothing. Combined calls have the same request id and versionstamp. */
  commit: Committed | null;
}

/** Every run met a conflict with a write from outside the client's transactions. Nothing was committed. */
export class TooManyConflictsError extends Error {
  override readonly name = "TooManyConflictsError";

  constructor(readonly runCount: number) {
    super(`the transaction met a conflict in each of its ${runCount} runs`);
  }
}

/**
 * Handles the `outcome` of a run that may have written only because the cache was stale. Returns `undefined` if it was,
 * and no copy of the bundle can commit.
 */
async function resolveUnknownOutcome(
  database: Database,
  reads: ReadSet,
  outcome: Unknown,
): Promise<CommitOutcome | undefined> {
  if (!reads.evictUnconfirmedKeys() || !WRITE_REFUSALS.includes(outcome.refusal ?? outcome.reason)) return outcome;
  if (await reads.refreshReads().catch(() => true)) return outcome;
  const recorded = await database.cancel(outcome.requestId);
  if (recorded.status !== "unknown") return recorded.status === "committed" ? recorded : undefined;
  // A token that is denied a commit and its cancellation, and can still read, has never been able to write.
  return outcome.reason === "permission_denied" && recorded.reason === "permission_denied" ? undefined : outcome;
}

/** What the runs of one call share. */
interface CallState<T> {
  transactionFunction: TransactionFunction<T>;
  queues: TransactionQueues;
  ticket: Ticket;
  reads: ReadSet;
  maxRunCount: number;
  conflictCount: number;
}

/** A run that has not decided its call. */
interface Repetition {
  /** A deferral is caused by the client's other calls. The other two are conflicts. */
  cause: "deferral" | "commit" | "validation";
  footprint: Footprint;
  /** The next turn, if the call already waits for one. */
  turn?: Promise<Turn>;
}

/** Runs the function once, and ends `turn`. */
async function executeRun<T>(call: CallState<T>, turn: Turn | undefined): Promise<TransactionOutput<T> | Repetition> {
  const { transactionFunction, queues, ticket, reads, maxRunCount, conflictCount } = call;
  const isAlone = turn !== undefined && turn.kind !== "shared";
  const hasEarlierWrites = turn?.writes.isEmpty() === false;
  if (turn) reads.startTurn(turn);
  // A later validation of a rejected run would conflict with the next batch.
  if (isAlone) await reads.refreshReads().catch(() => undefined);
  const run = new TransactionRun(reads, conflictCount === 0 && !isAlone, turn?.writes);
  let result: { value: T } | { error: unknown };
  try {
    result = { value: (await Promise.race([transactionFunction(run), run.cancellation])) as T };
  } catch (error) {
    result = { error };
  }
  await run.finishRun();
  if (run.readError) result = { error: run.readError };
  // A stale value can lead to an invalid key, so only that read error needs validation.
  const hasFailed = run.readError && run.readError.reason !== "invalid_request";
  const shouldCommit = "value" in result && run.hasMutations();
  // No read can validate a result that follows from the uncommitted writes of other calls.
  const shouldSubmit = shouldCommit || hasEarlierWrites;
  if (run.discardedReads || hasFailed || !(shouldSubmit || isAlone)) turn?.endTurn({ reads: reads.listCheckedReads() });
  if (run.discardedReads) {
    if (hasEarlierWrites) return { cause: "deferral", footprint: turn.footprint };
    return { cause: "validation", footprint: run.buildFootprint(run.discardedReads) };
  }
  if (hasFailed) throw run.readError!;
  if (shouldSubmit) {
    const repeatsAtOnce = conflictCount + 1 < Math.min(maxRunCount, UNDELAYED_RUN_COUNT);
    const submission = { ticket, repeatsAtOnce, run: run.buildRun(shouldCommit), turn, isOutdated: reads.isOutdated() };
    const [{ footprint }, decision] = [submission.run, await queues.submitRun(submission)];
    if ("turn" in decision) {
      if (decision.rejection) reads.applyRejection(decision.rejection);
      return { cause: decision.isConflict ? "commit" : "deferral", footprint, turn: decision.turn };
    }
    const reply = decision.outcome;
    const outcome = reply.status === "unknown" ? await resolveUnknownOutcome(ticket.database, reads, reply) : reply;
    if (!outcome) return { cause: "commit", footprint };
    if (outcome.status === "committed") {
      const results = decision.indexes.mutationIndexes.map((index) => outcome.results[index ?? -1] ?? {});
      return { value: (result as { value: T }).value, commit: { ...outcome, results } };
    }
    // A mutation is evaluated only after all checks have held.
    const hadCurrentReads = getFailedMutationIndex(outcome) !== undefined;
    if (outcome.status === "unknown" || hadCurrentReads) throw new CommitError(outcome);
    const readCount = decision.indexes.checkIndexes.length;
    if (outcome.reason === "invalid_request" && readCount > MAX_CHECK_COUNT) {
      // The server's message names the checks, which the caller did not write.
      outcome.message =
        `the transaction writes and has ${readCount} reads of keys and range pages, ` +
        `expected at most ${MAX_CHECK_COUNT}; read adjacent keys with one listValues`;
    }
    result = { error: new CommitError(outcome) };
  }
  const checkedReads = reads.listCheckedReads();
  const isValid = await reads.validateReads().finally(() => turn?.endTurn({ reads: [] }));
  if (!isValid) return { cause: "validation", footprint: run.buildFootprint(checkedReads) };
  if ("error" in result) throw result.error;
  return { value: result.value, commit: null };
}

/**
 * Handles the conflict that reaches `maxRunCount`. Unless the client's other calls cannot have caused it, it returns
 * the claim of a further run, which excludes them.
 */
function planLastClaim<T>(
  { queues, ticket }: CallState<T>,
  turn: Turn | undefined,
  { cause, footprint }: Repetition,
  shouldExtendTurn: boolean,
): Footprint | undefined {
  const hasConcurrentCall = queues.hasConcurrentCall(ticket);
  // With a `maxRunCount` of 1, a stale cache would fail a call that only reads.
  if (turn?.kind !== "protected") return hasConcurrentCall || cause === "validation" ? footprint : undefined;
  if (!hasConcurrentCall) return undefined;
  if (!footprint.selectUncovered(turn.footprint).reads.isEmpty()) return createExclusiveFootprint();
  return shouldExtendTurn ? turn.footprint : undefined;
}

/**
 * Every repetition increments `conflictCount` or `deferralCount`, and both are bounded.
 * @internal
 */
export async function runTransaction<T>(
  database: Database,
  { cache, queues }: TransactionState,
  queueKey: string,
  { maxTransactionRunCount: maxRunCount, totalTimeoutMs }: ResolvedConfig,
  transactionFunction: TransactionFunction<T>,
): Promise<TransactionOutput<T>> {
  const [reads, ticket] = [new ReadSet(database, cache), queues.openTicket(database, queueKey)];
  const call = { transactionFunction, queues, ticket, reads, maxRunCount, conflictCount: 0 };
  let nextTurn: Promise<Turn> | undefined;
  try {
    for (;;) {
      const { turnTimeoutMs } = ticket;
      const turn = nextTurn && (await ticket.waitForTurn(nextTurn, totalTimeoutMs));
      const result = await executeRun(call, turn);
      if ("commit" in result) return result;
      nextTurn = result.turn;
      const mayDefer = ticket.deferralCount++ <= EXCLUSIVE_DEFERRAL_COUNT;
      if (result.cause === "deferral" && mayDefer) {
        nextTurn ??= queues.requestTurn(ticket, result.footprint);
      } else if (call.conflictCount + 1 === maxRunCount) {
        const shouldExtendTurn = ticket.turnTimeoutMs > turnTimeoutMs && ticket.turnTimeoutMs <= totalTimeoutMs;
        const claim = mayDefer && planLastClaim(call, turn, result, shouldExtendTurn);
        if (!claim) throw new TooManyConflictsError(maxRunCount);
        nextTurn ??= queues.requestTurn(ticket, claim);
      } else {
        const conflictCount = ++call.conflictCount;
        ticket.deferralCount = 0;
        const isDelayed = !nextTurn && conflictCount >= UNDELAYED_RUN_COUNT;
        // A stale cache explains the first failed validation, whose result the next run uses.
        const isProtected =
          (result.cause === "validation" && conflictCount > 1) || (isDelayed && conflictCount + 1 === maxRunCount);
        if (isDelayed) await sleepFor(drawBackoffMs(conflictCount - UNDELAYED_RUN_COUNT));
        if (isProtected) nextTurn = queues.requestTurn(ticket, result.footprint);
        // What the last rejection carried is stale after the delay. A protected turn reads it again itself.
        else if (isDelayed) await reads.refreshReads();
      }
    }
  } finally {
    void nextTurn?.then((turn) => turn.endTurn({ reads: [] }));
    queues.closeTicket(ticket);
  }
}
