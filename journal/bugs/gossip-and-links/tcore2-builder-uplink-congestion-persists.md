# A builder's congested uplink stays congested

**Status.** Open. No fix was tried.

**Found by.** An independent test of the fixes to gossip, by a model. Version 0.6.0 has it too.

**Symptom.** One builder wins every slot on an uplink of 10 Mbit/s, with payloads of up to 2 MB and proofs of 300 kB. Under seed 43, slots 10 to 80 are no-ops, without any fault. Seeds 4 and 5 prove all 80 slots
with half of the link. Three of ten seeds lose 28 to 48 slots. With proofs of 1 kB there is no no-op.

**Cause.** It is inferred from one explained slot, which had 83 proof requests and 25 copies of the proof for 13 recipients. Once the data is overdue, validators request it from the builder. The answers take its uplink
over a slot, so the next block's data is overdue too.

**Test.** `builder_recovers_from_an_overloaded_slot` in `crates/virtual/tests/congested_builders.rs` is expected to fail.
