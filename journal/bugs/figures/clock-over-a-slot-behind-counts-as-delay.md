# A clock over a slot behind counted as a delay of samples

**Found by.** An independent test of the corrected figures, by a model.

**Symptom.** Under `sampling`, a clock that was 1.5 slots behind gave a `payload_delay_ms` of 718 on a network without a fault.

**Cause.** A validator ignores a shard that is more than a slot ahead of its clock. It requests the shard again at its deadline, and its samples only after that.
The row counted those samples as missing.

**Fix.** Missing samples do not count if the validator's injected offset put its clock over a slot behind the slot's start, at any time within the delay bound after the release.

**Cost.** A real delay to such a validator does not show in that slot. The comparison ignores `clock_skew`.

**Test.** `clock_over_a_slot_behind_is_no_delay_of_samples`.
It was seen to fail without the fix.
