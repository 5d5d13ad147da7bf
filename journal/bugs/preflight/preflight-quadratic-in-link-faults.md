# The preflight tested every pair of validators for each occurrence of a link fault

**Found by.** An independent test of the preflight, by a model. The estimate of [unusable links](preflight-omits-faults-links-and-clients.md) had caused it, and no release had it.

**How it showed.** With 1,000 validators and a loss of 50% in 5% of 50,000 slots, the preflight of a host took 20 to 28 s of CPU time instead of 0.2 s.

**Cause.** The search for a quorum with usable links began at each validator that no earlier group had. Without a usable link every group is empty.

**Fix.** It begins at one validator of each class that the faults treat alike, since the others have the same group. That preflight now takes 1.5 s.

**Test.** `search_without_a_usable_link_tests_each_validator_once_for_each_class` counts the tested links. It does not compile without the fix.
