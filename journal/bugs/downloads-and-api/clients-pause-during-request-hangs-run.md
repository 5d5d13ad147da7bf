# A pause during a client's request hung the run

**Found by.** An independent test of clients, by a model.

**Symptom.** With builders paused while they received transfers, the clock stopped for ever.

**Cause.** A client's request gets a grant even while the clock stands at the barrier. The agent stopped the process with that grant open,
so the node kept one of the host's running slots, and the host never counted as idle.

**Fix.** The agent first stops the grants of the node. It sends SIGSTOP and moves the barrier only once the last grant is answered. Until
then the watchdog awaits the node like any other.

**Where else.** Payload requests and the watchdog's probes get their grants in the same way. A crash already ended the grant.

**Test.** `pause_stops_the_process_and_releases_the_barrier_only_after_the_last_grant_is_answered`. It uses the new code, so it was not run
without the fix.

**Script.** The unchanged script passed in 5 of 5 runs on one machine, and in 5 of 5 on two hosts.

**Cost.** About 20 ms of wall time for a pause that meets a grant.
