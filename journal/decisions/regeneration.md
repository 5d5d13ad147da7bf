# Regenerating shards from the chain

## Problem

In 0.7.0 a lost store was [decoded from the other stores](rebuilding-stores.md). So the stores counted as irreplaceable: after the loss of five of
seven, `resume` refused a run whose checkpoint and log were intact. Spare shards, a count before each replay, retention for lagging stores and limits on
moves existed only to keep enough shards. A segment has no other store at all, because the earlier segment runs at the same time.

A prototype showed that none of this is needed. From the headers of one chain it computed 46 of 46 commitments and 46,000 of 46,000 shards of a
`standard` run, byte for byte, in 8.2 to 8.5 ms a payload and 1.8 to 1.9 ms for cutting its shards. That chain had 53 kB, and its shards 156 MB. It tested neither clients nor faults.

## Where a recipe comes from

Beside its header, a payload depends on the builder's id in its bytes, on the builder's mempool, and on whether it was miscoded.

| Option | Why, or why not |
|---|---|
| The audit stores each recipe | The audit runs on the coordinator and the regenerator on each host. Recipes would need their own replication, and a place in every checkpoint. |
| The builder reports it | The same, and the builder's host may be the lost one. |
| Keep whole what no recipe reproduces | A host gets a whole payload only from the other hosts' shards, which is the path that this change deletes. |
| **Search when a payload is needed** | Every host has the chain and the input log. Nothing is stored or sent, and the planner supplies only blocks and states. |

The search is short. A builder gets the log's transfers in order, so its mempool is a prefix of the log. Only prefixes that end at a pending transfer differ,
and those near the slot's start are tried first. A twin's id and the miscoded form are two more candidates. A candidate is rejected by its post-state, without coding it, and accepted by its commitment.

**A wrong guess.** I assumed that a payload is built on its block's pre-state. A builder that withholds its proof rewrites its bid into one that makes the
parent a no-op, and keeps the payload that it built on the parent's post-state. No library or process test had that case. A segment after a run of no-ops found it.
The search now also tries that state, which no header has. It finds the parent's payload by its commitment, and so on back through the run of no-ops.

That is the price of searching: a stored recipe would have failed at the audit, while the shards still existed. A new fault that changes how a payload is built needs a candidate in
`generator.rs`. Without one, a segment fails with the slot, and a sequential run restarts from its disks. A store budget must therefore generate each payload once before it deletes the shards.

Four runs of 150 slots then tested the search, with ten kinds of builder fault, coalitions, twins, erased builders, and 885 to 1,269 transfers each. All 2,275 regenerated shards equalled the stored ones.

## States

The next transfers are seeded by the state's root, so the chain can be executed only in order. That took 0.91 ms a slot over 2,048 slots with payloads of 100 kB, on a loaded machine. The prototype
measured 0.65 ms. The first version kept no state in the checkpoint.

| Option | Cost without a failure | First read at slot 50,000 |
|---|---|---|
| None; execute from genesis | Nothing | 45 s by extrapolation, while the clock waits |
| A state of every 64th slot in the checkpoint | 25 kB a slot, in three copies | 64 slots at most |
| **Every 1,024th slot in the checkpoint; every 64th in a temporary file once a read has passed it** | 1.6 kB a slot, and one execution of the chain | 1,024 slots at most |

A segment gets every 64th state from its plan. A state is only an accelerator: it is verified by its root, and an earlier one replaces a wrong or absent one.

A retrieval reads one payload from 334 processes. The host keeps up to 128 MB of coded payloads, and the requests for one payload wait for the first.

## Not excusing the protocol

Regeneration supplies only what the catalog says that a node holds, and a disk fault changes the catalog. A store that starts from a state has a *base slot*, below which neither the scrub nor a read reports damage.

In 0.7.0 the first audit counted a holder from the catalog if its file lacked the shard. With regeneration, that would pass a node that writes nothing. So a host now learns the audited slot with
each audit, and writes no shard above it. If the first audit misses a shard that the catalog has, the coordinator asks for one replay. A checkpoint is complete only after the checker has passed
it, so that replay always writes the shard again. Damage to the latest shards thus costs a replay, which it did not before.

A preloaded library that dropped the index entries of slot 10 tested this. If all seven validators dropped them, the run replayed once and ended with a lost payload. If one did, it passed at first, because
the audit only counted holders. The [ledger](split-checker.md) now makes that a violation too.

## Speed

All figures are from a development build on 4 cores of a machine with a load of about 100. They were not alternated with 0.7.0.

| A `standard` run with 42 payloads | CPU time for a payload, three runs | Decoding in 0.7.0 |
|---|---|---|
| 174 of 1,040 stores | 17, 25 and 24 ms | 21 to 25 ms |
| All stores | 53, 89 and 93 ms | Impossible |

So it is no faster: as before, most of the time goes to the creation and the writes of small files, and the clock does not wait for those. It needs no network. With a finished run in `out`:

```text
cargo run --release -p slotsim-agent --example regeneration_speed -- out 6
```

| Killed, every store deleted, and resumed | Regenerated shards | Wall time of `resume` | `model_digest` |
|---|---|---|---|
| `standard`, 36 slots | 31,000 | 41 s | That of the virtual run |
| 7 validators, 2,300 slots, a retention of 100 | 645 | 2.2 s | That of the virtual run |

## What was not built

`--store-budget` needs three more things. A shard file has 4,096 slots, which is 14 GB on a host of `standard`, so the unit of deletion must shrink. A restart from the disks takes an absent shard for a lost one, so a store must record
what the budget has deleted. And the event logs, 14 GB in that run, are what `resume` checks again after damage to the recording, so they can go only once published entries are in the replicated log.
