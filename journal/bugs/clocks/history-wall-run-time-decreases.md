# The wall clock went back across Ctrl-C and `resume`

Found by an independent test of client histories under failures, by a model.

**Symptom.** `run_time_ms` was 15,540 before `resume` and 9,640 after it.

**Cause.** The agent recorded the time at which the stop began, and stalled nodes answered for seconds after that.

**Fix.** The agent also stores `exit_time`, the reading when its last node has exited, and `resume` continues after it. The nodes' outage is
still dated at the start of the stop on one machine.

**Where else.** One machine and several hosts now share `HostData::read`.

**Test.** `end_time_covers_what_the_logs_and_the_last_report_lack`. It does not compile without the fix, so it was not seen to fail.
`resume::wall_clock_records_the_time_until_its_last_node_exits` covers the agent. The script passes.

**Cost.** The slots that a slow stop takes are skipped and marked.
