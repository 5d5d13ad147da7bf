# Stores that were renamed as foreign bypassed the rejoin check

**Found by.** An independent test of runs on several hosts, by a model.

**Symptom.** Three of four hosts restarted with the stores of an abandoned continuation that had run further. All were admitted, six of eight stores were renamed,
and a quorum saved about 30 slots from empty stores. The run lost 30 payloads.

**Cause.** The rejoin check compared only positions, which a foreign store that is ahead passes. The agent compared the chains after the admission.

**Fix.** The rejoin check compares each copied validator store with the run's own stores, by the rule that the agent uses. A foreign store counts as absent, also in the
host's report to the coordinator. A host that waits renames nothing.

**Test.** `quorum_of_foreign_stores_waits` fails without the fix. With the script, no slot is saved with the wrong stores, and none is renamed.

**Cost.** A host that joins with copied stores sends one more request to each host for each distinct tip. A host that is unreachable delays each by its timeout.

**Open.** If no host with original stores answers during the check, the foreign stores are admitted, and are renamed once such a host has joined.
`quorum_of_foreign_stores_waits_if_the_only_other_host_starts_last` shows that and is expected to fail. Waiting for a reference would stop every run whose hosts all restart
from complete copies. Refusing at the rename would hold the clock inside an epoch. A fix needs a comparison by the coordinator before it proposes the epoch.

**Closed** by [generations and one validation](../../decisions/drivers-of-the-supervisor.md).
