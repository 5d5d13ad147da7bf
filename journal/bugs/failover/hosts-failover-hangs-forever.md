# The clock hung if a node sent a message during a failover

**Found by.** An independent test of several hosts, by a model.

**Symptom.** After a failover no slot was saved, no cause was named, and no timeout fired.

**Cause.** A packet that waited in the outbox for a node that then moved to the sender's host was counted as a batch from the host to
itself, which never arrives.

**Fix.** `Switch::begin_epoch` routes the outbox again. `--host-timeout` now also ends a wait without a known cause
([entry](known-checker-wait-no-timeout.md)).

**Where else.** With one remaining host, such packets stayed in the outbox and were lost; the same change delivers them. By the code, a host
that skipped an epoch could wait for ever for the data of a packet from a host that had failed since. It now handles those frames before it
cancels the waits for failed hosts. That case was not reproduced on a cluster. Its test is
`packet_of_a_skipped_epoch_holds_the_clock_only_if_its_host_is_still_a_member`.

**Test.** `message_that_is_sent_between_two_epochs_reaches_a_node_that_moves_to_the_same_host`, which fails without the fix.

**Script.** The unchanged script passed in 5 of 5 runs.

**Cost.** None.

## A second cause, in 0.6.0

**Found by.** An independent test of several hosts, by a model, which ran the same script again.

**Symptom.** In 5 of 45 failovers with stalled nodes the replay never finished, and `--host-timeout` stopped the run.

**Cause.** The switch pairs a node's reports with its grants by their order. A node that waited for the log's bound during a grant,
and got `StartReplay` instead, sent no report. The switch then took the replay's first report for that of the old grant and dropped it.
Any replay could meet this, also on one machine. With one or two such nodes the watchdog replaced them after `--failover-timeout`,
and with more [it did not](scale-three-hung-nodes-stop-run.md).

**Fix.** The node answers a cancelled grant with an empty report. Every other path from a grant already ends with a report or an exit.

**Test.** `grant_that_a_replay_cancels_gets_a_report`, which was seen to fail without the fix.

**Cost.** None.
