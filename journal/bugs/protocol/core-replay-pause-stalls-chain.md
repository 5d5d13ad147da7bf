# A healthy builder paused its replay for three slow ones

**Found by.** An independent test of the fixes, by a model. [The pause](builders-replay-under-packet-loss.md) caused it, so no release has it.

**Symptom.** With builders 0 to 2 behind a long delay, the chain stopped for 43 slots instead of 6.

**Cause.** Latency alone, or a partial first slot, kept a replay under 14 payloads a slot, which counted as congestion.

**Fix.** A builder pauses only if an acknowledged upload has timed out too. In 16 such runs the stall is now at most as long as before the pause existed. Under packet loss,
40 builders need 13, 12, 43 and 13 slots in seeds 1 to 4.

**Where else.** A builder whose own connections are congested [still paused](lossy-builders-delay-recovery.md) for three that were slower.

**Test.** `builder_without_congestion_does_not_pause_for_slow_builders`. The finder ran its scenario without the fix; the test itself was not. The script passes.
