/** The TypeScript SDK of Kuroshio (docs/guides/typescript-sdk.md). */

export type {
  DatabaseDefinition,
  DatabaseDescription,
  DatabaseRecord,
  DatabaseSettings,
  IssuedToken,
  RotatedToken,
  TokenDefinition,
  TokenRecord,
} from "./admin.js";
export {
  BundleBuilder,
  type PushOptions,
  type SetOptions,
  type AddOptions,
  type ClaimOptions,
  type ComputeOptions,
  type PopOptions,
  type TtlOptions,
} from "./bundle.js";
export { Client } from "./client.js";
export type { ClientConfig } from "./config.js";
export type { ChangesOptions, Database, ListOptions } from "./database.js";
export type { ClientMetrics } from "./dispatcher.js";
export type { WorkerOptions } from "./due-entries.js";
export { RequestError, type ErrorReason, type RefusalReason } from "./errors.js";
export { cel, type ComputedValue, type Expression } from "./expression.js";
export type { WatchOptions } from "./feed.js";
export type { JsonValue } from "./json.js";
export { compareKeys, type Key, type KeyPart, type KeyRange } from "./key.js";
export { CommitError, requireCommitted } from "./outcome.js";
export type {
  CommitAndReadOutcome,
  CommitOutcome,
  Committed,
  Invalid,
  MutationResult,
  Rejected,
  Unknown,
} from "./outcome.js";
export type { PatchOperation } from "./patch.js";
export type { RankedMember, RankRead, RankResult, ScoreMode } from "./ranked-set.js";
export type {
  Change,
  Consistency,
  FeedEvent,
  FeedPage,
  RangePage,
  RangeRead,
  ReadRequest,
  ReadResult,
} from "./read.js";
export { generateRequestId } from "./request-id.js";
export { TooManyConflictsError, type TransactionFunction, type TransactionOutput } from "./transaction/run.js";
export type { Transaction } from "./transaction/transaction.js";
export type { Entry, Integer, Value } from "./value.js";
