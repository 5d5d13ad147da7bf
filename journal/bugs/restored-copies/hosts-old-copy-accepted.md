# `resume` accepted an old copy of the hosts' data

Found by an independent test of several hosts, by a model.

**Symptom.** With host directories that were three slots old, the nodes saved other records for slots that clients had seen.

**Cause.** A host's data was compared only with its unsynced last report, with 2 s of tolerance on top of the clock's bound.

**Fix.** Each host reports its clock's bound and, for each node, the last signature, saved slot and lock (`stored_data.rs`).
`consistency.rs` applies two invariants. No clock passes any host's bound, so the bound must cover the evidence, the host's last report and
every host's signatures. For that to be exact, a host now syncs its bound before it raises its clock at the start of an epoch. And a quorum
has flushed a lock above every saved slot, so fewer than Q - W + 1 such locks prove that a third has lost its votes.

Empty and corrupt stores, `--lost-hosts` and logged disk faults explain a missing lock. Refusing those too would forbid the documented
experiments beyond the fault model, which the checker reports.

**Where else.** One machine uses the same rules, and neither needs `state.json` or a current run directory. A host that returns during a run
with an old directory still starts, as the manual promises, and its stores count as lost disks. One limit remains: if all hosts are restored
to a moment that the evidence has not passed, nothing that survives shows it. The manual says so.

**Test.** The unit tests of `consistency.rs`, and `resume::old_host_data_is_refused_before_the_results_are_removed`, which does not end
within 150 s with the program of 0.4.0. The script passes.

On one machine, with clock offsets and stale disks, 22 rounds of SIGKILL and `resume` on the fast clock and 22 on the wall clock gave no
false refusal.

**Cost.** `resume` reads each write-ahead log once more.
