# Arrivals by node

## Problem

A researcher asked who gets the data last. `slots.csv` has only percentiles, and `nodes.csv` only means over the run. The new table had to reproduce the percentiles of `slots.csv` exactly.

## Options

Only the last was built. The others were rejected by reading the code.

| Option | Why, or why not |
|---|---|
| Derive the times in `explain`, from the trace | The row's rules would be written twice: restarts, equivocation, clock steps, and who ranks last. The trace also ends with the successor's slot, and a row counts arrivals for three more. |
| New lines in `trace.jsonl` | A row is final several slots later. The manual promises that a trace has only the selected slots, in order of time, and that each line has a node. |
| Keep every validator's time in `evidence.bin` | About 6 kB a slot at 1,000 validators, which is 300 MB for the standard run, for slots that nobody explains. |
| The recorder keeps the traced validators' bins until the row is final, and writes `arrivals.csv` | Chosen. The same bitmaps that give the percentiles select the rows, so they cannot disagree. It works on the wall clock too. |

Senders and hops do come from the trace. A chunk does not name its block, so they are left empty if the slot has several.

## Checks

- 39 slots with seven kinds of fault in three modes, and 80 random slots of 25 stored fuzz cases read with polars, had equal p50 and p99 for all three items.
- On a network in which only a hop of 10 ms takes time, every arrival is the release plus 10 ms for each hop.
- `explain` of a 2 MB slot at 1,000 validators took 3.3 s on two threads of a busy machine, with the dev profile. The table's share of that was not measured.
