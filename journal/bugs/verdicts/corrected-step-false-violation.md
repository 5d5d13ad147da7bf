# A corrected forward clock step gave false violations of agreement and availability

**Found by.** An independent test of recent fixes, by a model.

**Symptom.** Under `--clock wall`, one of three hosts stepped by +2 s. The run reported that a validator saved a slot without a quorum of votes,
although all nodes served the same records. No release has the bug.

**Cause.** From reading the code: after the correction, a node's event log has entries with the stepped time, followed by entries with earlier times.
The readers take only the prefix before the watermark, so the later entries reach the checker up to one step late. Since commit 57270802 the votes
in those entries reached other nodes on time and saved slots.

**Fix.** The behaviour of that commit is undone. Three runs with +2 s and three with +10 s then had no violation.

**Cost.** [The freeze](../clocks/wall-corrected-step-freezes-nodes.md) that it fixed is open again.

**Test.** No test shows the false violation. `corrected_forward_step_delays_no_message` shows the freeze, and is expected to fail.
