# Sweeps and searches that lose or skip no work

## Interrupted runs

A repeated sweep deleted every unfinished run. A sweep of one run had 5,056 rows after 20 s, and 1,447 after another command of 6 s.
A `standard` run takes about 30 minutes on one core, so under a shorter time limit a sweep never finished. A search could not be continued at all.

| Option | Result |
|---|---|
| Call `resume` on each unfinished run | Without a checkpoint it replays into a second directory, which costs the time of a new run and twice its disk. |
| The checkpoints of `run` | They take up to 250 MB for each run, and stay. Only `fork` and `explain` gain from that. |
| Keep the latest two checkpoints, and delete them at the end (chosen) | A finished run has the files that it had before. A run without a checkpoint starts again. |

Periodic checkpoints alone still lost much. Their interval is 30 times the time of a save, and on a busy machine a run had 3,371 rows after 20 s, and 3,208 after 6 s more.
An interrupt therefore also writes one. The two checkpoints of `standard` took 2.5 MB after 856 slots, and 2.4 MB after 5,093 slots of 100 validators.

A live run continues through the live engine's `resume`. If that refuses the run's files, and the machine passes the preflight of a new run, the run starts
again with a warning. Any other error keeps the files, because a full disk must not cost the progress.

### Searches

The sequence of a search's trials depends only on their results. A repeated search therefore runs the same algorithm from its start, and takes each result that
`progress.jsonl` has for the same trial number and scenario. No state of the algorithm is stored, so the files equal those of an uninterrupted search.

`trials.csv` could not serve as that record. It is written after each batch, and has only the value of a metric, without the dispersion or the ranks that its interval needs.

A running trial needs a directory for its checkpoints. A search has thousands of short trials, and a directory costs each of them several syncs, so trials under 50,000
node-slots stay in memory. They take about 2 s, and the first checkpoint is due after 4 s.

## Job arrays

A task took its share from Slurm's variables. In an array with one sweep for each task, every sweep executed a third of its runs, wrote no table, and exited with 0.
A task cannot know whether the other tasks have its `--output`.

| Option | Result |
|---|---|
| Print a hint that names `--share 0/1` | The exit status would still be 0. |
| Require an option for shares in an array | It breaks the documented command. |
| Execute the own share, and then take over the others | The layout of the array stays, only to order the runs. |
| Every process takes each run that no other has locked (chosen) | It is right for both kinds of array, and balances unequal tasks. `array.json` and the rules for resubmitted ids are gone. |

A task exits with 0 before the tables exist only if other processes of this sweep hold the locks of all unfinished runs, and it says so. A run that `resume` holds does
not count, since `resume` writes no table. Waiting for the others would make 0 always mean that the tables exist, but a late task would hold its cores idle for a whole run.
Outside an array nothing combines the exit statuses, so the status there is 3.

The price is that `flock` must work between the machines for every run, and not only for the tables. `--share` remains for fixed strides.

## Keys without an effect

`--vary protocol.sample_count=4,8` without `sampling` gave equal results, which reads as "the count does not matter".

| Option | Result |
|---|---|
| Refuse such a key in every scenario | A scenario file may set the keys of several modes, so that a sweep can switch between them. |
| Compare the resolved `Config` of two values | Most of these keys reach the `Config`, and are ignored later. It could not name the missing setting either. |
| Compare the results | It comes after the work, and equal results can be a true finding. |
| A table of what each key needs (chosen) | A test fails for each key of the JSON Schema that the table lacks. |

A key is refused only if it has no effect at any point, so a grid of voting rules and committee sizes stays valid. A second test runs both values of each conditional key,
and requires equal rows where the table refuses it, and different rows with the setting that the error names. The table does not cover effects that depend on the draws,
such as the link class that no node has.
