# Bugs

Each file has one bug with its cause. The lists are in the order of the file names.

## Open

- [A member that is cut from the other members takes long detours](open/cut-member-takes-long-detour.md)
- [A backup lacks the commits that the feed has lost before a pass](open/backup-lacks-unread-commits.md)
- [Both sides of a lost move commit](open/both-sides-of-lost-move-commit.md)
- [A claim never delivers a key above 2,022 bytes](open/claim-passes-long-keys.md)
- [A paused database that was idle during an outage can wait behind 200 later stalls](open/cold-database-waits-behind-later-stalls.md)
- [`restore --keep-tokens` drops a database's own tokens if the backup has another creation time and no id](open/creation-time-without-id-drops-own-token.md)
- [A cut-off node serves a database whose first creation the catalog has lost](open/cut-off-node-serves-lost-creation.md)
- [A region that is cut off stops answering eventual reads from its own replica](open/cut-off-region-loses-eventual-reads.md)
- [A delayed `PUT` creates a deleted database again](open/delayed-creation-undoes-deletion.md)
- [A deletion that is delayed after its wait for backups discards later commits](open/delayed-deletion-outlasts-closure.md)
- [A shard loses its leader if a second disk fills during the handover from a full one](open/disk-fills-during-handover.md)
- [A string id from a backup of `08ba9a9b` or earlier does not return its outcome after a restore](open/earlier-backup-lacks-outcomes.md)
- [Deno before 2.7.14 can send the token of a loopback URL to `HTTP_PROXY`](open/earlier-deno-proxies-loopback-token.md)
- [An erasure by `3fea47d4` drops a pop's destination, so a later erasure leaves the entry](open/earlier-leader-drops-pop-destination.md)
- [Copies and backups that earlier releases made of their own restores have wrong request records](open/earlier-releases-leave-wrong-records.md)
- [A cluster that an earlier release configured with a round-trip time of 2,000 ms or more can fail to create and move databases](open/earlier-rtt-stops-catalog.md)
- [Three separate empty 404 replies make `backup` replace a backup of format version 1](open/empty-404-replies-replace-earlier-backup.md)
- [With a wrong clock, a delayed commit under a UUIDv7 applies in the next database of its name](open/fast-uuid-reaches-successor.md)
- [Former voters on machine images serve their old state](open/former-voters-on-images-serve.md)
- [A node ends if a full disk fails an fsync](open/full-disk-fails-fsync.md)
- [A full disk can refuse pops, deletions and strong reads of expired keys](open/full-disk-refuses-removals.md)
- [A gateway that is cut off from the voters in its own region takes no relay](open/gateway-cut-from-local-voters-takes-no-relay.md)
- [Behind a retrying proxy that the client cannot detect, a refused commit can still apply](open/hidden-proxy-applies-refused-commit.md)
- [The watchdog does not notice a hung compaction or background task](open/hung-compaction-is-not-noticed.md)
- [Voters on machine images resume while the region of their watermark is silent](open/images-resume-beside-silent-watermark.md)
- [A region on machine images accepts a token whose revocation answered 200](open/images-revive-revoked-token.md)
- [After an interrupted restore, a plain HTTP retry of a string id gets `incarnation_required`](open/interrupted-restore-requires-incarnation.md)
- [A failed watch ends a Node.js process that uses `@deno/kv` 0.14.2](open/kv-watch-ends-client-process.md)
- [Some of Deno's write errors lack their cause](open/kv-write-error-lacks-cause.md)
- [A large SDK call can take 20 s to leave a slow gateway](open/large-call-stays-on-slow-gateway.md)
- [Outcomes of several MB under string ids take a small node beyond `memory_mib`](open/large-outcomes-fill-state-store.md)
- [Large results beside a bulk load take a small node beyond `memory_mib`](open/large-results-exceed-memory.md)
- [A late write can take back the last times of a killed, idle follower](open/late-write-voids-idle-follower-time.md)
- [A leader stays on a node that was slow from the start of its leadership, or while most nodes are slow](open/leader-stays-on-slow-node.md)
- [With a lost catalog, `backup --all` fails and `db list` only retries](open/lost-catalog-fails-backup-all.md)
- [A lost versionstamp passes a check once in 65,535 times](open/lost-versionstamp-passes-check.md)
- [Many overloaded region-survivable databases get others of their shard refused](open/many-databases-delay-remote-log.md)
- [A move is aborted near a disk's reserve, and never finishes beside faster writes](open/move-is-aborted.md)
- [A burst of batched or HTTP/2 calls beyond a gateway's memory share is refused to clients without an SDK](open/multiplexed-burst-is-refused.md)
- [A burst at the start of an outage gets the same token's large requests refused](open/outage-burst-refuses-large-requests.md)
- [After pauses of its leader, a shard that spans regions needs over a second for a failover](open/pauses-delay-failover.md)
- [Concurrent `delete_range` bundles over long keys sometimes exceed `memory_mib`](open/range-deletes-still-exceed-memory.md)
- [A member whose row an earlier release removed still counts in the ranks below it](open/removed-member-counts-in-ranks.md)
- [A shard waits for an operator if one of its two voters restarts while the other returns with an empty disk](open/restart-beside-empty-disk-stops-shard.md)
- [A client of one node's address gets errors during a rolling restart](open/restart-refuses-direct-client.md)
- [After a restart of all nodes, `status` reports detours to their own regions](open/restart-reports-local-detours.md)
- [After a restore, an earlier UUIDv7 gets `request_id_expired` within its retention](open/restore-expires-earlier-uuids.md)
- [A restore starts below a source whose skip it cannot see](open/restore-starts-below-unseen-skip.md)
- [An id can repeat after the catalog has lost commits](open/resumed-catalog-repeats-ids.md)
- [The names of a retired region's databases cannot be used again](open/retired-region-blocks-names.md)
- [`restore --keep-tokens` in a new cluster revives a token that was revoked after the backup's end](open/revocation-after-backup-is-lost.md)
- [A saturated node or a large deletion delays the node's other databases](open/saturated-node-delays-other-databases.md)
- [A bundle of 1,000 scores needs up to 270 MB of free space](open/scores-reserve-worst-case.md)
- [The first commits of a TypeScript client with a slow clock get `request_id_expired`](open/slow-client-clock-expires-first-id.md)
- [A deleted database keeps its disk space during the snapshot of another shard](open/snapshot-retains-deleted-records.md)
- [An image from when one node of an earlier release was the whole cluster leads alone](open/sole-voter-image-leads-alone.md)
- [A restarted sole voter serves nothing during an outage of the catalog](open/sole-voter-waits-for-catalog.md)
- [A node that has missed a removal accepts the removed node](open/stale-node-trusts-removed-node.md)
- [A node that starts while its region is cut off fails `/readyz`, although it commits](open/start-during-cut-fails-readiness.md)
- [A reply can take longer than 10 s during a large transfer between nodes](open/transfer-outlasts-request-timeout.md)
- [A remote commit with `ttl_ms` takes three round trips on a region-survivable database](open/ttl-commit-takes-three-round-trips.md)

## Fixed

- [Requests can stay on a path with 40% loss for over 3 s](fixed/lossy-path-is-left-late.md)
- [Callers with a bounded concurrency are refused if they start gradually](fixed/gradual-start-refused.md)
- [The gateway on the leader's node gets about twice the commits of another](fixed/leader-gateway-gets-more-commits.md)
- [A saturated gateway can take over a second to refuse a commit](fixed/saturated-gateway-refuses-late.md)
- [The successor of a slow leader refuses calls that the former leader has received](fixed/successor-refuses-backlog-of-slow-leader.md)
- [A sudden load on one database is refused until its read replicas have loaded](fixed/sudden-reads-are-refused.md)
- [Abandoning a snapshot flushes the store without space](fixed/abandoned-snapshot-flushes-full-disk.md)
- [`--accept-data-loss` could not resume old disks after a rolling restart](fixed/accept-data-loss-cannot-resume.md)
- [An accepted loss hid a whole database that the resumed disks held](fixed/accepted-loss-hides-moved-database.md)
- [`restore --keep-tokens` gave a token another tenant's data after a loss of the catalog's commits](fixed/accepted-loss-rebinds-foreign-token.md)
- [An activated target stayed unreachable while its source was down](fixed/activated-move-needs-source.md)
- [`add-node` failed in a directory that was restored from `founding.json`](fixed/add-node-needs-node-directories.md)
- [An extreme round-trip time kept nodes from starting](fixed/add-region-rtt-crash-loop.md)
- [`cluster add-region` said that one node suffices for databases](fixed/add-region-states-wrong-node-count.md)
- [`backup --all` and `restore --all` never left a region that was cut off](fixed/all-databases-stay-in-cut-off-region.md)
- [Compressed header lists took over 2 GiB without a token](fixed/anonymous-header-lists-memory.md)
- [HTTP/2 streams without a token exhausted a node](fixed/anonymous-http2-streams-memory.md)
- [An entry that reached a log before a revocation was confirmed could commit after it](fixed/appended-commit-outlasts-revocation.md)
- [A follower never caught up when its apply threshold exceeded its permitted lag](fixed/apply-threshold-exceeds-lag.md)
- [A follower's catch-up counts as removals](fixed/backlog-refuses-deletes.md)
- [`backup --all` omitted a database whose restore had just ended](fixed/backup-all-omits-restored-database.md)
- [`backup` exits at a gateway of 3fea47d4](fixed/backup-fails-at-earlier-gateway.md)
- [A backup joined the lost history of its source with the new one](fixed/backup-joins-two-histories.md)
- [`backup` to a directory without hard links failed after the whole scan](fixed/backup-needs-hard-links.md)
- [A backup omitted the purges of its feed](fixed/backup-omits-purges.md)
- [`backup --all` succeeded without a database that was recreated before its start, or without ending a deleted one](fixed/backup-omits-recreated-database.md)
- [A followed backup wrote below the mount point of its volume](fixed/backup-volume-remount.md)
- [An optional balance move pushes a node below its reserve, so a healthy database refuses writes again and again](fixed/balance-fills-node-repeatedly.md)
- [Balance prolongs the move of a hot database until a disk reaches its reserve](fixed/balance-prolongs-move-until-disk-fills.md)
- [Parsed batches of multi-key reads take a node beyond `memory_mib`](fixed/batch-parsing-exceeds-memory.md)
- [One tenant's bigint sums delayed other databases](fixed/bigint-sums-stall-node.md)
- [A node with one blocked task or job never ended](fixed/blocked-task-or-job.md)
- [An oversized body got `not_committed`, although another copy of its bundle committed](fixed/body-limit-not-committed.md)
- [`client-authority-boringssl.crt` did not constrain IP addresses](fixed/boringssl-authority-permits-any-address.md)
- [With one broken link inside a region, a gateway could not reach that leader's databases](fixed/broken-link-hides-leader.md)
- [Bulk creations took a node beyond `memory_mib`](fixed/bulk-creations-exceed-memory.md)
- [On Bun, an unavailable database or idle feed iterators delayed all other calls](fixed/bun-outage-blocks-other-databases.md)
- [A burst of single calls beyond a gateway's memory share was refused](fixed/burst-beyond-gateway-memory.md)
- [Half of a burst timed out while its link was idle](fixed/burst-times-out-on-idle-link.md)
- [An extension of one busy database stored no identity](fixed/busy-extension-adopts-no-identity.md)
- [A gateway alternated between two ingresses that were cut off from their region](fixed/bypassed-ingresses-alternate.md)
- [A byte-order mark or CRLF in a node's files broke its start, its certificate or `cluster confirm`](fixed/byte-order-mark-in-node-files.md)
- [The cache recipe served a value for 5 s after its TTL had ended](fixed/cache-recipe-serves-expired-value.md)
- [A cancellation got the quota refusal of the commit that it cancelled](fixed/cancel-shares-refusal.md)
- [Cancelled HTTP/2 replies exhausted their token's share](fixed/cancelled-replies-exhaust-share.md)
- [The catalog resumed from an image of a whole machine from when that was its only voter](fixed/catalog-resumes-from-sole-voter-image.md)
- [Changes that preceded the reconciliation of a resumed catalog gave wrong results](fixed/change-precedes-reconciliation.md)
- [`restore --keep-tokens` dropped the tokens of a database whose creation time had changed](fixed/changed-creation-time-drops-own-token.md)
- [The checker reported the early expiry of a key that was never written](fixed/checker-assumes-unseen-deadline.md)
- [The checker gave one counter's deadline to another](fixed/checker-confuses-kept-deadline.md)
- [The checker expected `key_exists` for a rejection by a new leader](fixed/checker-guesses-term-of-rejection.md)
- [A queue stopped for good when one claim took two entries of the same name](fixed/claim-rejected-by-its-own-entries.md)
- [`kuroshio commit` reported `not_committed` for an empty or truncated argument](fixed/cli-empty-argument-not-committed.md)
- [`kuroshio commit` reported `not_committed` for empty input](fixed/cli-empty-input-not-committed.md)
- [A clock step during a report stops a node's own commits](fixed/clock-step-during-report-expires-ids.md)
- [A brief cut ended a tie of the clocks, and keys expired](fixed/clock-tie-ends-at-brief-cut.md)
- [In a tie, a rolling restart stopped the correct region's time](fixed/clock-tie-stops-expiry-unreported.md)
- [A node on a cloned disk became a second leader](fixed/cloned-node-loses-commits.md)
- [Smaller faults of the `cluster` commands](fixed/cluster-commands-lose-edits.md)
- [A commit to the target of a move was lost if the catalog and the source resumed from before that move](fixed/commit-reaches-copy-of-lost-move.md)
- [RocksDB's own compaction stopped nodes whose reserve a foreign file had used](fixed/compaction-fills-low-disk.md)
- [After a briefly full disk, one table was not compacted any more](fixed/compactions-stay-disabled.md)
- [Concurrent balance moves took a node below its reserve](fixed/concurrent-balance-moves-fill-node.md)
- [A concurrent `cluster` command undid a rotation](fixed/concurrent-command-undoes-rotation.md)
- [Concurrent bulk creations of one token took all database names](fixed/concurrent-creations-take-all-names.md)
- [On a limited link, eight concurrent moves all aborted](fixed/concurrent-moves-abort-on-limited-link.md)
- [`cluster confirm` succeeded after an interrupted rotation](fixed/confirm-after-interrupted-rotation.md)
- [A `token confirm` on a node with an old image locked the current admin token out of every node](fixed/confirmation-on-image-locks-out-admin.md)
- [`cluster confirm` did not wait for the comparison after a loss on a shard alone](fixed/confirmation-skips-comparison-after-shard-loss.md)
- [A power loss undid a confirmed rotation](fixed/confirmed-rotation-not-durable.md)
- [A control shard grew and shrank through four voters, so the loss of one zone ended it](fixed/control-shard-resizes-through-four-voters.md)
- [A ranked set that was copied by `list` and `set` gave wrong ranks for equal scores](fixed/copied-ranked-set-misorders-ties.md)
- [Commits were refused after wrong clocks were corrected](fixed/corrected-clocks-refuse-commits.md)
- [One batch of counting reads delays the commits of the shard's other databases by seconds](fixed/counting-reads-delay-other-databases.md)
- [TypeScript's `createToken` fails on a refused connection during a rolling restart, although two other gateways run](fixed/create-token-fails-during-rolling-restart.md)
- [On Deno, one `createToken` call issued two tokens](fixed/create-token-resent-on-deno.md)
- [The creation of a database that its shard had lost failed with an effect, or repeated sequence numbers](fixed/creation-of-lost-database-fails-and-repeats-numbers.md)
- [Starting the current disk beside two old ones ended every shard](fixed/current-disk-ends-old-voters.md)
- [A cut link between two regions made healthy nodes fail `/readyz`](fixed/cut-link-fails-readiness.md)
- [In a cut-off region, each eventual read waited for its timeout](fixed/cut-off-eventual-read-waits-for-timeout.md)
- [A busy gateway kept an ingress that was cut off from its own region](fixed/cut-off-ingress.md)
- [Every node of a cut-off region failed `/readyz` while it committed](fixed/cut-off-region-fails-readiness.md)
- [A flipped bit in `CURRENT` made every start fail](fixed/damaged-current-file-crash-loop.md)
- [A damaged footer was taken for a newer format](fixed/damaged-footer-crash-loop.md)
- [A flipped bit in the `MANIFEST` deleted the data files](fixed/damaged-manifest-deletes-files.md)
- [A flipped bit in the `MANIFEST` made the start loop](fixed/damaged-manifest-hangs-start.md)
- [Creations of databases ignored the disk reserve](fixed/database-creation-fills-disk.md)
- [Two databases could share a counter of a gateway's memory](fixed/databases-share-gateway-partition.md)
- [Moves to a dead target delayed all other moves of their node](fixed/dead-target-holds-move-slots.md)
- [A drain beside a dead node left two voters for as long as that node was dead](fixed/death-during-drain-keeps-two-voters.md)
- [Two request heads excluded the large reads of other tenants](fixed/declared-bodies-exclude-large-reads.md)
- [Waiting writes took 10 to 30 times their reservations](fixed/decoded-writes-exceed-memory.md)
- [One token's large bodies delay another token in the decoding limiter](fixed/decoding-limiter-starves-other-token.md)
- [The controller's move of a large database filled the disks repeatedly](fixed/dedicated-shard-move-fills-disks.md)
- [RocksDB's default column family accumulated files](fixed/default-family-is-never-compacted.md)
- [A read with 10 ranges without a limit refuses any rank listing](fixed/default-range-limits-refuse-rank-query.md)
- [A commit that began before a deletion wrote into the next database](fixed/delayed-uuid-commit-writes-successor.md)
- [A deleted database with large values kept over half of its space](fixed/deleted-database-keeps-blob-space.md)
- [A deleted database answered retries with their outcomes](fixed/deleted-database-returns-outcome.md)
- [The history of a deleted database stayed on the disk if it was under an eighth of the node's history](fixed/deleted-database-space-stays.md)
- [A followed backup lacked the commits just before a deletion](fixed/deletion-discards-followed-commits.md)
- [Deleting a small database below the disk reserve stopped every node](fixed/deletion-fills-low-disk.md)
- [On a nearly full disk, deleting a quarter of the data returned no space](fixed/deletion-frees-nothing-on-low-disk.md)
- [During a cut between regions, a deletion skipped the wait for backups, or stopped the commits](fixed/deletion-ignores-cut-between-regions.md)
- [A deletion did not ask a former replica](fixed/deletion-omits-former-replica.md)
- [Behind a load balancer, a Deno KV client without a watch stays on a cut-off node](fixed/deno-client-stays-on-cut-off-node.md)
- [Sequential calls from Deno over HTTP/2 took 45 ms](fixed/deno-delayed-acknowledgment.md)
- [No Deno KV URL of a recreated name worked on both programs of an upgrade](fixed/deno-has-no-url-for-rolling-upgrade.md)
- [On Deno, the SDK sent the token of a loopback `http` URL to `HTTP_PROXY`](fixed/deno-sends-loopback-token-to-proxy.md)
- [Deno's `sum` took a further round trip between regions](fixed/deno-sum-crosses-regions-twice.md)
- [A recreated database was described with the revision and settings of the deleted one](fixed/description-of-deleted-database.md)
- [A refused `kuroshio dev` deleted the `cluster.json` of a deployed cluster](fixed/dev-deletes-cluster-file.md)
- [One token's distant pollers can take all of a node's fetches for read-ahead](fixed/distant-pollers-exhaust-fetch-count.md)
- [A distant subscriber of a busy feed falls behind](fixed/distant-subscriber-falls-behind.md)
- [A distant subscriber that was behind a busy feed never caught up](fixed/distant-subscriber-never-catches-up.md)
- [A leader with a slow clock returned an expired key if the third voter was distant](fixed/distant-voter-misses-read-clock-timeout.md)
- [While DNS failed, connected nodes timed out on every commit and read above 128 KiB](fixed/dns-outage-blocks-large-messages.md)
- [While DNS failed, a region did not resume after a partition of 5 s](fixed/dns-outage-prevents-reconnection.md)
- [While DNS was silent, an open status page stalled the databases that its node led](fixed/dns-timeouts-block-job-threads.md)
- [The loss of one failure domain during a replacement ended the shard](fixed/domain-loss-with-four-voters.md)
- [One upgraded node rewrote admin tokens, and a downgrade did not undo that](fixed/downgrade-keeps-token-rebound.md)
- [A Rust client kept refusing a database whose stalled call was dropped](fixed/dropped-call-keeps-database-stalled.md)
- [On a limited link the leader sent each large entry many times](fixed/duplicate-appends-stall-shard.md)
- [A gateway repeated a feed poll while its page was in transit](fixed/duplicate-results-stall-remote-feed.md)
- [After a confirmation, the command line of `08ba9a9b` could not rotate the admin token](fixed/earlier-command-line-cannot-rotate-admin-token.md)
- [Through a gateway of `3fea47d4`, `restore --keep-tokens` can rebind another tenant's imported token after a loss of the catalog](fixed/earlier-gateway-rebinds-imported-token.md)
- [A leader on `3fea47d4` with a truncated log admits a node that returns with lost commits](fixed/earlier-leader-admits-returned-node.md)
- [After a disk replacement, a region-survivable shard's commits took a third round trip](fixed/early-replica-gets-local-timeouts.md)
- [A node that restarted while another still drained voided that node's stop record](fixed/early-restart-voids-stop-record.md)
- [In workerd, calls beyond 10,000 in one request never ended](fixed/edge-calls-exceed-timer-limit.md)
- [In workerd, a client stops using a gateway for good after its restart](fixed/edge-client-never-returns-to-gateway.md)
- [In workerd, 6,000 independent `transact` calls of one request never ended](fixed/edge-transact-heartbeats-exceed-timer-limit.md)
- [In an edge runtime, a client retains every cancelled request that waited in `watchChanges`](fixed/edge-watch-retains-cancelled-requests.md)
- [An outage with empty 404 replies could end a restore early](fixed/empty-404-ends-restore-early.md)
- [One empty 404 made `backup` replace a backup of format version 1](fixed/empty-404-replaces-earlier-backup.md)
- [A released backup of an empty database could be neither restored nor extended](fixed/empty-backup-cannot-be-opened.md)
- [A `delete_range` of an empty range made a low disk refuse all deletes and pops](fixed/empty-range-deletion-exhausts-disk.md)
- [A replica without data forgot its removal, so a survivor needed `--accept-data-loss`](fixed/empty-replica-forgets-its-removal.md)
- [A database that was scanned before its first commit was restored 2^48 too high](fixed/empty-scan-inflates-restored-sequence.md)
- [Answered feed polls leave polls behind that fill the router and refuse every tenant](fixed/ended-polls-fill-router.md)
- [A refused `enqueue` took 24 times the memory of its body](fixed/enqueue-fields.md)
- [With `NODE_USE_ENV_PROXY=1`, Deno sent the token of a loopback URL to `HTTP_PROXY`](fixed/env-proxy-receives-loopback-token.md)
- [The sweeps of erasures rewrote large outcomes without a reservation](fixed/erasure-sweeps-reserve-no-memory.md)
- [An error reply left a healthy shard marked as silent](fixed/error-reply-marks-shard-silent.md)
- [A busy gateway discards an outcome that grows in JSON](fixed/escaped-outcome-is-discarded.md)
- [Eventual reads failed with `timeout` after 85 ms when a database returned to a former shard](fixed/eventual-read-times-out-after-move.md)
- [A commit that waited in its connection executed in the next database of the name](fixed/exchange-commit-reaches-successor.md)
- [Blocked `Exchange` streams held input outside the budgets](fixed/exchange-input-exceeds-memory.md)
- [Range and feed pages on `Exchange` exceeded gRPC's default receive limit](fixed/exchange-pages-exceed-receive-limit.md)
- [Long polls over gRPC excluded the large requests of other tokens](fixed/exchange-polls-exclude-large-requests.md)
- [Unread refusals made a node refuse every token](fixed/exchange-refusals-exhaust-budget.md)
- [The `Exchange` streams of one token stalled a node's event loops](fixed/exchange-streams-starve-event-loops.md)
- [One large `delete_range` on a slow link stops another shard's database for 20 s](fixed/expansion-budget-blocks-other-database.md)
- [Expired keys kept a low disk full, and `delete_range` did not remove them](fixed/expired-keys-cannot-be-deleted.md)
- [Strong reads of expiring keys kept a closed database committing](fixed/expired-reads-defeat-backup-wait.md)
- [Each strong read of an expired key wrote its own entry to a full disk](fixed/expired-reads-take-space-of-deletions.md)
- [Connections of expired tokens stayed protected](fixed/expired-token-keeps-connections.md)
- [Keys that expired at the disk reserve stopped all replicas](fixed/expiry-fills-low-disk.md)
- [A backup was extended from another cluster's database](fixed/extend-foreign-database.md)
- [One rejected bundle under a string id exceeds the margin of permanent ids almost six times](fixed/failed-checks-exceed-id-margin.md)
- [A token whose deletion was refused reached the next tenant's database](fixed/failed-deletion-grants-recreation.md)
- [A failed `force-recovery --confirm-current-disks` took effect later](fixed/failed-override-acts-later.md)
- [A failed `force-recovery --accept-data-loss` took effect later, and discarded commits](fixed/failed-override-loses-commits-later.md)
- [A shard whose founder is lost is not abandoned while the controller keeps changing](fixed/controller-changes-prolong-founding.md)
- [A founding that kept failing abandoned a shard every 30 s](fixed/failing-founding-abandons-shards.md)
- [A fast clock on the backup machine made `restore --time` omit commits](fixed/fast-backup-clock-omits-commits.md)
- [After a deletion through a node with a fast clock, a restarting gateway refuses later retries](fixed/fast-deletion-time-refuses-later-calls.md)
- [The simulator destroyed two of a new shard's three disks](fixed/fault-model-damages-future-founders.md)
- [A feed filter within the documented limits is refused over HTTP, with an empty reply](fixed/feed-filter-exceeds-request-head.md)
- [Two readers of one feed event took a gateway to 935 MiB of 512](fixed/feed-json-exceeds-memory.md)
- [After a loss of commits, a feed position skipped the events that replace the lost ones](fixed/feed-position-survives-lost-commits.md)
- [A long poll waited for its whole `wait_ms` if a move's former home stopped](fixed/feed-stalls-at-former-home.md)
- [A node that was paused during a deletion refused a later call with `conflict`](fixed/fence-refuses-call-after-creation.md)
- [A distant poller with `omit_empty` and a small `limit` fell behind without bound](fixed/filtered-poll-never-catches-up.md)
- [Distant pollers with `omit_empty` stop the read-ahead of other databases](fixed/filtered-polls-stop-read-ahead.md)
- [At `maxPendingCallCount`, one failed call makes a TypeScript client refuse a healthy database's calls](fixed/final-error-marks-database-stalled.md)
- [The finalization made creations skip incarnations for a loss from before the upgrade](fixed/finalization-applies-earlier-catalog-loss.md)
- [`cluster finalize` made a node delete the lost commits that it had kept after an override on `3fea47d4`](fixed/finalization-deletes-lost-commits.md)
- [A first `token confirm` on a node that had missed `finish` kept a retired admin token in the list](fixed/first-confirmation-lists-retired-admin-token.md)
- [Callers with a fixed concurrency were refused as `overloaded`](fixed/fixed-concurrency-refused.md)
- [A flush aborted nodes whose reserve a foreign file had used](fixed/flush-fills-low-disk.md)
- [A followed backup stayed with a lost region](fixed/follow-pinned-to-region.md)
- [`backup --all --follow` printed no report and skipped its last extension if a database was unavailable at its start](fixed/follow-silent-until-all-available.md)
- [A followed backup kept the settings of its start](fixed/follow-stale-settings.md)
- [After a rotation of the authority and a restart, `backup --follow` silently stored nothing](fixed/follow-stalls-after-authority-rotation.md)
- [A followed backup did not read the feed before its first report](fixed/follow-start-not-buffered.md)
- [`backup NAME --follow` stayed in the cut-off home region of a region-survivable database](fixed/follow-stays-in-cut-off-home-region.md)
- [A followed backup of a moving database stopped during an outage of the catalog](fixed/follow-stops-without-catalog.md)
- [`backup --all` did not end while a follower added new, active databases to its location](fixed/follower-keeps-backup-running.md)
- [After a rotation of the admin token, `backup --all --follow` ran on and stored no commit](fixed/follower-keeps-retired-token.md)
- [A follower stayed in a paused region for longer than a deletion waits](fixed/follower-stays-in-paused-region.md)
- [Below cluster version 8, a false step of both followers lengthened a lock](fixed/followers-step-lengthens-lock-before-finalization.md)
- [`force-recovery` reported success, but the survivor of two voters waited for an absent learner](fixed/force-recovery-ignores-absent-learner.md)
- [The snapshot that replaced a withheld backlog erased an intact voter and filled its disk](fixed/forced-snapshot-fills-low-disk.md)
- [A foreign file ended a node during a flush or a compaction](fixed/foreign-file-ends-flush.md)
- [A foreign file on one disk made its shards refuse all removals](fixed/foreign-file-refuses-removals.md)
- [A node did not start on a disk that a foreign file had filled](fixed/full-disk-prevents-start.md)
- [A node with a full disk logged "cannot pause or resume the compactions" 20 times a second](fixed/full-disk-repeats-compaction-warning.md)
- [With two full disks, the follower begins a snapshot and aborts](fixed/full-follower-aborts-on-snapshot.md)
- [A leader with a full disk kept its leadership](fixed/full-leader-blocks-catalog.md)
- [A burst, stall or failover that filled a leader's memory was refused](fixed/full-leader-queue-refuses.md)
- [A full node never gives up replicas whose home is another region, so their databases refuse writes for ever](fixed/full-node-keeps-remote-replica.md)
- [A queue that had filled the size quota could not be drained with `claim`](fixed/full-queue-cannot-be-claimed.md)
- [A full leader handed over although no quorum could store a vote](fixed/full-quorum-loses-leader.md)
- [A full node kept another region's replica if the nodes with space were farther away](fixed/full-region-blocks-remote-writes.md)
- [A gateway answered retries with `unavailable` behind unread large outcomes](fixed/gateway-refuses-large-retries.md)
- [One tenant's largest result at a gateway excluded other tenants' reads from that node's replicas](fixed/gateway-result-excludes-leader-reads.md)
- [A member that reached no other region refused a region-survivable database that its neighbors served](fixed/gateway-without-wan-refuses-home-shard.md)
- [One gateway's callers timed out while others saturated the database](fixed/gateways-get-unequal-shares.md)
- [The generation of an override's sole voter retired histories with commits](fixed/generation-of-a-sole-voter-retires-commits.md)
- [A busy node closed connections between bursts, which failed writes on Node.js 26](fixed/goaway-fails-node26-writes.md)
- [A graceful stop lost the new secret of a rotation](fixed/graceful-stop-drops-rotated-secret.md)
- [gRPC's `CreateDatabases` refused more than 16,384 definitions](fixed/grpc-bulk-creation-limit.md)
- [A half-closed HTTP/1.1 client got no reply, although its commit took effect](fixed/half-closed-client-gets-no-reply.md)
- [The target of a stalled move held forwarded requests without a time limit](fixed/held-requests-never-expire.md)
- [`backup --all` failed for region-survivable databases at a round-trip time of 700 ms](fixed/high-rtt-stops-backup-all.md)
- [The configuration accepted round-trip times at which no database could be created](fixed/highest-rtt-stops-catalog.md)
- [Of two histories that exchanged memberships, one was retired](fixed/histories-that-meet-retire-one-side.md)
- [The HPACK table of an idle connection retained up to 95 read buffers](fixed/hpack-table-retains-buffers.md)
- [HTTP/2 replies have no `Date`, so a TypeScript client with a slow clock never commits](fixed/http2-reply-lacks-date.md)
- [One node's hung disk made the logs of the two healthy nodes grow until they answered `disk_full`](fixed/hung-disk-pins-other-logs.md)
- [An idle `Exchange` stream kept the memory of its last burst](fixed/idle-exchanges-retain-memory.md)
- [An idle follower reported a time that it had not stored](fixed/idle-follower-reports-unstored-time.md)
- [An idle node hid its stalled disk, so a later restart of another node stopped the shard](fixed/idle-node-hides-stalled-disk.md)
- [Idle connections to the peer port kept a node from rejoining](fixed/idle-peer-connections-block-restart.md)
- [Long polls of an idle distant feed took up to 10 s beside filtered polls with a short `wait_ms`](fixed/idle-poll-starves-at-end-confirmation.md)
- [On an idle shard, two clocks that were fast up to 2.6 s apart formed a quorum](fixed/idle-shard-joins-fast-clocks.md)
- [An idle shard did not replace a watermark that its keeper had lost](fixed/idle-shard-keeps-lost-watermark.md)
- [A backup of an idle shard ends before its own start](fixed/idle-shard-lists-outdated-time.md)
- [A token's idle streams excluded its commits](fixed/idle-streams-refuse-commits.md)
- [Idle streams excluded large gRPC commits](fixed/idle-streams-refuse-large-grpc-commits.md)
- [Images from before `add-region` resumed beside the added region](fixed/image-before-added-region.md)
- [A source on images from before the finalization committed to a moved database](fixed/image-before-finalization-skips-route-confirmation.md)
- [A region on machine images accepted a revoked token although it reached a region that knew the revocation](fixed/images-ignore-fences-of-third-region.md)
- [Drained nodes on machine images served a second history](fixed/images-of-drained-nodes-commit.md)
- [An import accepted stale replies of KV Connect](fixed/import-accepts-stale-source.md)
- [`import` gave up on a URL after 6 s](fixed/import-gives-up-on-short-outage.md)
- [A resumed import did not fence the earlier run](fixed/import-mixed-snapshots.md)
- [After a loss of the catalog, `restore --keep-tokens` could rebind another tenant's token](fixed/imported-token-reaches-copy-of-lost-database.md)
- [Incomplete request heads took a node beyond `memory_mib`](fixed/incomplete-heads.md)
- [A host with a trailing dot founded a cluster that no command could reach](fixed/init-accepts-trailing-dot.md)
- [A snapshot waited for minutes because earlier ones had not fitted on the disk](fixed/install-backoff-never-resets.md)
- [An installation adopted the data of another cluster](fixed/installation-adopts-foreign-data.md)
- [The cluster's own copy of a commit executed in the next database of the name](fixed/internal-copy-writes-successor.md)
- [The databases of an interrupted bulk creation keep appearing for minutes, not after 3 s](fixed/interrupted-bulk-creation-is-slow.md)
- [Three commands failed when they were repeated after an interruption](fixed/interrupted-command-cannot-be-repeated.md)
- [A restore that was interrupted twice was refused, and the backup reported a lost database](fixed/interrupted-restore-counts-as-lost-database.md)
- [One invalid filter ends the other feed iterators that share its poll](fixed/invalid-filter-ends-other-iterators.md)
- [An isolated node on an old image gave a retired admin token its status and metrics](fixed/isolated-image-serves-status-to-retired-token.md)
- [One token's concurrent requests delayed another token on the event loops](fixed/json-flood-delays-other-token.md)
- [Two voters with an empty and an old disk lost commits silently](fixed/kb1-two-voters-empty-and-old-disk.md)
- [A delayed `PUT` changed the next database, and a delayed rotation replaced the next secret](fixed/kb10-delayed-administration.md)
- [A node that was cut off served a database after its confirmed deletion](fixed/kb11-read-of-deleted-database.md)
- [The status page showed false health and false commits](fixed/kb13-status-page.md)
- [A Deno KV retry with `expireIn` conflicted, and a type error read "Writes are disabled"](fixed/kb14-deno-errors.md)
- [A removed node formed a quorum with an erased one](fixed/kb15-removed-node-forms-quorum.md)
- [A token worked again after its revocation had returned 200](fixed/kb17-revoked-token-returns.md)
- [After the upgrade, an earlier tenant's token read the next tenant's database](fixed/kb19-old-token-after-upgrade.md)
- [A former sole voter led again on an old disk](fixed/kb2-former-sole-voter.md)
- [Retries of refused requests cut a gateway's goodput to a few percent](fixed/kb21-retry-storm.md)
- [A survivor with every commit waited forever, and the override had no effect](fixed/kb24-survivor-waits-for-lost-member.md)
- [A failed creation blocks its name while its shard is down](fixed/kb29-pending-creation.md)
- [The override accepted an old disk, and did not fence the absent node](fixed/kb3-forced-recovery.md)
- [A node with one blocked shard loop never ended](fixed/kb30-blocked-shard-loop.md)
- [A node with a new disk cannot find the cluster after the other founders have left](fixed/kb35-new-disk-cannot-find-cluster.md)
- [An overloaded database got its token's other databases refused](fixed/kb37-neighbor-refused.md)
- [A disk stall of 3 s made the SDK refuse half of the calls of that time](fixed/kb38-refusals-after-pause.md)
- [Two damaged disks in turn revived a former membership](fixed/kb4-outdated-membership.md)
- [Types that were generated from docs/openapi.yaml lacked fields](fixed/kb46-openapi-drops-fields.md)
- [A fast leader clock expired a lock early](fixed/kb5-fast-leader-clock.md)
- [An attempt that waited at a paused gateway committed in the next database](fixed/kb9-string-id-after-recreation.md)
- [Before `cluster finalize`, `restore --keep-tokens` dropped tokens of the restored database itself](fixed/keep-tokens-drops-own-tokens-before-finalize.md)
- [`restore --keep-tokens` failed on a gateway of `3fea47d4`](fixed/keep-tokens-fails-on-earlier-gateway.md)
- [A kept token got 409 for every string id](fixed/kept-token-implies-no-incarnation.md)
- [After a commit while a majority's clocks were ahead, nothing in that database expired until real time caught up](fixed/keys-outlive-corrected-clocks.md)
- [Voters that all started on machine images lost commits that a reachable remote watermark showed](fixed/kn1-machine-images-ignore-remote-watermark.md)
- [An `admin` token of an earlier release repeated a string id in the successor](fixed/kn10-upgraded-admin-token-repeats-string-id.md)
- [Another database's refusals evicted the binding of an unresolved id](fixed/kn11-sdk-evicts-binding-of-unresolved-id.md)
- [With one slow clock, a failover backdated commits](fixed/kn12-slow-clock-backdates-commits-in-restore.md)
- [One slow clock and one crash stopped the expiry of a shard's keys](fixed/kn12-slow-clock-stops-expiry.md)
- [One fast clock and a graceful restart made a lock of 2 s last an hour](fixed/kn12-wrong-clock-extends-ttl.md)
- [Purging a member's row left it ranked for good, and its next score listed it twice](fixed/kn13-purged-member-stays-ranked.md)
- [A database that `08ba9a9b` restored returned invented outcomes](fixed/kn14-retry-after-restore-loses-outcome.md)
- [A future UUIDv7 could execute again after a restore by the first release](fixed/kn18-future-id-after-first-release-restore.md)
- [After a counter update beyond its bounds, the two SDKs read different values](fixed/kn19-sdks-differ-after-failed-counter-update.md)
- [A retired admin token made the intact majority discard acknowledged commits](fixed/kn21-retired-admin-token-rolls-back-cluster.md)
- [Through `force-recovery`, a retired admin token read data and created tokens](fixed/kn21-retired-admin-token-takes-over-node.md)
- [An image revived an admin token that `08ba9a9b` had retired](fixed/kn22-earlier-release-retired-admin-token-returns.md)
- [A token that an earlier release had revoked worked just after the upgrade](fixed/kn23-revoked-token-works-after-upgrade.md)
- [A move took effect long after the revocation of its token](fixed/kn24-move-finishes-after-revocation.md)
- [Connections between nodes outlived the rotation of their authority](fixed/kn25-connections-outlive-authority.md)
- [A finished erasure left old counter results, and entries that a pop had moved](fixed/kn26-erased-values-stay-readable.md)
- [With all nodes stopped, a stale cluster directory revived a retired authority](fixed/kn28-stale-directory-revives-authority.md)
- [After an override, a revocation and a deletion answered 200 from one disk](fixed/kn3-override-confirms-revocation-on-one-disk.md)
- [Two shards forwarded a database to each other](fixed/kn35-shards-forward-to-each-other.md)
- [The retirement of a move's target lost a database whose source had every commit](fixed/kn4-retired-target-loses-sealed-source.md)
- [A restore silently lacked the commits just before a deletion](fixed/kn5-backup-all-omits-commits-before-deletion.md)
- [In an edge runtime, concurrent `transact` calls of one client exhausted their runs](fixed/kn58-edge-transact-calls-fail-each-other.md)
- [A diverged copy was not reported after the other had moved twice](fixed/kn6-diverged-copy-unreported-after-two-moves.md)
- [A move's source on machine images acknowledged commits that vanished](fixed/kn6-source-on-images-commits-to-moved-database.md)
- [One of two backups that created a location at once failed](fixed/kn60-concurrent-creation-fails-backup.md)
- [A rolling restart under one region's fast clocks removed keys](fixed/kn64-region-with-fast-clocks-expires-keys.md)
- [A node that started with a slow clock committed for an expired token](fixed/kn64-slow-gateway-accepts-expired-token.md)
- [A restore missed the loss of an object that the follower had reported](fixed/kn7-followed-backup-reports-uncounted-objects.md)
- [After a rollback of the manifest, a restore ended at a lost object](fixed/kn7-restore-ends-early-at-lost-object.md)
- [One Deno KV write under a string id applied in two databases](fixed/kn9-deno-rebinds-to-recreated-database.md)
- [Deno KV clients lost a proxy's path prefix](fixed/kv-proxy-path-prefix.md)
- [The retry of an identical Deno KV write got `request_id_conflict`](fixed/kv-retry-conflict.md)
- [Three lagging `kv.watch` consumers blocked every KV call of a Deno process](fixed/kv-watch-blocks-connection.md)
- [One commit ended the nodes that had its watches](fixed/kv-watch-ends-node.md)
- [Deno KV watches did not leave a failed node or a full connection](fixed/kv-watch-stays-on-failed-connection.md)
- [Until `cluster finalize`, a Deno KV write under a string id can apply in two databases](fixed/kv-write-follows-recreation-until-finalize.md)
- [The native retry of a KV Connect write got `request_id_conflict`](fixed/kv-write-native-retry-conflict.md)
- [A TypeScript feed filter within the limits delivers nothing, and on Deno reports no error](fixed/large-feed-filter-never-delivers.md)
- [One `delete_range` over long keys can cause an election on a busy machine](fixed/large-range-deletion-causes-election.md)
- [Reads of 64 MB took a small node beyond `memory_mib`](fixed/large-reads-exceed-memory.md)
- [After one large `delete_range`, a snapshot over a slow link started again and again](fixed/large-record-restarts-snapshot.md)
- [gRPC and KV Connect decoded up to 8 MiB on an event loop](fixed/large-requests-block-event-loops.md)
- [Reads of 64 MB beside a bulk load took a small node beyond `memory_mib`](fixed/largest-reads-exceed-memory.md)
- [A late, overlapping `backup --all` revived a deleted database](fixed/late-backup-revives-deleted-database.md)
- [A late, overlapping backup took back times that another run had reported](fixed/late-backup-voids-reported-time.md)
- [A gateway that missed a deletion refuses a UUIDv7 from after it](fixed/late-gateway-refuses-later-uuid.md)
- [A retry under a string id that reaches the cluster only after its database was deleted and created again executes in the new one](fixed/late-string-id-reaches-successor.md)
- [A damaged file from after the time prevented `restore --time`](fixed/later-damage-prevents-time-restore.md)
- [A later restore started below an earlier one](fixed/later-restore-has-lower-sequence.md)
- [A change of the leader after a deletion's wait for backups reopened the database](fixed/leader-change-ends-deletion-closure.md)
- [A change of the leader restarted the timeout of a silent member](fixed/leader-change-restarts-silence-timeout.md)
- [A change of the leader late in a deletion's wait let it discard commits that a healthy follower lacked](fixed/leader-change-shortens-backup-wait.md)
- [One node that was cut off from its own region made its region-survivable databases unavailable](fixed/leader-cut-off-from-own-region.md)
- [A leader proposed entries that did not fit on its disk](fixed/leader-proposes-beyond-free-space.md)
- [A leader without a copy of the catalog dropped all requests](fixed/leader-without-catalog-copy.md)
- [The ranking by size listed a database without a leader last](fixed/leaderless-database-ranks-last.md)
- [One uncommitted entry of a shard without a quorum made the node's log grow until healthy shards got `disk_full`](fixed/leaderless-shard-pins-log.md)
- [Before the finalization, voters without a leader yield to an override](fixed/leaderless-voters-yield-before-finalization.md)
- [Voters without a leader yielded to a history that lacked their commits](fixed/leaderless-voters-yield-to-override.md)
- [With a `spec.json` of `08ba9a9b` and no floor, a restarted node refused every scoped token until the catalog returned](fixed/legacy-spec-without-floor-refuses-tokens.md)
- [Pollers of local backlogs stopped the read-ahead of distant feeds](fixed/local-polls-exhaust-fetch-count.md)
- [A returning member's catch-up filled its disk](fixed/log-catch-up-fills-low-disk.md)
- [A node aborted or hung when its log output failed](fixed/log-output-failure.md)
- [`createDatabases` of over 64 names got a false `conflict` while a gateway was down](fixed/long-creation-list-conflicts-after-refused-connection.md)
- [The last extension of a follower with a long `--interval-ms` failed](fixed/long-interval-fails-last-extension.md)
- [A long poll confirmed its empty page at the former home of a moved database](fixed/long-poll-confirms-at-former-home.md)
- [A cut-off or stopping gateway answered long polls with an empty page](fixed/long-poll-false-empty-page.md)
- [After several failovers, a long poll overran `wait_ms` and ended as `timeout`](fixed/long-poll-times-out-after-failovers.md)
- [A long list of a ranked set timed out in a database with partitions](fixed/long-rank-list-times-out-in-partitions.md)
- [An incomplete database answered lookups](fixed/lookup-during-restore.md)
- [The TypeScript SDK could not look up the ids `.` and `..`](fixed/lookup-refuses-dot-id.md)
- [Lookups of a large outcome block the shard while an erasure is unfinished](fixed/lookups-during-erasure-block-shard.md)
- [A database whose creation the catalog had lost was unreachable and unreported](fixed/lost-creation-hides-database.md)
- [A loss went unreported if the lost history had skipped more terms](fixed/lost-history-term-exceeds-skip.md)
- [A later database got the incarnation and revision of a lost one](fixed/lost-incarnation-is-issued-again.md)
- [A node without a quorum refused its metrics to a monitor token, so the alerts for a lost quorum could not fire](fixed/lost-quorum-hides-metrics.md)
- [`restore --keep-tokens` dropped the tokens of a restored database that its shard had lost](fixed/lost-restored-database-drops-token.md)
- [A secret became valid again after the catalog had lost its revocation](fixed/lost-revocation-revives-secret.md)
- [Requests waited for an activation that the target had lost](fixed/lost-target-holds-requests.md)
- [After a start on machine images, a later ordinary restart stopped the shard](fixed/lost-watermark-stops-resumed-shard.md)
- [`force-recovery` lost commits without an error if the survivor ran on an old image of its whole machine](fixed/machine-image-passes-override.md)
- [A malformed retry of a committed bundle was `not_committed`](fixed/malformed-read-gives-false-not-committed.md)
- [An overlapping backup rolled the manifest back](fixed/manifest-regression.md)
- [One token's commits to many databases got other tenants refused](fixed/many-databases-fill-router.md)
- [A read of over 512 rank queries and a few keys fails with `timeout` within milliseconds](fixed/many-rank-queries-time-out-at-once.md)
- [An SDK's retry executed in a later database through a node that was down during the deletion](fixed/marked-retry-passes-restarted-gateway.md)
- [A message of up to 128 KiB never crossed a link whose queue was smaller than the message](fixed/medium-message-never-crosses-limited-link.md)
- [A member that was cut off from the other voters, but not from their regions, took no detour](fixed/member-cut-from-voters-takes-no-detour.md)
- [The migration of the store filled a healthy disk](fixed/migration-exceeds-reserve.md)
- [The creation of a missing database issued its sequence numbers again](fixed/missing-database-reissues-numbers.md)
- [One tenant's calls to missing databases got another tenant's commits refused](fixed/missing-names-refuse-other-tenants.md)
- [At cluster version 7, a region's outvoted step makes a lock of 1 s last a day](fixed/mixed-cluster-lengthens-lock.md)
- [A requested move chose a shard at its disk reserve](fixed/move-chooses-full-shard.md)
- [The chunks of moves were outside `memory_mib`](fixed/move-chunks-outside-memory-limit.md)
- [A move that ended during a deletion let it discard commits that a healthy follower lacked](fixed/move-escapes-deletion-closure.md)
- [A move made a restore or an import fail at its end](fixed/move-fails-restore-and-import.md)
- [The automatic move of a busy database took its nodes to the disk reserve](fixed/move-fills-disk-to-reserve.md)
- [A move filled the disks of its target](fixed/move-log-fills-target-disks.md)
- [A move to a shard that had ended a cycle of pointers ended that shard's leader](fixed/move-to-reclaimed-shard-ends-node.md)
- [A move or a shutdown ended caught-up filtered subscribers with `feed_trimmed`](fixed/move-trims-waiting-filtered-poll.md)
- [A name that was created again had the deleted rows, after its shard resumed from old disks](fixed/new-database-has-deleted-rows.md)
- [A database that was created during a first `backup --all` left no time that `restore --all --time` accepted](fixed/new-database-voids-first-backup.md)
- [`backup --all` never ended while new, active databases kept appearing](fixed/new-databases-keep-backup-running.md)
- [A deletion just after a leader change or a move lost a follower's last commits](fixed/new-leader-lacks-backup-leases.md)
- [A new machine beside an old image of a whole machine lost commits](fixed/new-machine-beside-machine-image.md)
- [A new region is stuck for ever if its first node never runs on its original `data/`](fixed/new-region-stuck-without-first-node.md)
- [Transfers did not wait for a cluster that was down at their start](fixed/no-retry-at-start.md)
- [On Deno 2.1 to 2.5, the failure of a loopback gateway ended the client process](fixed/node-failure-ends-earlier-deno-client.md)
- [A `null` or `undefined` expiry issued a token that never expired](fixed/null-expiry-issues-permanent-token.md)
- [A voter on an old disk ignored a later shard](fixed/old-disk-ignores-later-shard.md)
- [A node on an old disk was ready without a later shard](fixed/old-disk-ready-without-later-shard.md)
- [An earlier command line restored committed ids as rejected](fixed/old-restore-reports-commit-as-rejected.md)
- [A leader overwrote the home region's watermark that showed its loss](fixed/one-region-overwrites-late-watermark.md)
- [A link that failed in one direction hid the leader](fixed/one-way-link-hides-leader.md)
- [SDK calls that got only refusals ended at the total timeout](fixed/only-refusals-wait-for-total-timeout.md)
- [The generated Go client cannot decode the cluster's status or topology](fixed/openapi-schemas-differ-from-replies.md)
- [A silent outage of S3 raised the upload timeout to 10 minutes](fixed/outage-raises-upload-timeout.md)
- [While two regions were dead, a gateway of 512 MiB refused every large read of a healthy database](fixed/outage-refuses-large-requests.md)
- [At the start of a region's outage, a gateway refuses large requests to healthy databases](fixed/outage-start-refuses-large-requests.md)
- [Outages multiplied the memory of `restore --all`](fixed/outages-grow-restore-memory.md)
- [Two runs of `backup --all --follow` on one location restarted each other's scans without end](fixed/overlapping-backups-restart-scans.md)
- [An overtaken `finalize` reported a cluster version that no longer held](fixed/overlapping-finalize-reports-old-version.md)
- [An overloaded database made a gateway refuse idle databases](fixed/overload-refuses-unrelated-databases.md)
- [Callers that retried at once blocked the event loop during an overload](fixed/overloaded-callers-block-event-loop.md)
- [A batched commit got `overloaded` after it had committed](fixed/overloaded-commit-has-effect.md)
- [An overridden source committed to a database that the catalog routed elsewhere](fixed/overridden-source-commits-to-moved-database.md)
- [After the replacement of a node, the override could not resume earlier disks](fixed/override-cannot-name-removed-node.md)
- [`force-recovery` chose a restarted learner as the survivor, and overrode no replica](fixed/override-chooses-restarted-learner.md)
- [`force-recovery --accept-data-loss` elected two leaders of every shard](fixed/override-elects-two-leaders.md)
- [The override discarded the commits of a node that only the operator could not reach](fixed/override-ignores-connected-node.md)
- [A running gateway ignored a shard that the override had resumed in a lower term](fixed/override-lowers-term-for-gateways.md)
- [An early `force-recovery` reported success and resumed only one shard](fixed/override-omits-later-shards.md)
- [`--accept-data-loss` failed if a voter's old catalog lacked the survivor's name](fixed/override-omits-needed-voter.md)
- [The runbook's step after `force-recovery` destroyed the databases that only the absent nodes held](fixed/override-procedure-erases-other-shards.md)
- [After `--accept-data-loss` had reached only one old disk, no later override resumed the shard](fixed/override-reaches-one-voter.md)
- [`--accept-data-loss` could not resume a shard from disks that preceded the move of a replica](fixed/override-refuses-earlier-membership.md)
- [`force-recovery` ignored a replica that waited only for its remote watermark](fixed/override-skips-watermark-wait.md)
- [An override without a catalog left the surviving databases unreadable](fixed/override-without-catalog-locks-databases.md)
- [An oversized gRPC retry got the final error `invalid`](fixed/oversized-grpc-retry-is-final.md)
- [Overwritten large values took five times their size](fixed/overwritten-blobs-exceed-bound.md)
- [A token that recreated its database got a final 403 from a lagging node](fixed/own-recreation-denied.md)
- [A saturated gateway could delay a timeout by another 10 s](fixed/pacer-delays-timeout.md)
- [One bundle of scores exceeds the message limit, and stops its shard beyond a restart](fixed/padded-rank-rows-stop-shard.md)
- [A target that resumed in the middle of a finished move made the name unusable](fixed/partial-import-forwards-for-ever.md)
- [Past bursts on connections with a watch filled their token's share](fixed/past-bursts-fill-request-share.md)
- [One batch of valid patches ends a node, and its retry ends the next](fixed/patch-batch-ends-node.md)
- [A small bundle of patches or claims got `disk_full` on an empty disk](fixed/patch-bundle-refused-on-empty-disk.md)
- [After 10 s of a pause, a gateway failed Deno KV writes that it had admitted](fixed/pause-fails-kv-writes.md)
- [An overlapping `backup --all` made times unrestorable that the backup had](fixed/paused-backup-voids-restore-points.md)
- [A learner whose snapshot is paused blocks every placement change of its shard, also a drain](fixed/paused-learner-blocks-placement.md)
- [A retry that waited at a paused node executed in a later database](fixed/paused-node-passes-string-id-fence.md)
- [With one paused node, a deletion discarded commits that running followers lacked](fixed/paused-node-voids-backup-wait.md)
- [A snapshot that was paused at the disk reserve never ended, so deleting the database freed nothing](fixed/paused-snapshot-pins-deleted-data.md)
- [The test of a voter's snapshot failed if its paused voter was removed](fixed/paused-voter-is-removed-in-disk-tests.md)
- [Past bursts on connections with an event stream fill their token's share](fixed/permanent-streams-keep-tables.md)
- [Until `cluster finalize`, two shards can forward a lost database to each other](fixed/pointer-cycle-lasts-until-finalize.md)
- [Before `cluster finalize`, `status` passed while two shards forwarded a database to each other](fixed/pointer-cycle-passes-status.md)
- [A read token with several databases filled a node's router](fixed/polls-exhaust-router.md)
- [A `pop` with `into` was refused at the disk reserve](fixed/pop-into-refused-on-full-disk.md)
- [One pop over a long run of deleted keys deposes the shard's leader](fixed/pop-over-tombstones-deposes-leader.md)
- [A popped member's row leaves a set without a tree](fixed/popped-member-leaves-set-without-tree.md)
- [Concurrent pops with `into` at the disk reserve stopped all replicas](fixed/pops-with-into-fill-all-disks.md)
- [A feed position of one database is accepted by another database of its shard](fixed/position-accepted-by-other-database.md)
- [After a pause, the large calls of healthy databases waited behind those of a failed region](fixed/preempted-databases-wait-behind-one-stalled.md)
- [A Deno KV write without a request id applied twice behind a proxy that a setting admitted](fixed/proxied-kv-write-applies-twice.md)
- [Behind a proxy that retries, a commit that ended as `overloaded` or `rate_limited` could still apply](fixed/proxy-copy-applies-after-refusal.md)
- [One proxy's 404 page ended calls that were waiting on a healthy gateway](fixed/proxy-page-ends-call.md)
- [Until `cluster finalize`, a purge and an erasure leave the claimed entries of their range](fixed/purge-leaves-claimed-entries-until-finalize.md)
- [A purge and an erasure of a range left the claimed entries of its queues](fixed/purge-leaves-claimed-entries.md)
- [A purge with an erasure was evaluated again for each depth of leases](fixed/purge-repeats-for-each-lease-depth.md)
- [A list of a ranked set during its purge reported damage](fixed/purged-set-is-reported-damaged.md)
- [A commit that an ingress held took effect after a confirmed revocation](fixed/queued-commit-outlasts-revocation.md)
- [A gateway missed the quick restart of its ingress, and most of the requests that it held timed out](fixed/quick-restart-hides-lost-requests.md)
- [Raft states filled the last of a disk](fixed/raft-states-fill-disk.md)
- [Brief pauses before a leader's death delayed its removal, so a later restart stopped the shard](fixed/raised-timeout-delays-voter-removal.md)
- [A few concurrent `delete_range` bundles over long keys take nodes beyond `memory_mib`](fixed/range-deletes-exceed-memory.md)
- [The JSON text of a range was reserved only after it was written](fixed/range-escapes-unreserved.md)
- [One rate-limited database kept the TypeScript SDK's other calls from failing over](fixed/rate-limited-tenant-blocks-failover.md)
- [A document with the field `$serde_json::private::RawValue` could not be written again](fixed/raw-value-field-name.md)
- [A read token got 403 for `get_incarnation` in a batch](fixed/read-token-lacks-batched-incarnation.md)
- [Strong reads of expiring keys wrote to a disk that refuses all bundles](fixed/reads-fill-exhausted-disk.md)
- [A voter that returned during its removal reported that it was ready](fixed/ready-during-removal.md)
- [A node on a new disk was ready without one of its replicas](fixed/readyz-true-without-replica.md)
- [`restore --keep-tokens` gave a token another tenant's data in a cluster that was rebuilt on empty disks](fixed/rebuilt-cluster-rebinds-foreign-token.md)
- [Two histories of a shard both served after a reconnection](fixed/reconnected-histories-both-commit.md)
- [One record upload of 5 KB takes two nodes to two to four times `memory_mib`](fixed/record-upload-exceeds-memory.md)
- [Recovered entries had no disk reservation until the replica's first turn](fixed/recovered-entries-lack-disk-reservation.md)
- [A new database was replaced by another tenant's lost one](fixed/recreated-name-yields-to-lost-database.md)
- [After a loss of the catalog, a recreation makes a backup record a database that never existed](fixed/recreation-after-loss-invents-deletion.md)
- [A retry got an erased value after a deletion and a creation](fixed/recreation-releases-erased-outcome.md)
- [A gRPC reflection stream kept answering after its token was revoked](fixed/reflection-stream-outlives-token.md)
- [A refused `restore` turned a lost database into an empty one that served clients](fixed/refused-restore-creates-empty-lost-database.md)
- [A region whose time was an hour behind the catalog's could not write to it](fixed/region-behind-catalog-cannot-write.md)
- [`init` founded a region of one node with only a notice](fixed/region-of-one-node-needs-no-declaration.md)
- [An outage of one region makes a TypeScript client's range reads fail in healthy databases](fixed/region-outage-blocks-local-range-reads.md)
- [Calls to a dead region cost healthy databases their connections](fixed/region-outage-fills-connections.md)
- [An outage of one region makes a TypeScript client refuse small commits to healthy databases](fixed/region-outage-fills-pending-calls.md)
- [During one region's outage, a gateway refused half of the same token's commits to healthy databases](fixed/region-outage-fills-token-share.md)
- [During one region's outage, gateways of another refused their own healthy databases](fixed/region-outage-refuses-local.md)
- [Rejected deletes used up the disk reserve](fixed/rejected-deletes-fill-reserve.md)
- [A rejected override left a remote watermark that stopped the next restart](fixed/rejected-override-leaves-watermark.md)
- [A rejected override made the quorum skip 2^32 numbers and trim its feeds](fixed/rejected-override-trims-feeds.md)
- [One batch of rejected patches blocks a shard's loop, and ends two of three nodes](fixed/rejected-patches-block-shard-loop.md)
- [The outcomes that an ingress relayed had no memory bound](fixed/relayed-outcomes-fill-ingress.md)
- [Results that an ingress relayed got local reads of other databases refused](fixed/relayed-results-refuse-local-reads.md)
- [A node under load aborted when its disk crossed the reserve](fixed/relocation-race-aborts-node.md)
- [A saturation delayed the failover of a region-survivable database](fixed/remote-failover-is-slow-after-saturation.md)
- [A large read through another region was refused on an idle cluster](fixed/remote-large-read-refuses-itself.md)
- [A watch of an unreachable database hung a write to a healthy one on Node.js 26](fixed/remote-watch-blocks-local-calls.md)
- [A leader removed a live voter beside a dead one, and the shard stopped](fixed/removal-leaves-silent-second-voter.md)
- [A removed node served a token whose revocation was confirmed](fixed/removed-node-accepts-revoked-token.md)
- [A deletion did not wait for the read lease of a node that was just removed](fixed/removed-node-serves-deleted-database.md)
- [Two removed nodes that reached no other peer supplied a trusted copy of the catalog](fixed/removed-nodes-supply-catalog-copy.md)
- [A removed replica hid another problem of its node from `/readyz`](fixed/removed-replica-miscounts-readiness.md)
- [After a loss of the catalog's commits, a name on a removed shard could never be created again](fixed/removed-shard-blocks-name.md)
- [After a leader change, a repair sent a replica to a node that could not hold it](fixed/repair-after-leader-change-fills-node.md)
- [The repair of a zone got requests refused on busy nodes](fixed/repair-displaces-requests.md)
- [A repeated creation of 20,000 databases took 41 s while a region with 1% of them was down](fixed/repeated-bulk-creation-waits.md)
- [A repeated creation deleted confirmed rows, after the catalog resumed from old disks](fixed/repeated-creation-deletes-rows.md)
- [Repeating an unconfirmed deletion deleted the next database](fixed/repeated-deletion-removes-successor.md)
- [`restore --keep-tokens` still gave a token another tenant's data after a repeated incarnation](fixed/repeated-incarnation-rebinds-foreign-token.md)
- [Concurrent repeats of one request id with a large outcome took a node beyond `memory_mib`](fixed/repeated-outcome-exceeds-memory.md)
- [A second long pause ended SDK calls as `overloaded`](fixed/repeated-pause-ends-sdk-calls-as-overloaded.md)
- [A second restore deleted a complete database on an intact shard](fixed/repeated-restore-deletes-live-database.md)
- [A repeated `restore --keep-tokens` dropped the tokens that were newer than the backup](fixed/repeated-restore-drops-tokens.md)
- [The old admin token changed the cluster after its rotation was confirmed](fixed/replaced-admin-token-changes-cluster.md)
- [A replaced machine was accepted by a peer that could not resolve the node's address](fixed/replaced-machine-accepted-without-dns.md)
- [A replaced machine that returned confirmed a revocation for its successor](fixed/replaced-machine-confirms-revocation.md)
- [A replaced machine confirmed a revocation through a peer that never reached its successor](fixed/replaced-machine-hides-successor.md)
- [A replaced node deleted lost commits if it saw no sign of the override](fixed/replaced-node-deletes-lost-commits.md)
- [After a loss that no watermark showed, a returning node deleted the last copy of commits](fixed/replaced-node-deletes-unnoticed-loss.md)
- [The survivor of two voters named a replacement that it could no longer add](fixed/replacement-version-precedes-sync.md)
- [A purge that a move replayed freed nothing on the target](fixed/replayed-purge-frees-nothing.md)
- [A replica returned to the full node that had given it up](fixed/replica-returns-to-full-node.md)
- [The overload of one region-survivable database got the shard's other databases refused](fixed/replication-backlog-refuses-other-databases.md)
- [After a loss of the catalog, requests trusted a record that its shard contradicted](fixed/request-trusts-record-after-catalog-loss.md)
- [A move that could not fit made the target's tenants refuse writes for a minute](fixed/requested-move-fills-target.md)
- [Requests left a path with 40% loss late, and returned to it](fixed/requests-return-to-lossy-path.md)
- [A backlog that commits needed filled the disk of a voter below its reserve](fixed/required-backlog-fills-low-disk.md)
- [On Deno, a commit that ended as `rate_limited` could still apply](fixed/resent-commit-ends-as-rate-limited.md)
- [A commit got `overloaded` for a retransmission while its first transmission committed](fixed/resent-commit-refused-after-effect.md)
- [During a cut, a graceful restart of the leader stopped its shard, although all nodes ran](fixed/restart-beside-cut-link-stops-shard.md)
- [A restart just after the deletion of a database kept its rows on the disk](fixed/restart-forgets-deleted-database.md)
- [Until `cluster finalize`, one of two voters that crashes waits for a learner beyond a cut link](fixed/restart-waits-for-cut-learner-until-finalize.md)
- [`backup NAME` recorded no deletion that preceded its start](fixed/restarted-backup-omits-deletion.md)
- [A restarted gateway let a UUIDv7 from before a deletion write into the successor](fixed/restarted-gateway-admits-delayed-uuid.md)
- [After one death, a restarted voter of five stayed a learner, and its node was not ready](fixed/restarted-node-stays-learner.md)
- [A replaced machine that started again confirmed a revocation for its paused successor](fixed/restarted-replaced-machine-confirms-revocation.md)
- [`restore --all` succeeded from a backup without a pass](fixed/restore-all-accepts-unstarted-backup.md)
- [`restore --all` reported a database that was deleted during the run as lost](fixed/restore-all-reports-deleted-database.md)
- [`restore --all` counted a database that its shard had lost as existing](fixed/restore-all-skips-lost-database.md)
- [`restore --all` counted a database of a retired region as existing](fixed/restore-all-skips-retired-database.md)
- [A restore damaged a ranked set that had a score from sequence number 10^18](fixed/restore-damages-rank-order.md)
- [The end of a restore undid an acknowledged `db update`](fixed/restore-discards-settings-update.md)
- [After one commit under fast clocks, backups could not be restored, and a restore under that name refused every UUIDv7](fixed/restore-fails-after-corrected-clocks.md)
- [`restore` did not wait for an unmounted directory](fixed/restore-fails-on-unmounted-directory.md)
- [A backup near sequence 2^62 could not be restored](fixed/restore-high-initial-sequence.md)
- [`restore --all --time` included a later database](fixed/restore-includes-later-database.md)
- [A restore after corrected clocks executed an included UUIDv7 again](fixed/restore-repeats-fast-request.md)
- [Restores failed with a false error while one node was cut off](fixed/restore-stale-description.md)
- [A restore started below a deleted source that had skipped numbers](fixed/restore-starts-below-deleted-source.md)
- [A restore started below a source in its own cluster](fixed/restore-starts-below-live-source.md)
- [A restore starts below a source that has skipped sequence numbers](fixed/restore-starts-below-skipped-source.md)
- [`restore --keep-tokens` ended the streams of a valid token](fixed/restore-suspends-valid-token.md)
- [`restore --all --time` with Unix seconds restored nothing and succeeded](fixed/restore-time-in-seconds.md)
- [A restore to a time omitted a commit before that time](fixed/restore-time-omits-commits.md)
- [A restore to a deleted name never uploads its request ids](fixed/restore-to-deleted-name-hangs.md)
- [`restore` and `import` depended on the clock of their machine](fixed/restore-uses-local-clock.md)
- [A restored copy with string ids could exceed its quota](fixed/restored-copy-exceeds-quota.md)
- [The feed of a restored database showed erased values](fixed/restored-feed-exposes-erased-values.md)
- [The transfer recipe deposited twice from a source that was restored under another name](fixed/restored-source-repeats-transfer.md)
- [A token worked after its confirmed revocation, once the catalog had resumed from old disks](fixed/resumed-catalog-diverges-from-copies.md)
- [A resumed catalog issued the next node or region id again](fixed/resumed-catalog-repeats-node-and-region-ids.md)
- [A new database had another tenant's rows after the catalog resumed from old disks](fixed/resumed-catalog-reuses-database-id.md)
- [A resumed catalog issued a node id again](fixed/resumed-catalog-reuses-node-id.md)
- [A resumed catalog issued the id of a shard or region again](fixed/resumed-catalog-reuses-shard-id.md)
- [A move discarded commits that its resumed source had acknowledged](fixed/resumed-move-loses-later-commits.md)
- [A move activated half of a lost bundle](fixed/resumed-move-tears-bundles.md)
- [A resumed shard acknowledged commits and answered reads with 404](fixed/resumed-shard-denies-existing-databases.md)
- [A shard that had lost commits issued their versionstamps again](fixed/resumed-shard-repeats-versionstamps.md)
- [Commits to the resumed source of a finished move vanished without a report](fixed/resumed-source-commits-vanish-unreported.md)
- [The planner retained a departing voter of the wrong zone](fixed/retained-voter-shares-zone.md)
- [`retire-region` retired a region whose nodes answered it with 401](fixed/retire-region-ignores-refusing-nodes.md)
- [`retire-region` listed intact databases as lost](fixed/retire-region-lists-intact-database.md)
- [A database that was moving to a retired region hung for ever](fixed/retire-region-omits-sealed-database.md)
- [`retire-region` announced the return of a database whose source was lost](fixed/retire-region-promises-return-of-outgoing-move.md)
- [`retire-region` retired a region whose nodes ran](fixed/retire-region-while-running.md)
- [`backup` did not retry after the retirement of the first region](fixed/retired-first-region-ends-retries.md)
- [Without any override, a replaced node was unready and `status` advised erasing its disk](fixed/retired-replica-reports-an-override.md)
- [The retirement of a move's source lost a database whose target had a complete copy](fixed/retired-source-loses-complete-target.md)
- [Before the finalization, the retirement of a move's source loses the database](fixed/retired-source-loses-target-before-finalization.md)
- [A change after `retire-region` never reached the target of a move](fixed/retired-source-skips-deletion.md)
- [Before the finalization, the retirement of a move's target freed the only copy](fixed/retired-target-loses-source-before-finalization.md)
- [One SDK call of `createDatabase` takes effect again after a deletion](fixed/retried-creation-reaches-later-database.md)
- [One batch of retries loads all recorded outcomes at once, and takes a node to over twice `memory_mib`](fixed/retried-outcomes-exceed-memory.md)
- [On Deno with TLS, every retry used the same silent connection](fixed/retries-reuse-silent-connection.md)
- [Retries for one unavailable database kept other calls from leaving a dead gateway](fixed/retry-budget-starves-other-databases.md)
- [A retry with a large outcome was refused as `overloaded`](fixed/retry-refused-as-overloaded.md)
- [A follower that returned after an accepted loss deleted its last commits](fixed/returned-follower-drops-its-last-commits.md)
- [A lost region that returned after `add-region` corrupted the round-trip times](fixed/returned-region-corrupts-rtt-matrix.md)
- [A node that was down while its peers were replaced never rejoins, even with a current spec.json](fixed/returning-node-ignores-current-spec.md)
- [A revocation aborted a move that a valid token had also requested](fixed/revocation-aborts-move-of-valid-token.md)
- [The streams of an unreachable shard were silent for 15 s, and outlived a revocation by 10 s](fixed/revoked-stream-outlives-bound.md)
- [A revoked token kept working in a region that was cut off, and nothing could end it](fixed/revoked-token-in-isolated-region.md)
- [A revoked token committed a KV Connect write at a time of its choice](fixed/revoked-token-kv-write.md)
- [A graceful stop answered waiting long polls with 503](fixed/rolling-restart-fails-long-polls.md)
- [The connections of a replaced secret stayed protected](fixed/rotated-secret-keeps-connections.md)
- [After a certificate rotation, the next restart of a node stalled gateways of other regions for 8 s](fixed/rotation-disables-stateless-reset.md)
- [Nodes reloaded a certificate that was not valid yet, and every new client connection failed](fixed/rotation-installs-future-certificate.md)
- [A rotation from an earlier copy of the directory skipped a node](fixed/rotation-skips-unlisted-node.md)
- [Administration calls of the Rust SDK did not leave a silent gateway](fixed/rust-admin-no-failover.md)
- [Behind a load balancer, a Rust client stayed on a node that had lost its peers](fixed/rust-balancer-pins-cut-off-node.md)
- [The Rust SDK sent a commit after its future was dropped](fixed/rust-dropped-commit-sent.md)
- [One cut-off node stalled Rust `watch_changes` streams until `FeedTrimmed`](fixed/rust-feed-pinned-to-cut-off-gateway.md)
- [One node without peers reduced a sequential Rust caller to one commit per second](fixed/rust-keeps-using-cut-off-gateway.md)
- [In Rust, `key![-0.0]` was another key than `key![0.0]`](fixed/rust-negative-zero-key.md)
- [An unavailable region stalled a Rust client's calls to healthy databases](fixed/rust-outage-blocks-other-databases.md)
- [Behind an HTTP/2 proxy, a Rust client with steady load stayed on a paused node](fixed/rust-proxy-frames-hide-silence.md)
- [Behind an HTTP/2 proxy, a Rust client stayed on a removed or partly cut-off node](fixed/rust-proxy-pins-busy-stream.md)
- [The Rust client aborted a slow unary upload until the total timeout](fixed/rust-replaces-uploading-connection.md)
- [The Rust SDK copied a slow upload to every gateway](fixed/rust-sdk-copies-slow-upload.md)
- [The Rust SDK waited for ever in a TLS handshake](fixed/rust-tls-handshake-never-ends.md)
- [Idle `watch_changes` streams stalled all other calls of a Rust client](fixed/rust-watchers-block-commits.md)
- [Every 404 of an S3 endpoint counted as a missing object](fixed/s3-404-page-ends-backup.md)
- [Below about 9 Mbit/s to S3, `restore` and `backup` transferred the same objects repeatedly](fixed/s3-timeout-livelock.md)
- [A leader transferred its shards without a gain](fixed/saturated-leader-is-judged-slow.md)
- [A scoped token's list showed a deleted database and old settings](fixed/scoped-list-stale-copy.md)
- [The TypeScript SDK's requests violated `openapi.yaml`](fixed/sdk-quotes-bounded-integers.md)
- [A resumed move could seal an idle database toward a target without a quorum](fixed/seal-without-target-quorum.md)
- [A second `restore --keep-tokens` locked the tokens out](fixed/second-restore-does-not-rebind-tokens.md)
- [Another token's idle streams excluded a token's commits](fixed/second-token-streams-refuse-commits.md)
- [On workerd, the recipe `SettingsCache` kept returning a stale value](fixed/settings-cache-stale-in-edge-runtime.md)
- [A shard that had lost all its disks could not be given up](fixed/shard-without-replica-cannot-be-given-up.md)
- [Filtered polls of an idle distant feed with a short `wait_ms` can take 10 s, and get 503](fixed/short-polls-starve-at-end-confirmation.md)
- [During a region's outage, a short stall blocks a healthy database's large calls in TypeScript](fixed/short-stall-waits-behind-region-outage.md)
- [A silent first node added 30 s to each request of a `cluster` command](fixed/silent-first-node-delays-commands.md)
- [With `fetch`, calls failed after a balancer had lost its idle connections](fixed/silent-pool-stalls-bun-and-workerd.md)
- [After a balancer lost its connections, a TypeScript call waited for 30 s](fixed/silent-pooled-sockets-stall-call.md)
- [Creations that started together exceeded a token's share of database names](fixed/simultaneous-creations-exceed-name-share.md)
- [`restore NAME --keep-tokens` ignored the backup's revocations](fixed/single-restore-ignores-revocations.md)
- [`restore NAME --keep-tokens` omitted the tokens with a prefix](fixed/single-restore-omits-prefix-tokens.md)
- [A slow clock and a restart expired a new lock](fixed/slow-clock-expires-lock-early.md)
- [After a saturation, a silent leader is replaced only after more than a second](fixed/slow-failover-after-saturation.md)
- [A leader that needed longer than the request timeout for 256 bundles collapsed under overload](fixed/slow-leader-collapses.md)
- [A leader with a slow clock returned an expired key to a strong read](fixed/slow-leader-reads-expired-key.md)
- [A leader with slow id lookups spent them on requests whose callers had timed out](fixed/slow-leader-serves-expired-requests.md)
- [Slow eventual reads of one database make the range reads of all other databases time out](fixed/slow-reads-starve-other-databases.md)
- [A move from a slow source never reached the end of its log](fixed/slow-source-never-ends-move.md)
- [Subscribers that stop reading stall another tenant's feed and end its read replica](fixed/slow-subscribers-stall-other-feeds.md)
- [A false step of under 1 s made a lock expire early](fixed/small-clock-step-shortens-ttl.md)
- [Moves of small databases filled their target](fixed/small-moves-fill-target.md)
- [A poller with a small `limit` took the read-ahead of all other databases on its node](fixed/small-poll-takes-read-ahead-of-other-databases.md)
- [A poller with a small limit throttled other pollers of the same backlog](fixed/small-poll-throttles-other-readers.md)
- [Pollers with a small `limit` on one distant backlog saturated their gateway](fixed/small-polls-saturate-gateway.md)
- [A few pollers with a small `limit` still stopped the read-ahead of other databases](fixed/small-polls-stop-read-ahead.md)
- [A rolling restart adopted a false step of under 1 s](fixed/small-step-and-restarts-shorten-ttl.md)
- [A snapshot or a truncation hid a loss of commits from `status`](fixed/snapshot-drops-term-gaps.md)
- [A deleted database keeps its disk space while the node sends a snapshot](fixed/snapshot-retains-deleted-database.md)
- [A sole voter waited without end while its node's router was full](fixed/sole-voter-waits-for-remote-watermark.md)
- [With `fetch` or behind a proxy, a stale cache failed a transaction on a rate-limited database](fixed/stale-cache-fails-rate-limited-transaction.md)
- [A resumed leader used a past commit time](fixed/stale-commit-time.md)
- [An earlier copy of the cluster directory was accepted if half of the nodes had missed the rotation](fixed/stale-directory-passes-on-a-tie.md)
- [A cluster directory from before a rotation of the authority made the retired secrets valid again](fixed/stale-directory-revives-retired-secrets.md)
- [A replaced machine confirmed a revocation through a stale DNS record](fixed/stale-dns-record-confirms-revocation.md)
- [An idle router accepted a leader of an earlier term](fixed/stale-leader-query.md)
- [A node that had missed a rotation verified a stale cluster directory](fixed/stale-node-verifies-stale-directory.md)
- [A stale sealed source served again while the current copy was moving](fixed/stale-source-serves-beside-moving-copy.md)
- [A member with a stalled disk was never removed, so a restart of another node stopped all their shards](fixed/stalled-disk-blocks-restart.md)
- [A gateway in a region without a member waited while its ingresses answered but reached no majority](fixed/stalled-ingress-hides-remote-members.md)
- [When a move's target failed, the source's node refused all other databases for 16 s](fixed/stalled-move-fills-router.md)
- [While one region's disks stalled, gateways of another refused healthy databases](fixed/stalled-region-fills-router.md)
- [Beyond 2,048 stalled databases, `restore --all` delayed the others of their placement](fixed/stalled-restores-block-placement.md)
- [A node without replicas that reached no other node was ready and healthy](fixed/status-healthy-with-isolated-node.md)
- [`status` was healthy while links within a region were down](fixed/status-healthy-with-local-link-down.md)
- [`status` did not name the disk on which a snapshot did not fit](fixed/status-omits-disk-of-joining-replica.md)
- [`status` was healthy while a listed database was missing from its shard](fixed/status-omits-missing-database.md)
- [The status page showed wrong or stale figures, and its searches delayed each other](fixed/status-page-misleads.md)
- [A node that had just accepted an invitation became a voter during its graceful stop](fixed/stop-during-promotion.md)
- [A node became a voter during its graceful stop, and its restart then needed the operator](fixed/stopping-node-becomes-voter.md)
- [An event stream or `WatchChanges` on a cut-off node stays open and delivers nothing](fixed/stream-stays-on-cut-off-node.md)
- [A database with many string ids never gets a read replica, however small its rows are](fixed/string-ids-prevent-read-replicas.md)
- [A superseded load retried silently](fixed/superseded-restore-hangs.md)
- [A test assumed that all shards skip equally many numbers](fixed/test-assumes-equal-skips.md)
- [A busy TypeScript client stopped retrying a call after three silent attempts](fixed/three-silent-attempts-stall-call.md)
- [`restore --all --time` omitted a database that no pass had seen](fixed/time-restore-omits-unlisted-database.md)
- [After a loss of commits, `restore --time` returned the rolled-back state](fixed/time-restore-selects-rolled-back-chain.md)
- [Over TLS, a half-close without `close_notify` got no reply](fixed/tls-half-close-without-alert-gets-no-reply.md)
- [A token command succeeded when its output was a broken pipe](fixed/token-command-broken-pipe.md)
- [A token that filled its share got unrelated tokens refused](fixed/tokens-collide-in-budget-shares.md)
- [A power loss during a flush quarantined intact data](fixed/torn-manifest-after-power-loss.md)
- [With a run limit of 1, `transact` calls of one client failed each other](fixed/transact-calls-fail-each-other.md)
- [`transact` reported an invalid write as committed if a combined call overwrote it](fixed/transact-commits-invalid-write.md)
- [TypeScript `transact` took a failed range check as confirmed](fixed/transact-confirms-failed-range-check.md)
- [`transact` retried without limit if a counter update was expected to fail](fixed/transact-exceeds-run-limit.md)
- [`transact` failed within its documented limits](fixed/transact-hidden-limits.md)
- [A list that waited for a validation saw later writes of its run](fixed/transact-list-sees-later-writes.md)
- [A combined `transact` run looped for ever on another run's stale writes](fixed/transact-loops-on-combined-writes.md)
- [A large read-only transaction could see one of two keys that expire together](fixed/transact-misses-expiry-between-parts.md)
- [A failed read in `transact` ended the Node.js process](fixed/transact-read-failure-ends-process.md)
- [`transact` read some numbers differently from `getEntry`](fixed/transact-reencodes-documents.md)
- [A stale cache caused 20 conflicts on an idle database](fixed/transact-stale-cache-conflicts.md)
- [A stale cache made a correct transaction loop for ever](fixed/transact-stale-cache-hang.md)
- [While commits were refused, a stale cache made a transaction fail that needed no write](fixed/transact-stale-cache-refused-commit.md)
- [A read-only `transact` of large values failed with "divide the read"](fixed/transact-validation-exceeds-read-limit.md)
- [A read-only `transact` accepted a stale cache if a purge committed during its validation](fixed/transact-validation-misses-purge.md)
- [A restore or first backup that ran across a loss of commits reported success with wrong data](fixed/transfer-spans-accepted-loss.md)
- [A backup reported a trimmed feed as lost commits](fixed/trimmed-feed-reported-as-loss.md)
- [`@deno/kv`'s `list` ended early without an error](fixed/truncated-kv-list-succeeds.md)
- [The TypeScript SDK fails a read for good when its node dies behind nginx](fixed/truncated-reply-is-not-retried.md)
- [A truncation of the log hid a loss on machine images](fixed/truncation-hides-late-watermark.md)
- [A TTL counts from 1 ms before its request](fixed/ttl-starts-one-millisecond-early.md)
- [A slow node that started before its peers accepted an expired token](fixed/unanswered-start-accepts-expired-token.md)
- [One database whose home region was down kept all others of `restore --all` incomplete](fixed/unavailable-home-blocks-restore-all.md)
- [A region that failed during the first pass of `backup --all` stopped the scans of all others](fixed/unavailable-scans-block-other-databases.md)
- [The TypeScript SDK retries an unbatched call for 30 s in an overload](fixed/unbatched-call-ignores-overload-timeout.md)
- [An unbatched call of the TypeScript SDK waits 2 s on a silent gateway, not 300 ms](fixed/unbatched-call-waits-on-silent-gateway.md)
- [Uncommitted entries fill the disk of a voter below its reserve](fixed/uncommitted-entries-fill-low-disk.md)
- [Stop records on former machines let old disks resume, and commits were lost](fixed/unconsumed-stop-records-fork.md)
- [An isolated node on an image from before `cluster finalize` gives a retired admin token its status and metrics](fixed/unfinalized-image-serves-status.md)
- [Unfinished purges of many databases take every node to 2.5 times `memory_mib`](fixed/unfinished-purges-exceed-memory.md)
- [A node that the catalog had lost served reads, although no revocation waited for it](fixed/unlisted-node-serves-tokens.md)
- [A large database without space for its move blocked the balance](fixed/unmovable-database-blocks-balance.md)
- [An `h2` client closed its connection beside many unread gRPC replies](fixed/unread-grpc-replies-close-connection.md)
- [One unreadable sector in an owner, identity or watermark file ended every start](fixed/unreadable-metadata-crash-loop.md)
- [An unreadable sector was never repaired](fixed/unreadable-sector-crash-loop.md)
- [Unsent outcomes counted toward no budget](fixed/unreserved-outcome-memory.md)
- [One read token took unlimited memory on one connection](fixed/unreserved-stream-memory.md)
- [A power loss soon after the installation lost every commit](fixed/unsynced-identity-loses-commits.md)
- [A restarted node never rejoined if the peers' names also had a silent address](fixed/unused-address-splits-region.md)
- [The watchdog took a shard whose task was never woken for an idle one](fixed/unwoken-shard-looks-idle.md)
- [The first start after the upgrade accepted a truncated `MANIFEST`](fixed/upgrade-accepts-truncated-manifest.md)
- [The first start after the upgrade adopted another cluster's replicas if their catalog was gone](fixed/upgrade-adopts-foreign-replicas.md)
- [A future UUIDv7 executed again after a restore by the first release](fixed/upgrade-future-id-executes-again.md)
- [After an upgrade, nodes reported that the catalog had lost changes](fixed/upgrade-reports-lost-changes.md)
- [The transfer recipe could not repeat a transfer of its earlier version](fixed/upgraded-recipe-refuses-repeated-transfer.md)
- [Behind a balancer, large TypeScript commits waited up to 20 s for a silent node](fixed/upload-probes-delay-failover.md)
- [An import from a URL succeeded beside a writer that only deletes](fixed/url-import-accepts-deleting-writer.md)
- [An import from a URL never finished while keys of the source expired](fixed/url-import-never-verifies-expiring-keys.md)
- [A variable commit latency shrank a gateway's window to a small part of the capacity](fixed/variable-latency-collapses-window.md)
- [`kuroshio verify` reported a violation for a range that it could not express in JSON](fixed/verify-formats-raw-range-bound.md)
- [`kuroshio verify` passed a key part in its JSON form to the TypeScript SDK](fixed/verify-passes-json-key-part-to-sdk.md)
- [`--keep-tokens` silently did nothing with a backup of format version 1](fixed/version-1-backup-ignores-keep-tokens.md)
- [A voter's snapshot fills its disk](fixed/voter-snapshot-fills-disk.md)
- [One waiting call retained its whole `Exchange` message](fixed/waiting-call-retains-message.md)
- [A change of settings ends a caught-up long poll with `feed_trimmed`](fixed/waiting-filtered-poll-gets-trimmed.md)
- [`kuroshio watch` never delivers a backlog on a slow link, and prints no error](fixed/watch-command-stalls-on-slow-link.md)
- [`watchChanges` never caught up over a limited link](fixed/watch-slow-link-livelock.md)
- [A gateway's window stayed nearly empty for 30 s after a stall](fixed/window-collapses-after-stall.md)
- [A node with a subscriber served trimmed events for 10 s](fixed/window-serves-trimmed-events.md)
- [A voter whose backlog is withheld gets no deletion while its shard stays large](fixed/withheld-log-blocks-deletion-on-voter.md)
- [A follower whose backlog was withheld never got the deletion that freed its disk](fixed/withheld-log-blocks-deletion.md)
- [The loss of one zone, or the registration of six nodes, cut a gateway off from a region for 35 s](fixed/zone-loss-removes-all-ingresses.md)

## Leads

- [Leads on unbounded work](leads-bounded-work.md)
- [Leads on expressions and partitions](leads-expressions-and-partitions.md)
- [Leads on final answers and incarnations](leads-finality.md)
- [Leads on flow control](leads-flow-control.md)
- [Leads about moves after a rollback](leads-moves.md)
- [Leads on queues and ranked sets](leads-queues.md)
- [Leads on overrides and restarts](leads-recovery.md)
- [Leads on backup and restore](leads-restore.md)
- [Leads on small shards and ingestion](leads-shards-and-ingestion.md)
- [Leads on tokens and erasures](leads-tokens-and-erasure.md)
- [Leads on `transact` and the cache recipe](leads-transact.md)
- [Verdicts on the leads of the model-run tests](leads.md)
