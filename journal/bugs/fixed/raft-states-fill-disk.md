# Raft states filled the last of a disk

Found by the simulator, on a disk with 4 KiB free.

**Symptom.** A node used the last bytes that a foreign file had left. On a real disk its next write ends the process.

**Cause.** Terms, votes, truncations, the headers of frames and the copy of all states at the start of a segment reserved nothing. A
leader's first entry and its memberships were counted, but never refused.

**Fix.** A replica reserves each append to the log, whatever its records, with the last priority, `LogWrite`. An append without space waits
with all later ones, which the replica treats as a stalled disk. The log begins a segment only if the copy of the states fits.

**Rejected.**

- Leaving 64 KiB in the simulator, which was done first and only hid the bug. It leaves 4 KiB again.
- A check before each vote, campaign and membership. A higher term must be adopted anyway, and every new record would need a check.
- Subtracting the reservations of entries from this priority. Uncommitted entries would then prevent the election that commits them.

**Tests.** `elections_and_membership_changes_do_not_fill_a_disk`. Of the seeds 0 to 899 (model-run), 95 and 655 failed before the fix, and only
655 after it. That was an error of the simulator: a power loss restored a removed segment whose space the foreign file had taken, which a file
system prevents. The foreign file now returns that space.
