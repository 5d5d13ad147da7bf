# `resume` started a machine's second host on another machine

**Found by.** An independent test of the fixes to the start of hosts, by a model.

**How it showed.** Its intact data counted as lost, which disturbed or refused the run. Version 0.6.0 does that too.

**Cause.** A host stayed on the machine with its name only if that had no host yet.

**Fix.** It stays in any case, unless the run has no joined host and gets as many machines as it had.

**Tests.** `hosts_that_share_a_machine_stay_on_it` in `machines.rs`. It failed without the fix.
