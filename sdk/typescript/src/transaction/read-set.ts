/**
 * What one call of `transact` knows about the database, and which part of it the current run depends on.
 *
 * Observations outlive a run, so that the next run reads nothing that a rejection or a validation has just confirmed
 * or carried. Each records the sequence number at which this call last saw it to be true. If all observations of a
 * run share that number, they form one snapshot that was current during the call. An observation never changes
 * during a run, even if concurrent reads return different versions, so the checks match what the run saw.
 */

import type { BundleBuilder } from "../bundle.js";
import type { Database } from "../database.js";
import { RequestError } from "../errors.js";
import { compareValidKeys, containsKey, RANGE_FIELDS, type Key, type KeyRange } from "../key.js";
import type { MutationResult, Rejected } from "../outcome.js";
import { formatReadRequest, type RangeRead, type ReadResult } from "../read.js";
import { formatValue } from "../value.js";
import { convertToState, type KeyState, type ValueCache } from "./cache.js";
import type { Turn } from "./queue.js";
import { formatKey, parseKey, type KeyText, type ValueText } from "./text.js";

/** The limits of one read request. */
const MAX_READ_KEY_COUNT = 1000;
const MAX_READ_RANGE_COUNT = 100;
export const MAX_PAGE_ENTRY_COUNT = 10_000;
/** The length of the known values that one request reads again. */
const MAX_READ_VALUE_LENGTH = 16 << 20;
/** The result of so many keys is within the limit of a read, whatever their values and escapes. */
const MAX_UNDIVIDED_KEY_COUNT = 48;
const FEED_PAGE_EVENT_COUNT = 1000;

interface Observation<T> {
  content: T;
  /** `undefined` for a value from the cache or from another call. */
  confirmedSequence?: bigint;
  /** Whether the current run has read it. */
  isUsed: boolean;
}

export interface Page {
  read: RangeRead;
  values: (readonly [KeyText, ValueText])[];
  cursor: string | null;
  rangeToken: string;
}

/** The content of an observation on which a run depends. */
export type CheckedRead = { key: KeyText; state: KeyState } | { readText: string; page: Page };

/** Returns a range that includes the keys of `page`. */
export function getPageRange({ read }: Page): KeyRange {
  return Object.fromEntries(Object.entries(read).filter(([name]) => name in RANGE_FIELDS)) as KeyRange;
}

function listUsed<T>(observations: Map<string, Observation<T>>): [string, Observation<T>][] {
  return [...observations].filter(([, observation]) => observation.isUsed);
}

/** A page with a cursor covers its range up to its last key. */
function isKeyInPage({ read, values, cursor }: Page, key: Key): boolean {
  if (!containsKey(read, key)) return false;
  return cursor === null || compareValidKeys(key, parseKey(values.at(-1)![0])) * (read.reverse ? -1 : 1) <= 0;
}

export class ReadSet {
  readonly #keys = new Map<KeyText, Observation<KeyState>>();
  /** By the JSON text of the read. */
  readonly #pages = new Map<string, Observation<Page>>();
  /** The keys that the next read request will contain. */
  #batch?: { keys: Set<KeyText>; completion: Promise<void> };
  /** After a conflict the cache is suspect, and a function could meet one further stale key in each run. */
  #usesCache = true;
  /** The sequence numbers of the snapshots that `refreshReads` last read, by position. */
  #snapshots = new Map<string, bigint>();

  constructor(
    private readonly database: Database,
    private readonly cache: ValueCache,
  ) {}

  /** Replaces the observations that the client's other calls have outdated, and adds those of the batch of the turn. */
  startTurn({ reads, staleReads }: Turn): void {
    for (const [key, observation] of this.#keys) {
      // The previous run may have read the key from the writes of another call.
      observation.isUsed = true;
      if (!staleReads.hasKey(key) && !this.cache.hasOtherVersion(this.database.name, key, observation.content))
        continue;
      const content = this.cache.getState(this.database.name, key);
      if (content === undefined) this.#keys.delete(key);
      else this.#keys.set(key, { content, isUsed: true });
    }
    for (const [readText, { content, isUsed }] of this.#pages) {
      if (!isUsed || staleReads.hasRange(getPageRange(content))) this.#pages.delete(readText);
    }
    for (const read of reads) {
      if ("key" in read) this.#keys.set(read.key, { content: read.state, isUsed: true });
      else this.#pages.set(read.readText, { content: read.page, isUsed: true });
    }
  }

  /** Returns whether the client has seen a later version of a key that the run used. */
  isOutdated(): boolean {
    return this.#listUsedStates().some(([key, state]) => this.cache.hasOtherVersion(this.database.name, key, state));
  }

  /** Returns the probable value of `key` if one is known. The run does not depend on it. */
  guessValue(key: KeyText): ValueText | null | undefined {
    const cachedState = this.cache.getState(this.database.name, key);
    const state = cachedState === undefined ? this.#keys.get(key)?.content : cachedState;
    return state && state.value;
  }

  startRun(usesCache: boolean): void {
    this.#usesCache = usesCache;
    for (const observation of [...this.#keys.values(), ...this.#pages.values()]) observation.isUsed = false;
  }

  /** Makes the run depend on `keys`. Calls in the same microtask read their missing keys in one round trip. */
  async loadKeys(keys: KeyText[]): Promise<void> {
    let completion;
    for (const key of keys) {
      const observation = this.#keys.get(key);
      const content = observation || !this.#usesCache ? undefined : this.cache.getState(this.database.name, key);
      if (observation) {
        observation.isUsed = true;
      } else if (content !== undefined) {
        this.#keys.set(key, { content, isUsed: true });
      } else {
        this.#batch ??= { keys: new Set(), completion: Promise.resolve().then(() => this.#readBatch()) };
        this.#batch.keys.add(key);
        completion = this.#batch.completion;
      }
    }
    await completion;
  }

  async #readBatch(): Promise<void> {
    const keys = [...this.#batch!.keys];
    this.#batch = undefined;
    for (const [key, content, sequence] of (await this.#readInParts(keys, [])).states) {
      if (!this.#keys.has(key)) this.#recordState(key, content, sequence);
    }
  }

  /** Sends as many concurrent requests as the limits of a read require. Each result has its own sequence number. */
  async #readInParts(keys: KeyText[], ranges: (RangeRead & { limit: number })[]) {
    const requests: { keys: Key[]; ranges: typeof ranges }[] = [];
    let valueLength = Infinity;
    for (const key of keys) {
      if (valueLength > MAX_READ_VALUE_LENGTH || requests.at(-1)!.keys.length === MAX_READ_KEY_COUNT) {
        requests.push({ keys: [], ranges: [] });
        valueLength = 0;
      }
      requests.at(-1)!.keys.push(parseKey(key));
      valueLength += this.getValue(key)?.length ?? 0;
    }
    for (const range of ranges) {
      const lastRanges = requests.at(-1)?.ranges;
      const hasCapacity =
        lastRanges &&
        lastRanges.length < MAX_READ_RANGE_COUNT &&
        lastRanges.reduce((sum, { limit }) => sum + limit, range.limit) <= MAX_PAGE_ENTRY_COUNT;
      if (hasCapacity) lastRanges.push(range);
      else requests.push({ keys: [], ranges: [range] });
    }
    const results = (await Promise.all(requests.map(({ keys, ranges }) => this.#readDividing(keys, ranges)))).flat();
    const entries = results.flatMap(({ entries, sequence }) => entries.map((entry) => ({ entry, sequence })));
    return {
      states: entries.map(({ entry, sequence }, index) => [keys[index]!, convertToState(entry), sequence] as const),
      snapshots: new Map(results.map(({ position, sequence }) => [position, sequence])),
      tokens: results.flatMap(({ ranges, sequence }) => ranges.map(({ rangeToken }) => ({ rangeToken, sequence }))),
    };
  }

  /** Divides a request that is invalid, because its values may be too large together. */
  async #readDividing(keys: Key[], ranges: RangeRead[]): Promise<ReadResult[]> {
    try {
      return [await this.database.read({ keys, ranges })];
    } catch (error) {
      const isInvalid = error instanceof RequestError && error.reason === "invalid_request";
      if (!isInvalid || keys.length <= MAX_UNDIVIDED_KEY_COUNT) throw error;
      const middle = keys.length >> 1;
      const halves = [this.#readDividing(keys.slice(0, middle), []), this.#readDividing(keys.slice(middle), ranges)];
      return (await Promise.all(halves)).flat();
    }
  }

  getValue(key: KeyText): ValueText | null {
    return this.#keys.get(key)?.content?.value ?? null;
  }

  /** Makes the run depend on one page of a range, and returns it. */
  async loadPage(read: RangeRead): Promise<Page> {
    const readText = formatReadRequest({ ranges: [read] }).body;
    if (!this.#pages.has(readText)) {
      const { ranges, sequence } = await this.database.read({ ranges: [read] });
      const { entries, cursor, rangeToken } = ranges[0]!;
      const values = entries.map(({ key, value }) => [formatKey(key), formatValue(value, { isParsed: true })] as const);
      const content = { read, values, cursor, rangeToken };
      const loaded = { content, confirmedSequence: sequence, isUsed: true };
      this.#pages.set(readText, this.#pages.get(readText) ?? loaded);
    }
    const observation = this.#pages.get(readText)!;
    observation.isUsed = true;
    return observation.content;
  }

  #recordState(key: KeyText, content: KeyState, sequence: bigint): void {
    this.#keys.set(key, { content, confirmedSequence: sequence, isUsed: true });
  }

  /** Appends one check per used key, then one per used page. */
  appendChecks(bundle: BundleBuilder<MutationResult[]>): void {
    for (const [key, { content }] of listUsed(this.#keys)) {
      bundle.checkVersionstamp(parseKey(key), content?.versionstamp ?? null);
    }
    for (const [, { content }] of listUsed(this.#pages)) bundle.checkRangeUnchanged(content.rangeToken);
  }

  /** Returns one element per check of `appendChecks`. */
  listCheckedReads(): CheckedRead[] {
    const pages = listUsed(this.#pages).map(([readText, { content }]) => ({ readText, page: content }));
    return [...this.#listUsedStates().map(([key, state]) => ({ key, state })), ...pages];
  }

  #listUsedStates(): [KeyText, KeyState][] {
    return listUsed(this.#keys).map(([key, { content }]) => [key, content]);
  }

  /** Removes the values from the cache that the run used without a confirmation. Returns whether there were any. */
  evictUnconfirmedKeys(): boolean {
    const observations = listUsed(this.#keys).filter(([, { confirmedSequence }]) => confirmedSequence === undefined);
    for (const [key] of observations) this.cache.removeState(this.database.name, key);
    return observations.length > 0;
  }

  /** Learns from a rejection of the checks. It lists every failed check, so the others held. */
  applyRejection({ failedChecks, sequence }: Rejected): void {
    const failures = new Map(failedChecks.map((check) => [check.index, check]));
    const states = this.#listUsedStates();
    states.forEach(([key, state], index) => {
      const failure = failures.get(index);
      if (!failure?.erased) return this.#recordState(key, failure ? convertToState(failure.entry) : state, sequence);
      // The next run reads the key.
      this.cache.removeState(this.database.name, key);
      this.#keys.delete(key);
    });
    this.#confirmPages((index) => (failures.has(states.length + index) ? undefined : sequence));
  }

  /**
   * `getSequence` returns the sequence number at which a used page is unchanged. The other used pages are discarded.
   * Returns whether all were unchanged.
   */
  #confirmPages(getSequence: (index: number, page: Page) => bigint | undefined): boolean {
    const pageCount = this.#pages.size;
    listUsed(this.#pages).forEach(([readText, observation], index) => {
      observation.confirmedSequence = getSequence(index, observation.content);
      if (observation.confirmedSequence === undefined) this.#pages.delete(readText);
    });
    return this.#pages.size === pageCount;
  }

  /**
   * Returns whether the run read one snapshot that was current during the call. If that is not yet known, one strong
   * read decides it, and supplies the values for the next run.
   */
  async validateReads(): Promise<boolean> {
    const sequences = this.#listUsedSequences();
    if (sequences.size <= 1 && !sequences.has(undefined)) return true;
    if (!(await this.refreshReads())) return false;
    const snapshots = this.#snapshots;
    if (snapshots.size <= 1) return true;
    // The reads hold at the last of `snapshots` if nothing was written before it, and nothing is missing after it. The
    // feed cannot prove the latter, because it shows a purge or an expiry only when the keys are removed.
    if (!(await this.refreshReads())) return false;
    return this.#snapshots.size === 1 || !(await this.#hasWriteBetween(snapshots));
  }

  #listUsedSequences(): Set<bigint | undefined> {
    const observations = [...listUsed(this.#keys), ...listUsed(this.#pages)];
    return new Set(observations.map(([, observation]) => observation.confirmedSequence));
  }

  /** Returns whether a used key or page may have got a value between the first and the last of `snapshots`. */
  async #hasWriteBetween(snapshots: Map<string, bigint>): Promise<boolean> {
    const [first, ...later] = [...snapshots].sort(([, left], [, right]) => Number(left - right));
    const [pages, lastSequence, unpassedSnapshots] = [listUsed(this.#pages), later.at(-1)![1], new Map(later)];
    const isUsed = (key: Key) =>
      this.#keys.get(formatKey(key))?.isUsed || pages.some(([, { content }]) => isKeyInPage(content, key));
    try {
      for (let [after, sequence] = first!; sequence < lastSequence;) {
        const limit = Math.min(Number(lastSequence - sequence), FEED_PAGE_EVENT_COUNT);
        const { events, position, nextAfter } = await this.database.getChanges({ after, limit });
        const changes = events.flatMap((event) => event.changes);
        if (events.length === 0 || changes.some(({ key, value }) => value !== null && isUsed(key))) return true;
        for (const event of events) unpassedSnapshots.delete(event.position);
        [after, sequence] = [position, nextAfter];
      }
      // A snapshot that the feed has not passed belongs to another history.
      return unpassedSnapshots.size > 0;
    } catch (error) {
      if (error instanceof RequestError && error.reason === "feed_trimmed") return true;
      throw error;
    }
  }

  /** Reads the used keys again and recounts the used pages, in one round trip. Returns whether nothing has changed. */
  async refreshReads(): Promise<boolean> {
    const states = this.#listUsedStates();
    // A count of as many keys as the page had yields the same token if the page is unchanged.
    const ranges = listUsed(this.#pages).map(([, { content }]) => ({
      ...content.read,
      limit: Math.max(content.values.length, 1),
      count: true,
    }));
    const current = await this.#readInParts(
      states.map(([key]) => key),
      ranges,
    );
    this.#snapshots = current.snapshots;
    for (const state of current.states) this.#recordState(...state);
    const getPageSequence = (index: number, page: Page) =>
      current.tokens[index]?.rangeToken === page.rangeToken ? current.tokens[index].sequence : undefined;
    return (
      this.#confirmPages(getPageSequence) &&
      states.every(([, state], index) => state?.versionstamp === current.states[index]![1]?.versionstamp)
    );
  }
}
