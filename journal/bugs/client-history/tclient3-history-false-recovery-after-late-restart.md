# `slotsim-history` accused a node that had just restarted

**Found by.** An independent test of the clients, by a model.

**Symptom.** A node was down until more than five slots after the final slot, and the recording ended before it had caught up. The checker reported a violation of recovery instead of missing data.

**Cause.** All nodes had one deadline, five saved slots after the final slot, also if they were down during those.

**Fix.** A node's five slots start no earlier than the slot that was reported at its latest unanswered status request.

Two independent readings, by models, found that this also excused a lagging node whose status requests only sometimes time out. A timeout now counts only if the node has answered nothing meanwhile
(`timeout_is_no_outage_of_a_lagging_node_that_answers_meanwhile`, which failed before). A node that refuses a connection in every five slots still gives "incomplete", as one that is down does.

**Test.** `lagging_node_violates_recovery_only_five_saved_slots_after_its_outage` failed without the fix. Its other cases are the twins: a node that still lags five slots after its outage, and one that lagged before it.
`lagging_node_violates_recovery_only_in_the_session_of_the_audit`, `node_that_gave_no_answer_after_its_time_to_catch_up_is_missing_data` and `node_that_catches_up_as_the_run_ends_is_missing_data`
hid the node's healthy answers by turning them into outages, which was this false violation. They now remove those answers, and have the same assertions.

**Cost.** None.
