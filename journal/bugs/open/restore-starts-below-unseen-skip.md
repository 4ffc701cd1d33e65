# A restore starts below a source whose skip it cannot see

Known from [the fix for deleted sources](../fixed/restore-starts-below-deleted-source.md). `restore_in_another_cluster_starts_above_a_skip_after_its_backup` shows it.

- **Symptom.** A restored database accepts a loss after its backup's end, and skips 2^32 numbers. A restore of that backup has lower numbers, if the source is unavailable or in another cluster.
  The source's feed positions are still refused by their history.
- **Window.** The source began at the time of its own restore in microseconds. So the clock overtakes it 72 minutes per accepted loss after that restore, plus a microsecond per commit.
- **Consequence that is fixed.** In such a restore, [equal scores of a ranked set were misordered](../fixed/copied-ranked-set-misorders-ties.md).

## Why no fix is possible

Nothing was built. The argument was checked against `compute_initial_sequence`, `fetch_skipped_count` and `Header::skip_sequences`. The inputs of the restore are the backup and the clock, and both are equal with
and without the skip. So either every restore allows for a skip, or the source skips less.

| Option | Why it fails |
|---|---|
| A fixed margin | The source got the same one from its own restore |
| A margin above the source's, so that margins add up | Restore A as B, B as C, and then A as D. D knows nothing of C, and starts below it. That breaks the order of restores without any loss |
| The same, with a start that grows faster than the clock | It must gain 2^32 within the duration of one restore. At one per second, the 2^53 numbers that JSON represents last 24 days |
| Waiting until the clock has passed a possible skip | It delays a recovery by up to 72 minutes, and a second loss defeats it |
| The source skips only to the clock | A slow clock then repeats lost numbers under one name, which the manual excludes whatever the clocks say. Without a clock, the survivor has no smaller bound on the lost commits |
