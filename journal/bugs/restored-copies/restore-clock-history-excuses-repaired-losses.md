# Clock offsets let repaired disk losses excuse absent stores

**Found by.** An independent test of `resume`, by a model.

**Symptom.** After three of four validators had replaced their disks in turn, `resume` accepted the run without any store, and the nodes
served a proven slot as empty. It took clocks that had been ahead in turn, or that were all behind.

**Cause.** A recorded disk loss excused a store until the saved slot passed the date of the loss. Under clock offsets that date can be far
above every saved slot.

**Fix.** A vote after the loss also ends the excuse, because the validator has flushed a lock to its new store by then. That needs no clock.

**Tests.** `disk_loss_explains_an_absent_store_only_until_the_next_vote`, which we did not run without the fix, and both cases of the
finder's script.

**Cost.** None.
