# A power loss turned the wall clock back

Found by an independent test of the operator's tools, by a model.

**Symptom.** With slots of 150 ms, the run resumed in a slot that it had saved, and reported a violation of agreement.

**Cause.** The wall clock had no synced bound, and the last report was several short slots old.

**Fix.** The agent writes `time-bound.json` on the wall clock too. That clock cannot wait for the disk, so `resume` also continues after the
highest lock in any store.

**Where else.** Several hosts share the code. Runs of earlier versions have [only the
stores](storage-old-run-power-cut-false-violation.md).

**Test.** `end_time_covers_what_the_logs_and_the_last_report_lack`. It does not compile without the fix, so it was not seen to fail.
`resume::wall_clock_records_the_time_until_its_last_node_exits` covers the agent.

**Script.** It has not passed yet. Five runs at load averages of 150 to 480 ended in errors of the harness: three got `EIO` from the
remounted file system, and two timed out while waiting for the agent's next report. Neither cause was confirmed. The 16 trials that finished
before those errors had no violation, against 3 of 4 with one before the fix.

**Cost.** On the wall clock each host syncs one small file every slot, and at least twice a second. After a kill the clock skips up to one
more slot.
