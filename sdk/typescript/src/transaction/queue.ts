/**
 * Keeps the transactions of one client from conflicting with each other.
 *
 * A commit in flight claims the footprint of its bundle. A run that conflicts with no claim and no waiting call commits
 * at once. Any other run is discarded, and its call waits. When a claim ends, the calls that it blocked form a group:
 * they run again, one turn each, and their runs commit as one batch.
 *
 * A turn has a timeout, so a slow function blocks no other. The checks of the bundle alone make a commit serializable;
 * claims only avoid rejections.
 */

import type { BundleBuilder } from "../bundle.js";
import type { Database } from "../database.js";
import type { CommitOutcome, MutationResult, Rejected } from "../outcome.js";
import { HAS_SHARED_IO } from "../runtime.js";
import { Batch, MAX_CHECK_COUNT, type BatchView, type Run, type RunIndexes } from "./batch.js";
import { Footprint, KeySet } from "./footprint.js";
import { parseKey } from "./text.js";

/** The time after which a group starts no further turn, and the initial limit of one turn. */
const TURN_TIMEOUT_MS = 1000;

/** The scheduling parameters of a call. */
export class Ticket {
  static #ticketCount = 0;
  /** Calls take their turns in this order. */
  readonly index = Ticket.#ticketCount++;
  /** Doubles when it is exceeded, so that a slow function completes a turn. */
  turnTimeoutMs = TURN_TIMEOUT_MS;
}

export type RunDecision =
  /** The outcome of the bundle that contained the run. It is a rejection only if the bundle had no other run. */
  | { outcome: CommitOutcome; indexes: RunIndexes }
  /** The run cannot commit. `isConflict` tells whether it counts toward `maxTransactionRunCount`. */
  | { turn: Promise<Turn> | undefined; isConflict: boolean; rejection?: Rejected };

/** A call that awaits the decision on its run. */
interface Member {
  ticket: Ticket;
  footprint: Footprint;
  /** Whether it waits for a turn after a conflict, instead of backing off or failing. */
  repeatsAtOnce: boolean;
  sendDecision: (decision: RunDecision | Promise<RunDecision>) => void;
}

/** A run, or else only what the call has read, which saves the next call the same requests. */
type TurnResult = { run: Run; member: Member } | { reads: BatchView["reads"] };

/** The permission to append one run to a batch. */
export interface Turn extends BatchView {
  /** The ranges of the call's previous run in which the client has written since. */
  staleRanges: KeySet;
  /** Whether the run gets a bundle of its own, because it may be rejected. */
  isSeparate: boolean;
  /** Passes the turn to the next call. Returns false if it has ended before. */
  endTurn(result: TurnResult): boolean;
}

/** A call that awaits its turn. */
interface Waiter {
  ticket: Ticket;
  /** That of its latest run with writes, which predicts the next. */
  footprint: Footprint;
  /** Whether its next run gets a bundle of its own, because it may be rejected or only reads. Such calls do not block each other. */
  isSeparate: boolean;
  staleRanges: KeySet;
  grantTurn: (turn: Turn) => void;
}

interface Group {
  database: Database;
  claim: Footprint;
  isSeparate: boolean;
  batch: Batch;
  /** One element per run of `batch`. */
  members: Member[];
}

/** Returns the call of the member if it waits for another turn. */
function requestRepetition(
  { ticket, footprint, repeatsAtOnce, sendDecision }: Member,
  { isSeparate = false, isConflict = false, rejection = undefined as Rejected | undefined } = {},
): Waiter[] {
  if (isConflict && !repeatsAtOnce) {
    sendDecision({ turn: undefined, isConflict, rejection });
    return [];
  }
  let grantTurn!: Waiter["grantTurn"];
  sendDecision({ turn: new Promise((resolve) => (grantTurn = resolve)), isConflict, rejection });
  return [{ ticket, footprint, isSeparate, staleRanges: new KeySet(), grantTurn }];
}

function awaitTurn({ ticket, staleRanges, isSeparate, grantTurn }: Waiter, view: BatchView): Promise<TurnResult> {
  return new Promise((resolve) => {
    let hasEnded = false;
    const endTurn: Turn["endTurn"] = (result) => {
      if (hasEnded) return false;
      clearTimeout(timer);
      resolve(result);
      return (hasEnded = true);
    };
    const timer = setTimeout(() => endTurn({ reads: [] }), ticket.turnTimeoutMs);
    grantTurn({ ...view, staleRanges, isSeparate, endTurn });
  });
}

/** The state of one database, which exists while it has a group. */
class Queue {
  #groupCount = 0;
  /** The sum of the groups' claims. */
  readonly #claimed = new Footprint();
  /** The sum of the waiters' footprints. */
  #awaited = new Footprint();
  #waiters: Waiter[] = [];

  constructor(private readonly removeQueue: () => void) {}

  submitRun(database: Database, run: Run, member: Member, mustRepeat: boolean, isConflict: boolean): void {
    const isBlocked = this.#isBlocked(run.footprint);
    const isSeparate = run.mutations.length === 0;
    if (isBlocked || mustRepeat || isSeparate) {
      for (const waiter of requestRepetition(member, { isConflict, isSeparate })) this.#appendWaiter(waiter);
      if (!isBlocked) this.#startWaiters(database, []);
      if (this.#groupCount === 0) this.removeQueue();
    } else {
      const group = this.#createGroup(database, run.footprint, false);
      group.batch.appendRun(run);
      group.members.push(member);
      void this.#commitBatch(group);
    }
  }

  #isBlocked(footprint: Footprint): boolean {
    return this.#claimed.hasConflict(footprint) || this.#awaited.hasConflict(footprint);
  }

  #appendWaiter(waiter: Waiter): void {
    this.#awaited.addFootprint(waiter.footprint);
    this.#waiters.push(waiter);
  }

  #createGroup(database: Database, claim: Footprint, isSeparate: boolean): Group {
    this.#groupCount++;
    this.#claimed.addFootprint(claim);
    return { database, claim, isSeparate, batch: new Batch(), members: [] };
  }

  /** Starts the waiters that conflict with no claim, and with no earlier waiter that stays blocked. */
  #startWaiters(database: Database, newWaiters: Waiter[]): void {
    const waiters = [...this.#waiters, ...newWaiters].sort((left, right) => left.ticket.index - right.ticket.index);
    [this.#waiters, this.#awaited] = [[], new Footprint()];
    const isOldestSeparate = waiters[0]?.isSeparate ?? false;
    for (const isSeparate of [isOldestSeparate, !isOldestSeparate]) {
      const unblocked = [];
      for (const waiter of waiters.filter((waiter) => waiter.isSeparate === isSeparate)) {
        if (this.#isBlocked(waiter.footprint)) this.#appendWaiter(waiter);
        else unblocked.push(waiter);
      }
      while (unblocked.length > 0) {
        const groupWaiters = unblocked.splice(0, isSeparate ? 1 : Infinity);
        void this.#grantTurns(this.#createGroup(database, new Footprint(groupWaiters), isSeparate), groupWaiters);
      }
    }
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
      if (hasWrites && run.expectsRejection && !group.isSeparate) {
        deferred.push(...requestRepetition(member, { isSeparate: true }));
      } else if (hasWrites && !group.batch.canAppend(run)) {
        deferred.push(...requestRepetition(member));
        break;
      } else if (hasWrites && (group.isSeparate || this.#extendClaim(group, run.footprint))) {
        group.batch.appendRun(run);
        group.members.push(member);
      } else {
        deferred.push(...requestRepetition(member));
      }
    }
    this.#claimed.removeFootprint(group.claim);
    this.#claimed.addFootprint((group.claim = new Footprint(group.members)));
    this.#startWaiters(group.database, [...deferred, ...waiters]);
    await this.#commitBatch(group);
  }

  /** Adds `footprint` to `claim`, unless it conflicts with that of another group. */
  #extendClaim({ claim }: Group, footprint: Footprint): boolean {
    if (this.#claimed.countConflicts(footprint) > claim.countConflicts(footprint)) return false;
    this.#claimed.addFootprint(footprint);
    claim.addFootprint(footprint);
    return true;
  }

  async #commitBatch(group: Group): Promise<void> {
    const { database, claim, members } = group;
    const { bundle, indexes } = group.batch.buildBundle();
    const request = members.length > 0 ? commitBundle(group, bundle) : undefined;
    const outcome = await request?.catch((error: Error) => {
      for (const { sendDecision } of members) sendDecision(Promise.reject(error));
      return undefined;
    });
    const waiters = outcome
      ? members.flatMap((member, index) => judgeRun(group, member, outcome, indexes[index]!))
      : [];
    this.#groupCount--;
    this.#claimed.removeFootprint(claim);
    if (waiters.length > 0 || this.#awaited.hasConflict(claim)) {
      for (const { footprint, staleRanges } of outcome?.status === "not_committed" ? [] : this.#waiters) {
        for (const range of footprint.reads.listRanges())
          if (claim.writes.countRangeOverlaps(range)) staleRanges.insertRange(range);
      }
      this.#startWaiters(database, waiters);
    }
    if (this.#groupCount === 0) this.removeQueue();
  }
}

async function commitBundle({ database, members }: Group, bundle: BundleBuilder<MutationResult[]>) {
  const outcome = await database.commit(bundle);
  if (members.length > 1 && getFailedMutationIndex(outcome) !== undefined) {
    // With the counters in the cache, the next turns find every run that would be rejected, and not only the first.
    const keys = new Set(bundle.mutations.flatMap(({ key, value }) => (key && value === undefined ? [key] : [])));
    await database.read({ keys: [...keys].map(parseKey) }).catch(() => undefined);
  }
  return outcome;
}

export function getFailedMutationIndex(outcome: CommitOutcome): number | undefined {
  return "mutationIndex" in outcome ? outcome.mutationIndex : undefined;
}

/** Sends the decision to `member`. Returns its call if that waits for another turn. */
function judgeRun(group: Group, member: Member, outcome: CommitOutcome, indexes: RunIndexes): Waiter[] {
  if (outcome.status === "not_committed" && outcome.reason === "check_failed") {
    const failedChecks = outcome.failedChecks
      .map((check) => ({ ...check, index: indexes.checkIndexes.indexOf(check.index) }))
      .filter(({ index }) => index >= 0);
    const isConflict = !group.isSeparate && failedChecks.length > 0;
    return requestRepetition(member, { rejection: { ...outcome, failedChecks }, isConflict });
  }
  if (outcome.status === "not_committed" && group.members.length > 1) {
    // The failure of a shared bundle may follow from the writes of another run, which have not committed.
    const index = getFailedMutationIndex(outcome);
    return requestRepetition(member, { isSeparate: index === undefined || indexes.mutationIndexes.includes(index) });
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

  /**
   * Commits a run, alone or in the batch of its turn. A run without mutations is repeated after the batch that it has
   * read from, or else in a turn of its own.
   * `databaseKey` tells the name of `database` and the incarnation to which it is bound.
   */
  submitRun(database: Database, databaseKey: string, submission: Submission): Promise<RunDecision> {
    const { ticket, repeatsAtOnce, run, turn, isOutdated } = submission;
    // In an edge runtime, the commit of another call ends with the incoming request that started it.
    const queueKey = HAS_SHARED_IO ? databaseKey : String(ticket.index);
    return new Promise((sendDecision) => {
      const member = { ticket, repeatsAtOnce, footprint: run.footprint, sendDecision };
      if (turn?.endTurn({ run, member })) return;
      if (turn) ticket.turnTimeoutMs *= 2;
      const queue = this.#queues.get(queueKey) ?? new Queue(() => this.#queues.delete(queueKey));
      this.#queues.set(queueKey, queue);
      queue.submitRun(database, run, member, isOutdated || turn?.writes.isEmpty() === false, turn !== undefined);
    });
  }
}
