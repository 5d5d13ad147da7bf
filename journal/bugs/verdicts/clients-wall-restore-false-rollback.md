# Under `wall`, the restore of a host just after a save gave a false rollback

**Found by.** An independent test of the clients, by a model.

**Symptom.** A host was copied while finality stalled, killed within 0.2 s of the next save, and started from the copy. Its builder
"had reported slot 10 and restarted at slot 3 with an intact disk", and the run exited with 1. 0.6.0 has the bug too.

**Cause.** A host sent the versions of its stores every 250 ms, and its events every 100 ms. The checker could therefore know of a
flush that no supervisor had recorded, and the old store passed the validation. A validator's store could pass likewise, and then did
not count against the third.

**Fix.** On the wall clock, a host reads the versions after each batch of events and sends both together. The coordinator gives the
versions to its supervisor before it queues the events. The checker is unchanged, so it still reports a rollback from a store that
has passed the validation.

**Rejected.** Logging `DiskReplaced` at every restart of a host would have excused real rollbacks.

**Second fix.** A flush after the last batch caused no false verdict, but its loss was not counted, although the node had signed. Now a node's flush task ends only
once another host has written the store's version to its `supervisor.log`. The node and its agent meet in shared memory (`FlushRecordTable`). The agent sends the
versions to the hosts of every other machine, and the first answer releases all flushes that it covers.

With five hosts, a script copied a store, killed its host 15 ms after the next flush, and restored the copy. It passed as intact in 4 of 6 runs before the fix, and in none of 6 after it.

**Rejected for that.** Counting every store as lost after a kill would exceed the third at each restart of a large host. Inode numbers and change times cannot tell an old
copy from a complete one, and do not show a restored block device. A version in each message would not follow a signature through a relay.

**What remains.** The wait ends after 200 ms, and later flushes do not wait until that record arrives. A copy that lacks only such flushes passes as intact. A record is not
synced before its answer, so a power loss of every other host can erase it. On one machine, `flush-positions/` records each flush before its signature, so only a restore that includes that
directory can pass.

| Attempt | Result |
|---|---|
| Wait without a timeout | It was built, and it breaks the promise of progress. Two of five agents, with three of seven validators, were stopped for 6 s. All nodes ran and were connected, yet 12 of 36 slots were empty. With the timeout all 36 were proven. Each figure is from one run. |
| On one machine, wait for a record in the agent's log | It was built, and its cost was below the noise of a loaded machine: a median `time_to_save_p50_ms` of 87 to 113 ms against 79 to 127 ms, in 3 runs each with 100 validators on 3 cores. It was not kept. That log is in the same directory as `flush-positions/`, so it shows only a restore that selects the one without the other, and every flush would depend on the agent. The coordinator's files are in that directory too. |
| A late record | It exists. The agent repeats its request until a host answers, and the coordinator receives the versions with the events. It does not help if the host is killed first. |
| Count the store of a host that was silent as lost | A power cut is the same silence, so it would exceed the third at each restart of a large host. |

Two cases have no fix, by [the argument for restores of most voters](../../decisions/restores-of-most-voters.md#what-nobody-can-detect). One is the restore of a whole run directory on one machine.
The other is a host that has a quorum and reaches nobody, and so must sign. In both, every remaining byte equals that after a power cut at the time of the copy.
That argument does not cover a stopped agent, whose nodes' signatures reach other nodes. Those could report when they last heard from each node. That needs a new protocol, and was not built.

`copy_that_lacks_a_flush_which_no_host_has_answered_counts_as_lost` and `copy_that_is_restored_with_all_of_its_records_counts_as_lost` of `slotsim-agent` are expected to fail.

**Cost.** The first fix reads one small file for each node and batch, ten times a second. The second adds a round trip to each flush. It was measured with 5 hosts and
10 validators on 3 cores of a loaded machine, over loopback, in 3 runs of 30 slots of 500 ms each way. The median `time_to_save_p50_ms` was 26.6 to 28.9 ms with the fix, and 25.9 and 27.2 ms
without it. The load stalled the third run without it (253 ms). The agents and the coordinator took 0.13 to 0.15 CPU seconds a slot instead of 0.11 to 0.12. No real network was measured.
The hosts and the coordinator need the same version.

**Tests.** `store_that_is_older_than_the_gathered_events_counts_as_lost` failed while the coordinator's supervisor ignored the versions.
`batch_of_events_has_the_versions_of_the_stores` covers the host, and does not compile without the fix.
`recorded_flushes::copy_from_just_before_a_vote_counts_as_lost_on_the_wall_clock` failed in 4 of 9 runs without the second fix.
`copy_that_lacks_the_flush_before_a_signature_counts_as_lost` replaces the expected failure and keeps its assertions, but takes the recorded version from the other host.
It, `flush_task_requests_a_record_of_its_position` and `confirmed_record_of_a_version_survives_a_kill` do not compile without the second fix.
