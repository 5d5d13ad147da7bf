# Paused proposers under `skip-absent` make a virtual run 30 times slower

**Status.** Open. No fix was tried. It affects only speed, and no wrong result was seen.

**Found by.** An independent test of the protocol core, by a model.

**Symptom.** The scenario below takes 24.6 s of CPU time, and 25.1 s in 0.6.0. With `crash` instead of `pause`, it takes 0.8 s. With pauses, 1,000 slots take 0.3 s and 2,000 take 0.9 s. Longer runs were not measured.
A run of another scenario had written its 3,000 rows after about 9 s, and was still computing 11 s later. It then did not end within 2 s of SIGTERM.

```toml
slots = 3000
validators.count = 7
builders.count = 2
payload.size = "10kB"
protocol.proposer_selection = "skip-absent"
faults = [{ kind = "pause", validators = "proposer", probability = 0.02 }]
```

**Cause.** The first step is from a trace. The others are from the code, and from two stack samples in `decode_entries`.

1. Two candidates sign the same bid, in 2 of 1,000 slots. The two blocks have one id, and differ only in their signatures.
2. `append_segment` in `crates/virtual/src/archive.rs` compares whole blocks, so a node that commits the other copy keeps an entry in `differences.blocks`.
3. `count_blocks_below` then does a binary search over single entries, instead of using each chunk's `last_slot`.
4. That search spans more spilled chunks than `CACHED_CHUNK_COUNT`, which is 2, so each call decodes several chunks of 256 blocks.

Any other node with a differing block takes the same path, as after a `fork` fault. That was not run.

**The API.** Honest nodes can therefore serve different values of `proposer_signature` for one block. The reference does not promise equal ones.
A record has no signature, the block id covers only the header, and [verifying a record](../../../docs/reference/payloads.md#verifying-a-record) does not use this field.

**Test.** There is none. The only symptom is CPU time, and a timed test would not be deterministic.
