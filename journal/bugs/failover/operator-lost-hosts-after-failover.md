# `--lost-hosts` accepted the loss of every remaining host

Found by an independent test of the operator's tools, by a model.

**Symptom.** After a failover, all nodes started with empty disks and served another chain.

**Cause.** The guard counted the host that had already left as one that keeps its data.

**Fix.** It counts the remaining hosts, and also refuses the loss of a quorum of validators, which is enough to save another chain.

**Where else.** It runs again once the hosts have reported a later membership. `../restored-copies/restore-absent-stores-accepted.md` covers one machine.

**Test.** `lost_hosts_may_not_hold_a_quorum_after_a_failover`. It does not compile without the fix, so it was not seen to fail. The script
passes.

**Cost.** A run that has lost two thirds of its validators' hosts cannot be resumed.
