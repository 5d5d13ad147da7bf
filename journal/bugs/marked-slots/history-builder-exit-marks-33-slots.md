# One killed builder marked a whole stall

**Found by.** An independent test of client histories under failures, by a model.

**Symptom.** A builder that was killed during `omit-proof` marked 33 slots.

**Cause.** A builder counted as recovered only once it had saved a slot after its restart, which no node does in a stall.

**Fix.** From the third slot after its restart, a builder also counts as recovered if it has every saved slot and its execution state.

**Where else.** The rule names no fault, so it covers every stall.

**Test.** `builder_that_restarts_during_a_stall_marks_it_only_while_it_lacks_its_state`, in which a builder without its state still marks
the stall. The tests were not run without the fix.

**Script.** The unchanged script passes.

**Cost.** None.
