# Losses that never coincided were reported as exceeding the fault model

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** A failover in slot 25 counted together with two lost disks that had been repaired before.

**Cause.** The audit of an early slot waited for a validator that was down. It then counted every loss since that slot.

**Fix.** The audit of a save names an excess only if the payload is lost. Each slot already counts the validators that are faulty at the same time.

**Where else.** The audit at the end counts only validators that still lack the shard, so those do coincide.

**Test.** `losses_that_follow_each_other_before_an_audit_is_judged_do_not_exceed_the_fault_model` also has the real excess. It was not run without the fix.
The script passes.

**Cost.** None.
