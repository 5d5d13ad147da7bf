# `search` reported a metric without a value as beyond its threshold

**Found by.** An independent test of the figures, by a model.

**Symptom.** Under a lasting `delay`, a search with `fault_free_noop_percent<30` said that no value satisfies it: "even 1ms fails it". No slot was free of faults, so nothing had been measured.

**Cause.** A value without samples counts as failed, so that a run which saves nothing satisfies no constraint. The conclusion did not tell the two apart.

**Fix.** The search then says only that no value is confirmed. Wherever its failed value has no samples, it names that value and the two possible causes.
`search.json` and the exit status are unchanged.

**Test.** `metric_without_a_value_is_not_reported_as_exceeding_the_threshold`. The program without the fix printed the old conclusion for the same command.
