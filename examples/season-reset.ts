/**
 * Season reset: 1 round trip, whatever the size of the season. Keys contain their season, and every write checks that
 * it is the current one, so the reset is a single counter. Cleanup takes 1 round trip too.
 */

import { BundleBuilder, requireCommitted, type Database } from "@kuroshio/client";

/** Seasons count from 0. */
function checkSeason(season: bigint) {
  return new BundleBuilder().checkAtLeast(["season"], season).checkAtMost(["season"], season);
}

/** Returns the player's total, or the current season if it is not `season`. */
export async function addPoints(game: Database, season: bigint, player: string, points: bigint) {
  const outcome = await game.commit(checkSeason(season).addToCounter(["points", season, player], points));
  if (outcome.status === "not_committed" && outcome.reason === "check_failed") {
    return { currentSeason: (outcome.failedChecks[0]?.entry?.value ?? 0n) as bigint };
  }
  return { total: requireCommitted(outcome).results[0].value };
}

/** Starts the season after `season`. Of concurrent or repeated calls, exactly one returns true. */
export async function endSeason(game: Database, season: bigint): Promise<boolean> {
  const outcome = await game.commit(checkSeason(season).addToCounter(["season"], 1));
  if (outcome.status === "not_committed" && outcome.reason === "check_failed") return false;
  requireCommitted(outcome);
  return true;
}

/** Removes the points of a season that has ended. A `deleteRange` would stop at 10,000 keys. */
export async function deleteSeason(game: Database, season: bigint): Promise<void> {
  const bundle = new BundleBuilder().checkAtLeast(["season"], season + 1n).purgeRange({ prefix: ["points", season] });
  requireCommitted(await game.commit(bundle));
}
