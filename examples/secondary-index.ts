/** Secondary index: 1 round trip per change. The bundle derives the old and the new index key from the stored document. */

import { BundleBuilder, cel, requireCommitted, type Database } from "@kuroshio/client";

/** Returns the new level. A new player begins at level 0. */
export async function addLevels(game: Database, player: string, levelCount: number): Promise<number> {
  const bundle = new BundleBuilder()
    .bindRow("old", ["character", player])
    .defineVariable("level", cel`(old == null ? 0 : old.level) + ${levelCount}`)
    .returnValue({ int: cel`level` })
    .setValue(["character", player], { json: {} }, { if: cel`old == null` })
    .patchDocument(["character", player], [{ op: "add", path: "/level", value: cel`level` }])
    .deleteKey(["by_level"], { keySuffix: cel`[old.level, ${player}]`, if: cel`old != null` })
    .setValue(["by_level"], "", { keySuffix: cel`[level, ${player}]` });
  return Number(requireCommitted(await game.commit(bundle)).results[0].value);
}

/** Returns up to 100 players of `level`. */
export async function listPlayers(game: Database, level: number): Promise<string[]> {
  const { ranges } = await game.read({ ranges: [{ prefix: ["by_level", level], limit: 100 }] });
  return ranges[0]!.entries.map(({ key }) => key[2] as string);
}
