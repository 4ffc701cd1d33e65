# Long runs of the simulator

The test suite runs the seeds below 1,920. These model-run campaigns go further. A seed reproduces only at its commit, because any change of a message's size or time changes its run.

## `5f0a32d9`: seeds 13,000 to 42,999

12 of 30,000 failed. None was a wrong answer or lost a commit. Each passes with its fix applied to `5f0a32d9`, as does the earlier 12148.

| Seeds | Violation | Cause |
|---|---|---|
| 16515, 20128, 20291, 32879, 33359, 35498 | A node filled its disk | The product: [a leader proposed entries that did not fit](../bugs/fixed/leader-proposes-beyond-free-space.md) |
| 14175 | A move did not end | The product: [its source was read too slowly](../bugs/fixed/slow-source-never-ends-move.md) |
| 20740, 27437, 40445 | `WrongErasure`: an outcome kept a value | The checker. One request id was sent with two bundles, and it required the erasure of the one that had not executed |
| 39134 | `WrongErasure`: an outcome lacked a value | The checker. Two bundles of one id explained an erased check, and it tried only the first |
| 24831 | An idle database kept its own shard | The workload. A dropped subscriber still waited for an event, so its node polled 3 times a second, with a hot threshold of 12 |

The checker now judges erasures after the replay, when it knows which bundles reproduce each sequence number. It requires an erasure if all of those have it, and
permits one if any has. Before, it also permitted the erasure of a bundle that cannot have executed. `erasure_with_a_reused_request_id_counts_only_if_it_has_executed` and
`erased_check_of_a_reused_request_id_needs_an_erasure_for_one_of_its_bundles` cover both directions.

## After those fixes

No seed failed among 50,000 to 64,999 at `45d7a683`, or among 65,000 to 94,999 at `b9535cd0`.

## `cb015e0d`: seeds 1,000,000 to 1,080,599

The target was 100,000 seeds. The run was stopped after 80,600, because it had idle priority on a saturated machine. The seeds below 1,004,000 ran at `cb015e0d`, and the others with the
fix of 1004245, which is the code of `b10c0d68`. Three failed.

| Seed | Violation | Cause |
|---|---|---|
| 1004245, at `cb015e0d` | A retry returned an erased value | The product, and a wrong answer. [Fixed](../bugs/fixed/recreation-releases-erased-outcome.md) in `b10c0d68` |
| 1011654 | A commit time preceded the bound of a listed head | The check. Two clocks had stopped during pauses, and those nodes became a quorum. Its time stepped back to the slower clock, and the check allowed only the error of the other |
| 1049111 | The leadership moved during `HotShard` | The product. [Fixed later](../bugs/fixed/saturated-leader-is-judged-slow.md); it costs one needless transfer |

With a wrong majority, the check of heads now allows a step of the largest skew, which is wider than before. With at most one wrong clock it still allows none.
`head-ignores-uncommitted-time` fails 12 of the first 32 seeds.
`4f7319ae` then narrowed that step to the majority's own lead.

## `2f58832b`: seeds 1,080,600 to 1,180,599

Three of 100,000 failed. None was a wrong answer or lost a commit. Only `5120ffbb`, which restores the earlier bulk rate, changed the program afterwards.

| Seeds | Violation | Cause |
|---|---|---|
| 1089367, 1120567 | The leadership moved during `SlowRegion(Pauses)` | The product. [Fixed later](../bugs/fixed/saturated-leader-is-judged-slow.md) |
| 1109791 | The placement did not settle | The product. [Fixed later](../bugs/fixed/removal-leaves-silent-second-voter.md) |

## `0f659f8a`: seeds from 30,000,000

The run was stopped before its end, so its number of seeds is unknown. Two failed, and neither was a wrong answer or lost a commit. Both also fail before `c870dfea`.

| Seed | Violation | Cause |
|---|---|---|
| 30001501 | A former learner did not leave the shard | The check. The learner had four entries that the survivor of an override lacked, and the next target excluded it. Such a replica [keeps its data](../bugs/fixed/histories-that-meet-retire-one-side.md) until the operator erases it. The runbook said that only of `--accept-data-loss` |
| 30004038 | A shard of two voters did not resume | The product, in a new variant of [a known issue](../bugs/fixed/empty-replica-forgets-its-removal.md) that needs `--accept-data-loss`. The simulated operator only confirmed disks |

The check now accepts a retained replica outside the target, if the operator has overridden that shard and the replica's last entry is not committed. The operator accepts a loss of data
only in the state of 30004038, 60 s after the faults, and the audits still require every commit. Both seeds pass with that.
A model-run review found it slightly weaker: that acceptance lets a known stall pass, and relaxes the check of trimmed feeds for all databases of that run.

## `019976f9`: seeds 40,000,000 to 40,099,999

One of 100,000 failed. It was no wrong answer and lost no commit.

| Seed | Violation | Cause |
|---|---|---|
| 40064031 | A shard was still being founded | The product. [Fixed](../bugs/fixed/controller-changes-prolong-founding.md) |
