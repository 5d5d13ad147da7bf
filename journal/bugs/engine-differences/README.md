# Bugs: engine differences

- [Outcomes on slow disks differ between the engines](core-late-votes-differ-between-engines.md)
- [Differences that remained on one machine model](differences-found-by-the-fuzzer.md)
- [The slot after a restart of the only builder differed between the engines](history-builder-restart-outcomes-differ.md)
- [Outcomes under equivocation differed between runs](history-equivocation-outcomes-differ.md)
- [One extra message changed the jitter and loss of all later ones (partly open)](link-draws-amplify-differences.md)
- [Outcomes of a split view beside equivocators differed between the engines](results-equivocation-split-view-outcomes-differ.md)
- [A handler ran past a fault command](work-past-the-bound.md)
