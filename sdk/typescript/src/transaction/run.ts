/**
 * Optimistic read-then-write transactions on top of one-shot bundles.
 *
 * A run of the caller's function reads from the client's cache where it can, and buffers its writes. It then commits
 * once, with a check for everything that it read. A failed check carries the key's current value, so the next run
 * needs no read. A run that has nothing to commit validates its reads instead. Hence every result that the caller
 * sees, exceptions included, comes from a run whose reads were one snapshot that was current during the call.
 * The queue orders and combines the commits that would conflict with each other.
 */

import type { Database } from "../database.js";
import type { ErrorReason } from "../errors.js";
import { CommitError, type CommitOutcome, type Committed, type Unknown } from "../outcome.js";
import { drawBackoffMs, sleepFor } from "../retry.js";
import { MAX_CHECK_COUNT, type Run } from "./batch.js";
import type { ValueCache } from "./cache.js";
import { getFailedMutationIndex, Ticket, type Submission, type Turn, type RunDecision } from "./queue.js";
import { ReadSet } from "./read-set.js";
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
  if (!reads.evictUnconfirmedKeys() || !WRITE_REFUSALS.includes(outcome.reason)) return outcome;
  if (await reads.refreshReads().catch(() => true)) return outcome;
  // A token that is denied a commit and can still read has never been able to write.
  if (outcome.reason === "permission_denied") return undefined;
  const recorded = await database.cancel(outcome.requestId);
  if (recorded.status === "not_committed") return undefined;
  return recorded.status === "committed" ? recorded : outcome;
}

export async function runTransaction<T>(
  database: Database,
  cache: ValueCache,
  submitRun: (submission: Submission) => Promise<RunDecision>,
  maxRunCount: number,
  transactionFunction: TransactionFunction<T>,
): Promise<TransactionOutput<T>> {
  const reads = new ReadSet(database, cache);
  const ticket = new Ticket();
  let nextTurn: Promise<Turn> | undefined;
  let invalidatedRun: Run | undefined;
  let hadSeparateTurn = false;
  for (let conflictCount = 0; conflictCount < maxRunCount; conflictCount++) {
    if (!nextTurn && conflictCount >= UNDELAYED_RUN_COUNT) {
      await sleepFor(drawBackoffMs(conflictCount - UNDELAYED_RUN_COUNT));
      // What the last rejection carried is stale after the delay.
      await reads.refreshReads();
    }
    if (invalidatedRun) {
      // The turn keeps the client's other calls from writing what this one reads.
      const decision = await submitRun({
        ticket,
        repeatsAtOnce: true,
        run: invalidatedRun,
        turn: undefined,
        isOutdated: true,
      });
      [nextTurn, invalidatedRun] = ["turn" in decision ? decision.turn : undefined, undefined];
    }
    const turn = nextTurn && (await nextTurn);
    nextTurn = undefined;
    if (turn) reads.startTurn(turn);
    hadSeparateTurn ||= turn?.isSeparate ?? false;
    // A later validation of a rejected run would conflict with the next batch.
    if (turn?.isSeparate) await reads.refreshReads().catch(() => undefined);
    const run = new TransactionRun(reads, conflictCount, turn?.writes);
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
    const shouldSubmit = shouldCommit || turn?.writes.isEmpty() === false;
    const holdsTurn = turn?.isSeparate && !shouldSubmit;
    if (run.isDiscarded || hasFailed || !(shouldSubmit || holdsTurn))
      turn?.endTurn({ reads: reads.listCheckedReads() });
    if (run.isDiscarded) continue;
    if (hasFailed) throw run.readError!;
    if (shouldSubmit) {
      const repeatsAtOnce = conflictCount + 1 < Math.min(maxRunCount, UNDELAYED_RUN_COUNT);
      const isOutdated = reads.isOutdated();
      const decision = await submitRun({ ticket, repeatsAtOnce, run: run.buildRun(shouldCommit), turn, isOutdated });
      if ("turn" in decision) {
        if (decision.rejection) reads.applyRejection(decision.rejection);
        if (!decision.isConflict) conflictCount--;
        nextTurn = decision.turn;
        continue;
      }
      const reply = decision.outcome;
      const outcome = reply.status === "unknown" ? await resolveUnknownOutcome(database, reads, reply) : reply;
      if (!outcome) continue;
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
    // A stale cache explains the first failed validation, whose result the next run uses.
    if (!shouldSubmit && conflictCount > 0) invalidatedRun = run.buildRun(false);
    // Only a separate turn excludes the client's own commits, so a call gets one before a validation can fail it.
    if (conflictCount + 1 === maxRunCount && !hadSeparateTurn) {
      invalidatedRun ??= run.buildRun(false);
      conflictCount--;
    }
    const endHeldTurn = () => {
      if (holdsTurn && !turn.endTurn({ reads: [] })) ticket.turnTimeoutMs *= 2;
    };
    if (await reads.validateReads().finally(endHeldTurn)) {
      if ("error" in result) throw result.error;
      return { value: result.value, commit: null };
    }
  }
  throw new TooManyConflictsError(maxRunCount);
}
