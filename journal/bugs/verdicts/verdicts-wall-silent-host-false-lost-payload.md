# A silent host made intact payloads count as lost

**Found by.** An independent test of verdicts, by a model.

**Symptom.** Under `--clock wall`, a host was silent for `--host-timeout` while two other validators were down. The run exited with "payload lost", although every disk was intact.

**Cause.** If the host's gathered events covered the checked slot, its disks counted as lost in that slot, and as unreadable only in a later one.

**Fix.** They count as unreadable in every slot from the timeout on, so a shortage leaves availability incomplete. The first version of this fix
brought back [an earlier bug](operator-wall-silent-host-false-violation.md): the checker took the remaining gathered events for the return of the host, and forgot
the loss. Each slot with such events now records the loss again.

**Where else.** The same holds in the further slots that the gathered events cover. On the protocol clock a failover is refused unless W shards remain.

**Test.** `disks_of_a_silent_host_are_unreadable_in_each_slot_before_its_nodes_are_unobserved`, which does not compile without the fix. The script passed 5 of 5 times.

**Cost.** None.
