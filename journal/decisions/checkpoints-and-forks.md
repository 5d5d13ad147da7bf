# Checkpoints and forks

## Problem

`resume` and `explain` of a virtual run replayed it from slot 1, which takes minutes for `standard`. Nothing could fork a run. Recovery by
replay, moving nodes and time-parallel runs need the same thing: the whole state, with no field left out.

Times are from the release build on 3 cores of a 32-core virtual machine whose other cores were busy. Each is one run unless it says otherwise.

## Serialization

Only the last option was built. The others were rejected by reasoning, not by measurement.

| Option | Why, or why not |
|---|---|
| serde with postcard, or Borsh | A type has one implementation, and those of our types are file and wire formats. Neither restores a shared `Arc`. That needs an attribute on each such field and a thread-local table, and a forgotten attribute still compiles. |
| rkyv | It shares by address, so the bytes would depend on the thread count, and equal payloads of two processes would not match. Trait objects need unsafe code. |
| A trait `Saveable` with a derive, on `syn`, `integer-encoding` and `indexmap` | Chosen. The encoder and decoder are explicit arguments, and a field of an unsupported type does not compile. |

- The contents of each `Arc` and `Bytes` are interned by value. Equal values have equal bytes, whichever allocations they shared.
- Configuration, backend, workload and fault schedule are not saved. They come from an `Environment`, which is how a fork replaces them.
- The state is stored by node, so any number of workers loads it. A node's wrappers may differ after loading, as they do for `explain`.
- A node's own state does not depend on the thread count. Three other parts can: the checker's open batches, the choice of the shared chain's
  entry where disks differ, and the recorded CPU time. A time-parallel run must not compare those as bytes.

## Data that grows with the slots

The chain and the checker's records grow by 1.2 kB a slot, to 59 MB. The nodes of `standard` take 4.9 MB, or 2.5 MB with Snappy. Lists are
therefore saved in chunks of 512, and each shared value from 16 KiB on is a file named by its hash.

| Version | Pause of a save |
|---|---|
| An attribute on a `Vec`, which encodes every chunk again (95c3e939) | 21 ms at slot 352, and 40 ms at slot 4,863 |
| `ChunkedVec`, which caches the encoding of unchanged chunks | 30 ms on average and at most 52 ms, in 116 saves from slot 13,858 to 50,000 |

I had guessed that encoding the chain again would not matter. It would have taken about 0.2 s at the end of `standard`, and without bound in longer
runs. The cache costs 59 MB of memory there.

## Results for `standard`

Hashing, compression and syncing run on another thread. The interval is 4 s, or 30 times the pause if that is longer.

| Figure | Value |
|---|---|
| 10,000 slots on 32 idle cores, alternating | 48.8, 49.8 and 46.2 s without checkpoints; 50.0, 49.4 and 47.3 s with them |
| Pauses in 50,000 slots | 4.5 s of 710 s |
| Disk after 50,000 slots | 248 MB: 84 checkpoints at most 816 slots apart, and 41 MB of objects |
| Lost by a SIGKILL after slot 14,131 | About 275 slots, or 4 s. The resumed run had the digest of an uninterrupted one. |
| `explain --slot 49990` | 6.3 s, from slot 49,733. A slot at the end of the largest gap would take an estimated 15 s on these cores. |
| `fork --slot 49990` | 6.8 s, with the original's digest |
| Pause at 10,000 and 30,000 validators | 0.15 to 0.19 s for 33 MB, and 0.42 to 0.51 s for up to 99 MB |

At 30,000 validators the interval is thus about 15 s. Each worker could save its own nodes in parallel, at the price of a table of shared values for each.

## Nodes with the real backend

`cargo run --release -p slotsim-virtual --example node_state -- 1000 20 100 129 131 140` saves each node alone, as a live process would. *Distinct*
counts each shared value from 1 KiB on once for all nodes of a role. The figures leave out machines, pending events, stores, writing and loading.

| Slot | 1,000 validators: MB, distinct MB | CPU ms to save, to hash | 40 builders: MB, distinct MB | CPU ms to save, to hash |
|---|---|---|---|---|
| 20 | 2,314, 11.5 | 188, 371 | 667, 79 | 59, 117 |
| 100 | 2,060, 10.2 | 172, 307 | 829, 250 | 113, 141 |
| 129 | 2,443, 11.2 | 217, 375 | 806, 212 | 107, 147 |
| 131 | 2,260, 10.2 | 213, 353 | 699, 112 | 77, 128 |
| 140 | 634, 8.1 | 81, 105 | 639, 53 | 53, 103 |

A host that stores equal values once would write 61 to 260 MB, for under 0.9 core-seconds. These nodes shared their chunks in one address space, so
separate processes will find less of them in the cache. The builders' distinct bytes are probably the payloads of their bids, which `RealPayload`
saves as all N shards. Saving only the first W would take a third of that.

## Forks

| Option | Why, or why not |
|---|---|
| Load the state under another scenario at the slot | Builders bid and machines load faults ahead of time, and the checker looks back. A crashed node would never restart. The fork could not be run again from its files. |
| The scenario holds both, under `[[before]]` | Chosen. A fork is an ordinary run, and a checkpoint only shortens it. |

The price is that protocol parameters and the network model cannot change. The recording has one `Config`, against which `check` and syncing nodes
verify the whole chain. A new key is refused until someone adds it to `CHANGEABLE_KEYS`.

The past depended on later settings in three ways, which had to go:

- The interval of the seeded retrievals followed `slots`. It now follows the first `slots` of the run.
- The seed of an injected fault was the number of faults in the schedule.
- A clock that is ahead reads the workload of later slots. A fork's checkpoint therefore precedes its slot by the sum of the positive offsets.

## Tests

- 1,500 fuzz seeds from 7,700,000 gave equal digests with four reloads each. With `clock_offset` left out of a machine, 30 of 40 seeds fail, and
  with `is_paused` 3. With `busy_until` none does: states are saved only between slots, where small nodes are idle. The derive is the main guard.
- 800 forks of 400 fuzz cases, which removed or added all faults at a random slot, equalled a run of their scenario from slot 1.
- `explain_shows_no_messages_of_a_different_replay_or_an_untraced_live_run` expected exit status 3 for an untraced live run. Such a run is now
  replayed. The test keeps that expectation for a run that is marked as version 0.5.0, and `live_run_is_forked_and_explained_through_its_input_log`
  requires the timeline.
- A model that did not write that replacement checked it, and found it as strict. The seeds, the workload and every assertion are unchanged. It found
  one gap: no test covers an untraced run on the wall clock, which is the remaining refusal of a new, undisturbed run. By hand, with 4 validators and
  6 slots, `explain` of such a run exited with 3 without a timeline, and `fork` refused it. Both worked for the same run under `fast`.

## A bug on the way

Once runs could outlast their final slot, several workers returned at each later slot. The loop took that for a checkpoint, and without a writer it
replaced the recorder by one without files. Such a run wrote no summary. The loop now asks the timer.

## Checkpoints, `resume` and memory in 0.6.0

`run`, `resume` and `fork` save the whole state to `DIR/checkpoints/` about every 4 s, or every thousand slots in segments.
A very large run saves less often. Sweeps and searches keep no checkpoints.

Beyond 250 MB, a run deletes checkpoints so that the rest stay evenly spaced. It always keeps the latest two. You may delete the directory,
which costs only time.

A checkpoint loads at any `--threads`. It is skipped if it is damaged, or if it belongs to another build, scenario or input log. `resume` and
`fork` also skip it if the results that precede it have changed. The commands then use an earlier checkpoint, or replay from slot 1.

`slotsim resume DIR` truncates the run's files to the latest checkpoint, and continues from there.

Without a checkpoint it replays the run in `DIR/replay.tmp`. The replay replaces the run's files only after it has reproduced every row of
`slots.csv`. If a row differs, the outcome depends on who recorded it:

| Recorded by | `resume` |
|---|---|
| Another build: an executable with other content, whatever its version number | Finishes the replay, which becomes the run's result, and warns. The earlier results move to `DIR/earlier-results-1`, a run directory that `check` and `report` open. Rows of two builds are never mixed. |
| This build | Fails and changes no file, because the run's files were modified. |

`slotsim check DIR` checks the recorded evidence again, and reads no checkpoint.

A node takes about 20 kB, and a run that cannot fit in the host's memory is refused. Outside segments, a run moves its old blocks to an unnamed file in its directory.
It still grows by the checker's records, and peaks while it writes a checkpoint or the final tables.
It also peaks when many nodes save many slots at once, as after a long partition.

To print memory and time along a run, the end of each stall of finality, and the sync time of each restarted node:

```sh
cargo run --release -p slotsim-virtual --example endurance -- crates/virtual/examples/scenarios/partition-334.toml
```
