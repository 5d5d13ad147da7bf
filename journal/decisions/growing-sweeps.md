# Sweeps that grow

## The problem

A sweep's output advised more seeds, and the same directory then refused them. Going from 3 to 4 seeds cost 4 runs a point instead of 1.

## Which runs are reused

A run belongs to a point if the digest of its resolved scenario is that of the point, whatever the labels. The build must be the same.

| Question | Options | Choice |
|---|---|---|
| A new value changes the points' indices, which name the directories. | Rename the runs, or keep each point's first number. | Numbers stay. Renames would need a log to survive a kill, and would move runs under other processes. Only the column `run` differs from a fresh sweep. |
| Fewer seeds or values | Refuse them, or write the smaller tables. | They are accepted, and every run stays. The first design refused them, and a mistyped `--seeds 300` then made the earlier tables unreachable. |
| Two commands with different grids at once | Refuse the second, or let the last one win. | The last one stores its manifest and its tables together, under one lock. |
| Another study in the same directory by mistake | | It is refused unless it has a point and a seed in common, and every varied key. |

The default directory no longer depends on the seed count. It still depends on the values, so two sweeps of different values never meet there.

## When `--until-width` stops

A rule that stops as soon as the interval is narrow stops more often where the variance is underestimated. The final tables must be those of a fresh sweep with that
many seeds, so only the rule can correct this, and not the interval. Stein's two-stage interval was not built for that reason.

Each cell is the coverage of Student's interval for normal values, and the mean seed count. The columns are the count with which a fixed sweep has the width on average.
Every rule starts with 3 seeds. The first four rows have 12,000 trials a cell, and the others 30,000, so their standard errors are 0.2 and 0.13 points.

| Rule | 3 | 10 | 25 | 150 |
|---|---|---|---|---|
| Add one seed until the interval is narrow | 94.9%, 3 | 90.3%, 9 | 90.8%, 23 | 94.1%, 148 |
| Go to the predicted count, at most twice the present one | 95.0%, 4 | 90.5%, 10 | 91.8%, 25 | 94.5%, 155 |
| The prediction plus 4, and stop only at a count that was predicted to suffice | 94.7%, 8 | 93.9%, 16 | 93.9%, 30 | 94.9%, 158 |
| The same with 8 | 94.8%, 13 | 94.6%, 21 | 94.5%, 36 | 94.5%, 162 |
| 1.25 times the prediction plus 8 (chosen) | 94.7%, 14 | 94.7%, 22 | 94.5%, 40 | 94.9%, 193 |
| 1.5 times the prediction plus 8 | 94.4%, 14 | 94.6%, 23 | 94.7%, 45 | 95.1%, 232 |

The chosen rule stays up to 0.6 points below 95%, and larger margins do not remove that. With the product's intervals and 4,000 trials, it covers
94.3 to 95.0% for figures, and 94.7 to 96.7% for rates (`crates/study/sweep/tests/it/growth.rs`).

The counts depend only on the results. A repeated command passes through the same counts without executing a run, and the tasks of an array agree without a coordinator.
They wait for each other at each count, because a task that left would be missing from the later, larger steps.
