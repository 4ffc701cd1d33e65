/**
 * Keeps the transactions of one client from conflicting with each other.
 *
 * A commit in flight claims the footprint of its bundle. A run that conflicts with no claim and no waiting call commits
 * at once. Any other run is discarded, and its call waits. When a claim ends, the calls that it blocked form a group:
 * they run again, one turn each, and their runs commit as one batch. In an edge runtime a group has one call, because a
 * commit ends with the incoming request that started it.
 *
 * A turn has a timeout, so a slow function blocks no other. The checks of the bundle alone make a commit serializable;
 * claims only avoid rejections.
 */

import type { BundleBuilder } from "../bundle.js";
import type { Database } from "../database.js";
import type { ErrorReason } from "../errors.js";
import type { CommitOutcome, MutationResult, Rejected } from "../outcome.js";
import { HAS_SHARED_IO } from "../runtime.js";
import { Timer } from "../timer.js";
import { Batch, MAX_CHECK_COUNT, type BatchView, type Run, type RunIndexes } from "./batch.js";
import { createExclusiveFootprint, Footprint, KeySet } from "./footprint.js";
import { parseKey } from "./text.js";
import { Ticket, TURN_TIMEOUT_MS } from "./ticket.js";

/** From this `deferralCount`, a call gets protected turns. */
const PROTECTED_DEFERRAL_COUNT = 8;
/** From this one, they claim the whole database, so that nothing is left to defer the call. */
export const EXCLUSIVE_DEFERRAL_COUNT = 16;
/** A sweep only frees memory, so it leaves time for a stall. */
const SWEPT_HEARTBEAT_AGE_MS = 30_000;
/** The reasons with which a database refuses growth, and still accepts deletions. */
const GROWTH_REFUSALS: ErrorReason[] = ["disk_full", "request_id_quota_exceeded"];

/**
 * - `shared`: the run joins a batch.
 * - `separate`: the run gets a bundle of its own, because it may be rejected. Such calls do not block each other.
 * - `protected`: likewise, but no other call writes what the call has claimed.
 */
type TurnKind = "shared" | "separate" | "protected";

export type RunDecision =
  /** The outcome of the bundle that contained the run. It is a rejection only if the bundle had no other run. */
  | { outcome: CommitOutcome; indexes: RunIndexes }
  /** The run cannot commit. `isConflict` tells whether it counts toward `maxTransactionRunCount`. */
  | { turn: Promise<Turn> | undefined; isConflict: boolean; rejection?: Rejected };

/** A call that awaits the decision on its run. */
interface Member {
  ticket: Ticket;
  footprint: Footprint;
  hasOnlyDeletions: boolean;
  /** Whether it waits for a turn after a conflict, instead of backing off or failing. */
  repeatsAtOnce: boolean;
  sendDecision: (decision: RunDecision | Promise<RunDecision>) => void;
}

/** A run, or else only what the call has read, which saves the next call the same requests. */
type TurnResult = { run: Run; member: Member } | { reads: BatchView["reads"] };

/** The permission to append one run to a batch. */
export interface Turn extends BatchView, Pick<Waiter, "footprint" | "kind" | "staleReads"> {
  /** Passes the turn to the next call. Returns false if it has ended before. */
  endTurn(result: TurnResult): boolean;
}

/** A call that awaits its turn. */
interface Waiter {
  ticket: Ticket;
  /** What the call claims for its turn: normally that of its latest run with writes, which predicts the next. */
  footprint: Footprint;
  kind: TurnKind;
  /** The reads of `footprint` that the client has overwritten since. */
  staleReads: KeySet;
  grantTurn: (turn: Turn) => void;
}

interface Group {
  /** That of its first call, whose timers and I/O it uses. */
  ticket: Ticket;
  claim: Footprint;
  kind: TurnKind;
  /** The queue's `#contendedCommitCount` at the start of the group. */
  contendedCommitCount: number;
  batch: Batch;
  /** One element per run of `batch`. */
  members: Member[];
}

function createWaiter(ticket: Ticket, footprint: Footprint, kind: TurnKind, deferralCount: number) {
  if (deferralCount >= PROTECTED_DEFERRAL_COUNT) kind = "protected";
  if (deferralCount >= EXCLUSIVE_DEFERRAL_COUNT) footprint = createExclusiveFootprint();
  let grantTurn!: Waiter["grantTurn"];
  const turn = new Promise<Turn>((resolve) => (grantTurn = resolve));
  return { waiter: { ticket, footprint, kind, staleReads: new KeySet(), grantTurn }, turn };
}

/** Returns the call of the member if it waits for another turn. */
function requestRepetition(
  { ticket, footprint, repeatsAtOnce, sendDecision }: Member,
  {
    kind = "shared",
    isConflict = false,
    rejection,
  }: { kind?: TurnKind; isConflict?: boolean; rejection?: Rejected } = {},
): Waiter[] {
  if (isConflict && !repeatsAtOnce) {
    sendDecision({ turn: undefined, isConflict, rejection });
    return [];
  }
  const { waiter, turn } = createWaiter(ticket, footprint, kind, isConflict ? 0 : ticket.deferralCount);
  sendDecision({ turn, isConflict, rejection });
  return [waiter];
}

function awaitTurn({ ticket, grantTurn, ...properties }: Waiter, view: BatchView): Promise<TurnResult> {
  return new Promise((resolve) => {
    const timer = new Timer();
    let hasEnded = false;
    const endTurn: Turn["endTurn"] = (result) => {
      if (hasEnded) return false;
      timer.clearTimeout();
      resolve(result);
      return (hasEnded = true);
    };
    timer.setTimeout(() => {
      ticket.turnTimeoutMs *= 2;
      endTurn({ reads: [] });
    }, ticket.turnTimeoutMs);
    grantTurn({ ...view, ...properties, endTurn });
  });
}

/** The state of one database, which exists while it has a group. */
class Queue {
  readonly #groups = new Set<Group>();
  /** The sum of the groups' claims. */
  readonly #claimed = new Footprint();
  /** The sum of the waiters' footprints. */
  #awaited = new Footprint();
  #waiters: Waiter[] = [];
  /** The separate bundles that may have committed in conflict with the claim of another. */
  #contendedCommitCount = 0;

  constructor(private readonly removeQueue: () => void) {}

  submitRun(run: Run, member: Member, mustRepeat: boolean, isConflict: boolean): void {
    const hasWrites = run.mutations.length > 0;
    if (mustRepeat || !hasWrites || this.#isBlocked(run.footprint)) {
      this.addWaiters(requestRepetition(member, { isConflict, kind: hasWrites ? "shared" : "protected" }));
    } else {
      const group = this.#createGroup(member.ticket, run.footprint, "shared");
      group.batch.appendRun(run);
      group.members.push(member);
      void this.#commitBatch(group);
    }
  }

  addWaiters(waiters: Waiter[]): void {
    for (const waiter of waiters) {
      if (this.#isBlocked(waiter.footprint)) this.#appendWaiter(waiter);
      else this.#startWaiters([waiter]);
    }
    if (this.#groups.size === 0) this.removeQueue();
  }

  /** Ends the claims of the calls that an edge runtime has ended. Such a group resumes if its call was only slow. */
  readonly removeAbandonedGroups = (maxHeartbeatAgeMs?: number): void => {
    for (const group of this.#groups) {
      if (!group.ticket.isAbandoned(maxHeartbeatAgeMs)) continue;
      this.#removeGroup(group);
      this.#startWaiters([]);
    }
    if (this.#groups.size === 0) this.removeQueue();
  };

  #isBlocked(footprint: Footprint): boolean {
    return this.#claimed.hasConflict(footprint) || this.#awaited.hasConflict(footprint);
  }

  #appendWaiter(waiter: Waiter): void {
    const { ticket, footprint } = waiter;
    if (!HAS_SHARED_IO) ticket.configurePolling(this.#awaited.countConflicts(footprint), this.removeAbandonedGroups);
    this.#awaited.addFootprint(footprint);
    this.#waiters.push(waiter);
  }

  #createGroup(ticket: Ticket, claim: Footprint, kind: TurnKind): Group {
    const contendedCommitCount = this.#contendedCommitCount;
    const group = { ticket, claim, kind, contendedCommitCount, batch: new Batch(), members: [] };
    this.#groups.add(group);
    this.#claimed.addFootprint(claim);
    return group;
  }

  #removeGroup(group: Group): void {
    if (this.#groups.delete(group)) this.#claimed.removeFootprint(group.claim);
  }

  #replaceClaim(group: Group, claim: Footprint): void {
    this.#removeGroup(group);
    this.#groups.add(group);
    this.#claimed.addFootprint((group.claim = claim));
  }

  /** Starts the waiters that conflict with no claim, and with no earlier waiter that stays blocked. */
  #startWaiters(newWaiters: Waiter[]): void {
    const waiters = [...this.#waiters, ...newWaiters].sort((left, right) => left.ticket.index - right.ticket.index);
    [this.#waiters, this.#awaited] = [[], new Footprint()];
    for (const kind of new Set(waiters.map(({ kind }) => kind))) {
      const unblocked = [];
      for (const waiter of waiters.filter((waiter) => waiter.kind === kind)) {
        if (this.#isBlocked(waiter.footprint)) this.#appendWaiter(waiter);
        else if (kind === "protected" || !HAS_SHARED_IO) this.#startGroup([waiter]);
        else unblocked.push(waiter);
      }
      while (unblocked.length > 0) this.#startGroup(unblocked.splice(0, kind === "separate" ? 1 : Infinity));
    }
  }

  #startGroup(waiters: Waiter[]): void {
    const { ticket, kind } = waiters[0]!;
    const group = this.#createGroup(ticket, new Footprint(waiters), kind);
    ticket.scheduleTask(() => void this.#grantTurns(group, waiters));
  }

  async #grantTurns(group: Group, waiters: Waiter[]): Promise<void> {
    const [startMs, deferred] = [performance.now(), [] as Waiter[]];
    let sharedReads: BatchView["reads"] = [];
    while (waiters.length > 0 && (group.members.length === 0 || performance.now() - startMs < TURN_TIMEOUT_MS)) {
      const { reads, writes } = group.batch.view;
      const waiter = waiters.shift()!;
      const result = await awaitTurn(waiter, { reads: [...sharedReads, ...reads], writes });
      sharedReads = ("run" in result ? result.run : result).reads.slice(-MAX_CHECK_COUNT);
      if (!("run" in result)) continue;
      const { run, member } = result;
      const hasWrites = run.mutations.length > 0;
      if (!hasWrites) member.footprint = waiter.footprint;
      if (hasWrites && run.expectsRejection && group.members.length + waiters.length > 0) {
        deferred.push(...requestRepetition(member, { kind: "separate" }));
      } else if (hasWrites && !group.batch.canAppend(run)) {
        deferred.push(...requestRepetition(member));
        break;
      } else if (hasWrites && this.#extendClaim(group, run.footprint)) {
        group.batch.appendRun(run);
        group.members.push(member);
      } else {
        deferred.push(...requestRepetition(member));
      }
    }
    this.#replaceClaim(group, new Footprint(group.members));
    this.#startWaiters([...deferred, ...waiters]);
    await this.#commitBatch(group);
  }

  /** Adds `footprint` to the claim of `group`, unless its new part conflicts with that of another group. */
  #extendClaim(group: Group, footprint: Footprint): boolean {
    const { claim } = group;
    if (!this.#groups.has(group)) this.#replaceClaim(group, claim);
    const extension = footprint.selectUncovered(claim);
    if (this.#claimed.countConflicts(extension) > claim.countConflicts(extension)) return false;
    this.#claimed.addFootprint(extension);
    claim.addFootprint(extension);
    return true;
  }

  async #commitBatch(group: Group): Promise<void> {
    const { claim, members } = group;
    const { bundle, indexes } = group.batch.buildBundle();
    const request = members.length > 0 ? commitBundle(group, bundle) : undefined;
    const outcomes = await request?.catch((error: Error) => {
      for (const { sendDecision } of members) sendDecision(Promise.reject(error));
      return undefined;
    });
    this.#removeGroup(group);
    const mayHaveCommitted = outcomes?.[0]!.status !== "not_committed";
    const isContended = group.kind === "separate" && this.#claimed.hasConflict(claim);
    const mayHaveOwnConflict =
      isContended || (group.kind === "separate" && this.#contendedCommitCount > group.contendedCommitCount);
    if (isContended && mayHaveCommitted) this.#contendedCommitCount++;
    const waiters = (outcomes ?? []).flatMap((outcome, index) =>
      judgeRun(group, members[index]!, outcome, indexes[index]!, mayHaveOwnConflict),
    );
    if (waiters.length > 0 || this.#awaited.hasConflict(claim)) {
      for (const { footprint, staleReads } of mayHaveCommitted ? this.#waiters : []) {
        staleReads.updateCounts(footprint.reads.selectOverlapping(claim.writes), 1);
      }
      this.#startWaiters(waiters);
    }
    if (this.#groups.size === 0) this.removeQueue();
  }
}

/** Returns the outcome of `bundle` for each member. */
async function commitBundle({ ticket: { database }, members }: Group, bundle: BundleBuilder<MutationResult[]>) {
  const outcome = await database.commit(bundle);
  if (members.length > 1 && getFailedMutationIndex(outcome) !== undefined) {
    // With the counters in the cache, the next turns find every run that would be rejected, and not only the first.
    const keys = new Set(bundle.mutations.flatMap(({ key, value }) => (key && value === undefined ? [key] : [])));
    await database.read({ keys: [...keys].map(parseKey) }).catch(() => undefined);
  }
  const isGrowthRefused =
    members.length > 1 && outcome.status === "unknown" && GROWTH_REFUSALS.includes(outcome.reason);
  // After a cancellation, a run that only deletes can be repeated without the others.
  const shouldCancel = isGrowthRefused && members.some(({ hasOnlyDeletions }) => hasOnlyDeletions);
  const recorded = shouldCancel ? await database.cancel(outcome.requestId) : outcome;
  return members.map(({ hasOnlyDeletions }): CommitOutcome => {
    const isResolved = recorded.status === "committed" || (recorded.status === "not_committed" && hasOnlyDeletions);
    return isResolved ? recorded : outcome;
  });
}

export function getFailedMutationIndex(outcome: CommitOutcome): number | undefined {
  return "mutationIndex" in outcome ? outcome.mutationIndex : undefined;
}

/** Sends the decision to `member`. Returns its call if that waits for another turn. */
function judgeRun(
  group: Group,
  member: Member,
  outcome: CommitOutcome,
  indexes: RunIndexes,
  mayHaveOwnConflict: boolean,
): Waiter[] {
  if (outcome.status === "not_committed" && outcome.reason === "check_failed") {
    // Several checks of the run can be one check of the bundle.
    const failures = new Map(outcome.failedChecks.map((check) => [check.index, check]));
    const failedChecks = indexes.checkIndexes.flatMap((bundleIndex, index) => {
      const failure = failures.get(bundleIndex);
      return failure ? [{ ...failure, index }] : [];
    });
    const isConflict = failedChecks.length > 0 && !mayHaveOwnConflict;
    return requestRepetition(member, { rejection: { ...outcome, failedChecks }, isConflict });
  }
  if (outcome.status === "not_committed" && group.members.length > 1) {
    // The failure of a shared bundle may follow from the writes of another run, which have not committed.
    const index = getFailedMutationIndex(outcome);
    const isSuspect = index === undefined || indexes.mutationIndexes.includes(index);
    return requestRepetition(member, { kind: isSuspect ? "separate" : "shared" });
  }
  member.sendDecision({ outcome, indexes });
  return [];
}

export interface Submission extends Pick<Member, "ticket" | "repeatsAtOnce"> {
  run: Run;
  turn: Turn | undefined;
  /** Whether the cache contradicts the reads of `run`. */
  isOutdated: boolean;
}

export class TransactionQueues {
  readonly #queues = new Map<string, Queue>();
  #ticketCount = 0;
  #openTicketCount = 0;

  openTicket(database: Database, queueKey: string): Ticket {
    if (!HAS_SHARED_IO) this.#sweepOldestQueue();
    return new Ticket(database, queueKey, this.#ticketCount++, this.#openTicketCount++ > 0);
  }

  closeTicket(ticket: Ticket): void {
    this.#openTicketCount--;
    ticket.stopHeartbeat();
  }

  /** Returns whether another call of the client has run at any time during that of `ticket`. */
  hasConcurrentCall({ index, hasEarlierCall }: Ticket): boolean {
    return hasEarlierCall || this.#ticketCount > index + 1;
  }

  /**
   * Commits a run, alone or in the batch of its turn. A run without mutations is repeated after the batch that it has
   * read from, or else in a turn of its own.
   */
  submitRun({ ticket, repeatsAtOnce, run, turn, isOutdated }: Submission): Promise<RunDecision> {
    return new Promise((sendDecision) => {
      const hasOnlyDeletions = run.mutations.every(({ value, deletedRange }) => value === null || deletedRange);
      const member = { ticket, repeatsAtOnce, footprint: run.footprint, hasOnlyDeletions, sendDecision };
      if (turn?.endTurn({ run, member })) return;
      this.#openQueue(ticket).submitRun(
        run,
        member,
        isOutdated || turn?.writes.isEmpty() === false,
        turn !== undefined,
      );
    });
  }

  /** Returns a turn during which the client's other calls write nothing that `footprint` reads. */
  requestTurn(ticket: Ticket, footprint: Footprint): Promise<Turn> {
    const { waiter, turn } = createWaiter(ticket, footprint, "protected", ticket.deferralCount);
    this.#openQueue(ticket).addWaiters([waiter]);
    return turn;
  }

  #openQueue({ queueKey }: Ticket): Queue {
    const queue: Queue =
      this.#queues.get(queueKey) ??
      new Queue(() => this.#queues.get(queueKey) === queue && this.#queues.delete(queueKey));
    this.#queues.set(queueKey, queue);
    return queue;
  }

  /** Frees the abandoned calls of a database for which no call waits. Each invocation visits the next queue. */
  #sweepOldestQueue(): void {
    const [oldest] = this.#queues;
    if (!oldest) return;
    this.#queues.delete(oldest[0]);
    this.#queues.set(...oldest);
    oldest[1].removeAbandonedGroups(SWEPT_HEARTBEAT_AGE_MS);
  }
}
