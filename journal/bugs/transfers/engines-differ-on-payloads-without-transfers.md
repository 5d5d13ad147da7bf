# A builder recovered later on the virtual engine if the payloads had no transfers

**Found by.** An independent test of the protocol, by a model, as a lead: one slot was `proven` on the virtual engine and `noop` on the live one.

**Symptom.** The payloads had 1 byte, and the only builder restarted with a `stale` disk. The live builder bid at once, in four of four runs. The virtual one first retrieved a snapshot, which cost a slot.

**Cause.** A payload below 108 bytes has no transfer, so the real state remained that of genesis. The modelled state changed with every payload.
Our first guess, a race between the write of a snapshot and the kill, was wrong: a later crash kept the difference, and payloads of 1 kB removed it.

**Fix.** Such a payload leaves the modelled state unchanged. Both engines now give the lead's scenario the same outcome in all 100 slots.

**Where else.** The generated workload fills every longer payload with transfers.

**Test.** `payload_changes_the_state_only_if_a_transfer_fits`, on both backends. It was not run without the fix.

**Cost.** The digest of a virtual run changes if it has such a payload.
