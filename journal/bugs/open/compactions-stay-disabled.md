# After a briefly full disk, one table is not compacted any more

Found by a model-run test. `tests/known-issues/compactions-stay-disabled.py` shows it. No fix has been tried.

**Kind:** other promise.

**Promise:** C23, a failed write "stops the node"; storage.md, "Without a reservation ... compactions wait", which implies that they resume with one.

**Trigger:** an ordinary fault. A foreign file takes all space for 3 s, and the node survives it.

**Expected and actual:** expected about 35 table files after 200 further flushes, as in the control. There are about 220, and each flush adds one.
The newest `OPTIONS` file has `disable_auto_compactions=true` for the column family `replica`, long after the space has returned. No answer was wrong.
By reading, it lasts until a restart or the next shortage, the files outgrow `MAX_OPEN_FILES`, and their number turns off the pacing of all compactions (`update_pacers`).

**Repeats:** 2 of 2; control 0 of 2.

**Cause** (read; the `OPTIONS` file and the warning "cannot pause or resume the compactions" confirm it): `set_options_cf` applies the option, and then fails to write `OPTIONS`.
`reserve_compaction_space` returns before it updates `state.is_enabled`. When the space returns, the stored value equals the desired one, so it sets nothing.
The early return also leaves the later tables enabled on a full disk. If the failure first meets the rows' table, that one stays disabled.

**Fix:** mark the state as unknown before the call, set it again until a call succeeds, and continue with the other tables after an error.
