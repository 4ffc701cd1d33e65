/**
 * Several runs as one bundle.
 *
 * Each run has seen the writes of the runs before it, and the bundle has the checks of all. So its commit equals the
 * commits of the runs in that order, at one instant during all of their calls.
 */

import { BundleBuilder, type BundleElement } from "../bundle.js";
import type { MutationResult } from "../outcome.js";
import type { Value } from "../value.js";
import { KeySet, type Footprint } from "./footprint.js";
import { MAX_PAGE_ENTRY_COUNT, type CheckedRead } from "./read-set.js";
import type { KeyText, ValueText } from "./text.js";
import { WriteSet } from "./write-set.js";

/** The limits of a bundle. */
export const MAX_CHECK_COUNT = 100;
const MAX_MUTATION_COUNT = 1000;
const MAX_BUNDLE_BYTES = 1024 * 1024;
const MAX_VALUE_BYTES = 256 * 1024;
const MAX_JSON_DEPTH = 64;
const MAX_TTL_MS = 100 * 365 * 86_400_000;
/** UTF-8 needs up to this many bytes for a code unit. */
const MAX_CODE_UNIT_BYTES = 3;
const MAX_ESTIMATED_LENGTH = 300;

/** A finished run of a transaction function. */
export interface Run {
  checks: BundleElement[];
  /** One element per check. */
  reads: CheckedRead[];
  mutations: BundleElement[];
  /** The elements of `mutations` for which `isValidSet` holds. */
  validSets: ReadonlySet<BundleElement>;
  /** Includes the writes of the earlier runs of its batch. */
  writes: WriteSet;
  pushedRanges: KeySet;
  footprint: Footprint;
  /** Whether a mutation will probably fail, so that the run must not share a bundle. */
  expectsRejection: boolean;
}

/** The state from which the next run of a batch starts. */
export interface BatchView {
  reads: readonly CheckedRead[];
  writes: WriteSet;
}

/** The location of one run in the bundle. A set that a later run has overwritten has no index. */
export interface RunIndexes {
  checkIndexes: number[];
  mutationIndexes: (number | undefined)[];
}

/** Returns an upper bound of the size of `text` in UTF-8, which is exact for a long one. */
function measureText(text: string): number {
  return text.length <= MAX_ESTIMATED_LENGTH
    ? MAX_CODE_UNIT_BYTES * text.length
    : new TextEncoder().encode(text).length;
}

function measureMaxBytes(elements: BundleElement[]): number {
  return elements.reduce((sum, { text }) => sum + measureText(text), 0);
}

function hasMaxDepth(part: unknown, maxDepth: number): boolean {
  if (typeof part !== "object" || part === null) return true;
  return maxDepth > 0 && Object.values(part).every((child) => hasMaxDepth(child, maxDepth - 1));
}

/** Returns true only if a gateway accepts a set of `value`, whose `text` is no shorter than its stored form. */
export function isValidSet(value: Value, text: ValueText, ttlMs = 0): boolean {
  const document = typeof value === "object" && "json" in value ? value.json : null;
  return ttlMs <= MAX_TTL_MS && measureText(text) <= MAX_VALUE_BYTES && hasMaxDepth(document, MAX_JSON_DEPTH);
}

export class Batch {
  view: BatchView = { reads: [], writes: new WriteSet() };
  /** One element per element of `view.reads`, by its text. */
  readonly #checks = new Map<string, BundleElement>();
  readonly #mutations = new Set<BundleElement>();
  readonly #runs: Pick<Run, "checks" | "mutations">[] = [];
  /** The valid sets that are the last mutation to name their key. Only a gateway can refuse the others. */
  readonly #finalSets = new Map<KeyText | undefined, BundleElement>();
  readonly #pushedRanges = new KeySet();
  #maxSizeBytes = 0;

  /**
   * Returns whether the bundle stays within its limits with `run`, and whether `run` has seen all earlier writes in its
   * reads. It has not seen the keys that pushes generate.
   */
  canAppend(run: Run): boolean {
    const reads = this.#mergeReads(run);
    return (
      this.#runs.length === 0 ||
      (reads.length <= MAX_CHECK_COUNT &&
        reads.reduce((sum, read) => sum + ("page" in read ? read.page.values.length : 0), 0) <= MAX_PAGE_ENTRY_COUNT &&
        this.#mutations.size + run.mutations.length <= MAX_MUTATION_COUNT &&
        this.#maxSizeBytes + measureMaxBytes([...run.checks, ...run.mutations]) <= MAX_BUNDLE_BYTES &&
        this.#pushedRanges.countOverlaps(run.footprint.reads) === 0 &&
        // The run has taken deleted keys to be absent without reading them.
        this.#pushedRanges.listRanges().every((range) => this.view.writes.countDeletedKeys(range) === 0))
    );
  }

  #mergeReads({ checks, reads }: Run): CheckedRead[] {
    return [...this.view.reads, ...reads.filter((_, index) => !this.#checks.has(checks[index]!.text))];
  }

  appendRun(run: Run): void {
    const { checks, mutations } = run;
    this.view = { reads: this.#mergeReads(run), writes: run.writes };
    this.#runs.push({ checks, mutations });
    this.#pushedRanges.updateCounts(run.pushedRanges, 1);
    this.#maxSizeBytes += measureMaxBytes([...checks, ...mutations]);
    for (const check of checks) this.#checks.set(check.text, check);
    for (const { key, value } of mutations) {
      const earlierSet = this.#finalSets.get(key);
      this.#finalSets.delete(key);
      if (!earlierSet || !value) continue;
      this.#mutations.delete(earlierSet);
      this.#maxSizeBytes -= measureMaxBytes([earlierSet]);
    }
    for (const mutation of mutations) {
      this.#mutations.add(mutation);
      if (run.validSets.has(mutation)) this.#finalSets.set(mutation.key, mutation);
      else this.#finalSets.delete(mutation.key);
    }
  }

  buildBundle(): { bundle: BundleBuilder<MutationResult[]>; indexes: RunIndexes[] } {
    const bundle = new BundleBuilder<MutationResult[]>();
    const checkIndexes = new Map([...this.#checks].map(([text, check]) => [text, bundle.checks.push(check) - 1]));
    const indexes = new Map([...this.#mutations].map((mutation) => [mutation, bundle.mutations.push(mutation) - 1]));
    return {
      bundle,
      indexes: this.#runs.map(({ checks, mutations }) => ({
        checkIndexes: checks.map(({ text }) => checkIndexes.get(text)!),
        mutationIndexes: mutations.map((mutation) => indexes.get(mutation)),
      })),
    };
  }
}
