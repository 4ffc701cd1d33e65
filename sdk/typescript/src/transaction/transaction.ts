/** One run of a transaction function. */

import { BundleBuilder, parseAddOptions, type AddOptions, type BundleElement, type TtlOptions } from "../bundle.js";
import { RequestError } from "../errors.js";
import { compareValidKeys, containsKey, copyRange, encodeKeys, type Key, type KeyRange } from "../key.js";
import type { MutationResult } from "../outcome.js";
import { allowUndefined, checkArgumentCount, parseBoolean, parseFields, parseTotalLimit } from "../validation.js";
import { formatValue, type Integer, type Value } from "../value.js";
import { isValidSet, type Run } from "./batch.js";
import { Footprint, KeySet } from "./footprint.js";
import { getPageRange, MAX_PAGE_ENTRY_COUNT, type CheckedRead, type Page, type ReadSet } from "./read-set.js";
import { formatKey, parseKey, parseValue, type KeyText } from "./text.js";
import { applyUpdate, applyWrite, createAddition, isReplacement, WriteSet, type CounterUpdate } from "./write-set.js";

/**
 * A run's reads are validated after this many, and whenever their number has doubled, because a function may loop for
 * ever on values that no committed state has.
 */
const FIRST_VALIDATION_READ_COUNT = 256;

/** A read sees the writes that the run made before it, except those of `pushValue`. Writes are buffered. */
export interface Transaction {
  /** Returns the value of `key`, or `null` if it is absent. */
  getValue(key: Key): Promise<Value | null>;
  /** Returns the values of `keys`, in at most one round trip. */
  getValues<const Keys extends readonly Key[]>(keys: Keys): Promise<{ -readonly [Index in keyof Keys]: Value | null }>;
  /**
   * Returns the first `limit` entries of `range`, or the last ones in descending order if `reverse`. A concurrent
   * insertion, change or removal in the part that was read is a conflict.
   */
  listValues(range: KeyRange, options: { limit: number; reverse?: boolean }): Promise<{ key: Key; value: Value }[]>;
  setValue(key: Key, value: Value, options?: TtlOptions): void;
  deleteKey(key: Key): void;
  deleteRange(range: KeyRange): void;
  /**
   * Adds `amount` to a counter. Like the next two methods, it causes no conflict unless the run also reads the counter.
   * Without `clamp`, a sum outside the bounds makes `transact` throw a `CommitError` with the reason `out_of_bounds`.
   */
  addToCounter(key: Key, amount: Integer, options?: AddOptions): void;
  /** Keeps the smaller of the counter and `amount`. An absent key takes `amount`. */
  keepMinimum(key: Key, amount: Integer, options?: TtlOptions): void;
  /** Keeps the larger of the counter and `amount`. An absent key takes `amount`. */
  keepMaximum(key: Key, amount: Integer, options?: TtlOptions): void;
  /** Appends `value` to the queue under `prefix`. The commit generates its key, so the run cannot read it. */
  pushValue(prefix: Key, value: Value, options?: TtlOptions): void;
}

/**
 * Returns the promise of `read`, whose rejection is never unhandled. A function that awaits its reads in turn stops at the
 * first failure, and a second one would end a Node.js process.
 */
function startHandledRead<T>(read: () => Promise<T>): Promise<T> {
  const result = read();
  result.catch(() => undefined);
  return result;
}

export class TransactionRun implements Transaction {
  /** Ends the transaction even if the function ignores the error. */
  readError?: RequestError;
  readonly #bundle = Object.assign(new BundleBuilder<MutationResult[]>(), { isTransaction: true });
  readonly #validSets = new Set<BundleElement>();
  readonly #writes: WriteSet;
  readonly #hasEarlierWrites: boolean;
  readonly #pushedRanges = new KeySet();
  /** Whether a counter update fails on the value that the client has last seen. */
  #expectsRejection = false;
  readonly #readCompletions: Promise<unknown>[] = [];
  readonly #reads: ReadSet;
  #isFinished = false;
  #completedReadCount = 0;
  #nextValidationReadCount = FIRST_VALIDATION_READ_COUNT;
  /** While a validation runs, new reads wait for this. It never resolves if the run is discarded. */
  #validation?: Promise<void>;
  #discardRun!: () => void;
  /** Resolves if a validation discards the run, whose function then never resumes. */
  readonly cancellation = new Promise<void>((resolve) => (this.#discardRun = resolve));
  /** What the run had read, if a validation has discarded it. */
  discardedReads?: CheckedRead[];

  constructor(reads: ReadSet, usesCache: boolean, earlierWrites: WriteSet | undefined) {
    this.#reads = reads;
    this.#writes = earlierWrites?.takeSnapshot() ?? new WriteSet();
    this.#hasEarlierWrites = !this.#writes.isEmpty();
    reads.startRun(usesCache);
  }

  getValue(key: Key): Promise<Value | null> {
    return startHandledRead(async () => {
      checkArgumentCount("getValue", arguments.length, 1);
      return (await this.getValues([key]))[0];
    });
  }

  getValues<const Keys extends readonly Key[]>(keys: Keys) {
    return startHandledRead(async () => {
      checkArgumentCount("getValues", arguments.length, 1);
      const keyTexts = encodeKeys("keys", keys).map((key) => JSON.stringify(key));
      const writes = keyTexts.map((key) => this.#writes.findWrite(key));
      await this.#trackRead(() => this.#reads.loadKeys(keyTexts.filter((_, index) => !isReplacement(writes[index]))));
      const values = keyTexts.map((key, index) => applyWrite(writes[index], this.#reads.getValue(key)));
      return values.map((text) => (text === null ? null : parseValue(text))) as {
        -readonly [Index in keyof Keys]: Value | null;
      };
    });
  }

  listValues(range: KeyRange, options: { limit: number; reverse?: boolean }) {
    return startHandledRead(async () => {
      checkArgumentCount("listValues", arguments.length, 2);
      const fields = parseFields(
        "options",
        options,
        { limit: parseTotalLimit },
        { reverse: allowUndefined(parseBoolean) },
      );
      const [copiedRange, writes] = [copyRange("range", range), this.#writes.takeSnapshot()];
      return await this.#trackRead(() => this.#readPages(copiedRange, fields.limit, fields.reverse ?? false, writes));
    });
  }

  async #readPages(range: KeyRange, limit: number, reverse: boolean, writes: WriteSet) {
    const isBeyond = (key: Key, bound: Key) => compareValidKeys(key, bound) * (reverse ? -1 : 1) > 0;
    const values = [];
    let storedRange: KeyRange | undefined = range;
    let storedCount = 0;
    let cursor: string | null | undefined;
    let previousLastKey: Key | undefined;
    while (storedRange && cursor !== null && values.length < limit) {
      const remainingRange = writes.skipDeletedRanges(storedRange, reverse, previousLastKey);
      if (remainingRange !== storedRange) [storedRange, cursor] = [remainingRange, undefined];
      let page: Pick<Page, "values" | "cursor"> = { values: [], cursor: null };
      if (storedRange) {
        // The keys that earlier pages had in vain double the size of the next.
        const deletedCount = writes.countDeletedKeys(storedRange) + Math.max(storedCount - values.length, 0);
        const pageLimit = Math.min(limit - values.length + deletedCount, MAX_PAGE_ENTRY_COUNT);
        page = await this.#reads.loadPage({ ...storedRange, limit: pageLimit, reverse, cursor });
      }
      storedCount += page.values.length;
      // A page with a cursor covers the range up to its last key.
      const lastKey = page.cursor === null ? undefined : parseKey(page.values.at(-1)![0]);
      const isCovered = (key: Key) =>
        containsKey(range, key) &&
        (!previousLastKey || isBeyond(key, previousLastKey)) &&
        (!lastKey || !isBeyond(key, lastKey));
      const view = writes.applyToPage(isCovered, page.values);
      values.push(...(reverse ? view.reverse() : view));
      [cursor, previousLastKey] = [page.cursor, lastKey];
    }
    return values.slice(0, limit).map(({ key, value }) => ({ key, value: parseValue(value) }));
  }

  setValue(key: Key, value: Value, options?: TtlOptions): void {
    checkArgumentCount("setValue", arguments.length, 3);
    // A getter or `toJSON` is evaluated once, so the cache cannot hold another value than the one that commits.
    const valueText = formatValue(value, { shouldSortFields: true });
    const copiedValue = parseValue(valueText);
    this.#appendMutation((bundle) => bundle.setValue(key, copiedValue, options));
    const mutation = this.#bundle.mutations.at(-1)!;
    if (isValidSet(copiedValue, mutation.value!, options?.ttlMs)) this.#validSets.add(mutation);
    this.#writes.replaceValue(formatKey(key), valueText);
  }

  deleteKey(key: Key): void {
    checkArgumentCount("deleteKey", arguments.length, 1);
    this.#appendMutation((bundle) => bundle.deleteKey(key));
    this.#writes.replaceValue(formatKey(key), null);
  }

  deleteRange(range: KeyRange): void {
    checkArgumentCount("deleteRange", arguments.length, 1);
    this.#appendMutation((bundle) => bundle.deleteRange(range));
    this.#writes.deleteRange(copyRange("range", range));
  }

  addToCounter(key: Key, amount: Integer, options?: AddOptions): void {
    checkArgumentCount("addToCounter", arguments.length, 3);
    this.#appendMutation((bundle) => bundle.addToCounter(key, amount, options));
    this.#updateCounter(formatKey(key), createAddition(BigInt(amount), parseAddOptions(options)));
  }

  keepMinimum(key: Key, amount: Integer, options?: TtlOptions): void {
    checkArgumentCount("keepMinimum", arguments.length, 3);
    this.#appendMutation((bundle) => bundle.keepMinimum(key, amount, options));
    const operand = BigInt(amount);
    this.#updateCounter(formatKey(key), (counter = operand) => (counter < operand ? counter : operand));
  }

  keepMaximum(key: Key, amount: Integer, options?: TtlOptions): void {
    checkArgumentCount("keepMaximum", arguments.length, 3);
    this.#appendMutation((bundle) => bundle.keepMaximum(key, amount, options));
    const operand = BigInt(amount);
    this.#updateCounter(formatKey(key), (counter = operand) => (counter > operand ? counter : operand));
  }

  pushValue(prefix: Key, value: Value, options?: TtlOptions): void {
    checkArgumentCount("pushValue", arguments.length, 3);
    this.#appendMutation((bundle) => bundle.pushValue(prefix, value, options));
    this.#pushedRanges.insertRange(copyRange("range", { prefix }));
  }

  /** Ends the run, after the reads that the function did not await. */
  async finishRun(): Promise<void> {
    this.#isFinished = true;
    await Promise.race([Promise.all(this.#readCompletions), this.cancellation]);
  }

  hasMutations(): boolean {
    return this.#bundle.mutations.length > 0;
  }

  /** Returns the footprint of `reads` and of the run's mutations. */
  buildFootprint(reads: CheckedRead[]): Footprint {
    const footprint = new Footprint();
    for (const read of reads) {
      if ("key" in read) footprint.reads.insertKey(read.key);
      else footprint.reads.insertRange(getPageRange(read.page));
    }
    for (const { key, deletedRange } of this.#bundle.mutations) {
      if (key) footprint.writes.insertKey(key);
      if (deletedRange) footprint.writes.insertRange(deletedRange);
    }
    footprint.writes.updateCounts(this.#pushedRanges, 1);
    return footprint;
  }

  /** Returns a check for each read of the finished run, and its mutations if it `shouldCommit`. */
  buildRun(shouldCommit: boolean): Run {
    this.#reads.appendChecks(this.#bundle);
    const reads = this.#reads.listCheckedReads();
    return {
      checks: this.#bundle.checks,
      reads,
      mutations: shouldCommit ? this.#bundle.mutations : [],
      validSets: this.#validSets,
      writes: this.#writes,
      pushedRanges: this.#pushedRanges,
      footprint: this.buildFootprint(reads),
      expectsRejection: this.#expectsRejection,
    };
  }

  #updateCounter(key: KeyText, update: CounterUpdate): void {
    const [write, storedValue] = [this.#writes.findWrite(key), this.#reads.guessValue(key)];
    if (storedValue !== undefined || isReplacement(write)) {
      this.#expectsRejection ||= applyUpdate(update, applyWrite(write, storedValue ?? null)) === undefined;
    }
    this.#writes.updateCounter(key, update);
  }

  #appendMutation(appendTo: (bundle: BundleBuilder<MutationResult[]>) => void): void {
    this.#requireUnfinished();
    appendTo(this.#bundle);
  }

  #trackRead<T>(startRead: () => Promise<T>): Promise<T> {
    this.#requireUnfinished();
    if (this.#completedReadCount >= this.#nextValidationReadCount) {
      this.#nextValidationReadCount = 2 * this.#completedReadCount;
      this.#validation ??= this.#validateReads();
    }
    const result = this.#validation ? this.#validation.then(startRead) : startRead();
    const recordError = (error: unknown) => error instanceof RequestError && (this.readError = error);
    this.#readCompletions.push(result.then(() => this.#completedReadCount++, recordError));
    return result;
  }

  async #validateReads(): Promise<void> {
    // A read that is in flight would add observations that the validation has not confirmed.
    await Promise.all(this.#readCompletions.splice(0));
    const checkedReads = this.#reads.listCheckedReads();
    // No read can tell whether the writes of earlier runs will commit, and so whether they form a valid state.
    if (this.#hasEarlierWrites || !(await this.#reads.validateReads())) {
      this.discardedReads = checkedReads;
      await new Promise(() => this.#discardRun());
    }
    this.#validation = undefined;
  }

  #requireUnfinished(): void {
    if (this.#isFinished) throw new Error("the transaction was used after its function returned, expected an await");
  }
}
