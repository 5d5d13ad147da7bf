# The fuzzer's check of the last slot fails at random under permanent packet loss

**Status.** Fixed. `no_node_has_a_lasting_backlog_under_packet_loss` has the unchanged case.

**Found by.** The case `builders-replay-under-heavier-loss` failed because validator 2 lacked one shard in slot 178. Its author raised `extra_slots` from 8 to 30.
A model that had not written that change checked it, by replaying seed 15 with every `extra_slots` from 2 to 37.

| Scenario | Values that fail with one missing shard | Values that fail with more than 32 buffered items |
|---|---|---|
| The case | 8, 20 | 31, 35 |
| The case without its crash | 8, 19 | 14, 20, 35 |

**Verdict.** The test is wrong. It fails for the same validator in the same slot without any fault, and each failure is gone within two slots.
`check_statuses` samples one instant and assumes that the network has been healthy before it. Here the loss never ends, and payloads exceed the delay bound in 153 of 170 slots.
Validators keep missing shards and repairing them, 18 times before the crash. All five promises hold.

**The change was wrong too.** It altered a fault test's timing until the test passed. More slots do not help: 30 passes by chance, and 31 fails. The case has 8 again.

**Replacement.** The old check still applies to every case without `network.packet_loss`, which includes all generated ones, and to one whose payloads mostly meet the delay bound.
In any other case, no node may be down, unready, short of a shard or above 32 items after three consecutive slots. That applies from the scenario's last slot on, to at most the last 32 slots.
Every node must also end caught up, with the latest slot saved.

The new check accepts a backlog that began in the last two slots, as any check that accepts this run must. It refuses a longer one that has ended before the last slot, which the old check accepted.
Its limit of two slots is the longest duration in the table above. The case now also reaches the checks that follow `check_statuses`.

**Not traced.** In slot 177, three validators sent 44 shard requests to the 40 builders, which sent 82 shards. That traffic may prolong the congestion.
