# Outcomes of a split view beside equivocators differ between the engines (open)

**Found by.** An independent test of the fixes of research results, by a model.

**Symptom.** With 2 of 7 validators equivocating and a split view, about 16 of 150 slots are proven on one engine and a no-op on the other,
in both directions. Every promise holds.

**Cause.** Not traced. In one such slot the next proposer forms `timely` and `late` evidence 1.5 ms apart, and the protocol allows either
outcome.

**Fix.** None has been tried yet.

**Tests.** `outcomes_of_a_split_view_beside_equivocators_do_not_depend_on_cpu_time` is expected to fail.

**Cost.** None.
