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
