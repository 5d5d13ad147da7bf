# Outcomes of a split view beside equivocators differed between the engines

**Found by.** An independent test of the fixes of research results, by a model.

**Symptom.** With 2 of 7 validators equivocating and a split view, about 16 of 150 slots were proven on one engine and a no-op on the other,
in both directions. Every promise held.

**Cause.** The next proposer was an equivocator, and signed one block for each outcome. Jitter decided which reached a quorum, and
[the engines drew different jitter](link-draws-amplify-differences.md). The first guess, the order of `timely` and `late` evidence, was wrong.

**Fix.** That of the draws, with its cost.

**Tests.** `outcomes_of_a_split_view_beside_equivocators_do_not_depend_on_cpu_time`. The finder's script passes five times.
