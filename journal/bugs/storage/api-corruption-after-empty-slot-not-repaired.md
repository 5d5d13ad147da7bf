# A node ignored a corrupt block that a read found after an empty slot

**Found by.** An independent test of the HTTP API, by a model.

**Symptom.** An event stream ended with `disk_error` for about 100 slots, until the periodic scrub reached the block, while the node reported `ready`.

**Cause.** The reader named the slot after its position as the suspect. That was an intact empty entry, which points to the corrupt block.

**Fix.** It names the slot that the empty entry points to.

**Where else.** Record pages, certificates and peers' sync requests use the same iterator. The scrub visits every slot itself.

**Test.** `read_reports_a_corrupt_block_after_empty_slots` fails without the fix. The script passed 2 of 2 times, with a repair after 1 slot.

**Cost.** One more read of an entry at a hole.
