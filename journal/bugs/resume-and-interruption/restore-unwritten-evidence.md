# A run of 0.2.0 could not be resumed after an early power loss

Found by an independent test of backup and restore, by a model.

**Symptom.** `resume` exited with "not an evidence file" after a power loss 0.2 s into the run.

**Cause.** Version 0.2.0 did not sync the header of `evidence.bin`, which was left as 12 zeros.

**Fix.** If such a run has no summary, was never resumed by a later version, and its evidence is all zeros, `resume` starts the evidence
again and checks the event logs from slot 0.

**Where else.** Versions 0.4.0 and 0.5.0 sync the header before they start a node, so zeros are damage there, and are refused.

**Test.** `run_of_an_early_version_resumes_after_a_power_loss_before_the_first_sync_of_its_evidence`, which fails without the fix. A
real power loss on a loop device was refused before the fix, and resumed after it.

**Cost.** None.
