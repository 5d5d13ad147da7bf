# A sweep took another selection of faulty nodes for an effect of the varied key

**Found by.** An independent test of the figures, by a model.

**Symptom.** With `random:20%` of unequal stakes, `--vary faults.0.kind=crash,pause` gave a difference of -6.5 [-8.9, -4.0] points of lost slots. With fixed nodes it was -0.03 [-1.00, 0.95].

**Cause.** A fault's seed comes from its kind and its first slot, so the two points selected other nodes. The printed interval allows only for the variation between slots, and the manual promised equal draws.

**Options.** Some keys must identify a fault, or two `random:` faults would select the same nodes. Its index would make an unrelated fault change the draws, and its selector would redraw a varied share.
Either would also change the rows of every scenario with a random fault. We kept the seeds.

**Fix.** `sweep.json` has the seeds of each point's random selections. If each of two points has one that the other lacks, the printed interval is that of all seeds, which includes the variation between
selections. The manual now says what a fault's draws depend on, which is a weaker promise than before. A sweep of 0.6.0 lacks the seeds, and keeps its interval.

**Test.** `difference_between_other_random_faulty_nodes_has_only_the_interval_of_all_seeds`, which failed without the fix. The finder's script compares the selected nodes, and so still reports the bug.

**Cost.** Such differences have wider intervals, and none with one seed.
