# One fuzz seed with 913 validators takes minutes

**Status.** Open. No fix was tried. No wrong result was seen, and no test has it, because only its time shows it.

**Found by.** The fuzzer. Seed 4033683 had not ended after three minutes on one thread, whereas 50 other seeds take 9 to 31 s together. Its verdict is unknown.

**Scenario.** It has 913 validators, three relays, an `aggregator_timeout` of 24 ms and a delay of 101 ms.

**Probable cause.** All three samples of the stack were in `Tally::merge_group` of a proposer. That function visits every part of a group for each new part, and such a timeout may give many small parts.
