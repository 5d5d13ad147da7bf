# Rolling restarts leave a stall of the votes unbounded

**Found by.** An independent test of stalls, by a model.

**Symptom.** With 7 validators, 125 ms added to every hop and one restart in each slot, 1,045 certified blocks were unsaved after 2,000
slots. The run took 39 MB instead of 27. No record is wrong.

**Cause.** By reading: a recovered validator may prevote in its first slot, but may not cast a late vote for the parent, whose slot is
lower. Each block gets Q prevotes and Q - 1 late votes.

**Fix.** None has been tried yet.

**Tests.** `unsaved_blocks_stay_bounded_during_rolling_restarts` is expected to fail.

**Cost.** None.
