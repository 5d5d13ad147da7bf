# Bugs: report

- [Idle connections to the live page ended the run](clients-live-page-connections.md)
- [Filters matched no row although the CSV file had some](false-empty-filters.md)
- [`explain` showed the first system's proof as the whole proof](figures-explain-partial-proof-path.md)
- [Explanations omitted the setting that decided the slot](model-explain-sent-no-proof.md)
- [A filter guessed its column, and pages misdescribed forks and links](page-filter-guesses-column.md)
- [Table filters ignored units](page-filter-units.md)
- [Late violations and excesses were missing from the report](page-lists-end-silently.md)
- [The text of the live page lagged](page-live-text-lags.md)
- [A proof that all validators received was said to have reached none](page-proof-reached-nobody.md)
- [A sweep showed false differences in 12 s terms](page-scaled-differences.md)
- [A second live page missed the verdict](page-second-viewer.md)
- [Four small faults of the report](page-small-faults.md)
- [A sweep omitted dropped faults and an exceeded fault model](page-sweep-omits-facts.md)
- [Unsaved and missing rows counted as results](page-unsaved-slots.md)
- [A sweep's plot omitted a point without a note](report-sweep-plot-omits-point.md)
- [A small mean was printed as 0.00](unreleased-small-mean-printed-as-zero.md)
