# Bugs: data files

- [Row names, units and footers were misread](ambiguous-files-misread.md)
- [`resume --bundle` did not recreate the copies of the data files](bundle-omits-data-files.md)
- [Failed pings lowered a latency](field-zero-pings-lower-latency.md)
- [The row `#101 (reorg)` was dropped among numbered rows](results-annotated-row-number-dropped.md)
- [Commented rows were read as formula errors, and some data rows as comments](results-comment-rules-misread-rows.md)
- [Commented rows of a data file were simulated](results-commented-rows-are-data.md)
- [The rules for comments dropped data rows](results-data-rows-silently-skipped.md)
- [Blocks labelled `average` in the first column were dropped](results-first-column-average-dropped.md)
- [Footers were read as blocks or regions](results-footers-read-as-data.md)
- [A `Grand Average` row was simulated as a block](results-grand-average-row-simulated.md)
- [An `Average` column became a region](results-latency-average-column-becomes-region.md)
- [A footer row of a latency matrix became a region](results-matrix-footer-row-becomes-region.md)
- [A row that began with a formula error in mixed case was dropped](results-mixed-case-errors-dropped.md)
- [A quoted comment of two lines was refused](results-multiline-comment-refused.md)
- [One plain row turned all numbered rows into comments](results-numbered-rows-dropped-as-comments.md)
- [Quotes dropped a block or changed its numbers](results-quotes-drop-or-split-cells.md)
- [A workload with a column of `low`, `average` and `high` was refused](results-rating-column-refused.md)
- [Two stray quotes in comments hid the rows between them](results-stray-quotes-hide-rows.md)
- [Subtotal and footer rows were simulated as blocks](results-subtotal-rows-simulated.md)
- [`--set 'prover={cost=...}'` was silently ignored with a workload file](results-table-option-ignored-with-workload.md)
- [A workload's `Total` row was simulated unless its label was in the first column](results-total-row-outside-first-column.md)
- [Blocks labelled like `22000001 Total` were dropped](results-total-suffix-drops-blocks.md)
- [A zero round trip entered a median](results-zero-latency-enters-median.md)
- [A triangle of zeros was refused](results-zero-triangle-refused.md)
- [A last workload row labelled `average` was dropped although it was no average](settle-last-average-row-dropped.md)
- [Two spellings of a region became two regions](unreleased-latency-region-spellings.md)
- [Overrides and selections refused a region in another case](unreleased-region-case.md)
