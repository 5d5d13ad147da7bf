# Clients outside the model

## Problem

A download was an input of its node and used modelled links. A transfer entered one builder's pool, and was forwarded over modelled links.
Either changed the rows of a live run, and a crash of the builders lost acknowledged transfers.

## Downloads

The API asks the validators' APIs for their shards, through [the scheduler that the core uses](shard-scheduler.md). Only the last option below was built.

| Option | Assessment |
|---|---|
| The host agent reads the stores and returns all its shards at once | It needs one request for each host, but a node would get data that no node has sent. |
| Persistent connections between the APIs | A host of 1,000 validators would hold up to a million. |
| **A connection for each request, closed with a reset** | An idle node holds none, and no socket stays in TIME_WAIT. |

The table has single runs of the development build. 1,000 validators ran as three hosts on four cores of a busy machine, with 330 of them down and payloads of 1 MB.
Every download succeeded, and `model_digest` equalled the virtual run's.

| Connections of one node | One download, median | 1,000 at once from one node | 1,000 at once from random nodes | Most TCP sockets |
|---|---|---|---|---|
| 256 | 0.11 s | 4.1 s | 77 s | 310,000 |
| **64** | 0.14 s | 5.3 s | 26 s | 22,000 |

The clock no longer waits for downloads, so a `fast` run could end during them and cut their connections. A node that stops now answers them with `not_ready`.

## Transfers

| Option | Assessment |
|---|---|
| An event of the machine model | A builder that is down misses it, and a crash erases the pool. |
| **A wrapper that delivers the due entries before the builder's next input** | It adds no event, time or draw, and saves no state. Each start reads the log again. |

Blocked transfers no longer expire. Expiry had caused four bugs about clocks and pauses, and every builder would have had to agree on its time. Each sender may have 16 blocked
transfers in a full pool instead.

**Wrong guess: a transfer changes no length.** Receipts enlarge the state from 1.6 MB to 2.9 MB, which added pages and lengthened the snapshot's shards.
Padding every snapshot would have cost each run 80% more snapshot traffic and memory. A snapshot now has 25 pages and a fixed length in its id, and its real fragments are longer.
`transfers_change_no_model_column_and_survive_the_loss_of_every_builder` failed before that change.

**Wrong guess: builders can follow `inputs.bin`.** An independent test by a model deleted the file and crashed a builder, which then answered 404 for an acknowledged transfer.
Builders now follow a copy in memory, from which each process restores the file.

**Cost.** The log is never compacted. Each host keeps all of it in memory, and a builder reads all of it at each start.

## Fault commands

The virtual engine knows a command from the start, and a live node only from its entry's time. A command therefore takes effect after the longest time for which a node reads the schedule ahead.

**Wrong guess: four slots of a clock's lead are enough.** With every clock ten slots ahead, `withhold-proof` made slots 13 to 17 no-ops in the fork, and the live run had proven them.
With a lead of 2 s the digests were equal. The limit existed so that a fast clock could not delay its own `clock-offset --end`. The rule also ignored a clock that had stepped back, and one that stepped before the commit.

| Option | Assessment |
|---|---|
| Add every offset of the schedule | An offset late in the run would delay every earlier command. |
| The coordinator computes the lead | The log chooses the entry's time later, and a clock can step in between. |
| **Each process adds the lead when it applies the entry** | The lead is the highest reading of a clock until the entry's time. `inputs.bin` stores the sum. |

Only builder faults wait for builders' clocks, and validator faults for validators' clocks. Node and network faults follow true time, so they need no lead and no limit.
A command whose lead passes the last slot is refused.

## Reading a transfer's status

A builder waited 500 ms for its host's log and then answered 404, also for an acknowledged transfer. It now answers 404 only after a read barrier that began after the request, and 503 without one.

| Option | Assessment |
|---|---|
| Ask a majority for the committed length | It writes nothing, but adds messages to the supervisor and its simulation. It was not built. |
| **Commit an entry without effect, and wait until the builders' copy has passed it** | It uses the commit path as it is. The commit alone is too early, because another thread writes the copy. |

**Cost.** A barrier stays in the replicated log, but not in `inputs.bin`. Concurrent reads share one, and a host commits at most five a second.
At an estimated 150 bytes each, a client that polls unknown ids all day adds 65 MB for each host that it asks.

## Exits of single nodes

A node's restart starts no generation, so its exit was only in the summary, which an unfinished run lacks. Its host now submits a `NodeExit` entry with the time of the exit.
The restart does not wait for the commit. If the host fails first, the log has only the failure of that host, with its later time.

## Commands with an unknown outcome

If the run stopped while a command waited for a majority, `slotsim fault` exited with 2, and the command took effect after `resume`. Any failure of the commit now gives status 3.

## Result

`slotsim-history` with 1,000 clients ran against 22 validators and 4 builders, under crashes of all builders, lost disks, pauses, loss and `false-sync`.
Each of its seven properties held over 132,000 operations, on one host and on three. `model_digest` equalled that of the virtual run without clients both times.

## Replaced and deleted tests

| Test | Before | Now |
|---|---|---|
| `payload_timeout_follows_the_run_clock_and_excludes_a_queue_that_advances` | `payload_unavailable` | `payload_timeout` |
| Two `retrievals_wait_for_the_window_*`, `abandoned_retrieval_is_cancelled_and_keeps_its_permit_until_the_node_answers` | A window protects the modelled links | Deleted with the window. `retrieval_waits_for_a_permit_unless_the_node_holds_the_payload` keeps the rest. |
| `stall_of_the_clock_turns_no_steady_client_into_a_burst`, and the run's clock in `rate_limit_accepts_500_transfers_in_any_second` | Transfers are limited in protocol time | Deleted. `downloads_and_transfers_change_no_model_column` requires equal rows. |
| Seven tests of expiry and retransmission, in `mempool.rs` and `transfers.rs` | Blocked transfers expire on every builder | Deleted. `acknowledged_transfer_survives_a_killed_run` requires that one stays. |
| `pool_stays_bounded_if_replacements_*`, `executed_replacement_evicts_only_*` | The pool evicts beyond 20,000 | One test: it evicts nothing, and refuses beyond 30,000. |
| `full_pool_of_blocked_transfers_admits_*` | A cluster executes the admitted transfers | The API's pool admits them as executable. |
| `every_affordable_transfer_of_one_nonce_is_executable`, `pool_of_the_builder_decides_*` | A full pool refuses any blocked transfer | It refuses those beyond a sender's 16. The second test now publishes each state. |
| The mutants `client-age`, `a6-late-samples` and `c6-slow-replay` | A regression case fails | Those cases stay, but pass without the rules. Each mutant has a new test. |
| The case `builders-replay-under-heavier-loss`, a first attempt for `c6-slow-replay` | Passes with seed 15 and 0.3% packet loss | Expected to fail, with its original 8 extra slots. [A check rejected](../bugs/tests/final-status-under-packet-loss.md) the change to 30. `slow_replay_pauses_while_three_earlier_builders_recover` tests the rule itself. |
| `transfer_that_reaches_this_host_just_after_the_request_is_pending` | Passes by polling | Unchanged, and passes by the barrier. |
| The mutant `executable-transfers` | A test of the core fails | Deleted, because the pool has left the core. |

## When a command takes effect

The command prints the slot in which the change takes effect. Builder and validator faults start with the slot after it.
A change of a builder fault follows every slot that a builder's clock has reached, so a `clock-offset` delays it. The same holds for validators.
The change is recorded in the input log, survives `resume`, and shows in the `fault` column of `slots.csv`.
After exit status 2 it never takes effect. Status 3 means that the coordinator ended during the commit, so `resume` decides the outcome. Only the
owner of the run can reach its socket, on the machine where `run` or `resume` is running.
