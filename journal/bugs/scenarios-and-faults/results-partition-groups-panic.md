# A repeated partition panicked during the run

**Found by.** An independent test of research results, by a model.

**Symptom.** With a region between two random groups, a later repetition aborted the run.

**Cause.** Only the first draw was validated, but the nodes that are left for the third group depend on the draw.

**Fix.** For that order of groups, the only one whose validity depends on the draw, every repetition is validated at the start. In a sweep,
a later seed that fails is an error of that run alone. Assigning regions first was rejected, because it changes the groups of valid
scenarios.

**Tests.** `groups_that_do_not_fit_in_a_later_repetition_are_refused`. The finder's script passes.

**Cost.** Loading such a scenario takes time in proportion to its repetitions times its nodes.
