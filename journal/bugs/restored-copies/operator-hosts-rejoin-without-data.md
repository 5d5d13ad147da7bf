# A quorum of hosts could rejoin a running run without their data

Found by an independent test of the operator's tools, by a model.

**Symptom.** Three of four hosts restarted with absent directories beside the fourth, and 15 proven payloads were lost. If all four did so beside a
running coordinator, the nodes served as `empty` the slots that clients had read as `proven`.

**Cause.** Only a `resume` that starts all hosts compared their data, and only a failover counted unrepaired validators. A host that joined a running
clock was accepted with any directory, however many others had done the same.

**Fix.** A host without stores asks the other hosts before it writes a file or starts its service, and waits while it and the silent ones have a
quorum. That needs no coordinator, so it also holds on the wall clock, and the audit never reads the empty directory. On the protocol clock the
coordinator also proposes no epoch while a host has an outdated time bound and a quorum lacks data. That covers old copies, and hosts that join empty
one after another. After a refusal both limits drop to a third, or one host. Otherwise the first host that the operator corrects would admit the others.
A host answers the checker's reads only from its first epoch on. Without that, the audit read the refused copies in 1 of 20 runs, and availability stayed incomplete.

**Test.** The three tests of `tests/cli/host_rejoin.rs`, which fail without the fix, and those of `rejoin_check.rs`. Both variants of the script pass.
`rejoining_host_answers_the_audit_only_from_its_first_epoch_or_its_stop_on` covers the checker's reads, and fails without that part of the fix.

**Cost.** A host without data waits for one request to each other host. If one host has a quorum of the validators, it cannot rejoin empty.

**Limits.** [Recent copies, and copies on the wall clock](operator-hosts-rejoin-from-recent-copies.md) have their own entry. So do
[hosts that lose their stores in turn](hosts-rejoin-in-turn-without-stores.md). The coordinator records the stores of a refused old copy as lost, so
the summary says that the fault model was exceeded although the hosts returned with their latest data.
