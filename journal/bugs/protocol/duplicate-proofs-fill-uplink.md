# Duplicate proofs filled a builder's uplink

**Found by.** An independent test of the protocol, by a model. It was a regression from [a fix of F8](acknowledging-relay-blocks-backup-relays.md), and no release had it.

**Symptom.** With 4 validators, three proof systems, proofs of 1 MB and a builder's uplink of 10 Mbit/s, 7 of 24 honest blocks were no-ops instead of none. The traffic was 791 MB instead of 603 MB.

**Cause.** The builder recorded the acknowledgements of groups that it had addressed directly. Their forwards then counted as overdue while its own copies were still in its queue,
so F8 queued further copies, which delayed the next slot. The same fix lowered the number of queries that F8 needs. The two changes were not measured separately.

**Fix.** Both changes are reverted. In 156 scenarios with large proofs, the rows equal those from before the regression.

**Test.** `queries_of_backup_relays_do_not_congest_a_builder`. Its scenario has 7 no-ops without the fix.

**Cost.** The original bug is open again.
