# `run_time_ms` was null in the middle of a run

An independent test of the clients, by a model, found it. A node with a clock offset of -2 h gave null in slot 7.

**Cause.** The API decided "before slot 1" by the node's clock.

**Fix.** It uses the run's clock, which also makes the field null before slot 1 on a node whose clock is ahead. The field stays null while a
process waits for its start, because on the wall clock it does not know the genesis time until then.

**Test.** `run_time_is_null_before_slot_1_of_the_run_whatever_the_clock_of_the_node`. The finder's script now gets 8,536 ms. The fix costs nothing.
