/**
 * Matchmaking with cancel: 1 round trip each to join, cancel, claim players, confirm their match and end it. A ticket is
 * either cancelled or matched, never both. If a matcher crashes before it confirms, the next claim gets its players.
 */

import {
  BundleBuilder,
  requireCommitted,
  type Database,
  type Entry,
  type Key,
  type MutationResult,
} from "@kuroshio/client";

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

/** Leases the players who waited longest, as while a game server starts. Returns `null` if too few wait. */
export async function claimPlayers(game: Database, playerCount: number, leaseMs: number): Promise<Entry[] | null> {
  const outcome = await game.commit(new BundleBuilder().claimEntries(["queue"], playerCount, { leaseMs }));
  if (outcome.status === "not_committed" && outcome.reason === "too_few_entries") return null;
  return requireCommitted(outcome).results[0].entries;
}

/** Stores the match under `["match", matchId]`. Returns its players, or `null` if another matcher has claimed one. */
export async function confirmMatch(game: Database, matchId: string, entries: Entry[]): Promise<string[] | null> {
  const bundle = new BundleBuilder<MutationResult[]>();
  entries.forEach((entry, index) => bundle.acknowledgeEntry(entry).setValue(["match", matchId, index], entry.value));
  const outcome = await game.commit(bundle);
  if (outcome.status === "not_committed" && outcome.reason === "check_failed") return null;
  requireCommitted(outcome);
  return entries.map(({ value }) => value as string);
}

/** Lets the players queue again. `players` is the result of `confirmMatch`. A second call changes nothing. */
export async function endMatch(game: Database, matchId: string, players: string[]): Promise<void> {
  // Without the check, an incomplete list would remove other players from the match and leave them busy forever.
  const bundle = new BundleBuilder()
    .checkCountAtMost({ prefix: ["match", matchId] }, players.length)
    .popEntries(["match", matchId], players.length);
  for (const player of players) bundle.deleteKey(["busy", player]);
  const outcome = await game.commit(bundle);
  if (outcome.status !== "not_committed" || outcome.reason !== "too_few_entries") requireCommitted(outcome);
}
