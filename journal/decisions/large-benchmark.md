# A benchmark on terabytes

## Problem

The "main job" of earlier measurements had 1 GB of the customer's 8 TB, and one SDK client per generator thread. The [first runs with data](../measurements/full-size-before.md) showed faults that it hid.
The benchmark could not grow to `fleet.toml`: its model replayed the preload, at about 100 bytes for each of 6.8 billion rows, and its final scan read everything. Each run needed its own preload, all databases had one
size, and values did not compress. The run on 180 GB had to omit the final scan.

## The model holds only what a run changes

A preloaded row is a function of its database and key, so the model derives it when an answer needs it. The preloaded indexes of a partial preload used to be the first ranks of a permutation, which no scan can
list without visiting all keys. They are now evenly spaced, and the others are the complementary sequence, so both have a closed form.

The model no longer knows the versionstamp of a preloaded row. Digests replace any versionstamp up to the database's sequence number before the run by zero. **That is weaker than before:** a wrong versionstamp
below that bound is found only if it makes a check fail. The preload's own outcomes must be `committed`, and are no longer replayed. In return, any method may write the rows at any earlier time.

Above 2 GiB, the final scan reads the keys and ranges of every bundle that has an outcome, rejected ones too, the queues, and about 4,096 random pages of 8 rows per key space, and one more per database.

## One preload for several runs

| Option | Why not |
|---|---|
| Store the model after each run | A killed run, or one with an unresolved bundle, leaves no model. Those are the runs with faults, on the largest databases |
| Read the keys that the next run will touch | It warms exactly the rows whose cold reads are measured |
| Learn each row from its first answer | A digest hides the row, so the history would double. A passed `require` or a `max` gives only a bound |
| **Write the keys of the last run back** | Chosen |

None of the others was built. Transactions are a function of the workload and the workers' shares, so the dataset stores those before a run starts, and the next run derives the written keys from them. Every run then starts from the
same rows, so counters do not drift between the runs that are compared. Restoring costs less than the run's own writes: about 1% of the preload for `fleet.toml`, by estimate.
Each run mixes its id into its transactions. Otherwise it would find exactly its own keys in the memtables.

Queues and ranked sets are emptied row by row, because a purge would still remove rows during the next run. Ranked sets are filled again by each run: the order of equal scores depends on their sequence numbers.

## The preload is sorted ranges

`setup/rows.rs` divides each database into ranges of about 4 GiB, which the workers of its home region share. A range has one group of four bundles in flight, in key order, so its last stored key tells where to resume, and no
marker is needed. A resumed preload repeats one group per range. The range with the most remaining bytes goes first. **A bulk path replaces only `write_group` in `setup/row_writer.rs`,** for ranges that are still empty.
The restoration needs ordinary commits.

## Documents

A document has a unique id and items from four templates. One parameter, the mean length of the random ids, sets the entropy. No formula gave the ratio for all sizes, so the plan bisects it on a sample of 1 MiB.
The first version failed for values of 8 to 128 bytes, which have no room for an item: their ratio stayed at 3 when 2 was asked. The document's own id now grows with the parameter too.
Text ids cannot compress by less than 1.33, so ratios below 1.5 use binary ids.
For `fleet.toml`, one core generates 2.3 GB/s (three runs; random bytes: 3.7 to 4.9), the bisection takes 41 to 74 ms, and `zstd -b3 -B16384` measures a ratio of 3.02 on other values than the sample.

## Checks

All are model-run, on a shared machine.

- `fleet.toml` with its 60,000 databases, 306 million keys and 900 clients, but 0.003% of its preload, ran twice on 9 nodes of `a86b05b0`, with three workers at 2,000/s. Each verified 174,000 answers, and no worker exceeded 121 MB.
  The restoration took 0.4 s. **No run has had more than 4.1 GB.**
- Runs of every operation verified after an earlier run on the same dataset was killed.

## The floor, and the time of the machines

`scripts/measure-main-job.py` first took a node's disk bytes from `/proc/PID/io`, which gave 225 kB per transaction on the Slice. It now reads the device's counters, which gave 18 kB in another run.
The floor's relays first started a thread per datagram, and the floor's median of 12 ms exceeded that of real commits. With waiting threads it was 10 ms, but on less busy cores.
The relays are Python, which adds about 1 ms to the 8 ms of the fsync, and they emulate no loss.

## What remains

- The preload through the bulk path, and directly into partitions.
- A sampled scan after many purges is slow, because each random page passes the purged keys: over 10 s for `seasons.toml`.
- One worker replays a whole database. The season counter of `fleet.toml` has 20 million answers, or 1.3 GB at the peak.
- Every worker draws the whole schedule of the previous run to find its keys: about 2 core-minutes for `fleet.toml`, by estimate.
