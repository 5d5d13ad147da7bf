# The late hosts of a killed command still failed the next `resume`

Found by an independent test of `resume`, by a model.

**Symptom.** A command is killed during its `ssh` logins, and `resume` follows at once.

1. If the killed command had changed the addresses, its late hosts could hold ports of nodes. Each `resume` then exited with 2, until the user ended
   them or `--linger` had passed. If a late host had started others, the error was that it had not exited within 30 s.
2. If the killed command was the first `run` and one login was slow, one `resume` exited with "the launcher ended before the run started".

**Cause.** In case 1, the restore released only the hosts that already listened, and then discarded their addresses. A late host at an address of both
commands also reported its outdated bundle as the failure of the new host. In case 2, the exit of one `ssh` was ignored only while every host answered.

**Fix.** For case 1, `stale-hosts.json` keeps the killed command's addresses until the nodes have started. Until its admission, each `resume` releases the
waiting hosts at those that it does not use. Under `--no-launcher` it spares the hosts that the user has started. A launched host whose addresses differ
from the plan's exits without a report. For case 2, the exit of a process counts only while one of its own hosts does not answer.

**Cost.** Until the admission, `resume` connects to each such address ten times a second. A host that starts between the admission and the start of the
nodes can still fail that one `resume`, and the next one releases it. Only a killed `resume` leaves its addresses, and a killed first `run` does not.

**Tests.** `late_hosts_of_a_killed_resume_do_not_fail_the_next_one`, `late_hosts_that_share_a_process_are_released_together`,
`late_hosts_that_start_during_the_next_resume_do_not_fail_it` and `late_host_at_an_unused_address_is_released_while_resume_waits` failed without the fix.
`only_waiting_hosts_of_this_run_at_unused_addresses_are_released` covers the hosts that must stay.
`exit_of_a_process_ends_the_start_only_if_its_own_host_does_not_answer` uses the new parameter, so it was not seen to fail.
`late_host_of_a_killed_first_run_does_not_fail_the_next_resume` shows the open case of a killed first `run`, and is expected to fail.
