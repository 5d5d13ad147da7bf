# Nodes that returned from a planned move lacked the shards and votes of its replay

**Found by.** An independent test of moves, by a model.

**Symptom.** One of two hosts left, and the replay of that move differed on one node. The moved nodes returned to their previous stores, and no loss was
counted. The run then violated availability: 4 validators held a shard of a saved slot, and 7 were required.

**Cause.** A replay ends after the bound, up to 1.5 slots later than the nodes had stopped, and they sign and store new things in that interval. Each node
made its last comparison and wrote its store in one step. If one node found a missing event there, all others had written. The restart then combined
their certificates with stores from the time of the seal. [The argument for the reversal](planned-move-loses-stores.md) had assumed that a restart
notices such stores, but it compares only committed blocks. An interruption of that step had the same effect without a move, if no later replay ended.

**Fix.** It has two parts.

- A node reports a next input at 1 ns before the end of a replay until it has had a grant up to that time. It then compares its whole event log and store,
  and only afterwards reports a later time. The watermark thus reaches the end on no host if the replay differs anywhere, and no store changes.
- A host syncs `replay.json` before its nodes write, and again with those that have confirmed. If any host has such a record from after the last checkpoint
  and the last restart, a restart counts every store that is not confirmed in it as lost. No moved node returns to such a store.

**Not chosen.** A log entry between the comparison and the write would cost a poll and a commit in each replay, and the watermark already is such a barrier.
Counting alone would have stopped the run of the find, because half of its validators had moved.

**The second fix.** A model that read the first one found three flaws. Complete stores counted as lost if their host ended between its two records. A fence could read the first record
while the nodes wrote or the second one was synced. And an I/O error in a write of the record ended the host at once.

- The first record has the number and the hash of the writes that each store will have, which the nodes report beforehand. An intact log with exactly those writes has the replay, whether its node has confirmed or not.
- A fence waits for the write. It stops waiting after a quarter of the shorter of `--host-timeout` and `--failover-timeout`, because a node may hang.
- The record, and the stamps and fault records of the same job, are written again after an I/O error.

It costs one further request to each node in a replay, which was not measured. The record has a further, optional field. The three unit tests in the agent's `replay_record.rs` and `agent/replay.rs` were each seen to fail
without their part. That of the fence covers only the condition, and no test holds a real node in its write. `stores_that_have_a_replay_are_not_lost_although_their_host_has_not_confirmed_it` runs real hosts,
and fails with the program from before this fix.

**What remains.** A store that really lacks an interrupted replay counts as lost if another build or a failed replay follows. That can stop the run.
`run_continues_if_half_of_the_stores_lack_the_replay_that_the_others_have` is expected to fail. A host of 0.6.0 has left no record.

No fix is possible with what the disks hold today. The missing votes and shards were only in the memory of the ended nodes. The other stores cannot be rolled back either, because their hosts may have published a slot of that interval.
A fix must therefore make the replay durable on every node before any node commits it.

**Failed attempt.** Such a two-phase commit was built for the store alone. The first phase copied the replay's values into the archive files, which a commit does first anyway, and returned the rest as a checkpoint.
A store that was reopened from that checkpoint equalled one that had made the writes. But a store that had only prepared was not the old one: with its tip at slot 3, it reported a certified snapshot of slot 5.
A replay that differs on another node would thus leave data of a discarded timeline in every store, which is worse than the bug, so the code was removed. For the same reason an unchanged log does not prove that
a store is unchanged, and all stores count as lost if a host ends after its first record and before any log has the replay.

It remains to try a first phase that writes a file of its own. That is a new format, which another build must read too. The inventory and the count of shards would have to include that file, and each replay would write its data twice.

**Tests.** `node_reports_the_end_of_a_replay_only_after_it_has_repeated_every_event` was seen to fail without the first part.
`stores_without_the_replay_that_others_have_count_as_lost_in_a_restart`, `moved_node_does_not_return_if_another_store_has_the_replay_of_its_move` and both
sets of random histories were seen to fail without the second. `run_stops_if_half_of_the_stores_lack_a_replay_that_the_others_have` runs real hosts.

In the simulation, a host now writes a replay only after every host with nodes has verified it. Each store knows its last replay, and no node may restart from one
that lacks a replay which another host has written. The loss of such a store is accepted, and so is a refusal that names only such stores. Seed 1087 of the elastic
histories and seed 13648 of the others end with that refusal. Seeds 0 to 59,999 of both pass.

**Cost.** Each replay takes one further grant for each node, and two synced files on each host. That was not measured. The log's format 2 has a further cause of a loss.

**A mutant survived.** The hosts' records also keep a node from returning after a finalized move, so `supervisor-finalized-move-is-reversed` no longer failed its test. That test now also runs with the records
deleted, and fails with the mutant again.
