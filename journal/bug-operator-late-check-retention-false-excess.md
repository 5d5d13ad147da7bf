# A late check counted repaired disks as unrepaired

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** Under retention, three disks were replaced in turn, each after `ready`. A check that ran 50 slots later reported an excess of the fault model, and sometimes incomplete availability.

**Cause.** The audit looked for the repaired shards on disks that had since deleted them as expired.

**Fix.** For a payload that has expired on the disks, a write or repair that the validator reported after its loss counts too.

**Where else.** A validator reports no repair of a shard that it kept. A `stale` or `corrupt` disk therefore still counts as unrepaired until such payloads expire in the checked slot, which the manual says.
We rejected counting every expired shard as repaired, because that would hide [payloads that were lost](bug-verdicts-wall-lost-payload-expires-before-check.md).

**Test.** `reported_repair_counts_if_its_shard_has_expired_before_the_audit` fails without the fix. An unreported repair, and an unexpired shard that is absent, still give the excess.
The script passed twice on each clock.

**Cost.** One set of validators for each retained payload, while any is unrepaired.
