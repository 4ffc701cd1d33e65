# Feed positions and versionstamps name their history

## Problem

A sequence number and a Raft term are counters, and a shard on old disks repeats both. Model-run tests on real processes showed four wrong results:

- A consumer's number from the lost history [skipped the events that replaced it](../bugs/fixed/feed-position-survives-lost-commits.md).
- `after=1000` at sequence 3 got an empty page with `next_after: 1000`.
- A restored database [accepted its source's numbers](../bugs/fixed/restore-starts-below-skipped-source.md).
- Two starts on one machine image issued the same versionstamps, so a stale check passed.

Nodes on machine images equal those of a correct restart, so no skip of counters can be triggered. The evidence must come from the client's request.

## Options

| A position is a sequence number and | Cost | Result |
|---|---|---|
| The term | None | The images elect the same term again |
| A random 64-bit epoch id | 8 bytes per feed record and per event on the wire. New formats of feed records and backup objects, which have no version of their own. Events of earlier releases have no id | Not built |
| The 16 random bits of the versionstamp | 2 bytes per descriptor | One rollback in 65,535 would be undetected |
| Those 16 bits and the commit time | Two fields per descriptor. Every event of every release already has both | Chosen |

A foreign position passes only if the epoch ids collide and the two events have the same millisecond. That needs clocks that went back too, or a commit time that leads them.

Refusing bare numbers was rejected, because every stored number would stop working. So the skip of 2^32 numbers after an accepted loss stays.

## Mechanism

- The descriptor has the positions of the latest and of the last trimmed event. Between them, a page first reads the record of its start. No request gains a round trip.
- A start beyond the head waits for a read barrier, because a deposed leader's head is old. Followers leave both refusals to the leader.
- A gateway's shared tail polls with positions, and compares each subscriber's with its window.
- A subscriber that is ahead of the tail waits for the tail or for the leader's head, whichever comes first. Asking only the leader would add a round trip to
  the poll that follows a read. Waiting only for the tail would accept a future number once the feed has passed it.

## What went wrong

- The catalog's replication takes `feed_trimmed` as the order to read a snapshot, which after a rollback would move a copy back. For a start beyond the head, it now reports the loss instead.
- Four simulator scenarios had waited for the skip after an accepted loss by polling beyond the head. That poll is now refused before the skip commits.
- The random skip of terms looked dead, but it also lifts a resumed history above the watermarks of the lost one. It stays.

## Limits

A versionstamp has only 16 free bits. A lost one passes a check if the new history writes that key under the same number, and its epoch drew the same id: 1 in 65,535.
A backup of an earlier release has no epoch id, so its first extension compares only the commit time.

## Replaced

The backup's own comparison of histories, with its two further requests per pass, and the gateway's replacement of a tail that started beyond the head.
