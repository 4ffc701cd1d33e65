/** Rate limiter: 1 round trip. The first call of a window creates a bounded counter, which expires with the window. */

import { BundleBuilder, requireCommitted, type Database } from "@kuroshio/client";

/** Returns the number of permits that remain in the window, or `null` if there was none to take. */
export async function takePermit(game: Database, subject: string, limit: number, windowMs: number) {
  const bundle = new BundleBuilder().addToCounter(["rate", subject], 1, { max: limit, ttlMs: windowMs });
  const outcome = await game.commit(bundle);
  if (outcome.status === "not_committed" && outcome.reason === "out_of_bounds") return null;
  return limit - Number(requireCommitted(outcome).results[0].value);
}
