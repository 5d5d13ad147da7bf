# The host journal

## Problem

In `standard`, 2,040 flushes a slot each synced a log file of their own. A prototype that only skipped those syncs, and synced one file twice a slot, took 233 to 248 ms a slot
instead of 277 to 328. It gated nothing and recovered nothing. The rule to keep is that nothing that depends on a write leaves its host before that write is durable.

## How a flush reaches the journal

Only the last option was built. The others were rejected by reasoning, except `syncfs`, which the prototype had measured.

| Option | Why, or why not |
|---|---|
| `syncfs` | It takes 180 ms, and writes every archive and event log too. |
| Through the switch, with the agent as the only writer | Each API answer needs a round trip to the agent, and a flush in an unfinished grant has not reached it. |
| `O_APPEND` | Every sync then commits the file system's journal, and a kill can tear a record in the middle of the file. |
| A lock around a shared offset | One stopped process would block all others, and the watchdog would take that for a stalled host. |
| A preallocated ring, with offsets reserved by an atomic | Chosen. No process waits for another, and any may sync. |

A node also still writes its own log, without a sync. So a killed process needs no journal, and the checker's reads of the log stay as they were.
Delaying that write would save a system call, but every reader of a store would then need the journal.

## What the design had not said: another node's disk is an exit too

My first plan was redo only. But the kernel writes pages back in any order. A power loss can keep one node's commit, and lose the locks of the nodes whose votes it holds.
A replay does not care, but a restart from disk could fork. Recovery must therefore also undo.

- **Logs** are cut after the first flush that is lost. A gap in the ring is harmless if its writer was merely slow or killed. A sync that sees such a gap therefore records a boundary, and syncs a second time.
- Cutting by the journal alone would let one bad sector, or an old copy of that file, erase confirmed flushes of all nodes. Each flush in a log is therefore tagged with its journal offsets, and the logs count as copies of the journal.
- **Chain entries** above the tip are removed at a restart from disk.
- **Snapshots, deletions and synced event logs** cannot be undone, so a sync of the journal precedes them. They are rare.
- **Event logs** are cut at the first record or vote certificate after the durable watermark that no store of the host has committed. Cutting everything after the watermark would lose frozen views after a mere kill.

## Mistakes

- Redo stopped at a gap in a log, although the log itself had the flush that the journal lacked. The test that loses random pages found it at once: the nodes ended at flushes 48, 43 and 47.
- A node noted its durable position only at its next flush, up to a slot later. That widened the interval in which an old copy of a store passes as current.
  The position now carries a ticket, and counts as soon as any process has synced.
- I expected the bytes written to fall. At the size below they did not.

## Measurements

`standard --clock fast` with 100 validators, 4 builders, payloads of 100 kB and proofs of 1 ms, for 100 slots. One binary of the optimized dev profile ran alternately with and without the journal.
It had 3 cores of a machine with a load average of over 200, so the times are noisy and mostly CPU time. One client polled `/v1/status` every 20 ms.

| | Each node syncs | Host journal |
|---|---|---|
| Wall ms a slot | 356, 307, 313 | 290, 287, 271 |
| CPU seconds of the run | 48.6, 45.7, 47.5 | 48.5, 46.5, 46.0 |
| MB written (`ru_oublock`) | 312, 313, 311 | 301, 300, 303 |
| Median of a request, ms | 1.1, 1.3, 1.3 | 2.6, 2.3, 2.4 |
| p99 of a request, ms | 7.7, 6.7, 7.1 | 51.2, 14.0, 18.1 |

A slot is 7 to 19% shorter. **Clients pay for it:** an answer usually waits for a sync, which doubles the median and at least doubles the p99.
Answering from the latest durable status, instead of syncing for the newest one, would remove that wait. It is not built.
Nothing was measured at 1,000 validators or on several hosts.

Without the recovery step, `served_records_survive_a_power_loss_without_a_replay` fails: the resumed run does not save the next slot within the test's timeout.

## Limits

- The agent applies the journal before its inventory, so a `resume` that is then refused may have changed logs. It changes none that has lost nothing and depends on nothing lost.
- If a power loss and damage to the journal coincide, all nodes of the host lose their latest flushes, where one node did before.
- A shard that one node fetches from another for a download does not wait for a sync. The answer to the client does.
- The slots that a replay runs beyond the failure are durable only at its end, and its messages do cross hosts before that.
