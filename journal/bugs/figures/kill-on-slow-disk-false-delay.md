# The failure of a delayed validator changed the delays of unmarked rows

**Found by.** An independent test of the last fixes, by a model.

**Symptom.** One of 7 validators had a `slow-disk` of 700 ms, and was killed in slot 10. The unmarked slots 7 and 8 had a `proof_delay_ms` of 299 instead of 0.5,
and the summary reported that they exceeded the delay bound. Under a `delay` of 900 ms, the same kill gave 299 instead of 900.

**Cause.** The failure discards the reports that wait for an fsync, and the messages in transit. The marks began only with the first unsaved slot.
In the earlier rows the validator counted as running without an arrival, which gives a lower limit of the delay.

**Fix.** The marks begin with the first row that is not final and lacks the validator's arrival of a published proof. Leaving the delay empty would not be enough,
because the counts of views and votes differ too. A partition or a builder's fault explains a missing arrival, unless the slot also has a `delay` or `slow-disk`.

**Tests.** `failure_of_a_delayed_validator_marks_the_rows_that_lack_its_proof_arrival` fails without the fix.
`missing_arrival_that_a_failure_does_not_cause_still_exceeds_the_delay_bound` limits the marks.

**Cost.** Usually up to three more marked slots, if the validator is behind when it fails.
