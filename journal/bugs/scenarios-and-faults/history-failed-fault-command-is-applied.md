# A fault command that had failed was applied later

**Found by.** An independent test of clients' histories under failures, by a model.

**Symptom.** Four commands to a stopped coordinator exited with 2. All four were applied when it continued, and 11 payloads were lost.

**Cause.** The request was complete in the socket's backlog when the client gave up.

**Fix.** The server answers a request with an offer, and applies it only after the client has confirmed it. The client can time out only
before its confirmation. If the connection ends after it, the client syncs the run directory and looks for its command in `plan.json`, at
the index that the offer gave.

**Where else.** A slow sync of `plan.json` now makes the command wait, and the commands behind it fail without an effect. A coordinator that
is killed after the write gives exit status 0. If `plan.json` was replaced but its directory could not be synced, the agent could read a
command that had been refused. The coordinator now keeps that command, and repeats the write before it answers.
`command_is_kept_and_written_again_if_a_failed_write_has_replaced_the_plan` fails without either part.

**Test.** `request_of_a_client_that_has_given_up_has_no_effect` and
`command_whose_coordinator_ends_before_it_answers_reports_what_the_plan_holds`. They use the new protocol, and were not run without it.

**Script.** The unchanged script passed in its one run on the final fix.

**Cost.** `slotsim fault` must be of the same release as the running coordinator.
