# A late audit reported payloads that erased disks had destroyed as incomplete

**Found by.** A reading of this journal, and then live runs, by a model.

**Symptom.** Under a retention of 40 slots, five of seven validators restarted with empty disks in slot 21. The run reported 18 lost payloads and exited with 1. If a copy from slot 14
was resumed in slot 90, it reported none, and availability was incomplete.

**Cause.** For a payload that had [expired on the disks](../verdicts/verdicts-wall-lost-payload-expires-before-check.md), the audit counted only the reports of single lost shards. It ignored
that the start of a validator shows which shards its disk lacks.

**Fix.** A validator that restarted without a shard is no possible holder of it. In later slots that holds until it logs a write or a repair of that shard, goes down again, or has missing events.

**Where else.** A late read of [an unobserved validator's disk](../verdicts/storage-returned-host-excuses-lost-payloads.md) stays incomplete. Neither an event nor a disk shows what that validator held.

**Test.** `payload_that_lost_disks_destroy_is_reported_although_it_expires_before_its_audit` fails without the fix. It also has the cases in which the payload may have survived.

**Cost.** After a disk loss in a live run under retention, the auditor keeps one bitmap for each retained slot until its shards are repaired.
