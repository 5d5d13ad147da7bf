# A later `--vary` silently replaced an earlier one

**Found by.** An independent test of research results, by a model.

**Symptom.** Runs labelled with two values of `prover.cost.lognormal.sigma` all had the sigma of a later variant that set `prover.cost`.

**Cause.** Keys were compared as text, which misses prefixes, `faults[0]` against `faults.0`, and distributions that replace each other.

**Fix.** `compute_overlap` says how much of an assignment a later key replaces. Sweeps and searches refuse any overlap with a literal value,
whose text is its label, and a full one with a variant's assignment. A later key may still refine a variant's table. `fixed_settings` leaves
out a `--set` that [every value of a dimension](results-sweep-report-omits-effective-set.md) replaces.

**Tests.** Four cases of `validates_every_point`, `later_key_refines_a_variant_which_replaces_a_fixed_setting`, and
`refuses_a_key_that_a_later_one_replaces` in the search crate. The finder's script passes.

**Cost.** Such commands now exit with 2.
