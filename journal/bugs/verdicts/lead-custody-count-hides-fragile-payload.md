# With `custody_count` above 1, the checker passed payloads that a third could lose

Found by an independent test of earlier leads, by a model.

**Symptom.** Availability held, although a later failure of four of twelve validators made the same payloads unavailable.

**Cause.** The checker tried one outage, which kept the last holders of the shard cycle. Absent validators make other holders
overlap more.

**Fix.** Dynamic programming over the shard cycle finds the outage that leaves the fewest distinct shards. Trying only runs of
consecutive holders would miss outages that keep two dense clusters.

**Test.** `custody::payload_that_any_third_can_make_unavailable_is_a_violation_with_several_shards_a_validator` of
`slotsim-results` failed without the fix. `outages::tests` compares the search with an enumeration of all outages.

**Cost.** Time in proportion to the holders times the failures, and only for a payload whose number of holders does not decide.
