# The fuzzer failed a Byzantine candidate's takeover with the reason `prevotes-late`

**Found by.** An independent test of [the fuzzer's rule for takeovers](fuzz-byzantine-candidate-takes-slot.md), by a model. It traced the signers in 1,500 variants of that case.

**Symptom.** In two variants, a Byzantine candidate took a slot under `skip-absent`, and the fuzzer reported a stall.

**Cause.** The rule required a block that was certified and orphaned. These candidates' blocks got no certificate, so their rows had the reason `prevotes-late`.

**Fix.** That reason counts too. The candidate must now have a Byzantine fault, instead of only being excluded. The protocol and the rows are unchanged.

**Test.** `takeover_excuses_a_slot_only_if_its_first_candidate_and_the_previous_proposer_are_byzantine` runs the case with seed 1489, in which the candidate's block gets no certificate.

**Cost.** The manual's condition of progress now names the first candidate, which is a weaker promise than before.
