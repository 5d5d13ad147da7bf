# `resume` accepted old host data on the wall clock

Found by an independent test of backup and restore, by a model.

**Symptom.** Two of four hosts were restored to 25 slots before the others. The nodes started, and availability was reported as violated.

**Cause.** A host on the wall clock can really end early, so it was compared only with its own last report, which ends with the coordinator.

**Fix.** The hosts that reach the last saved slot must have a quorum. That alone still accepted one old host of four. Each host therefore
also reports the last certificate of every validator in its chain, and a host must reach the slots in which its validators have signed.

**Where else.** Runs of 0.3.0 get the same checks. The count of the quorum stays, because after a power loss the archived chain lacks the
latest slots. A copy that is less than 2 s old, or whose validators are in no later certificate, looks like a host that ended then.

**Test.** `hosts_without_a_clock_limit_may_end_early_only_if_the_others_have_a_quorum` and
`one_early_host_is_refused_if_a_later_certificate_has_its_signature`, which were not run without the fix. The script passes, also with one
old host.

**Cost.** At a restart on the wall clock, each host reads the chain of one node.

**The accepted copies.** We later ran these once each, with eight validators on four hosts, 600 ms slots and a coordinator that was killed before the copy.

| Copy | Result |
|---|---|
| One host, 1.5 s old | Accepted, and all five promises hold |
| Two hosts, 1.5 s old | Refused, because the others have no quorum |
| One host, 25 slots old, whose validators have slow disks | Accepted, and all five promises hold |

No wrong record or verdict showed. `resume` has the same files as after a power loss of that host, which it must accept, so the limit stays.
Records do change if [every host is restored](restore-every-host-from-one-copy.md).
