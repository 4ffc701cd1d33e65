# Bugs that tests found

Each entry gives the symptom, the test that found it, the cause and the fix.

## A restarted voter waited forever although a majority was intact

- **Found by:** the simulator, as a liveness failure in 1 of 10,000 seeds.
- **Cause:** with voters A and B, the leader A promoted the learner C, and A and C committed that entry while B was
  down. Then A lost its disk. B restarted with the two-voter membership, of which only it was left, so it could not
  complete its recovery. It asked only voters, and so never learned of the three-voter membership in C's log.
- **Fix:** once a voter has answered `Recover` as lost, the replica also asks the learners
  (`list_consulted_learners`). Test: `restarted_voter_finds_the_promotion_that_only_the_promoted_learner_holds`.

## One flipped bit in `identity.json` kept a node down

- **Found by:** `leader_repairs_each_type_of_corrupt_file`, on real processes.
- **Cause:** the identity was the only file without a checksum. A flipped digit of `cluster_id` still parsed, so the
  node took the directory for another cluster's and refused to start. A flipped digit of the disk id went unnoticed.
- **Fix:** the file has a checksum, and a mismatch is treated like any other corruption: the content moves aside and
  the replicas return as learners.

## An old disk led a past membership in which it was the sole voter

- **Found by:** the simulator, as diverging committed prefixes in 2 of 40,000 seeds.
- **Cause:** a shard shrank to the voter A and grew again, and then A came back with an older disk or an older log.
  From a former member's tombstone, or from its own store, it learned the membership in which it was alone. The restart
  rule then had nobody to ask, so A elected itself beside the real leader.
- **Fix:** a sole voter writes that membership itself, so learning it from elsewhere proves that the log is old. The
  replica then continues as a lost one. Test: `old_disk_does_not_lead_a_past_membership_of_which_it_was_the_sole_voter`.
- **Remaining limit:** a sole voter commits without a witness. If its disk is replaced by a copy from that time, or no
  other node learned of that membership, nothing can reveal the loss. Never restore a copy of such a node's disk.

## An isolated replica never left a shard that had moved away

- **Found by:** the simulator, as a liveness failure in 1 of 40,000 seeds.
- **Cause:** a replica without a leader asks the nodes that it knows for the membership. If all of them had left the
  shard, none answered, and the replica kept its data and kept its node unready forever.
- **Fix:** the host passes the catalog's members to the replica (`Replica::add_peers`). Test:
  `isolated_replica_leaves_after_every_member_that_it_knew_has_left`.

## The history checker could blame the server for a reused request id

- **Found by:** the simulator, in 1 of 40,000 seeds. The server was right.
- **Cause:** two bundles were sent under one id, only a cancellation returned the outcome, both bundles explained it,
  and the feed was trimmed. The model continued with the wrong bundle.
- **Fix:** the closing operations retry such bundles, which identifies the recorded one. No check was relaxed.

## Commits were lost when the leader's disk was rolled back just after a promotion

- **Found by:** the simulator, as diverging committed prefixes in 2 of 15,000 seeds. One old disk sufficed.
- **Cause:** with voters A and B, as during every repair of a three-replica shard, the leader A promoted the learner C.
  A and C committed the promotion and further bundles while B lagged. A then came back with an old disk. The restart
  rule asked only the voter B, which knew C as a learner, so A and B elected a leader without those commits.
- **Fix:** if a membership has an even number of voters, a restarted replica also waits for its learners. With an odd
  number, every quorum after a promotion includes an undamaged old voter. This replaces `list_consulted_learners`,
  whose case it includes. Test: `restarted_voter_finds_the_promotion_that_only_the_promoted_learner_holds`.

## A node that missed a move of the catalog's shard never found it again

- **Found by:** the simulator with controllers, as a live node that stayed marked dead, in 1 of 15,000 seeds.
- **Cause:** a node learns the members of every shard from the catalog, the catalog's own shard included. Once all
  members that it knew had been replaced, its router had nobody to ask.
- **Fix:** a router repeats an unanswered request to a system database through the other nodes of its region, in turn.
  Test: `node_reaches_a_system_database_whose_members_it_does_not_know`.

## A drain never finished because its only destination was drained too

- **Found by:** the simulator with controllers, as a liveness failure in 1 of 12,000 seeds.
- **Cause:** a node without replicas could always be drained. If it had just joined to take over from a draining node,
  the region was left with two active nodes, and the first drain waited forever.
- **Fix:** the drain is refused while a draining node of the region still has replicas. Test:
  `only_destination_of_a_draining_node_cannot_be_drained`.

## Parallel writes with range deletions corrupted the state store

- **Found by:** `kuroshio verify --faults move,kill-all`. While it replayed its log, a node stopped with RocksDB's
  "two consecutive TryAgain in WriteBatch handler" and marked its intact disk as corrupt. The simulator cannot find
  this, because it runs on the in-memory store, and the store's conformance test had one writer.
- **Cause:** the store set `memtable_insert_hint_per_batch`. When several shards write at once, RocksDB 11.8 keeps one
  hint per batch and memtable, and uses it for both of the memtable's skip lists: that of keys and that of range
  deletions. A batch with both kinds links entries into the wrong list. The error is the mild symptom. In 20 runs of the
  new test, 2 reported it and 6 **silently read a deleted key**; the other 12 were not classified. Trimming, deletion,
  moves and snapshot installs all write range deletions.
- **Fix:** a batch with a range deletion is written without hints. Test:
  `concurrent_batches_with_puts_and_range_deletions_lose_nothing`, which then passed 20 of 20 runs.

## A delayed message hid a shard from a router

- **Found by:** the simulator, as a liveness failure in 2 of 55,000 seeds.
- **Cause:** a replica's view of its group replaced the members that the router had from the topology. A view from
  before a change could arrive after the topology, and the router then asked only nodes that had left the shard.
- **Fix:** the router asks the topology's members too. Test:
  `delayed_view_of_former_members_does_not_hide_the_shard_from_a_router`.

## A move's page scan stalled the source's leader

- **Found by:** `examples/move_pause.rs`: during a copy, the leader stepped down because one job had run for 1 s.
- **Cause (inferred from the code, not reproduced):** a page began each section at its first key. Trimming deletes feed and
  request records one by one, so the scan passed all their tombstones, here about 400 MB. A successor would repeat it.
- **Fix:** a page starts at the floors in the descriptor, as maintenance does. The simulator's `exact move` invariant checks
  that no record lies below them.

## A lagging node could report a running move as finished

- **Found by:** review of `Client::wait_for_move`, which may ask another node than the one that accepted the move.
- **Cause:** a description consulted the catalog only if the shard reported another revision, and a move changes none. A
  node whose copy lacked the move showed the old home and no `moving_to`, which reads as an abort.
- **Fix:** the shard's status includes the number of moves begun, and a difference causes a strong read of the catalog.

## An event stream from `now` skipped events after a reconnection

- **Found by:** review. With npm's `eventsource` and a killed gateway, events 1 and 2 were committed and only 2 arrived.
- **Cause:** until its first event, a stream stated its position only in a comment. An `EventSource` that reconnected had no
  `Last-Event-ID`, and `after=now` then meant a later position.
- **Fix:** such a stream begins with a `position` message. The first fix sent an `id` without data, which the standard
  permits and that library ignores; only a repetition of the reproduction showed it. Test:
  `stream_after_now_that_reconnects_before_its_first_event_misses_none`.

## An eventual read waited for a quorum in the Rust SDK

- **Found by:** the tests with 40,000 speculated bundles, which hung on a loaded machine (`../decisions/verify.md`).
- **Cause:** after one `overloaded` refusal, all calls of the database shared one queue. While the shard could not commit,
  retries spent the whole budget, so an eventual read stayed queued until `total_timeout`.
- **Fix:** eventual reads have a throttle of their own. Test: `overloaded_database_refuses_its_calls_before_their_deadline_and_delays_no_other`.

## A deposed leader answered a duplicate with the outcome from a deleted database

- **Found by:** the simulator's lifecycle check, in 6 of 100,000 seeds, once a deletion dropped request records.
- **Cause (inferred from the code and one trace):** a duplicate was answered from its durable record with no proof of
  leadership. That was right while records never changed. After a newer leader had deleted and recreated the database, the
  old one could report `committed` for a string id that the new database had never executed.
- **Fix:** the reply to every copy but the first waits for a read barrier. The first is covered by its own commit. Test:
  `duplicate_is_not_answered_before_the_leadership_is_confirmed`.

## A leader that had applied nothing could not finish a follower's snapshot

- **Found by:** the simulator, as a liveness failure in 1 of 100,000 seeds.
- **Cause:** the source of a snapshot lost its disk during the transfer. The third replica had restarted before its first
  flush, so it led with a complete log and an empty store. It could commit only with the follower, which accepts no entry
  until an install completes, and it sent no snapshot at index 0.
- **Fix:** a snapshot may be empty. Test: `leader_that_has_applied_nothing_completes_an_interrupted_install`.

## Copies of `Configure` kept the catalog overloaded

- **Found by:** the simulator, as a liveness failure in 1 of 20,000 seeds, with speculation off, a 300 ms round trip and 24 KiB
  for requests in flight.
- **Cause (inferred from one trace):** a node without a copy of the catalog begins each attempt with `Configure`. It has no request
  id, so every retransmission took a batch of its own, which was one round trip. The queue outlasted the timeouts, and filled the
  database's share of memory.
- **Fix:** a `Configure` whose revision is already committed is answered like `Describe`. Test:
  `repeated_configure_is_answered_without_a_batch`.

## A lagging replica answered from a deleted database

- **Found by:** review. After a name was created again, an isolated follower, a deposed leader or a gateway's shared feed tail
  could still return the deleted database's rows or events.
- **Fix:** reads and feed requests carry the catalog's confirmed revision, which the replica must have reached, and a tail is used
  only at the revision at which it started. Tests: `isolated_follower_serves_no_deleted_database`,
  `deposed_leader_serves_no_deleted_database`, `shared_tail_delivers_no_event_of_a_deleted_database`.
- **The first fix was incomplete.** A gateway whose copy of the catalog lagged accepted a new token by a strong read, and then sent
  the deleted database's revision. A token now counts only once the copy has reached it. Test:
  `new_token_is_not_accepted_with_the_record_of_a_deleted_database`.

## Nodes without enough CPU did not become ready again

- **Found by:** `kuroshio verify` with nine nodes on two cores, as a liveness failure ([runs](../decisions/verify.md#cpu-starvation)).
- **Symptom:** 144 QUIC connections were closed, and shards that span regions, the catalog among them, had no leader for 13 to 15 s at a time.
- **Fix:** the changes to [elections](../decisions/elections.md) and to admission under overload. They landed together, so the share of each is
  unknown. Recovery in that state is still slow.

## A feed subscriber deadlocked its node

- **Found by:** `kuroshio verify` on separate VMs, as a liveness failure ([details](../decisions/verify.md#a-deadlock-that-review-missed)).
- **Cause:** `read_page` took the read lock of a tail twice, and the tail's write could queue in between.
- **Fix:** the first guard is dropped first. Test: `parallel_subscribers_do_not_deadlock_with_the_tail`.
