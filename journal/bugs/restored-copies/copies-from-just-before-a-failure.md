# Copies from just before a failure changed a saved record

**Symptom.** Three of four hosts returned from snapshots that lacked one flush, which nobody had recorded yet. Their last saved slot got another record.

**Fix.** A replay writes the lost flushes again. A restart now also compares the stores: a quorum has a lock on each committed block, so each further validator without one has lost data.

The first version required a lock *above* the last committed block. The simulation passed, because its model of a store made the same wrong guess.
Two process tests on the wall clock then refused intact hosts.

**Still open.** If no replay is possible and only the restored hosts had the block, nothing shows the loss. To close that, each flush would have to reach a peer before its effects leave the host.

**Tests.** `quorum_of_copies_that_lack_an_unrecorded_flush_*`. The one for the open case is expected to fail.
