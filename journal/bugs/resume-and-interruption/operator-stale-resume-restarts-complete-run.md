# `resume` of a replaced coordinator's directory restarted a complete run

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** A second coordinator had finished the run. `resume` of the first directory restarted the nodes, whose further slots expired payloads, so `check` of the complete run then failed.

**Cause.** The hosts delete their checkpoints at the end, and record the completion. Only a standby read that record.

**Fix.** A host reports it with its stores, and the supervisor refuses before any file changes. A run on one machine now records it too, since its coordinator's files can be restored alone.

**Cost.** `resume --bundle` cannot rebuild the lost directory of a complete run. Before, it gave a disturbed run with other results.

**Test.** `replaced_coordinator_cannot_resume_a_run_that_one_host_knows_to_be_complete`, which failed without the refusal.
