/** Databases and tokens as the administration calls describe them, and their JSON forms. */

import { RequestError } from "./errors.js";
import {
  allowUndefined,
  createArrayParser,
  createEnumParser,
  parseFields,
  parsePathSegment,
  parseString,
  parseUnsigned,
} from "./validation.js";
import { decodeInteger, encodeInteger, type Integer, type WireInteger } from "./value.js";

export interface DatabaseSettings {
  /** `region` spreads the replicas over regions, for one more round trip per commit. */
  survive: "zone" | "region";
  maxSizeBytes: Integer;
  maxCommitsPerS: number | null;
  requestRetentionMs: Integer;
  feedRetentionMs: Integer;
  maxFeedBytes: Integer;
}

/** An omitted setting takes its default, or stays as it is in an existing database. */
export interface DatabaseDefinition extends Partial<DatabaseSettings> {
  name: string;
  homeRegion: string;
  /** The sequence number before the first bundle. It applies only on creation. */
  initialSequence?: Integer;
}

export interface DatabaseRecord extends DatabaseSettings {
  name: string;
  homeRegion: string;
}

/** `leader`, `sequence`, the three sizes and `effectiveFeedRetentionMs` are `null` while no leader answers. */
export interface DatabaseDescription extends DatabaseRecord {
  /** The target region of a move in progress. */
  movingTo: string | null;
  /** The moves that have begun under this name, also automatic ones. */
  moveCount: Integer;
  /** Increases with every creation, deletion and change of the settings under this name. */
  revision: Integer;
  /** 0 for the first database of the name. Each later one has a higher number. */
  incarnation: Integer;
  leader: string | null;
  replicas: string[];
  /** The nodes whose read replicas have caught up. */
  readReplicas: string[];
  sequence: bigint | null;
  sizeBytes: Integer | null;
  /** The size of the retained outcomes of UUIDv7s. */
  requestBytes: Integer | null;
  /** The `requestBytes` at which bundles are refused. It follows from `maxSizeBytes`. */
  maxRequestBytes: Integer;
  /** The size that counts toward `maxFeedBytes`. */
  feedBytes: Integer | null;
  /** The purges that have rows left to remove. */
  purgeCount: Integer | null;
  /** The erasures that have stored records left to rewrite. */
  erasureCount: Integer | null;
  /** The partitions that hold its records, or 0 for a database without any. */
  partitionCount: Integer | null;
  /** The size of the writes that its partitions do not have yet. */
  bufferBytes: Integer | null;
  /** The age of the oldest of those writes, or 0. */
  checkpointAgeMs: Integer | null;
  /** `feedRetentionMs`, or the shorter time that `maxFeedBytes` leaves. */
  effectiveFeedRetentionMs: Integer | null;
}

export interface TokenDefinition {
  /** Database names, or prefixes that end in `*`. */
  databases: readonly string[];
  access: "monitor" | "read" | "write" | "admin";
  description?: string;
  /** The Unix time from which the token is invalid. Without it, the token does not expire. */
  expiresAtMs?: number;
}

export interface TokenRecord extends TokenDefinition {
  id: string;
  description: string;
  issuedAtMs: number;
}

export interface IssuedToken extends TokenRecord {
  /** The only copy of the bearer token. */
  token: string;
}

export interface RotatedToken extends IssuedToken {
  /** The nodes that may still accept the old token. `confirmTokens` asks them again. */
  unconfirmedNodes: string[];
}

export interface WireDatabaseRecord {
  name: string;
  home_region: string;
  survive: DatabaseSettings["survive"];
  max_size_bytes: WireInteger;
  max_commits_per_s: number | null;
  request_retention_ms: WireInteger;
  feed_retention_ms: WireInteger;
  max_feed_bytes: WireInteger;
}

interface WireDatabaseDescription extends WireDatabaseRecord {
  moving_to: string | null;
  move_count: WireInteger;
  revision: WireInteger;
  incarnation: WireInteger;
  leader: string | null;
  replicas: string[];
  read_replicas?: string[];
  sequence: WireInteger | null;
  size_bytes: WireInteger | null;
  request_bytes: WireInteger | null;
  max_request_bytes: WireInteger;
  feed_bytes: WireInteger | null;
  purge_count: WireInteger | null;
  erasure_count: WireInteger | null;
  partition_count?: WireInteger | null;
  buffer_bytes?: WireInteger | null;
  checkpoint_age_ms?: WireInteger | null;
  effective_feed_retention_ms: WireInteger | null;
}

export type WireToken = Omit<TokenRecord, "issuedAtMs" | "expiresAtMs"> & {
  issued_at_ms: number;
  expires_at_ms?: number;
};

export const parseSurvive = allowUndefined(createEnumParser("zone", "region"));

const encodeSetting = allowUndefined((parameter, value) => encodeInteger(parseUnsigned(parameter, value)));

const SETTING_FIELDS = {
  survive: parseSurvive,
  maxSizeBytes: encodeSetting,
  maxCommitsPerS: (parameter: string, value: unknown) => (value === null ? null : encodeSetting(parameter, value)),
  requestRetentionMs: encodeSetting,
  feedRetentionMs: encodeSetting,
  maxFeedBytes: encodeSetting,
  initialSequence: encodeSetting,
};

export function encodeDefinition(parameter: string, definition: unknown) {
  const fields = parseFields(
    parameter,
    definition,
    { name: parsePathSegment, homeRegion: parseString },
    SETTING_FIELDS,
  );
  return {
    name: fields.name,
    home_region: fields.homeRegion,
    survive: fields.survive,
    max_size_bytes: fields.maxSizeBytes,
    max_commits_per_s: fields.maxCommitsPerS,
    request_retention_ms: fields.requestRetentionMs,
    feed_retention_ms: fields.feedRetentionMs,
    max_feed_bytes: fields.maxFeedBytes,
    initial_sequence: fields.initialSequence,
  };
}

export type WireDefinition = ReturnType<typeof encodeDefinition>;

const TOKEN_FIELDS = {
  databases: createArrayParser(parseString),
  access: createEnumParser("monitor", "read", "write", "admin"),
};

export function generateTokenId(): string {
  return Array.from(crypto.getRandomValues(new Uint8Array(8)), (byte) => byte.toString(16).padStart(2, "0")).join("");
}

export function formatTokenDefinition(id: string, definition: TokenDefinition): string {
  const { expiresAtMs, ...fields } = parseFields("definition", definition, TOKEN_FIELDS, {
    description: allowUndefined(parseString),
    expiresAtMs: parseUnsigned,
  });
  return JSON.stringify({ id, ...fields, expires_at_ms: expiresAtMs === undefined ? undefined : Number(expiresAtMs) });
}

export function decodeDatabaseRecord(reply: WireDatabaseRecord): DatabaseRecord {
  return {
    name: reply.name,
    homeRegion: reply.home_region,
    survive: reply.survive,
    maxSizeBytes: decodeInteger(reply.max_size_bytes),
    maxCommitsPerS: reply.max_commits_per_s,
    requestRetentionMs: decodeInteger(reply.request_retention_ms),
    feedRetentionMs: decodeInteger(reply.feed_retention_ms),
    maxFeedBytes: decodeInteger(reply.max_feed_bytes),
  };
}

export function decodeDescription(reply: WireDatabaseDescription): DatabaseDescription {
  return {
    ...decodeDatabaseRecord(reply),
    movingTo: reply.moving_to,
    moveCount: decodeInteger(reply.move_count),
    revision: decodeInteger(reply.revision),
    incarnation: decodeInteger(reply.incarnation),
    leader: reply.leader,
    replicas: [...reply.replicas],
    readReplicas: [...(reply.read_replicas ?? [])],
    sequence: reply.sequence === null ? null : BigInt(reply.sequence),
    sizeBytes: reply.size_bytes === null ? null : decodeInteger(reply.size_bytes),
    requestBytes: reply.request_bytes === null ? null : decodeInteger(reply.request_bytes),
    maxRequestBytes: decodeInteger(reply.max_request_bytes),
    feedBytes: reply.feed_bytes === null ? null : decodeInteger(reply.feed_bytes),
    purgeCount: reply.purge_count === null ? null : decodeInteger(reply.purge_count),
    erasureCount: reply.erasure_count === null ? null : decodeInteger(reply.erasure_count),
    partitionCount: decodeOptionalInteger(reply.partition_count),
    bufferBytes: decodeOptionalInteger(reply.buffer_bytes),
    checkpointAgeMs: decodeOptionalInteger(reply.checkpoint_age_ms),
    effectiveFeedRetentionMs:
      reply.effective_feed_retention_ms === null ? null : decodeInteger(reply.effective_feed_retention_ms),
  };
}

export function decodeTokenRecord(reply: WireToken): TokenRecord {
  const { id, databases, access, description, issued_at_ms: issuedAtMs, expires_at_ms: expiresAtMs } = reply;
  const record = { id, databases: [...databases], access, description, issuedAtMs };
  return expiresAtMs === undefined ? record : { ...record, expiresAtMs };
}

export function decodeIssuedToken(reply: WireToken & { token: string }): IssuedToken {
  return { ...decodeTokenRecord(reply), token: reply.token };
}

export function decodeUnconfirmedNodes(reply: { unconfirmed_nodes: string[] }): string[] {
  return [...reply.unconfirmed_nodes];
}

export function decodeRotatedToken(reply: WireToken & { token: string; unconfirmed_nodes: string[] }): RotatedToken {
  return { ...decodeIssuedToken(reply), unconfirmedNodes: decodeUnconfirmedNodes(reply) };
}

/** Throws unless `unconfirmedNodes` is empty. `risk` says what those nodes may still do. */
export function requireConfirmation(unconfirmedNodes: string[], risk: string): void {
  if (unconfirmedNodes.length === 0) return;
  const message =
    `the change is recorded, but these nodes have not confirmed it and may still ${risk}: ` +
    `${unconfirmedNodes.join(", ")}; repeat the call once they are reachable`;
  throw new RequestError("unavailable", message, { retryable: true, unconfirmedNodes });
}

export function decodeMoveReply(reply: object): void {
  if (!("moving_to" in reply)) throw new TypeError("the reply lacks the field moving_to");
}

/** A node of an earlier release omits the field. */
function decodeOptionalInteger(integer: WireInteger | null | undefined): Integer | null {
  return integer === null || integer === undefined ? null : decodeInteger(integer);
}
