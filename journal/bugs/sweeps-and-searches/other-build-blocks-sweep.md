# Another build could neither continue nor read an interrupted sweep

**Found by.** An independent test by a model.

**Cause.** A virtual run takes the id of the build that resumes it, and the sweep refused any run with another id instead of counting it as unfinished.
`sweep` refused a directory of another build outright, so after an upgrade the command in a batch script failed for good.

**Fix.** Such a run is unfinished. A later build moves an unfinished sweep to `earlier-results-N`, where `report` still opens it, and repeats every run.

**Option not taken.** Keeping the finished runs would save their time. Every release so far has changed the rows, so the means would mix two models without a trace.
Repeating one run of each point and comparing digests would prove nothing about the other seeds.

**A changed test.** `another_build_of_the_same_version_reuses_no_run` expected a refusal, and now expects the move. A model that had not written the change checked it.
The commands and the two builds are the same. The test requires that the earlier rows are unchanged in the archive, that the second build finishes the sweep,
and that the first build is then refused. Its counts of runs would also fit a copied run, but `repeats_a_run_that_another_build_resumed` shows that a run with another build's id is repeated.
