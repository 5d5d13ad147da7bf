# Two spellings of a region became two regions

The [unreleased work](../../decisions/unreleased-fixes.md) found that a latency matrix with the row `Sao Paulo` and the column `São Paulo` gave a network with one region too many.
The cause is that of [the `Average` column](results-latency-average-column-becomes-region.md), whose fix and test cover it: a column without a row of its name is refused.
