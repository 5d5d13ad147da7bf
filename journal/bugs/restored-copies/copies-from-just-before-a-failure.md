# Copies from just before a failure changed a saved record

**Symptom.** Three of four hosts returned from snapshots that lacked one flush, which nobody had recorded yet. Their last saved slot got another record.

**Fix.** A replay writes the lost flushes again. A restart now also compares the stores: a quorum has a lock on each committed block, so each further validator without one has lost data.

The first version required a lock *above* the last committed block. The simulation passed, because its model of a store made the same wrong guess.
Two process tests on the wall clock then refused intact hosts.

**Second fix.** If no replay was possible and only the restored hosts had the block, nothing showed the loss. The guess was that each flush would have to reach a peer before its effects leave the host.
Only the effects on clients matter, so [they now see a slot once every log has it](../../decisions/publication-of-saved-slots.md). On the wall clock this is outside the fault model.

**Tests.** `quorum_of_copies_that_lack_an_unrecorded_flush_*`. `any_one_machine_shows_that_a_quorum_of_copies_lacks_a_published_record` and `saved_slot_is_visible_only_once_it_is_published` cover the second fix.
