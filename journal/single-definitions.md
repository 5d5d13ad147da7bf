# One definition for each column, metric and test driver

## Columns and metrics

A new figure touched seven files: the row, the checker, the statistics, the summary, its text, the sweep and the report.

| Option | Result |
|---|---|
| Compute a column in its definition, from a view of the slot | Chosen. The checker's activity types had to move out of `checker`, or the row and the checker would import each other. |
| Keep that view until every node has saved the slot, and compute the row again | Not built. A live run lists up to 256 waiting rows in every slot, and only four columns can still change. Those have a second expression. |
| Write every metric into `summary.json` | Not built. It repeats fields that the file has. A metric of the rows is written only if it has a summary line. |

Nine virtual runs, with Byzantine, disk and network faults, sampling and rational builders, gave equal `slots.csv`, `slots.parquet`,
`nodes.csv` and summaries before and after. So did the means and differences of one sweep.

## Test driver

The tests of `core` and of `gossip` each had an event loop. The virtual engine was not used for them: the tests stop in the middle
of a slot, filter single messages and edit disks, and each of these would need a hook in its hot loop. Both now use `test-cluster`.
The gossip examples `compare` and `calibrate` print the same simulated figures on it as before.

## Import cycles

Most cycles came from a definition that lived beside one of its users, and moving it down was enough. Two kinds remain.
In `faults`, the traits `Fault` and `Layer` name the schedule that holds them. In `switch`, the switch starts the threads that borrow it.
