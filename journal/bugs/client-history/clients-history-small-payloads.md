# `slotsim-history` reported lost transfers if payloads had 208 to 211 bytes

**Found by.** An independent test of the clients, by a model.

**Symptom.** A correct run got `Transfers VIOLATED`, although such a payload cannot hold a client's transfer.

**Cause.** The test for room in a payload omitted the 4 bytes of the builder's node id.

**Fix.** It counts them, with the constant that execution uses.

**Test.** `payload_has_room_for_a_transfer_from_212_bytes` failed without the fix, and still requires the violation at 212 bytes. The
finder's script passes.

**Cost.** None.
