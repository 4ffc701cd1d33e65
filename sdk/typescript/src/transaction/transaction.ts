/** One run of a transaction function. */

import { BundleBuilder, parseAddOptions, type AddOptions, type TtlOptions } from "../bundle.js";
import { RequestError } from "../errors.js";
import { compareValidKeys, containsKey, copyRange, encodeKeys, type Key, type KeyRange } from "../key.js";
import type { Committed, MutationResult } from "../outcome.js";
import { allowUndefined, checkArgumentCount, parseBoolean, parseFields, parseTotalLimit } from "../validation.js";
import { formatValue, type Integer, type Value } from "../value.js";
import { MAX_PAGE_ENTRY_COUNT, type Page, type ReadSet } from "./read-set.js";
import { formatKey, parseKey, parseValue, type KeyText } from "./text.js";
import { applyWrite, createAddition, isReplacement, WriteSet } from "./write-set.js";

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
  readonly #bundle = new BundleBuilder<MutationResult[]>();
  readonly #writes = new WriteSet();
  /** One element per mutation: the key of a counter, whose result is its new value. */
  readonly #counterKeys: (KeyText | undefined)[] = [];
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
  isDiscarded = false;

  constructor(reads: ReadSet) {
    this.#reads = reads;
    reads.startRun();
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
    this.#appendMutation((bundle) => bundle.setValue(key, parseValue(valueText), options));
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
    this.#appendMutation((bundle) => bundle.addToCounter(key, amount, options), formatKey(key));
    this.#writes.updateCounter(formatKey(key), createAddition(BigInt(amount), parseAddOptions(options)));
  }

  keepMinimum(key: Key, amount: Integer, options?: TtlOptions): void {
    checkArgumentCount("keepMinimum", arguments.length, 3);
    this.#appendMutation((bundle) => bundle.keepMinimum(key, amount, options), formatKey(key));
    const operand = BigInt(amount);
    this.#writes.updateCounter(formatKey(key), (counter = operand) => (counter < operand ? counter : operand));
  }

  keepMaximum(key: Key, amount: Integer, options?: TtlOptions): void {
    checkArgumentCount("keepMaximum", arguments.length, 3);
    this.#appendMutation((bundle) => bundle.keepMaximum(key, amount, options), formatKey(key));
    const operand = BigInt(amount);
    this.#writes.updateCounter(formatKey(key), (counter = operand) => (counter > operand ? counter : operand));
  }

  pushValue(prefix: Key, value: Value, options?: TtlOptions): void {
    checkArgumentCount("pushValue", arguments.length, 3);
    this.#appendMutation((bundle) => bundle.pushValue(prefix, value, options));
  }

  /**
   * Ends the run, after the reads that the function did not await. Returns its bundle with a check for each read, or
   * `undefined` if it wrote nothing.
   */
  async finishRun(): Promise<BundleBuilder<MutationResult[]> | undefined> {
    this.#isFinished = true;
    await Promise.race([Promise.all(this.#readCompletions), this.cancellation]);
    if (this.#counterKeys.length === 0) return undefined;
    this.#reads.appendChecks(this.#bundle);
    return this.#bundle;
  }

  /** Caches the state in which `commit` left the keys that the run read or wrote. */
  recordCommit({ results, versionstamp, sequence }: Committed): void {
    const counterValues = new Map(this.#counterKeys.map((key, index) => [key, results[index]?.value]));
    const readStates = new Map(this.#reads.listUsedStates());
    for (const key of new Set([...readStates.keys(), ...this.#writes.listWrittenKeys()])) {
      const write = this.#writes.findWrite(key);
      let state = readStates.get(key) ?? null;
      if (write) {
        const value = isReplacement(write) ? write.replacement : formatValue(counterValues.get(key)!);
        state = value === null ? null : { value, versionstamp };
      }
      this.#reads.recordState(key, state, sequence);
    }
  }

  #appendMutation(appendTo: (bundle: BundleBuilder<MutationResult[]>) => void, counterKey?: KeyText): void {
    this.#requireUnfinished();
    appendTo(this.#bundle);
    this.#counterKeys.push(counterKey);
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
    this.isDiscarded = !(await this.#reads.validateReads());
    if (this.isDiscarded) await new Promise(() => this.#discardRun());
    this.#validation = undefined;
  }

  #requireUnfinished(): void {
    if (this.#isFinished) throw new Error("the transaction was used after its function returned, expected an await");
  }
}
