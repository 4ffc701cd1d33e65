# Leads on queues and ranked sets

| Lead | Verdict |
|---|---|
| A key above 2,022 bytes at the head makes every claim `result_too_large` | Reproduced, and [fixed](fixed/claim-rejected-by-its-own-entries.md) |
| A claim above 1 MiB is rejected although `min_count` is 0 | Reproduced, and fixed with it |
| Claims at `max_request_bytes` | Reproduced: they were refused like growth. [Fixed](fixed/full-queue-cannot-be-claimed.md) |
| Claims at the disk reserve | By reading, they have the priority of pops |
| A purge of a player's queue leaves its claimed entries, which are delivered again | As specified: leases lie outside the prefix, and a purge covers only its range. The recipes for an erasure lacked the second purge, and now have it |
| `pop` and `claim` on an enclosing prefix remove rows of a set | Reproduced, and [fixed](fixed/kn13-purged-member-stays-ranked.md) |
