# Rolling restarts left a stall of the votes unbounded

**Found by.** An independent test of stalls, by a model.

**Symptom.** With 7 validators, 125 ms added to every hop and one restart in each slot, 1,045 certified blocks were unsaved after 2,000
slots. The run took 39 MB instead of 27. No record is wrong.

**Cause.** A recovered validator could prevote in its first slot, but could not cast a late vote for the parent, whose slot is
lower. Each block got Q prevotes and Q - 1 late votes.

**Fix.** A late vote needs only a parent of slot r or higher (V8). A vote is unsafe below an earlier prevote, and R1 says that no forgotten
prevote is above r. A vote in the current slot still needs slot t + 1.

**Where else.** We ran 36 cases of 300 slots with 7 or 10 validators, rolling restarts, and slow disks, delay or loss. The worst had 217
unsaved blocks before and has 18 now.

**The bound cannot be absolute.** Suppose that validators certify no further block at some count of unsaved ones. An adversary hides each
prevote certificate until more than N - Q validators have prevoted a later sibling. V4 then forbids their votes for every certified
block, for ever. Only a further certified block can restore finality, so a fixed limit would turn growing memory into a permanent halt. A10 states the limit.

**Tests.** `unsaved_blocks_stay_bounded_during_rolling_restarts` was expected to fail, and passes unchanged. The model of one validator now has late votes.
It fails for the mutant `v8-below-restart-slot`, which allows slot r - 1.

**Cost.** None in a run. The models have about a fifth more states.
