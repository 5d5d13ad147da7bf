# One scheduler for a node's shard requests

## Problem

Retrievals failed although every shard was reachable, [under packet loss](../bugs/downloads-and-api/clients-downloads-fail-under-packet-loss.md)
and [on slow downlinks](../bugs/downloads-and-api/one-slow-validator-fails-retrieval.md). Each retrieval asked again by its own timer, whatever the others had in
transit. A validator without a shard stayed silent, so a node could not tell a lost payload from a slow link.

## Decision

`ShardScheduler` holds all of a node's requests for shards, with a window for each peer. It has no clock or socket, so the API uses it too.
A late response first causes a request to another validator, and only much later one to the same validator. A validator denies a shard that it lacks.
A client's retrieval asks no rebuilder, because each rebuilder that it gave up on would still send a whole copy.

The scheduler measures no round trips. Its policy follows from who waits and from gossip's backoff, so an idle node remembers nothing.

Requests to rebuilders, for samples, for repair and for parts of snapshots do not pass the scheduler.

## What each step gained

The first column counts the failures of 60 retrievals in `concurrent_retrievals_succeed_on_slow_connections`. The others count virtual runs that violate availability,
with 10 validators, 150 slots and payloads of 2 MB, under `announced` and `segmented` gossip. Each row includes the kept steps above it.

| Step | Slow connections | Seeds | One validator at 2 Mbit/s | Six at 3 Mbit/s |
|---|---|---|---|---|
| Version 0.5.0 | 3 | 1 to 20 | 17, 17 | 18, 13 |
| The scheduler, and one rebuild at a time during gossip's backoff | 0 | 1 to 20 | 17, 16 | 17, 0 |
| A client's requests are spread over the slot | 1 | 1 to 20 | 11, 14 | 8, 0 |
| After two slots, the client's retrieval suspends gossip's requests | | 1 to 20 | 0, 2 | 0, 0 |
| Not kept: no request to a peer that has an overdue one | 9 | | | |
| The backoff lasts as long as that suspension; spare requests take only unused windows | 1 | 101 to 140 | 0, 2 | 0, 0 |
| A window of one request for clients. Not kept: any long busy period counts as congestion | 0 | 101 to 160 | 0, 4 | 0, 1 |
| A chunk of a pruned payload counts as a duplicate; the suspension includes requests to rebuilders | 0 | 101 to 160 | 0, 0 | 0, 0 |
| The same on seeds that had no part in the tuning | | 201 to 240 | 0, 0 | 0, 0 |
| Version 0.5.0 on those seeds | | 201 to 240 | 32, 33 | 34, 31 |

**Wrong guess.** We expected the scheduler alone to fix the slow downlink. It removed about 10 MB of requested shards a slot, but gossip's own retries filled the link.
In the worst runs a node requested 650 chunks a slot and received 47. Each arrived after its payload had been pruned, so none was a duplicate, and gossip never backed off.

**Cost.** A congested validator can miss views and votes while it retrieves a payload for a client. Without congestion nothing is suspended.

## Replaced tests

| Test | Before | Now |
|---|---|---|
| `concurrent_retrievals_succeed_on_slow_connections`, and three `payloads_stay_available_*` | Expected to fail | Pass, with the same workloads and seeds |
| `retrieval_fails_after_eight_slots_and_then_sends_nothing` | Any failure | `Timeout` |
| `late_acknowledgement_stops_the_requests_to_further_rebuilders` | A client's retrieval asks two rebuilders | A restarted builder does, under the same delays |
| Two `cancelled_retrieval_*`, and `client_inputs_keep_their_order_if_the_input_time_decreases` | The core cancels a retrieval | Deleted with that input. `client_that_disconnects_after_a_half_close_cancels_its_retrieval` tests the API's cancellation. |
