# A host that had returned still excused a lost state

**Found by.** An independent test of restores, by a model. No release has it.

**Symptom.** Recovery was incomplete because "the disks of 1 validators could not be read", although the final audit had read every disk and the state was lost.

**Cause.** The audit took the unobserved validators for the unread disks. They are observed again only with a saved record or a start, and a lost state halts the chain.

**Fix.** The coordinator notes the hosts that a read did not reach. A disk excuses the state only if a read of that audit missed it.

**Where else.** By the code, the audits of payloads also take an unobserved validator's disk for unread. They can then report missing data instead of a lost payload, but
never a pass. [A later fix](../verdicts/storage-returned-host-excuses-lost-payloads.md) corrects that.

**Test.** `unobserved_validator_whose_disk_was_read_excuses_no_lost_state`, which does not compile without the fix. The script passed 2 of 2 times, and so did that of
[the false violation](../verdicts/operator-wall-silent-hosts-false-state-lost.md).

**Cost.** None.
