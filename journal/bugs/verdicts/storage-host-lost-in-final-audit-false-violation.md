# A host that ended during the final audit violated availability

**Found by.** An independent test of storage, by a model. Version 0.4.0 has it too.

**Symptom.** Under `--clock wall`, one of two hosts was killed while the final audit read its shards. The run completed with 58 violations, although every disk was intact.

**Cause.** A read of a timed-out host counted as absent data, because the next slot records that host's disks as unreadable. No slot follows the final audit.

**Fix.** The final audit abandons its read of a host that was not yet lost when the checker got its last events. The run ends as incomplete.

**Where else.** The audit of the state reads through the same function.

**Test.** `final_audit_abandons_the_read_of_a_host_that_was_lost_after_the_last_slot`, which does not compile without the fix. The finder's script passes. In a copy that then
restarts the hosts and resumes the run, all five promises hold.

**Cost.** Such a run needs a `resume`.
