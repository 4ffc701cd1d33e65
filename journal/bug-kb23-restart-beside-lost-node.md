# After the loss of one node, a restart makes commits unreadable until an operator acts

**Open.** Found by model-run tests. No fix was tried yet. `tests/known-issues/kb23-restart-beside-lost-node.py` shows it.

- **Class:** hang. No commit is lost.
- **Trigger:** 6 nodes. One member of the shard never returns, and (default) a second restarts 0.5 s later; or (`--full-restart`) all nodes are killed
  together; or (`--graceful`) all stop on SIGTERM, as for an upgrade.
- **Expected:** a strong read returns 20, with 5 of 6 nodes running.
- **Actual:** no answer in 50 s. The spare nodes do not help, and the catalog and the control shard wait too. After `force-recovery` the read returns 20.
- **Cause:** `list_awaited_nodes` (crates/kuroshio-replica/src/replica/recovery.rs) needs every voter's answer.
- **Repeats:** 2 of 2 in each of the three variants. The controls (the node is lost 6 s earlier) pass, 2 of 2. In 99 random losses of one node of three around a
  restart or readmission, 72 needed the override, and no commit stayed unreachable after it.
- **Fix:** possible for the graceful stop: the stopping voters store one shared nonce, and a quorum whose disks hold it, and have answered no `Recover` since,
  needs no other answer. None is possible for a crash while old disks are tolerated with three voters: if B and the lost node committed without A, an old disk
  of B looks like a current one. The choices are five voters, or a setting by which the operator declares that disks are never rolled back.
