# A future lease without a prevote gave a false violation of recovery

**Found by.** An independent test of research results, by a model.

**Symptom.** A validator with a clock 14 slots ahead crashed during the flush that extended its lease. It rightly waited for that lease after its restart, and the run exited with 1.

**Cause.** The checker derived the lease from attestations, but the lease is durable before its prevote is sent.

**Fix.** A restarted validator reports the lease on its disk. The recording keeps it if it ends after the next slot, and the checker's five slots begin at its end.

**Cost.** One event for each restart, which traces show as `lease_restored`, and one more action in version 7 of the recording. Earlier recordings lack it, so the checker still derives leases from attestations too.

**Test.** `lease_without_a_prevote_delays_the_recovery_only_until_its_end` in `crates/virtual/tests/future_slots.rs`. It was seen to fail without the fix. A validator that does not sign after the lease still gets the violation there.
