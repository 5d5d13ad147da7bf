# Bugs: engine differences

- [`bad-encoding` did nothing on the real backend if the last validator had most of the stake](core-bad-encoding-proven-with-dominant-stake.md)
- [Outcomes on slow disks differ between the engines](core-late-votes-differ-between-engines.md)
- [The engines differed for payloads of 108 to 211 bytes](core-one-transfer-payloads-differ-between-engines.md)
- [Differences that remained on one machine model](differences-found-by-the-fuzzer.md)
- [After an injected `slow-builder` fault, a replay had other bids](figures-injected-slowdown-breaks-replay.md)
- [The slot after a restart of the only builder differed between the engines](history-builder-restart-outcomes-differ.md)
- [Outcomes under equivocation differed between runs](history-equivocation-outcomes-differ.md)
- [One extra message changed the jitter and loss of all later ones (partly open)](link-draws-amplify-differences.md)
- [Outcomes of a split view beside equivocators differed between the engines](results-equivocation-split-view-outcomes-differ.md)
- [A handler ran past a fault command](work-past-the-bound.md)
