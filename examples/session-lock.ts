/**
 * Session lock: 1 round trip to acquire it and load the profile, and 1 each to renew, write and release. The lock expires
 * if its holder crashes. Every write checks the holder in the same bundle, so a server that was paused past the expiry
 * cannot overwrite the next.
 */

import { BundleBuilder, requireCommitted, type Database, type MutationResult, type Value } from "@kuroshio/client";

export interface Session {
  player: string;
  id: string;
  /** The stored profile when the lock was acquired. */
  profile: Value | null;
}

async function commitIfChecksHold(game: Database, bundle: BundleBuilder<MutationResult[]>): Promise<boolean> {
  const outcome = await game.commit(bundle);
  if (outcome.status === "not_committed" && outcome.reason === "check_failed") return false;
  requireCommitted(outcome);
  return true;
}

function checkHolder({ player, id }: Session) {
  return new BundleBuilder().checkEquals(["lock", player], id);
}

/** Returns `null` if another session holds the lock. */
export async function acquireLock(game: Database, player: string, ttlMs: number): Promise<Session | null> {
  const id = crypto.randomUUID();
  const bundle = new BundleBuilder().checkAbsent(["lock", player]).setValue(["lock", player], id, { ttlMs });
  const outcome = await game.commitAndRead(bundle, { keys: [["profile", player]] });
  if (outcome.status === "not_committed" && outcome.reason === "check_failed") return null;
  requireCommitted(outcome);
  if (outcome.readError) throw outcome.readError;
  return { player, id, profile: outcome.read!.entries[0]?.value ?? null };
}

/** Like the next two functions, it returns false if the session has lost the lock. */
export function renewLock(game: Database, session: Session, ttlMs: number): Promise<boolean> {
  return commitIfChecksHold(game, checkHolder(session).setValue(["lock", session.player], session.id, { ttlMs }));
}

export function saveProfile(game: Database, session: Session, profile: Value): Promise<boolean> {
  return commitIfChecksHold(game, checkHolder(session).setValue(["profile", session.player], profile));
}

export function releaseLock(game: Database, session: Session): Promise<boolean> {
  return commitIfChecksHold(game, checkHolder(session).deleteKey(["lock", session.player]));
}
