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
import type { MutationResult, Rejected } from "../outcome.js";
import { formatReadRequest, type RangeRead } from "../read.js";
import { formatValue, type Entry } from "../value.js";
import type { KeyState, ValueCache } from "./cache.js";
import { formatKey, parseKey, type KeyText, type ValueText } from "./text.js";

interface Observation<T> {
  content: T;
  /** `undefined` for a value from the cache. */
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

function convertToState(entry: Entry | null | undefined): KeyState {
  return entry ? { value: formatValue(entry.value), versionstamp: entry.versionstamp } : null;
}

function listUsed<T>(observations: Map<string, Observation<T>>): [string, Observation<T>][] {
  return [...observations].filter(([, observation]) => observation.isUsed);
}

export class ReadSet {
  readonly #keys = new Map<KeyText, Observation<KeyState>>();
  /** By the JSON text of the read. */
  readonly #pages = new Map<string, Observation<Page>>();
  /** The keys that the next read request will contain. */
  #batch?: { keys: Set<KeyText>; completion: Promise<void> };

  constructor(
    private readonly database: Database,
    private readonly cache: ValueCache,
  ) {}

  startRun(): void {
    for (const observation of [...this.#keys.values(), ...this.#pages.values()]) observation.isUsed = false;
  }

  /** Makes the run depend on `keys`. Calls in the same microtask read their missing keys with one request. */
  async loadKeys(keys: KeyText[]): Promise<void> {
    let completion;
    for (const key of keys) {
      const observation = this.#keys.get(key);
      const content = observation ? undefined : this.cache.getState(this.database.name, key);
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
    const { entries, sequence } = await this.database.read({ keys: keys.map(parseKey) });
    keys.forEach((key, index) => {
      if (!this.#keys.has(key)) this.recordState(key, convertToState(entries[index]), sequence);
    });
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
      const values = entries.map(({ key, value }) => [formatKey(key), formatValue(value)] as const);
      const loaded = { content: { read, values, cursor, rangeToken }, confirmedSequence: sequence, isUsed: true };
      this.#pages.set(readText, this.#pages.get(readText) ?? loaded);
    }
    const observation = this.#pages.get(readText)!;
    observation.isUsed = true;
    return observation.content;
  }

  /** Stores the durable `content` of `key` at `sequence`, here and in the cache. */
  recordState(key: KeyText, content: KeyState, sequence: bigint): void {
    this.cache.insertState(this.database.name, key, content);
    this.#keys.set(key, { content, confirmedSequence: sequence, isUsed: true });
  }

  /** Appends one check per used key, then one per used page. */
  appendChecks(bundle: BundleBuilder<MutationResult[]>): void {
    for (const [key, { content }] of listUsed(this.#keys)) {
      bundle.checkVersionstamp(parseKey(key), content?.versionstamp ?? null);
    }
    for (const [, { content }] of listUsed(this.#pages)) bundle.checkRangeUnchanged(content.rangeToken);
  }

  /** Returns the number of keys and pages that the run depends on. */
  countUsedReads(): number {
    return listUsed(this.#keys).length + listUsed(this.#pages).length;
  }

  listUsedStates(): [KeyText, KeyState][] {
    return listUsed(this.#keys).map(([key, { content }]) => [key, content]);
  }

  /** Learns from a rejection of the checks. It lists every failed check, so the others held. */
  applyRejection({ failedChecks, sequence }: Rejected): void {
    const failures = new Map(failedChecks.map(({ index, entry }) => [index, entry]));
    const states = this.listUsedStates();
    states.forEach(([key, state], index) => {
      this.recordState(key, failures.has(index) ? convertToState(failures.get(index)) : state, sequence);
    });
    this.#confirmPages(sequence, (index) => !failures.has(states.length + index));
  }

  /** Confirms each used page that is unchanged and discards the others. Returns whether all were unchanged. */
  #confirmPages(sequence: bigint, isUnchanged: (index: number, page: Page) => boolean): boolean {
    const pageCount = this.#pages.size;
    listUsed(this.#pages).forEach(([readText, observation], index) => {
      observation.confirmedSequence = sequence;
      if (!isUnchanged(index, observation.content)) this.#pages.delete(readText);
    });
    return this.#pages.size === pageCount;
  }

  /**
   * Returns whether the run read one snapshot that was current during the call. If that is not yet known, one strong
   * read decides it, and supplies the values for the next run.
   */
  async validateReads(): Promise<boolean> {
    const observations = [...listUsed(this.#keys), ...listUsed(this.#pages)];
    const sequences = new Set(observations.map(([, observation]) => observation.confirmedSequence));
    return (sequences.size <= 1 && !sequences.has(undefined)) || (await this.refreshReads());
  }

  /** Reads the used keys again and recounts the used pages, in one request. Returns whether nothing has changed. */
  async refreshReads(): Promise<boolean> {
    const states = this.listUsedStates();
    // A count of as many keys as the page had yields the same token if the page is unchanged.
    const ranges = listUsed(this.#pages).map(([, { content }]) => ({
      ...content.read,
      limit: Math.max(content.values.length, 1),
      count: true,
    }));
    const result = await this.database.read({ keys: states.map(([key]) => parseKey(key)), ranges });
    states.forEach(([key], index) => this.recordState(key, convertToState(result.entries[index]), result.sequence));
    const isPageUnchanged = (index: number, page: Page) => result.ranges[index]?.rangeToken === page.rangeToken;
    return (
      this.#confirmPages(result.sequence, isPageUnchanged) &&
      states.every(([, state], index) => state?.versionstamp === result.entries[index]?.versionstamp)
    );
  }
}
