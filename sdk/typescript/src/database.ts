/** The operations on one database. */

import type { BundleBuilder } from "./bundle.js";
import { appendQuery, type Dispatcher } from "./dispatcher.js";
import { RequestError } from "./errors.js";
import type { FeedPoller, WatchOptions } from "./feed.js";
import type { HttpRequest } from "./http.js";
import { encodeKey, type Key, type KeyRange } from "./key.js";
import {
  convertToUnknown,
  decodeOutcome,
  type CommitOutcome,
  type MutationResult,
  type WireOutcome,
} from "./outcome.js";
import {
  decodeFeedPage,
  decodeReadResult,
  formatReadRequest,
  type Consistency,
  type FeedEvent,
  type FeedPage,
  type ReadRequest,
  type ReadResult,
} from "./read.js";
import { generateRequestId } from "./request-id.js";
import type { ValueCache } from "./transaction/cache.js";
import { runTransaction, type TransactionFunction, type TransactionOutput } from "./transaction/run.js";
import type { Entry } from "./value.js";

const LIST_PAGE_ENTRY_COUNT = 1000;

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

export function formatDatabasePath(name: string): string {
  return `/v1/databases/${encodeURIComponent(name)}`;
}

/** A handle to one database, from `Client.getDatabase`. Reads throw a `RequestError` if they fail. */
export class Database {
  readonly name: string;
  readonly #path: string;
  readonly #dispatcher: Dispatcher;
  readonly #cache: ValueCache;
  readonly #feedPoller: FeedPoller;

  /** @internal */
  constructor(name: string, dispatcher: Dispatcher, cache: ValueCache, feedPoller: FeedPoller) {
    this.name = name;
    this.#path = formatDatabasePath(name);
    this.#dispatcher = dispatcher;
    this.#cache = cache;
    this.#feedPoller = feedPoller;
  }

  /** Commits `bundle`, or returns the recorded outcome of `requestId`. A failure is an outcome, not an exception. */
  async commit<Results extends MutationResult[]>(
    bundle: BundleBuilder<Results>,
    requestId: string = generateRequestId(),
  ): Promise<CommitOutcome<Results>> {
    const request = { method: "POST", path: `${this.#path}/commit`, body: bundle.formatRequest(requestId) } as const;
    return (await this.#requestOutcome(requestId, request, true)) as CommitOutcome<Results>;
  }

  /** Returns the recorded outcome of `requestId`. If there is none, no copy of that request can commit from now on. */
  cancel(requestId: string): Promise<CommitOutcome> {
    const body = JSON.stringify({ request_id: requestId });
    return this.#requestOutcome(requestId, { method: "POST", path: `${this.#path}/cancel`, body }, false);
  }

  /** Returns the recorded outcome of `requestId`, or `unknown` with the reason `not_seen`. Changes nothing. */
  lookup(requestId: string): Promise<CommitOutcome> {
    const path = `${this.#path}/requests/${encodeURIComponent(requestId)}`;
    return this.#requestOutcome(requestId, { method: "GET", path }, false);
  }

  async #requestOutcome(requestId: string, request: HttpRequest, isCommit: boolean): Promise<CommitOutcome> {
    try {
      return await this.#dispatcher.sendRequest(request, (reply: WireOutcome) => decodeOutcome(requestId, reply));
    } catch (error) {
      if (!(error instanceof RequestError)) throw error;
      // An invalid cancellation or lookup proves nothing about the commit that it asks about.
      if (!isCommit || error.status === "unknown") return convertToUnknown(requestId, error);
      return { status: "not_committed", requestId, reason: "invalid_request", message: error.message };
    }
  }

  /** Reads keys and one page of each range, from one snapshot. */
  async read(request: ReadRequest): Promise<ReadResult> {
    const body = formatReadRequest(request);
    return await this.#dispatcher.sendRequest({ method: "POST", path: `${this.#path}/read`, body }, decodeReadResult);
  }

  /** Reads one key, and returns `null` if it is absent. */
  async getEntry(key: Key, consistency?: Consistency): Promise<Entry | null> {
    return (await this.read({ keys: [key], consistency })).entries[0] ?? null;
  }

  /** Iterates over `range`. Each page of 1,000 entries is one round trip and its own snapshot. */
  async *listEntries(range: KeyRange, options: ListOptions = {}): AsyncGenerator<Entry, void> {
    const { limit = Infinity, reverse, consistency } = options;
    if (!(limit >= 0)) throw new RangeError(`limit is ${limit}, expected at least 0`);
    let cursor: string | null | undefined;
    for (let remainingCount = limit; remainingCount > 0 && cursor !== null;) {
      const read = { ...range, limit: Math.min(remainingCount, LIST_PAGE_ENTRY_COUNT), reverse, cursor };
      const page = (await this.read({ ranges: [read], consistency })).ranges[0]!;
      for (const entry of page.entries) yield entry;
      remainingCount -= page.count;
      cursor = page.cursor;
    }
  }

  /** Reads one page of the change feed. */
  async getChanges({ after, prefix, limit, waitMs, signal }: ChangesOptions): Promise<FeedPage> {
    const parameters = { after, limit, wait_ms: waitMs, prefix: prefix && JSON.stringify(encodeKey(prefix)) };
    const path = appendQuery(`${this.#path}/changes`, parameters);
    return await this.#dispatcher.sendRequest({ method: "GET", path }, decodeFeedPage, { waitMs, signal });
  }

  /**
   * Iterates over every event after `after`, once each and in order, and resumes through any outage. It ends when
   * `signal` aborts, and throws an error that is not retryable, such as `feed_trimmed`.
   */
  watchChanges(options: WatchOptions): AsyncGenerator<FeedEvent, void> {
    return this.#feedPoller.watchChanges(this, options);
  }

  /**
   * Runs `transactionFunction` as a strictly serializable transaction, and runs it again after a conflict.
   *
   * It costs one round trip if the client's cache holds the current value of each key that it reads, and two if the
   * cache is cold or stale. A run may see stale or mutually inconsistent values, and is then discarded, so the
   * function must have no other effects. It is never run again after a commit with an unknown outcome.
   *
   * Throws what the function threw from current reads, a `RequestError` if a read failed, a `CommitError`, or a
   * `TooManyConflictsError`.
   */
  transact<T>(transactionFunction: TransactionFunction<T>): Promise<TransactionOutput<T>> {
    return runTransaction(this, this.#cache, this.#dispatcher.config.maxTransactionRunCount, transactionFunction);
  }
}
