# The pilots delayed the start of overloaded and of very long runs

**Found by.** A model that ran the overload study, and an independent test by a model, as a lead.

**Symptom.** `gossip-overload` without its attack began after 183 s on three cores, and printed nothing for 15, 104 and 64 s. With a `slow-builder` fault on all 40 builders, a run of
1,000,000 slots began after 19 s, and ignored Ctrl-C until then.

**Causes.** The second screening had 64 slots of 6 MB for a run that has 20, and a pilot was announced only by its slots and validators. The scan for foreseen slowdowns queried the faults up to six times for each slot and builder.

**Fix.** On a large network, a pilot of payloads carries no more bytes than the run, down to its minimum length. The pilots print their slot every 10 s. The scan queries the builders
only where the `slow-builder` faults change. The overloaded run now begins after 79 s, and the long one after 0.6 s. These are single runs of development builds on a busy machine.

**Cost.** A short run on a large network has a less exact chance for its largest payloads.

**Tests.** `pilots_of_a_large_network_have_no_longer_overload_than_the_run` in `crates/virtual/tests/theory/bids.rs`, and the unit tests of `pilots.rs` and `workload.rs`. They were written after the fix.
The last compares the scan with a query of each slot and builder, and does not time it.
