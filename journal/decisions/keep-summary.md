# Keeping only the summary of a run

## Problem

A rate of one in 100,000 needs millions of slots, and a slot takes up to 5 kB of rows and evidence.

## Options

| Option | Result |
|---|---|
| Compute the metrics from `summary.json` | Not built. It lacks the slots of the events, which the paired differences need. |
| Run in memory, and repeat a violating run into a directory | Not built. It works only on the virtual engine. |
| Write the run as usual, store its measurements in `metrics.json`, and delete the rest | Chosen. The tables are equal byte for byte, and a violation keeps its evidence. |

`metrics.json` is written atomically before anything is deleted, so a repeated command completes an interrupted reduction.
Its keys are the names of the metrics, so a later version can still plot the sweep.

A search kept no files of its runs, and that remains its default.

## Disk estimates, builds and job arrays in 0.6.0

Every point of the grid uses the same seeds. Builders, sizes, costs and faults are drawn from the seed and the slot
alone, so two points differ only by the varied keys. Before anything runs, every point is validated with every seed, and the
command prints an upper estimate of the disk space. It refuses a sweep whose unfinished runs do not fit. A virtual run takes up
to 100 kB, and for each slot 3 kB and 2 bytes a node. A `clock-offset` adds up to 5 kB a slot.
Each disk that a fault erases or corrupts adds up to 160 bytes for every earlier
slot. A live run also keeps its nodes' data.

Repeat the command. It skips finished runs and starts unfinished ones from their first slot. A disturbed run without a
violation is repeated at once, up to twice, and otherwise stays unfinished. The command refuses a directory
whose grid, seeds, scenario or engine differ, or that holds a run of another sweep. It leaves alone a run that `resume` is using.
A build is identified by the hash of its executable, so after a rebuild
the default `--output` is a new directory, and every share must use the same executable. Runs of two builds are never mixed.
If another build continues an unfinished sweep, it moves that sweep to `earlier-results-1` in the directory, and repeats every run.
`slotsim report DIR` plots the runs that have finished so far.

After a failure or a time limit, submit the same array again, or only some of its tasks, such as `--array=3,5`: they keep
their shares. Each task lists the tasks that still have unfinished runs. An array with ids beyond the first one's divides the
sweep anew, and its ids must be evenly spaced.

| File | Holds |
|---|---|
| `sweep.json` | `format_version`, `program_version`, `build_id`, `scenario`, `engine`, `axes` (each `key` and its `labels`), `fixed_settings` (from `--set` and `--slots`), `first_seed`, `seed_count`, `scenario_digest`, `point_digests`, `independent_slots` |
