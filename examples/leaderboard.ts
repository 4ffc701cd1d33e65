/**
 * Leaderboard with rank. A score takes 1 round trip if this client has the player's best score cached, otherwise at
 * most 2. The top list takes 1, and so does the rank of a score. The index sorts by negated score: best first.
 */

import type { Database } from "@kuroshio/client";

/** Keeps the player's best score, and exactly one index key for it. Returns that score. */
export async function submitScore(game: Database, player: string, score: bigint): Promise<bigint> {
  const { value } = await game.transact(async (transaction) => {
    const bestScore = (await transaction.getValue(["best", player])) as bigint | null;
    if (bestScore !== null && bestScore >= score) return bestScore;
    if (bestScore !== null) transaction.deleteKey(["ranking", -bestScore, player]);
    transaction.setValue(["best", player], score);
    transaction.setValue(["ranking", -score, player], score);
    return score;
  });
  return value;
}

export async function listTopPlayers(game: Database, playerCount: number) {
  const { ranges } = await game.read({ ranges: [{ prefix: ["ranking"], limit: playerCount }] });
  return ranges[0]!.entries.map(({ key, value }) => ({ player: key[2] as string, score: value as bigint }));
}

/** Equal scores share a rank. A count ends at 10,000 keys, so a lower rank is reported as inexact. */
export async function getRank(game: Database, score: bigint) {
  const { ranges } = await game.read({ ranges: [{ prefix: ["ranking"], end: ["ranking", -score], count: true }] });
  return { rank: ranges[0]!.count + 1, isExact: ranges[0]!.cursor === null };
}
