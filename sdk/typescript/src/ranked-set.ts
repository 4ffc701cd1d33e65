/** The queries of ranked sets, and their JSON forms. */

import { decodePart, encodeKey, encodePart, type Key, type KeyPart, type WireKey } from "./key.js";
import { allowUndefined, createIntegerParser, isOrdinaryObject, parseFields } from "./validation.js";
import type { WireInteger } from "./value.js";

/** How a submitted score combines with the member's. A new member takes the submitted one. */
export type ScoreMode = "set" | "max" | "min" | "add";

/** Either one member, with `around` ranks on each side, or up to `limit` members from `startRank`. */
export type RankRead =
  { prefix: Key; member: KeyPart; around?: number } | { prefix: Key; startRank: number; limit: number };

/** Rank 1 has the highest score. Of equal scores, the one that was reached earlier is first. */
export interface RankedMember {
  member: KeyPart;
  score: bigint;
  rank: number;
}

/** A query of a member has `score` and `rank`. One with `around` or `startRank` has `members`. */
export interface RankResult {
  score?: bigint;
  rank?: number;
  members?: RankedMember[];
}

export interface WireRankResult {
  score?: WireInteger;
  rank?: number;
  members?: { member: WireKey[number]; score: WireInteger; rank: number }[];
}

function createCountParser(minimum: bigint) {
  const parseInteger = createIntegerParser(minimum, BigInt(Number.MAX_SAFE_INTEGER));
  return (parameter: string, value: unknown) => Number(parseInteger(parameter, value));
}

const MEMBER_FIELDS = { prefix: encodeKey, member: encodePart };
const AROUND_FIELDS = { around: allowUndefined(createCountParser(0n)) };
const INTERVAL_FIELDS = { prefix: encodeKey, startRank: createCountParser(1n), limit: createCountParser(1n) };

export function encodeRankRead(
  parameter: string,
  read: unknown,
): { around?: number; start_rank?: number; limit?: number } {
  if (isOrdinaryObject(read) && "member" in read) return parseFields(parameter, read, MEMBER_FIELDS, AROUND_FIELDS);
  const { startRank, ...fields } = parseFields(parameter, read, INTERVAL_FIELDS, {});
  return { ...fields, start_rank: startRank };
}

export function decodeRankResult({ score, rank, members }: WireRankResult): RankResult {
  const result: RankResult = score === undefined ? {} : { score: BigInt(score), rank };
  if (members) {
    result.members = members.map(({ member, score, rank }) => ({
      member: decodePart(member),
      score: BigInt(score),
      rank,
    }));
  }
  return result;
}
