# The upload queue's bound omits the pauses after stale proofs

**Found by.** A review of [those pauses](gossip-late-proof-still-empties-later-slot.md), by a model. It breaks no promise, and the code is unchanged.

`waiting_duration` adds up upload times without the pauses, and only decides whether the queue admits a message. A proof is admitted while the queue holds at most one
slot, and its pause is half its upload time. The pauses thus add about half a slot to the three slots for which a retrieval's shard may wait, and the retrieval has five.

We ran five seeds of 150 slots under `whole` gossip, in which builder 0 released every 4 MB proof late and two of seven validators were down from slot 30.
None of the 1,364 retrievals failed.
