/** The operations on one database. */

import { sendTimedCall, type BindingTable } from "./binding.js";
import { BundleBuilder } from "./bundle.js";
import type { CallRequest } from "./call.js";
import { appendQuery, type Dispatcher } from "./dispatcher.js";
import { claimDueEntries, type ClaimOutcome, type WorkerOptions } from "./due-entries.js";
import { RequestError } from "./errors.js";
import type { FeedGroups } from "./feed-groups.js";
import { checkSelection, iterateChanges, parseFeedPosition, parseSignal, type WatchOptions } from "./feed.js";
import type { HttpRequest } from "./http.js";
import { copyKey, copyRange, encodeKey, type Key, type KeyRange } from "./key.js";
import {
  convertToUnknown,
  decodeOutcome,
  type CommitAndReadOutcome,
  type CommitOutcome,
  type MutationResult,
  type WireOutcome,
} from "./outcome.js";
import {
  addCommitRead,
  decodeFeedPage,
  decodeReadResult,
  formatReadRequest,
  parseConsistency,
  type Consistency,
  type FeedEvent,
  type FeedPage,
  type FormattedRead,
  type ReadRequest,
  type ReadResult,
  type WireCommitRead,
} from "./read.js";
import { generateRequestId, isStringId, recordExpiredId } from "./request-id.js";
import type { DecodeReply } from "./response.js";
import type { ValueCache } from "./transaction/cache.js";
import type { TransactionQueues } from "./transaction/queue.js";
import { runTransaction, type TransactionFunction, type TransactionOutput } from "./transaction/run.js";
import {
  allowUndefined,
  checkArgumentCount,
  createArrayParser,
  createIntegerParser,
  describeMismatch,
  parseBoolean,
  parseFields,
  parseFunction,
  parseOptions,
  parsePathSegment,
  parsePositive,
  parseString,
  parseTotalLimit,
  parseUnsigned,
} from "./validation.js";
import type { Entry, Value, WireInteger } from "./value.js";

const LIST_PAGE_ENTRY_COUNT = 1000;
/** A larger call is sent alone, because it would delay the others of a batch. */
const MAX_BATCHED_ENTRY_COUNT = 32;
const MAX_BATCHED_BODY_LENGTH = 16_000;
const MAX_WAIT_MS = 60_000n;
/** A poll with a longer path has its filter in the body, because many proxies refuse a URL above 8 KiB. */
const MAX_POLL_PATH_LENGTH = 7500;

/** The calls of one database and class share a queue and a window. */
type RequestClass = "commit" | "cancel" | Consistency;

type OutcomeOperation = "commit" | "cancel" | "lookup";

/**
 * What the calls of `transact` of one client share.
 * @internal
 */
export interface TransactionState {
  cache: ValueCache;
  queues: TransactionQueues;
}

export interface ListOptions {
  /** The most entries in total. The default is all. */
  limit?: number;
  reverse?: boolean;
  consistency?: Consistency;
}

export interface ChangesOptions extends WatchOptions {
  /** The most events in the page. The default is 1,000. */
  limit?: number;
  /** The time to wait if there is no event yet. The default is 0. */
  waitMs?: number;
}

const LIST_FIELDS = { limit: parseTotalLimit, reverse: allowUndefined(parseBoolean), consistency: parseConsistency };
const CHANGES_FIELDS = {
  prefix: encodeKey,
  prefixes: createArrayParser(encodeKey),
  keys: createArrayParser(encodeKey),
  omitEmpty: allowUndefined(parseBoolean),
  limit: allowUndefined(parsePositive),
  waitMs: allowUndefined(createIntegerParser(0n, MAX_WAIT_MS)),
  signal: parseSignal,
};

export function formatDatabasePath(name: string): string {
  return `/v1/databases/${encodeURIComponent(parsePathSegment("name", name))}`;
}

/** Asks a gateway for the current incarnation of `name`, within the total timeout from `startMs`. */
export function requestIncarnation(dispatcher: Dispatcher, name: string, startMs: number): Promise<bigint> {
  const path = `${formatDatabasePath(name)}/incarnation`;
  const batchLine = JSON.stringify({ database: name, get_incarnation: {} });
  const decodeReply = (reply: { incarnation: WireInteger }) => BigInt(reply.incarnation);
  return dispatcher.sendRequest({ method: "GET", path, batchLine, flowKey: path }, decodeReply, { startMs });
}

function bindRequest(request: CallRequest, incarnation: bigint | undefined): CallRequest {
  if (incarnation === undefined) return request;
  const batchLine = request.batchLine && `{"incarnation":${incarnation},${request.batchLine.slice(1)}`;
  return { ...request, path: appendQuery(request.path, { incarnation }), batchLine };
}

/** A handle to one database, from `Client.getDatabase`. Reads throw a `RequestError` if they fail. */
export class Database {
  readonly name: string;
  readonly #path: string;
  readonly #nameText: string;
  readonly #dispatcher: Dispatcher;
  readonly #transactions: TransactionState;
  readonly #feedGroups: FeedGroups;
  readonly #bindings: BindingTable;
  #incarnation: bigint | undefined;

  /** @internal */
  constructor(
    name: string,
    dispatcher: Dispatcher,
    transactions: TransactionState,
    feedGroups: FeedGroups,
    bindings: BindingTable,
  ) {
    this.name = name;
    this.#path = formatDatabasePath(name);
    this.#nameText = JSON.stringify(name);
    this.#dispatcher = dispatcher;
    this.#transactions = transactions;
    this.#feedGroups = feedGroups;
    this.#bindings = bindings;
  }

  /**
   * Returns the number that tells the current database of this name from the deleted ones, or that of
   * `bindIncarnation`. The client's cache or a gateway answers, normally without a round trip to the home region.
   */
  async getIncarnation(): Promise<bigint> {
    checkArgumentCount("getIncarnation", arguments.length, 0);
    return this.#incarnation ?? (await this.#bindings.resolveIncarnation(this.name, performance.now()));
  }

  /**
   * Returns a handle whose commits, cancellations, lookups and reads reach only `incarnation`, and are a `conflict` in
   * any other. Use it for a string id that another client has sent first.
   */
  bindIncarnation(incarnation: number | bigint): Database {
    checkArgumentCount("bindIncarnation", arguments.length, 1);
    const database = new Database(this.name, this.#dispatcher, this.#transactions, this.#feedGroups, this.#bindings);
    database.#incarnation = BigInt(parseUnsigned("incarnation", incarnation));
    return database;
  }

  /** Commits `bundle`, or returns the recorded outcome of `requestId`. A failure is an outcome, not an exception. */
  async commit<Results extends MutationResult<Value>[]>(
    bundle: BundleBuilder<Results>,
    requestId: string = generateRequestId(),
  ): Promise<CommitOutcome<Results>> {
    checkArgumentCount("commit", arguments.length, 2);
    if (!(bundle instanceof BundleBuilder)) throw describeMismatch("bundle", bundle, "a BundleBuilder");
    const request = this.#buildRequest("commit", "commit", bundle.formatRequest(requestId));
    const cacheOutcome = this.#transactions.cache.prepareCommit(this.name, bundle);
    // An `await` would keep `bundle` alive during the round trip.
    return this.#requestOutcome(requestId, request, "commit", cacheOutcome) as Promise<CommitOutcome<Results>>;
  }

  /**
   * Like `commit`, and performs the strong read `request` after the outcome, in the same round trip. The read follows a
   * rejection too. It is no part of the bundle, so a retry reads again.
   */
  async commitAndRead<Results extends MutationResult<Value>[]>(
    bundle: BundleBuilder<Results>,
    request: Omit<ReadRequest, "consistency" | "minSequence">,
    requestId: string = generateRequestId(),
  ): Promise<CommitAndReadOutcome<Results>> {
    checkArgumentCount("commitAndRead", arguments.length, 3);
    if (!(bundle instanceof BundleBuilder)) throw describeMismatch("bundle", bundle, "a BundleBuilder");
    const read = formatReadRequest(request);
    if (read.consistency !== "strong") throw describeMismatch("request.consistency", read.consistency, "strong");
    const body = `${bundle.formatRequest(requestId).slice(0, -1)},"read":${read.body}}`;
    const callRequest = this.#buildRequest("commit", "commit", body, read.maxEntryCount <= MAX_BATCHED_ENTRY_COUNT);
    const { cache } = this.#transactions;
    const cacheResult = cache.prepareRead(this.name, read);
    const call = this.#requestOutcome(requestId, callRequest, "commit", cache.prepareCommit(this.name, bundle));
    const outcome = (await call) as CommitAndReadOutcome<Results>;
    if (outcome.read) cacheResult?.(outcome.read);
    if (!outcome.readError?.retryable) return outcome;
    try {
      const result = await this.#sendRead(read);
      if (this.#incarnation === undefined) await this.#requireOutcome(requestId, outcome.sequence);
      return { ...outcome, read: result, readError: undefined };
    } catch (readError) {
      if (!(readError instanceof RequestError)) throw readError;
      return { ...outcome, readError };
    }
  }

  /** Throws unless the database still has the outcome of `requestId` at `sequence`, and so has not been deleted since. */
  async #requireOutcome(requestId: string, sequence: bigint): Promise<void> {
    const outcome = await this.lookup(requestId);
    if ("sequence" in outcome && outcome.sequence === sequence) return;
    if (outcome.status === "unknown" && outcome.reason !== "not_seen") {
      throw new RequestError(outcome.reason, outcome.message, outcome);
    }
    throw new RequestError("conflict", `database "${this.name}" was deleted between the commit and its read`);
  }

  /** Removes the values of `range` from the recorded outcomes. It changes no key. */
  async eraseRange(range: KeyRange, requestId: string = generateRequestId()): Promise<CommitOutcome> {
    checkArgumentCount("eraseRange", arguments.length, 2);
    return await this.commit(new BundleBuilder().eraseRange(range), requestId);
  }

  /**
   * Claims 1 to `count` entries of the queue under `prefix`, and waits until one is pushed or due, or its lease ends. It
   * commits once at the start, and then only when an entry is due. Returns the outcome of the first claim that has
   * entries or has not committed. Throws the error of a read, or the reason of `signal`.
   */
  async claimWhenDue(prefix: Key, count: number, options: WorkerOptions): Promise<ClaimOutcome> {
    checkArgumentCount("claimWhenDue", arguments.length, 3);
    const { leaseMs, signal } = parseFields("options", options, { leaseMs: parsePositive }, { signal: parseSignal });
    return await claimDueEntries(this, copyKey("prefix", prefix), count, { leaseMs: Number(leaseMs), signal });
  }

  /** Returns the recorded outcome of `requestId`. If there is none, no copy of that request can commit from now on. */
  async cancel(requestId: string): Promise<CommitOutcome> {
    checkArgumentCount("cancel", arguments.length, 1);
    const body = JSON.stringify({ request_id: parseString("requestId", requestId) });
    const request = {
      method: "POST",
      path: `${this.#path}/cancel`,
      body,
      ...this.#buildBatchForm("cancel", "cancel", body),
    } as const;
    return await this.#requestOutcome(requestId, request, "cancel");
  }

  /** Returns the recorded outcome of `requestId`, or `unknown` with the reason `not_seen`. Changes nothing. */
  async lookup(requestId: string): Promise<CommitOutcome> {
    checkArgumentCount("lookup", arguments.length, 1);
    const isBatchOnly = requestId === "." || requestId === "..";
    const path = isBatchOnly
      ? ""
      : `${this.#path}/requests/${encodeURIComponent(parsePathSegment("requestId", requestId))}`;
    const batchForm = this.#buildBatchForm("lookup", "strong", JSON.stringify({ request_id: requestId }));
    return await this.#requestOutcome(requestId, { method: "GET", path, isBatchOnly, ...batchForm }, "lookup");
  }

  #buildBatchForm(operation: string, requestClass: RequestClass, body: string) {
    return {
      batchLine: `{"database":${this.#nameText},"${operation}":${body}}`,
      flowKey: requestClass + this.#path,
    };
  }

  #buildRequest(
    operation: "commit" | "read",
    requestClass: RequestClass,
    body: string,
    hasSmallReply = true,
  ): CallRequest {
    const isBatchable = hasSmallReply && body.length <= MAX_BATCHED_BODY_LENGTH;
    const { batchLine, flowKey } = this.#buildBatchForm(operation, requestClass, body);
    const [path, isReadOnly] = [`${this.#path}/${operation}`, operation === "read"];
    return {
      method: "POST",
      path,
      body,
      batchLine: isBatchable ? batchLine : undefined,
      flowKey,
      database: this.name,
      isReadOnly,
    };
  }

  /** Sends a commit, cancellation, lookup or read to the incarnation of this handle, or else to `incarnation`. */
  #sendRequest<T>(request: CallRequest, decodeReply: DecodeReply<T>, incarnation?: bigint, startMs?: number) {
    return this.#dispatcher.sendRequest(bindRequest(request, this.#incarnation ?? incarnation), decodeReply, {
      startMs,
    });
  }

  #requestOutcome(
    requestId: string,
    request: CallRequest,
    operation: OutcomeOperation,
    cacheOutcome?: (outcome: CommitOutcome) => void,
  ): Promise<CommitOutcome> {
    const decodeReply = (reply: WireOutcome & WireCommitRead) => {
      const outcome = decodeOutcome(requestId, reply);
      this.#dispatcher.sequences.recordSequence(this.name, BigInt((reply.read ?? reply).sequence));
      cacheOutcome?.(outcome);
      return addCommitRead(outcome, reply);
    };
    const send = (incarnation?: bigint, startMs?: number) =>
      this.#sendRequest(request, decodeReply, incarnation, startMs);
    let result;
    if (this.#incarnation !== undefined) result = send();
    else if (!isStringId(requestId)) result = sendTimedCall(requestId, send);
    else if (operation === "lookup") result = this.#bindings.sendLookup(this.name, requestId, send);
    else result = this.#bindings.sendBoundCall(this.name, requestId, send);
    return result.catch((error: unknown): CommitOutcome => {
      if (!(error instanceof RequestError)) throw error;
      if (error.reason === "request_id_expired") recordExpiredId(requestId);
      // An invalid cancellation or lookup proves nothing about the commit that it asks about.
      if (operation !== "commit" || error.status === "unknown") return convertToUnknown(requestId, error);
      return { status: "not_committed", requestId, reason: "invalid_request", message: error.message };
    });
  }

  /** Reads keys and one page of each range, from one snapshot. */
  async read(request: ReadRequest): Promise<ReadResult> {
    checkArgumentCount("read", arguments.length, 1);
    return await this.#sendRead(formatReadRequest(request, this.#dispatcher.sequences.getSequence(this.name)));
  }

  async #sendRead(read: FormattedRead): Promise<ReadResult> {
    const { body, maxEntryCount, consistency } = read;
    const callRequest = this.#buildRequest("read", consistency, body, maxEntryCount <= MAX_BATCHED_ENTRY_COUNT);
    const cacheResult = this.#transactions.cache.prepareRead(this.name, read);
    const result = await this.#sendRequest(callRequest, decodeReadResult);
    this.#dispatcher.sequences.recordSequence(this.name, result.sequence, read.minSequence);
    cacheResult?.(result);
    return result;
  }

  /** Reads one key, and returns `null` if it is absent. */
  async getEntry(key: Key, consistency?: Consistency): Promise<Entry | null> {
    checkArgumentCount("getEntry", arguments.length, 2);
    return (await this.read({ keys: [key], consistency })).entries[0] ?? null;
  }

  /** Iterates over `range`. Each page of 1,000 entries is one round trip and its own snapshot. */
  async *listEntries(range: KeyRange, options: ListOptions = {}): AsyncGenerator<Entry, void> {
    checkArgumentCount("listEntries", arguments.length, 2);
    const bounds = copyRange("range", range);
    const { limit = Infinity, reverse, consistency } = parseOptions(options, LIST_FIELDS);
    let cursor: string | null | undefined;
    for (let remainingCount = limit; remainingCount > 0 && cursor !== null;) {
      const read = { ...bounds, limit: Math.min(remainingCount, LIST_PAGE_ENTRY_COUNT), reverse, cursor };
      const page = (await this.read({ ranges: [read], consistency })).ranges[0]!;
      for (const entry of page.entries) yield entry;
      remainingCount -= page.count;
      cursor = page.cursor;
    }
  }

  /** Reads one page of the change feed. */
  async getChanges(options: ChangesOptions): Promise<FeedPage> {
    checkArgumentCount("getChanges", arguments.length, 1);
    return await this.#requestChanges(options, false);
  }

  async #requestChanges(options: ChangesOptions, extendsDeadline: boolean): Promise<FeedPage> {
    const fields = parseFields("options", options, { after: parseFeedPosition }, CHANGES_FIELDS);
    checkSelection(fields);
    const { after, prefix, limit, signal } = fields;
    const waitMs = Number(fields.waitMs ?? 0);
    const [keys, prefixes] = [fields.keys, fields.prefixes].map((list) => (list?.length ? list : undefined));
    const filter = { prefix, prefixes, keys };
    const parameters = { after, limit, wait_ms: waitMs, omit_empty: fields.omitEmpty ? "true" : undefined };
    const filterTexts = Object.entries(filter).map(([name, value]) => [name, value && JSON.stringify(value)] as const);
    const route = `${this.#path}/changes`;
    const path = appendQuery(route, { ...parameters, ...Object.fromEntries(filterTexts) });
    const sendPoll = (request: HttpRequest) =>
      this.#dispatcher.sendRequest({ ...request, feedDatabase: this.name, isReadOnly: true }, decodeFeedPage, {
        waitMs,
        signal,
        extendsDeadline,
      });
    const page = await sendPoll(
      path.length > MAX_POLL_PATH_LENGTH
        ? { method: "POST", path: appendQuery(route, parameters), body: JSON.stringify(filter) }
        : { method: "GET", path },
    );
    this.#dispatcher.sequences.recordSequence(this.name, page.nextAfter);
    return page;
  }

  /**
   * Iterates over every event after `after`, once each and in order, and resumes through any outage. It ends when
   * `signal` aborts, and throws an error that is not retryable, such as `feed_trimmed`.
   */
  async *watchChanges(options: WatchOptions): AsyncGenerator<FeedEvent, void> {
    checkArgumentCount("watchChanges", arguments.length, 1);
    yield* iterateChanges(
      this.#feedGroups,
      { name: this.name, getChanges: (poll) => this.#requestChanges(poll, true) },
      options,
    );
  }

  /**
   * Runs `transactionFunction` as a strictly serializable transaction, and runs it again after a conflict.
   *
   * It costs one round trip if the client's cache holds the current value of each key that it reads, and two if the
   * cache is cold or stale. A run may see stale or mutually inconsistent values, and is then discarded, so the
   * function must have no other effects. It is never run again while an earlier run can commit. Calls of one
   * client that would conflict with each other wait, run in turn, and share one commit.
   *
   * Throws what the function threw from current reads, a `RequestError` if a read failed, a `CommitError`, or a
   * `TooManyConflictsError`.
   */
  async transact<T>(transactionFunction: TransactionFunction<T>): Promise<TransactionOutput<T>> {
    const remedy = "it takes no request id or options; use commit(bundle, requestId), or read and set a marker key";
    checkArgumentCount("transact", arguments.length, 1, remedy);
    parseFunction("transactionFunction", transactionFunction);
    const queueKey = `${this.#incarnation}/${this.name}`;
    return await runTransaction(this, this.#transactions, queueKey, this.#dispatcher.config, transactionFunction);
  }
}
