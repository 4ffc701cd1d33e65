/**
 * Leaderboard: 1 round trip each to submit a score and get its rank, for the top list, and for the players around one.
 * Ranks are exact at any size. Of equal scores, the one that was reached earlier is first.
 */

import { BundleBuilder, requireCommitted, type Database, type RankedMember } from "@kuroshio/client";

const prefix = ["leaderboard"];

/** Keeps the player's best score. Returns it with the player's rank, which is absent if only the read failed. */
export async function submitScore(game: Database, player: string, score: bigint) {
  const bundle = new BundleBuilder().setScore(prefix, player, score, { mode: "max" });
  const outcome = await game.commitAndRead(bundle, { ranks: [{ prefix, member: player }] });
  return { score: requireCommitted(outcome).results[0].score, rank: outcome.read?.ranks[0]?.rank };
}

export async function listTopPlayers(game: Database, playerCount: number): Promise<RankedMember[]> {
  const { ranks } = await game.read({ ranks: [{ prefix, startRank: 1, limit: playerCount }] });
  return ranks[0]!.members!;
}

/** Returns the player and `neighborCount` players on each side, or nothing if the player has no score. */
export async function listNeighbors(game: Database, player: string, neighborCount: number): Promise<RankedMember[]> {
  const { ranks } = await game.read({ ranks: [{ prefix, member: player, around: neighborCount }] });
  return ranks[0]?.members ?? [];
}
