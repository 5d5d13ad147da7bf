# Clock steps made a retrieval expire at once

**Found by.** New fuzz seeds 40003717 and 50006954, run by a model. An independent test of the protocol core, by a model, found it on the live engine as `core-clock-steps-fail-retrievals`. No release has it.

**Symptom.** A builder whose clock was 17 s behind failed a client's retrieval within milliseconds, which violated availability.

**Cause.** A retrieval's age counted observation deadlines. Each clock step sets the deadline's timer again, and the older copy is recognized by its slot. On a clock before genesis that slot never changes, so the
copies accumulated. A pause aligned them, and more than eight fired together.

**Fix.** The age increases at most once in seven eighths of a slot.

**Where else.** The copies end when the clock passes genesis. The other counts of deadlines only start retries or a builder's recovery earlier.

**Test.** The case `clock-steps-expire-retrieval` fails without the fix. Its mutant is `client-age`. The finder's script passes, with 214 of 214 downloads.

**Cost.** After a late timer, a node may keep a retrieval for one more slot.
