# `resume` skipped the events of a host that had been silent, and reported a gap

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** On the wall clock, a host was cut off from the coordinator for longer than `--host-timeout`, and the coordinator then ended. After `resume`, order was violated: "validator 3 reported slot 26 after slot 10".

**Cause.** The check had passed the silent host. The next coordinator asked every host for its events from the end of the evidence, so those in between were never checked.

**Fix.** `flush-history.json` records, ahead of the evidence, from which time the check lacks a host's events. The next coordinator asks from there, as the first would have after the host's return. The checker is unchanged.

**Where else.** A `resume` that starts the hosts again uses the same code. The protocol clock waits for a host, and never reads one again after its nodes have moved. An earlier version has not recorded that time.

**Test.** `later_coordinator_continues_with_the_first_entry_that_its_evidence_lacks` uses the new code, so it was not run without the fix. The script passes after SIGKILL and after Ctrl-C.

**Cost.** Once the check has passed a host, the coordinator syncs that file in each slot.
