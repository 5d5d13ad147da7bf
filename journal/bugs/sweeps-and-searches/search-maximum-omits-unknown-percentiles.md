# `search --maximize` omitted the worst combinations

**Found by.** A review of the changes since 0.4.0, by a model.

**Symptom.** A search for the highest `proof_p99_ms` named 77 ms and exited with 0, although the percentile of two combinations was above every measured arrival.

**Cause.** A combination without a mean was not ranked, which is right only for a minimum.

**Fix.** It ranks as infinite. If it is the best, the search names it and ends without an answer.

**Test.** `point_with_an_unknown_percentile_ranks_above_every_known_one`. It does not compile without the fix.

**Cost.** Such a search exits with 3.
