/** Login: 1 round trip. It creates a missing profile, pays the daily reward once, and returns the profile. */

import { BundleBuilder, cel, requireCommitted, type Database } from "@kuroshio/client";

export type Profile = { day: number; streak: number };

/** A day begins at midnight UTC by the commit time, so the clock of a client cannot earn a reward. */
export async function logIn(game: Database, player: string, reward: number, dayMs = 86_400_000) {
  const bundle = new BundleBuilder()
    .bindRow("stored", ["profile", player])
    .defineVariable("today", cel`time_ms / ${dayMs}`)
    .defineVariable("old", cel`stored == null ? {'day': 0, 'streak': 0} : stored`)
    .defineVariable("isNewDay", cel`old.day < today`)
    .defineVariable("streak", cel`old.day == today - 1 ? old.streak + 1 : 1`)
    .setValue(["profile", player], { json: cel`old` }, { if: cel`stored == null` })
    .patchDocument(
      ["profile", player],
      [
        { op: "replace", path: "/day", value: cel`today` },
        { op: "replace", path: "/streak", value: cel`streak` },
      ],
      { if: cel`isNewDay` },
    )
    .addToCounter(["gold", player], reward, { if: cel`isNewDay` });
  const outcome = await game.commitAndRead(bundle, { keys: [["profile", player]] });
  const isRewarded = !requireCommitted(outcome).results[2].skipped;
  // Another call is safe, because it pays no second reward.
  if (outcome.readError) throw outcome.readError;
  return { isRewarded, profile: (outcome.read!.entries[0]?.value as { json: Profile } | undefined)?.json };
}
