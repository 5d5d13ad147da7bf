# The copies for backup roots delayed a slow builder's large proof

**Found by.** An independent test of the fixes to gossip, by a model. No release had it.

**Symptom.** With 2 MB payloads, 300 kB proofs and builders' uplinks of 15 Mbit/s, 35 of 49 blocks of late proposers were no-ops. Version 0.6.0 proves all.

**Cause.** [A slow builder's second root](slow-root-delays-stripe.md) gets another copy of the payload, behind which a large proof waits.

**Fix.** Only runs with small proofs have backup roots. With large proofs, the first blocks after a relay fails are as late as they were before those roots.

**Test.** `backup_roots_delay_no_large_proof` in `crates/virtual/tests/failed_relays.rs`. Its scenario gave 12 no-ops in 24 slots with the program before the fix.
