# Data files

## The problem

A study of measured provers needed one `[[prover.overrides]]` entry and one `[[payload.overrides]]` entry for each slot, written by a script.
Block values could not be given at all. A resolved scenario travels as text: into `scenario.toml`, the genesis file, the hosts' bundle, the
evidence's seal and a sweep's digest. A file that it merely named would have to follow it to each of them.

## Where the data lives

| Option | Result |
|---|---|
| The scenario names the file and its hash, and every reader gets a directory | Not built. The bundle and the genesis file would need a second payload, and `scenario.toml` alone could no longer be run. |
| Embed the file's whole text | Not built. Exports carry hashes and other unused columns, which every builder and every report would hold. |
| Embed the used columns, and keep `file` beside them | Not built. After an edit of the CSV file, a copied scenario would silently use the old rows. |
| Replace `file` by the used columns, and copy the original into the run directory | Chosen. Hosts, `resume` and the seal needed no change, and an edited file changes a sweep's digest. |

A latency file becomes `regions` and `round_trip_times`, so it shares the rules of a typed matrix.

## A validator's memory

Every node process copied the scenario text out of the genesis cache before a validator removed the workload from it. The cache now has the
validators' text in its header and the builders' text at its end, where a validator never reads. The figures are from `max-payload` with
files of equal costs and sizes, in one run each on a loaded machine. Memory is `RssAnon` in a live run of 4 validators and 1 builder.

| Rows | Largest validator | Builder | A virtual run of 2 slots | Core-seconds a slot, 100 virtual validators |
|---|---|---|---|---|
| 3 | 6.9 MB | 10.0 MB | 0.2 s | 0.0014 |
| 50,000 | 6.9 MB | 13.4 MB | 0.4 s | 0.0011 |
| 1,000,000 | 6.9 MB | 192 MB | 8.5 s | 0.0012 |

## Numbers

`6,600` is 6600 or 6.6, and a wrong guess changes a proving time a thousandfold without any error. The delimiter does not decide it, since
a comma-delimited file can quote decimal commas. So one number that is valid in only one notation decides for the file, and a file without
such a number is refused. The exception is `6.600` between commas, which is how programs print three decimals.

## Files as people save them

A workload file, a list of pairs and a matrix were rewritten in 173 ways, and each run's digest was compared with the clean file's. No
change of form altered a result silently. The first version refused four ordinary forms:

| Form | Now |
|---|---|
| `6600.5 ms` in a cell | Accepted |
| One `São Paulo` with a combining accent, which became a second region | Names are compared after NFKC normalization |
| A column of remarks beside a matrix | A column without any digit is ignored |
| A matrix whose names are not in its first column | Refused until 0.7.0 |

An empty or invalid cell of a workload is refused, and its row is not skipped. A failed proof is the likeliest cause of such a cell, and
skipping those rows would cut off the tail that the study is about.

## Selecting the proposer

A fault's nodes were drawn once for each repetition. A fault that names a proposer now resolves once for each slot. Its validity must not
depend on the slot, and in `groups` it would if the proposer were assigned in the listed order: a later count could fit in one slot and not
in the next. So the proposer is assigned last, and leaves whichever group had it.

## The accepted forms in 0.6.0

- The corner of a matrix may have a label. The file is refused if that label or a title names another unit, as `RTT (s)` does.
- Zeros follow the rules of latency matrices, in any order of the regions. A zero among
  other times of the same pair is an error.
- Unless `network.regions` is set, each column of a matrix needs a row of the same name.

| Part | Accepted |
|---|---|
| Encoding | UTF-8, or UTF-16 with a byte order mark; any line endings |
| Delimiter | Comma, semicolon, tab or vertical bar |
| Header | Case, spaces and punctuation are ignored, so `Proving (ms)` is `proving_ms`. Other columns are ignored, and so are empty ones left of the table. |
| Skipped rows | Titles above the header, blank rows, `#` comments, repeated headers and aggregates. |
| Numbers | A decimal point or a decimal comma, thousands separators, exponents, and the column's own unit, as in `93.2 ms` |

One number such as `812,5` decides the notation of the whole file. Without one, `6,600` is refused as ambiguous, and so is `6.600`
unless commas delimit the file. Every error names the file and, for a cell, its line and column.

A file is refused if its rows may start with row names that have no header cell. In R, write it with `row.names = FALSE` or `col.names = NA`.

A row is skipped if its label is `Total`, `Sum`, `Average`, `Median` or a similar word of a spreadsheet. A file is refused if a row could be either an aggregate or data.
That is so for a label such as `Max`, `p95` or `sp1 Total`, and for last rows that hold the sums or means of the rows above. The error names the row. Delete it, or change its label if it is data.

Below labels of free text, a footer with an unknown label and other numbers cannot be told from data. Compare the printed row count with yours.

## The order of the rows

A file that was sorted by proving time gave 0.0% [0.0, 2.4] no-ops in 400 slots, although 16.9% of its rows missed the deadline, because the default took the first rows.

| Default | Result |
|---|---|
| A warning if `slots` is below the row count | It leaves the wrong figure. |
| `random`, which draws with replacement | Unbiased, but a run as long as the file misses 37% of its rows, and so perhaps its one slow proof. |
| One shuffle, repeated | The runs of consecutive no-ops of one order would repeat in every pass. |
| `shuffled`, anew for each pass | Chosen: 17.8% [12.8, 22.7]. Slots are negatively correlated, so intervals that assume independent slots are too wide, and never too narrow. |

`Permutation` needs about 256 / n attempts for n rows. With 10 rows and 10 validators that made a run 45% slower, so short files trace one item through a Fisher-Yates shuffle.

## Failed proofs and missing values

A file could not say that a proof had failed, so users wrote 0, which is the fastest proof, or a large number, which builders foresee and decline to bid on. With `failed`, builders declare the median cost, and no proof comes.
Their bids ignore the failure rate, as they ignore faults. A proving time of 0 is refused. So is a column's maximum if it has only nines, or is 32767 or 65535, and is more than twice every other value.
Refusing every 9999 would refuse most large files of real times. A payload of 0 bytes and a value of 0 are real. A stored table is exempt, because its run has used it.

## Matching a matrix by name

The header was recognized only if the next row's first cell named one of its columns. A triangle in another order was refused, and a matrix with its names in the last column was silently read as two regions named `20` and `30`.
The column of names is now the one that names the most other columns. A matrix with a diagonal and one misspelled name passed as a triangle of one more region; a triangle that lacks a row or a column must now have no diagonal.

Five stake, workload and latency files were rewritten in 283 ways. 185 gave the clean file's digest, 95 were refused with their cause, and 3 had blanked a time, which then came from the opposite direction.
