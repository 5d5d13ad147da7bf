# A search aborted on a share that selects no node

**Found by.** An independent test of the fixes of research results, by a model.

**Symptom.** A search over `0%..30%` of 20 validators ended with an error about `2%`.

**Cause.** The refusal of such shares made values inside a valid range invalid.

**Fix.** A range omits the invalid values that follow its lower end, and a percentage always takes fractional steps.

**Tests.** `range_of_shares_omits_those_that_select_no_node`. The finder's script passes.

**Cost.** None.
