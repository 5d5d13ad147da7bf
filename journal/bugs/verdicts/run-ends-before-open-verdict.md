# A run ended before its last retrieval failed, or before a builder had its state

**Found by.** A model that reviewed the checker's limits.

**Symptom.** With `extra_slots = 2`, a run in which a retrieval of the last slot could not succeed exited with 0. With 8 it exited with 1. A builder that needed 17 slots for its
state left recovery incomplete, although the run could have waited.

**Cause.** The checker learned of a retrieval only at its end. Only the sync of the chain extended a run.

**Fix.** A node's machine reports when it begins and ceases to have pending retrievals, and both engines continue until none is left. That takes at most 8 further slots after the last request. A run that ends
earlier all the same leaves availability incomplete. Both also continue while a restarted builder lacks its state. A builder reports no progress, so that wait is bounded by the run's own length.

The fuzzer still judges the nodes' statuses and its limit for retrievals at the end of the `extra_slots`, and still fails a case whose builder lags then.

**Cost.** Two actions in the recording for each retrieval. A run whose builder can never regain its state takes up to 1,000 further slots.

**The wall clock.** There the run's HTTP client makes the requests, and the first fix left those that were running at the end unjudged. The client now reports its pending retrievals in the same way, once a slot.
It starts none from the final slot on, or 15 slots later if the nodes have not settled, so that the last ones can end within the 30 further slots of that clock.
This case is known from the code. Slow modelled links did not keep a request of that client running in two scenarios, so it has no process test. Its unit test,
`retrieval_is_pending_from_its_request_until_its_result_is_taken`, was written with the fix.

**Tests.** `tests/cli/open_verdicts.rs`, the two `run_continues_` tests of retrievals and builders in `crates/virtual/tests/verdicts.rs`, and
`retrieval_that_outlasts_the_run_leaves_availability_incomplete_unless_its_node_restarts`. The scenarios of the first were seen to give the wrong exit status without the fix.

**A changed test.** `partition_in_the_last_slot_of_a_failed_retrieval_excuses_it_on_the_fast_clock` required one violation, and now requires two. Its last retrieval begins after the last partition and fails in slot 90,
which the run did not reach. Commit 3fe270d7 reports the same two violations with 14 extra slots.
