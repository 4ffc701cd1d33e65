// Opens the database at KV_URL with the stock client of the current runtime: Deno's own, or npm's @deno/kv.
// Deno without --unstable-kv uses the latter.
import { createRequire } from "node:module";
import process from "node:process";

export const isDeno = globalThis.Deno?.openKv !== undefined;
const library = isDeno ? Deno : createRequire(`${process.env.TEST_TOOLS_DIRECTORY}/`)("@deno/kv");

export const openKv = (url = process.env.KV_URL) =>
  isDeno ? library.openKv(url) : library.openKv(url, { accessToken: process.env.DENO_KV_ACCESS_TOKEN });

/** Opens the client's own SQLite store. */
export const openLocalKv = (path) => library.openKv(path);
export const { KvU64 } = library;

export async function listEntries(kv, selector, options) {
  const entries = [];
  for await (const entry of kv.list(selector, options)) entries.push(entry);
  return entries;
}
