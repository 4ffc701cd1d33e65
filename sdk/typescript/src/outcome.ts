/** The three outcomes of a commit. */

import type { ErrorReason, RefusalReason, RequestError } from "./errors.js";
import { decodeKey, type Key, type WireKey } from "./key.js";
import type { ReadResult } from "./read.js";
import { createEnumParser } from "./validation.js";
import {
  decodeEntry,
  decodeValue,
  type Entry,
  type Value,
  type WireEntry,
  type WireInteger,
  type WireValue,
} from "./value.js";

/**
 * What one mutation returned: `value` for a counter or a return, `key` for a push, `score` for a score, and `entries` for
 * a pop. If a bundle returns other values than integers, use `MutationResult<Value>`.
 */
export interface MutationResult<Returned extends Value = bigint> {
  value?: Returned;
  key?: Key;
  entries?: Entry[];
  score?: bigint;
  /** The condition `if` was false. */
  skipped?: true;
  /** An erasure has removed `value`, `score` or some of `entries`. Only a retry or a lookup can show this. */
  erased?: true;
}

/** The mutations applied once, and are durable. */
export interface Committed<Results = MutationResult[]> {
  status: "committed";
  requestId: string;
  sequence: bigint;
  versionstamp: string;
  timeMs: number;
  /** One element per mutation. */
  results: Results;
  /** Set if one of `results` is `erased`, and then lacks what its type states. */
  erased?: true;
}

/** The bundle took a sequence number, and its rejection is recorded. */
export interface Rejected {
  status: "not_committed";
  requestId: string;
  reason:
    | "check_failed"
    | "cancelled"
    | "type_mismatch"
    | "overflow"
    | "out_of_bounds"
    | "too_few_entries"
    | "key_exists"
    | "patch_failed"
    | "expression_failed"
    | "quota_exceeded"
    | "result_too_large";
  sequence: bigint;
  timeMs: number;
  /** Every failed check, with the key's current entry; `null` for an absent key, a range, an expression or an `erased` entry. */
  failedChecks: { index: number; entry: Entry | null; erased?: true }[];
  /** Set if one of `failedChecks` is `erased`. */
  erased?: true;
  mutationIndex?: number;
  /** With `expression_failed`, the path of the expression in the JSON form, such as `mutations[0].compute.amount`. */
  expression?: string;
  /** With `patch_failed`, the index of the failed operation. An outcome from before cluster version 9 lacks it and `error`. */
  patchIndex?: number;
  /** The cause of `expression_failed` or `patch_failed`. */
  error?: ExpressionError | PatchError;
}

type ExpressionError =
  "wrong_type" | "no_such_field" | "overflow" | "division_by_zero" | "too_large" | "invalid_operand";
type PatchError = "missing_key" | "missing_path" | "test_failed" | "out_of_bounds" | "not_a_number";

/** The bundle violates a constant of the protocol. */
export interface Invalid {
  status: "not_committed";
  requestId: string;
  reason: "invalid_request";
  message: string;
}

/** The bundle may have committed, or may still commit. Commit it again under `requestId`, or cancel that id. */
export interface Unknown {
  status: "unknown";
  requestId: string;
  reason: ErrorReason;
  retryable: boolean;
  message: string;
  /** See {@link RequestError.refusal}. */
  refusal?: RefusalReason;
}

/** `not_committed` is final: no copy of the request can ever commit. */
export type CommitOutcome<Results = MutationResult[]> = Committed<Results> | Rejected | Invalid | Unknown;

/** A recorded outcome with the result of the read that followed it, or with the error if only the read failed. */
export type ReadingOutcome<Outcome> = Outcome &
  ({ read: ReadResult; readError?: undefined } | { read?: undefined; readError: RequestError });

export type CommitAndReadOutcome<Results = MutationResult[]> =
  ReadingOutcome<Committed<Results> | Rejected> | ((Invalid | Unknown) & { read?: undefined; readError?: undefined });

export type WireOutcome = { sequence: WireInteger; time_ms: number; erased?: true } & (
  | {
      status: "committed";
      versionstamp: string;
      results: {
        value?: WireValue;
        key?: WireKey;
        entries?: WireEntry[];
        score?: WireInteger;
        skipped?: true;
        erased?: true;
      }[];
    }
  | {
      status: "not_committed";
      reason: Rejected["reason"];
      mutation_index?: number;
      expression?: string;
      patch_index?: number;
      error?: Rejected["error"];
      failed_checks: { index: number; entry: WireEntry | null; erased?: true }[];
    }
);

/** Throws if `reply` is not a recorded outcome. */
export function decodeOutcome(requestId: string, reply: WireOutcome): Committed | Rejected {
  const outcome = decodeRecordedFields(requestId, reply);
  return reply.erased ? { ...outcome, erased: true } : outcome;
}

function decodeRecordedFields(requestId: string, reply: WireOutcome): Committed | Rejected {
  const sequence = BigInt(reply.sequence);
  const timeMs = reply.time_ms;
  switch (reply.status) {
    case "committed": {
      const results = reply.results.map(({ value, key, entries, score, skipped, erased }): MutationResult => {
        if (skipped) return { skipped };
        if (erased) return entries ? { entries: entries.map(decodeEntry), erased } : { erased };
        if (score !== undefined) return { score: BigInt(score) };
        if (value) return { value: decodeValue(value) as bigint };
        return key ? { key: decodeKey(key) } : entries ? { entries: entries.map(decodeEntry) } : {};
      });
      return { status: reply.status, requestId, sequence, timeMs, versionstamp: reply.versionstamp, results };
    }
    case "not_committed": {
      const failedChecks = reply.failed_checks.map(({ index, entry, erased }) =>
        erased ? { index, entry: null, erased } : { index, entry: entry && decodeEntry(entry) },
      );
      const { status, reason, mutation_index: mutationIndex, patch_index: patchIndex, expression, error } = reply;
      const rejection = { status, reason, requestId, sequence, timeMs, failedChecks, mutationIndex };
      if (patchIndex !== undefined) return { ...rejection, patchIndex, error };
      return expression ? { ...rejection, expression, error } : rejection;
    }
    default:
      throw new TypeError("status is neither committed nor not_committed");
  }
}

export function convertToUnknown(requestId: string, { reason, retryable, message, refusal }: RequestError): Unknown {
  return { status: "unknown", requestId, reason, retryable, message, ...(refusal && { refusal }) };
}

const parseStatus = createEnumParser("committed", "not_committed", "unknown");

/** Returns `outcome` if it is a commit, and otherwise throws a {@link CommitError}. */
export function requireCommitted<Results>(outcome: CommitOutcome<Results>): Committed<Results> {
  parseStatus("outcome.status", outcome?.status);
  if (outcome.status !== "committed") throw new CommitError(outcome);
  return outcome;
}

/** An outcome other than a commit, as an exception. The writes can have applied only if it is `unknown`. */
export class CommitError extends Error {
  override readonly name = "CommitError";

  constructor(readonly outcome: Rejected | Invalid | Unknown) {
    const detail =
      "message" in outcome ? outcome.message : outcome.error && `${outcome.expression} has ${outcome.error}`;
    super(
      `request ${outcome.requestId} is ${outcome.status} with reason ${outcome.reason}${detail ? `: ${detail}` : ""}`,
    );
  }
}
