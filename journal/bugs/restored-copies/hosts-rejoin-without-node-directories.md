# Hosts that had lost `nodes/` and `flush-positions/` were all admitted

**Found by.** An independent test of runs on several hosts, by a model.

**Symptom.** Four hosts restarted in turn with only the files at the top of their directories and `hosts/`. None waited, and a quorum started without data.

**Cause.** An absent store counted as outdated only if the event log or the flush position showed that it had held data. Both were absent too.

**Fix.** A validator without a store, an event log and keys counts as outdated. The keys are written before a node's first start, so a validator that a fault has kept down
since slot 0 does not count.

**Test.** `hosts_that_lose_their_node_directories_in_turn_form_no_quorum` fails without the fix. With the script, the third and fourth host wait, and no saved slot changes.

**Cost.** None.
