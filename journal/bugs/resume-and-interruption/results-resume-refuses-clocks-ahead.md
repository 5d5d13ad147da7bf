# `resume` refused a run whose clocks had been ahead

**Found by.** An independent test of research results, by a model.

**Symptom.** With all clocks 4 s ahead, an interrupted run was refused as "absent or an old copy".

**Cause.** The checks for old copies compared saved and certified slots with true times. Such a quorum saves a slot before it begins.

**Fix.** Those three checks allow for the highest offset that the fault schedule had given a validator. It is taken over all validators,
because an equivocator signs whatever it sees. The check of the hosts' times against each other is unchanged.

**Tests.** `slots_after_the_end_time_are_accepted_only_as_far_as_clocks_were_ahead`, which does not compile without the fix. The finder's script passes.

**Cost.** In such a run on the wall clock, a copy must be older by that offset for these checks to refuse it.
