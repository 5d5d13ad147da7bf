# `resume` accepted a backup of a running run

Found by an independent test of the operator's tools, by a model.

**Symptom.** The stores of a copy were several slots apart. The resumed run forked or halted, and named no excess of the fault model.

**Cause.** On one machine, `resume` compared the nodes' data neither with each other nor with `time-bound.json`.

**Fix.** It applies [the rules for hosts](hosts-old-copy-accepted.md) before it writes. A copy that has the bound first fails the rule
on time. One that has the bound last fails the rule on locks, unless enough validators hold its last saved block to keep it.

**Where else.** A copy that includes `host-data/` is covered by the same rules. A consistent backup cannot show what the original did later,
which the manual now states.

**Test.** `resume::refusal_names_its_cause_and_changes_no_file` has both orders. It fails with the program of 0.4.0. The script passes, with
the copy refused.

**Cost.** A run must be stopped for a backup.
