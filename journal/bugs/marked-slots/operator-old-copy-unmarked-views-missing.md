# An old copy and a failover gave unmarked rows a wrong reason

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** Four validators ran on four hosts, and a fault crashed one in slots 30 to 32. Another host was lost in slot 55, and in slot 75 the coordinator resumed a copy from slot 9. Slots 30 to 32 and 34
had the reason `views-missing` and no mark. Without the old copy they are `timely`.

**Cause.** The lost host's events since the copy are gone, so the checker counted two views instead of three. The failover marks only its own slots.

**Fix.** The views cannot be recovered. A row whose reason names absent validators is marked as `resume` if the events of a validator that was running are missing for that slot. Marking every slot since
the copy was [a bug of its own](../failover/hosts-lost-hosts-backdated.md).

**Where else.** `no-quorum`, `no-block` and `proposer-down` also depend on those events. A corrupt event log leaves the same gap, and takes the same path.

**Test.** `views_that_are_missing_with_the_event_log_of_a_lost_host_mark_their_slots` fails without the fix. In the run above those slots are marked, beside running hosts and after a restart of all of them.

**Cost.** Such a row is marked even if its reason is right, as for slot 33 above. Later fixes [extended the rule](marks-old-copy-false-unmarked-reason.md) and [listed these marks](marks-resume-marks-without-failure-entry.md). Counts such as `timely_count` still omit the lost host in the other rows since the copy,
as the manual says.

**A mistake.** The first version subtracted each arrival twice from the statistics, which overflowed in the script of that other bug. `mark_for_missing_events_subtracts_each_arrival_once` failed before the correction.
That script now counts four more marked slots, those of its crash: 9 or 10 in six runs, with a limit of 10.
