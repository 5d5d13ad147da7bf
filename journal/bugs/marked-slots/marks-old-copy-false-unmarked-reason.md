# An old copy and a lost disk gave unmarked rows a false reason

**Found by.** A reading of this journal, and then live runs, by a model.

**Symptom.** Seven validators ran on four hosts, and a copy from slot 3 was resumed with `--lost-hosts`. With five recipients of a `split-view`, nine unmarked
slots were `split-view` instead of `timely`. With one recipient they were `proof-late` instead of `split-view`. With six the reason was right. In all three runs the summary
reported nine missed attacks that had not missed.

**Cause.** [The rule for missing events](operator-old-copy-unmarked-views-missing.md) marked only four reasons. One missing view can change any
reason but `timely`, and any count that an attack aims at.

**Fix.** A row with missing events is marked if its reason is neither `timely` nor `unsaved`, or if its slot has an attack.

**Where else.** The events of the block's builder tell `proof-late` from `proof-missing`, and now count too. A node that a `crash` held down at the time of the copy never counted as
missing. It now does from the end of that fault, for which the evidence lists the crashed nodes while any node is unobserved.

**Tests.** `missing_events_change_no_reason_of_an_unmarked_slot`, `missing_events_make_no_attack_miss` and
`events_of_a_node_whose_log_is_lost_during_its_crash_are_missing_once_that_ends` fail without the fix.

**A mistake.** The first version also marked a no-op just before a pause, because the intact log of the paused validator ends there. A log that has the view of that slot now counts as complete, which
`event_log_that_ends_between_a_view_and_a_pause_lacks_no_event` shows.

**Cost.** After such a `resume`, every no-op, empty or attacked slot since the copy is marked, even if its reason is right. The counts in the other rows still omit the lost nodes, and the cause of a stall
counts them as down.
