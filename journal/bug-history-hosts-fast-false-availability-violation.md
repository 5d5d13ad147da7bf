# A failed retrieval on several hosts got the time of its slot's start

**Found by.** An independent test of client histories under failures, by a model.

**Symptom.** Under `--clock fast`, a retrieval that failed in a partition was a violation.

**Cause.** The time came from the coordinator's copy of the clock, which advances once a slot. The checker therefore missed a fault that
began inside the slot.

**Fix.** On several hosts the start and the end of a retrieval are read from the asked node's `/v1/status`. The coordinator's copy remains
the lower limit.

**Where else.** The start is exact too, so an earlier fault no longer excuses a real failure.

**Test.** `time_of_a_node_is_not_before_its_reading`, which covers only the reading of the time.
`retrievals_that_fail_in_partitions_that_begin_inside_a_slot_are_excused_on_the_fast_clock` has the script's offsets and conditions, no violation
and at least one excused failure, with partitions of 12 slots. The tests were not run without the fix. The second would probably pass without
it: a retrieval that fails after 8 slots overlaps its partition even if its time is a slot early.

**Script.** The script no longer reaches its trigger and ends with a harness error: nodes now continue a retrieval for 8 slots, so none
fails in a partition of one slot. With partitions of 12 slots it gave 151 retrievals, 28 excused failures and no violation in one run. That
variant was not run without the fix.

**Cost.** Two more requests for each sampled retrieval on several hosts.
