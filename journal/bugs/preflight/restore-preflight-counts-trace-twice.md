# The preflight of `resume` counted a finished trace again

Found by an independent test of backup and restore, by a model.

**Symptom.** `resume` refused a run that fitted its disk.

**Cause.** The estimate of the whole trace was multiplied by the share of remaining slots.

**Fix.** It counts the traced slots that remain, up to what the stored trace leaves of the size limit.

**Where else.** A trace of the last slots was underestimated in the same way.

**Test.** `disk_estimate_of_a_later_start_counts_only_the_remaining_traced_slots`, which was not run without the fix. The script passes.

**Cost.** None.
