# A host that the coordinator could not reach violated availability

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** Under `--clock wall`, the checker required the shards of a lost host, whose disks it had not read, "with 0 faulty".

**Cause.** The loss is recorded once, so its validators counted as faulty only for the slots up to then.

**Fix.** They count as faulty until they report again, as the manual says.

**Where else.** The audit at the end of the run uses the same list.

**Test.** `validator_of_a_lost_host_counts_as_faulty_in_later_slots_and_excuses_no_other_shard` also has the real violation. It was not run without the fix.
The script passes in its three failing variants.

**Cost.** None.
