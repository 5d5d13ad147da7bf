# A voting rule with a payload deadline got the reason `payload-evicted`

**Found by.** A model that wrote a rule from the manual.

**Cause.** The reason was found by elimination: a view that was `late` although everything had arrived by the observation deadline had to be an eviction.

**Fix.** For each `late` view, the collector asks the rule about the recorded arrival times, one item at a time. An item that the rule refuses counts as late, which gives
`payload-late` or `proof-late`. Any other objection gives the new reason `rule-refused`. No verdict uses the rule's answers.

**Tests.** `objection_names_the_items_that_are_late_only_for_the_rule` and `objections_of_the_voting_rule_name_the_reason`.
