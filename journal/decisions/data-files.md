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
| A matrix whose names are not in its first column | Still refused, with the expected layout |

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
