# Votes that a kill had interrupted counted as a stall

**Found by.** An independent test of the marking of slots, by a model.

**Symptom.** Under a harmless `delay`, a kill between the prevotes and the votes, followed by `resume`, marked 22 slots instead of 6.

**Cause.** [The marks for a stall of the votes](restart-shifts-vote-stall.md) attributed every missing vote certificate to the active fault.

**Fix.** A block starts no stall if unplanned restarts in its slot include its proposer or leave fewer than Q validators. Any later block with late votes still starts one.

**Where else.** Restarts of single nodes and of hosts share the rule. A stop on the wall clock may be too short to prevent the votes, so it keeps the longer marks.

**Test.** `votes_that_a_restart_interrupts_are_a_stall_only_if_later_ones_are_late_too`, whose second case is a real stall. It was not run without the fix. The script passed 5 of 5 times.

**Cost.** None.
