/**
 * Matchmaking with cancel: 1 round trip each to join, cancel, form a match and end it. A ticket is either cancelled
 * or matched, never both. A match stays under `["match", matchId]` until it ends, so a crash loses no player.
 */

import { BundleBuilder, requireCommitted, type Database, type Key } from "@kuroshio/client";

export interface Ticket {
  player: string;
  queueKey: Key;
}

/** Returns `null` if the player is already in the queue or in a match. */
export async function joinQueue(game: Database, player: string): Promise<Ticket | null> {
  const bundle = new BundleBuilder()
    .checkAbsent(["busy", player])
    .pushValue(["queue"], player)
    .setValue(["busy", player], "");
  const outcome = await game.commit(bundle);
  if (outcome.status === "not_committed" && outcome.reason === "check_failed") return null;
  return { player, queueKey: requireCommitted(outcome).results[0].key };
}

/** Returns false if the ticket has already left the queue. */
export async function cancelTicket(game: Database, { player, queueKey }: Ticket): Promise<boolean> {
  const bundle = new BundleBuilder().checkEquals(queueKey, player).deleteKey(queueKey).deleteKey(["busy", player]);
  const outcome = await game.commit(bundle);
  if (outcome.status === "not_committed" && outcome.reason === "check_failed") return false;
  requireCommitted(outcome);
  return true;
}

/**
 * Returns the players who waited longest, or `null` if too few wait. Take a new `matchId` from `generateRequestId` for
 * each attempt: a call with the same id repeats the first result, even `null`.
 */
export async function formMatch(game: Database, matchId: string, playerCount: number): Promise<string[] | null> {
  const bundle = new BundleBuilder().popEntries(["queue"], playerCount, { into: ["match", matchId] });
  const outcome = await game.commit(bundle, matchId);
  if (outcome.status === "not_committed" && outcome.reason === "too_few_entries") return null;
  return requireCommitted(outcome).results[0].entries.map((entry) => entry.value as string);
}

/** Lets the players queue again. `players` is the result of `formMatch`. A second call changes nothing. */
export async function endMatch(game: Database, matchId: string, players: string[]): Promise<void> {
  // Without the check, an incomplete list would remove other players from the match and leave them busy forever.
  const bundle = new BundleBuilder()
    .checkCountAtMost({ prefix: ["match", matchId] }, players.length)
    .popEntries(["match", matchId], players.length);
  for (const player of players) bundle.deleteKey(["busy", player]);
  const outcome = await game.commit(bundle);
  if (outcome.status !== "not_committed" || outcome.reason !== "too_few_entries") requireCommitted(outcome);
}
