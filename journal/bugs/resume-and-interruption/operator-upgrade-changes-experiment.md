# A resumed run of 0.3.0 changed its bids

Found by an independent test of the operator's tools, by a model.

**Symptom.** A slow builder stopped winning at the `resume`, and no slot was marked.

**Cause.** The recorded scenario has no `[economics]`, so it got the defaults of 0.4.0.

**Fix.** For a genesis file without that table, the nodes and the checker use `naive` builders and no volatility or weights, which are the
settings that reproduce the earlier bids. No stored file changes.

**Where else.** This covers block values and 0.2.0. Changes of the protocol's own behaviour between versions still apply from the `resume`
on.

**Test.** `only_a_run_that_recorded_no_economics_keeps_naive_builders`. It does not compile without the fix, so it was not seen to fail.

**Script.** It passes: no unmarked outcome differs from a run of 0.3.0, and both have 18 no-ops.

**Cost.** None.
