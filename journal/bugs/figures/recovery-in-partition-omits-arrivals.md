# A restart during a partition understated the arrivals of unmarked rows

**Found by.** A model, in a test for [the same bug under a pause](failure-in-pause-omits-arrivals-and-saves.md).

**Symptom.** One of 7 validators was cut off in slots 6 to 20, and killed in slot 10. The unmarked slots 16 to 19 had a `proof_p99_ms` of 3 to 6 and a `proof_delay_ms` of 2.
In an undisturbed run that percentile is empty, and the delay is at least 296 ms.

**Cause.** The validator cannot finish its recovery during the partition, which interrupts the marks. A recovering validator has no missing arrivals, so the percentiles omitted it.

**Fix.** In an unmarked slot, a validator that is recovering only from an unplanned failure ranks last. A delay that depends on it is empty instead of a lower limit,
because under another fault, or a partition in one direction, the undisturbed validator can have the items on time.

**Test.** `arrivals_of_a_validator_that_a_partition_keeps_recovering_rank_last`. Without the fix its row has the percentiles of the other validators.

**Cost.** Those delays are empty, so `delay_bound` of the summary does not list their slots.
