# The history checker judged a failed download by interpolated slots

**Found by.** An independent test of the clients, by a model.

**Symptom.** Under `--clock fast`, `slotsim-history` reported a violation of availability although `--impaired-slots` listed every partition.
The same error could excuse a failure outside those slots.

**Cause.** The checker took an interpolation between statuses for the exact slot of a request. The pollers sleep in wall time, so a fast
clock passed up to hundreds of slots between two statuses.

**Fix.** The statuses before and after the start and the end of a request bound its slots. A failure is excused only if it certainly overlaps
the impaired slots, is a violation if it certainly does not, and is missing data otherwise. To keep the bounds narrow, the recorder reads
a status about twice in each slot of the run's clock. Stalls and latency phases still use the interpolation, but are no verdicts.

**Tests.** `failed_download_is_not_a_violation_by_interpolation`, its twin `failed_download_is_not_excused_by_interpolation`,
`failed_download_is_judged_by_the_statuses_that_bound_it` and `clock_delay_converges_to_half_a_slot_of_the_run_at_any_speed`.
The finder's script passes.

**Cost.** About two more status requests per slot. An earlier history with few statuses around a failure may now get exit status 3.
A session without any `run_time_ms` is still judged by the wall clock.
