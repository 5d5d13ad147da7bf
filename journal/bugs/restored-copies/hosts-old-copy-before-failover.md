# `resume` from a copy that predates a failover failed and left hosts running

Found by an independent test of several hosts, by a model.

**Symptom.** It exited with 2 for the data of a host that the run no longer needed, and the other hosts ignored `--linger`.

**Cause.** The first failure ended the start before any host had told of the later membership. The hosts discarded the release as a plan of
a lower epoch, and their wait had no timeout.

**Fix.** After a host's failure, a restart waits up to 30 s for the others to answer, and adopts their membership first. A host whose clock
has not started accepts a release of any epoch, and its wait ends after `--linger`.

**Where else.** A host that never reaches a coordinator now exits with 2 after `--linger` as well.

**Test.** `resume::copy_that_predates_a_failover_needs_no_data_of_the_lost_host`, and a unit test of `Plan::adopt_plan`. The first hangs
with the program of 0.4.0. The script passes.

**Cost.** A refusal can take 30 s longer. Hosts that start more than 10 minutes before their coordinator need a longer `--linger`.
