# A lagging checker left availability incomplete on the wall clock

**Found by.** A model that repeated `checker_that_lags_beyond_the_retention_and_a_disk_loss_audits_every_payload_on_the_wall_clock`, which had once failed in CI.
It failed in 2 of 40 runs on three cores, at load averages of 250 to 360. Both coordinators had stalled for over 10 s at the same time. The output of the failure in CI was not available for comparison.

**Symptom.** The run exited with 3: "the run ended before builder 0 had answered a retrieval". A coordinator that is suspended until the nodes have stopped gives that every time.

**Cause.** Whether the run [starts another retrieval](run-ends-before-open-verdict.md) depended only on the checked slot, while the hosts stop by the wall clock. A lagging checker so asked nodes
that had stopped. Those retrievals ended after the last slot, and stayed pending.

**Fix.** No retrieval starts once the wall clock is 21 slots past the final one, which leaves it 9 slots before the hosts stop. A checker that keeps up stops earlier.

**Test.** `checker_that_lags_until_the_nodes_have_stopped_leaves_no_retrieval_pending_on_the_wall_clock` failed in 2 of 3 runs without the fix. The third ended so early that its signal probably came after the last request.

**Cost.** Slots that are checked that late get no retrieval, like those that `resume` checks after the end of a run. Their audits of the disks are unchanged.
That first let availability [hold without any retrieval](tapi-wall-lagging-checker-passes-without-retrievals.md), whose fix replaced the test above.
A second reading, by a model, found that the replacement accepts this bug's symptom. `lagging_check_starts_no_retrieval_shortly_before_the_hosts_stop` therefore tests the condition, and was seen to fail without it.
A coordinator that stalls during a request until the nodes stop still leaves availability incomplete, because that request has no answer.
