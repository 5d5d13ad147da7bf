# A sweep took another draw of recipients for an effect of the varied key

**Found by.** An independent test of the protocol, by a model, as a gap in [the fix for random faulty nodes](tcore3-varied-fault-is-not-paired.md).

**Symptom.** Moving the first slot of a `split-view` with `recipients = "random:40%"` by one gave a difference of 99.5 [80.2, 100] points of no-ops from one seed. The true one is at most 0.5.

**Cause.** A fault also draws its recipients from its seed, but only `validators`, `builders` and `groups` counted as random selections. The differences in real-world time ignored redrawn nodes altogether.

**Fix.** The resolver notes when it draws recipients, including the default ones of `split-view` and `withhold-certificate`. Both kinds of difference share one estimate.

**Test.** `difference_between_other_random_recipients_has_only_the_interval_of_all_seeds`. We saw the finder's script fail without the fix, and did not run this test without it.

**Cost.** Such differences have wider intervals, and none with one seed.
