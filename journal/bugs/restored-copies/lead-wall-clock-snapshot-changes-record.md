# On the wall clock, the restore of one host changed a record that a client had read

**Found by.** The supervisor's simulation, which then excused it. An independent test by a model showed it with real processes.

**Symptom.** A host with 9 of 12 validators returned from a copy that was 0.3 s older than the failure. A proven slot became a no-op, although the other host and the coordinator were intact.

**Cause.** The wall clock showed a record at once, and the others learned of the flushes a quarter of a second later.

**Fix.** Hosts log their saved slots on the wall clock too, and the nodes read the published slot from a table of their host. The coordinator may be absent, so each process sends its confirmations to all others.
A process that has not confirmed within a second is left out until it has caught up. That includes the process itself, so records still appear if the log has no majority.

The first version showed nothing while the host's own agent was stopped, and `stop_that_is_reported_many_slots_late_disturbs_the_run_on_the_wall_clock` failed. After 3 s a node now shows its slots at once, until the agent has caught up.
With a lasting lag of 3 s instead, that test still failed: its Ctrl-C came so soon after the agent had continued that the coordinator had not recorded the stop.

**Cost.** A record appears one commit and one message later, and once a second later for each process that falls silent. Each host connects to every other, which takes two threads a peer.
The times in the results come from the nodes' events, and do not include the wait. A machine that was silent at the time cannot show a restore.

**Tests.** `slot_is_published_only_once_every_machine_has_it_in_its_log` and `any_one_machine_shows_that_a_quorum_of_copies_lacks_a_published_record` now cover the wall clock.
They and `wall_clock_waits_once_for_silent_machines_and_again_after_their_return` failed when a slot was published at once. The simulation excuses a changed record only if no remaining log has its slot.
