# `host --join` took the running hosts of another release for silent

Found by an independent test, by a model.

**Symptom.** Beside a run of 0.6.0, `host --join` waited for `--linger`, said that no host answers, and advised a new copy of `bundle.json`.

**Cause.** The host had its own survey of the running hosts, which dropped every error. [The fix for `resume`](tops3-standby-misses-running-old-release.md) had missed it.

**Fix.** Both use `list_admitted_hosts`. A host whose index is not in its bundle now exits with 2 and names the host of the other release.

**Cost.** The process asks only at its start, so it does not notice hosts of another release that start later.

**Test.** `join_beside_a_host_of_another_release_names_the_cause`, which failed without the fix.
