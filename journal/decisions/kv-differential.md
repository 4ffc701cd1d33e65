# Equal results on Kuroshio and on Deno's local store

The handwritten KV Connect tests followed the protocol's specification, and passed while Deno showed `[3, null]` for a watch of
the values 3 and 2. Applications are developed against Deno's SQLite store, so that store is now the oracle
(`tests/kv_connect/differential.rs`). A seed has 300 operations and 12 watches. The clients were Deno 2.9.10 and `@deno/kv` 0.14.2.

| Server | Runs, half with each client | Runs with a difference |
|---|---|---|
| Before the three fixes below | 16 | 16, of which 13 within 53 operations |
| After them, on unused seeds | 320 | 0 |

1. Deno presents `changed: false` as an absent key.
2. `sum`, `min` and `max` remove the expiry in the local store, and kept it here.
3. In `set(key, 100, { expireIn: 1 }).sum(key, 1n)`, the deadline passed before the commit, so the sum gave 1 and not 101. Across a
   WAN, much longer expiries would do the same. The gateway now drops an expiry that a later mutation of the key replaces.

For 2, new operations were the alternative to changing the three unsigned ones. They would have changed the bundle hash, so a
`$request_id` retry across the upgrade would have been a conflict.

## Where a frame's unchanged entries come from

The sizes are computed, not measured.

| Option | Verdict |
|---|---|
| Cache every entry | Not built: an idle watch would hold up to 640 KiB indefinitely, and 1,000 of them 625 MiB |
| Read the keys for each frame, as `denokv` does | Not built: every watcher of a popular key would send a strong read for each change |
| Send the old versionstamp without its value | Not built: Deno skips such an entry, but npm's client decodes it |
| Cache values up to 4 KiB, and otherwise read again | Chosen: at most 40 KiB of values per watch, and no read for one key or for small values |

## The oracle has defects

| Defect | What the test does |
|---|---|
| It removes expired keys up to 60 s late, or when it is opened | A round's short expiries share one deadline, after which the file is opened again. A round that outlasts the deadline has no verdict, so its seed starts again with longer rounds |
| It keeps the mutations that precede a type error | The write first runs on a scratch copy of its keys |
| Deno lists a negative NaN key as a positive one | Deleting all listed keys left data behind, so a repeated seed gets a new database |
| npm's client loops forever if a watch is cancelled during a read | Watches stay open |

## Differences that stay

`docs/guides/deno-kv.md` lists them. A raw watch could report the deletion of an absent key only if the change feed showed changes that did
not happen. More than 100 number sums in a write would need as many guards, whose failure returns up to 64 MB of entries. On
loopback, 1,000 concurrent number sums of one key all committed, in 5.7 s; 5,000 `KvU64` sums took 0.7 s (one run, dev profile, on a
loaded 32-core machine).
