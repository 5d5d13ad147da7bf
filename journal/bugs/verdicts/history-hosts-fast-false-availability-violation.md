# A failed retrieval on several hosts got the time of its slot's start

**Found by.** An independent test of client histories under failures, by a model.

**Symptom.** Under `--clock fast`, a retrieval that failed in a partition was a violation.

**Cause.** The time came from the coordinator's copy of the clock, which advances once a slot. The checker therefore missed a fault that
began inside the slot.

**Fix.** On several hosts the start and the end of a retrieval are read from the asked node's `/v1/status`. The coordinator's copy remains
the lower limit.

**Where else.** The start is exact too, so an earlier fault no longer excuses a real failure.

**Tests.** `failed_retrieval_on_several_hosts_has_the_times_of_its_node` runs the probe against a scripted node whose time is ahead of the coordinator's.
With the fix reverted it fails, with the start of the slot for both times.
`retrievals_that_fail_in_partitions_that_begin_inside_a_slot_are_excused_on_the_fast_clock` runs the script's scenario with partitions of 12 slots, and passes without the fix.

`partition_in_the_last_slot_of_a_failed_retrieval_excuses_it_on_the_fast_clock` guards the fix on five hosts. A round trip of 12 slots, which is no fault, makes every
retrieval of three nodes fail, and every tenth slot has a partition that begins 2 ms before the deadline. With the fix reverted, 10 of 10 runs had the false violation.
With the fix, 24 of 24 passed at load averages above 100. The seed only decides how many requests reach those nodes in the right slot: with the default seed, 6 of 10 reverted runs failed.
A first design also required a real violation between two partitions. It failed in 5 of 20 runs, because on a slow machine the probe repeats its request, which prolongs the retrieval.

**Script.** The unchanged script ends with a harness error: nodes now continue a retrieval for 8 slots, so none fails in a partition of one slot.
A copy with partitions of 12 slots passes even without the fix, because a retrieval of 8 slots overlaps its partition although its time is a slot early.
We therefore also ran the unchanged script on a build whose retrievals fail at the next deadline. Each cell is one run.

| Partitions | Retrievals fail | With the fix | With the fix reverted |
|---|---|---|---|
| 12 slots | After 8 slots | No violation, 27 excused | No violation, 26 excused |
| The script's | At the next deadline | No violation, 65 excused | 29 violations, 39 excused |

**Cost.** Two more requests for each sampled retrieval on several hosts.
