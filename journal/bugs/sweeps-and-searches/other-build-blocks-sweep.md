# Another build could neither continue nor read an interrupted sweep

**Found by.** An independent test by a model.

**Cause.** A virtual run takes the id of the build that resumes it, and the sweep refused any run with another id instead of counting it as unfinished.
`sweep` refused a directory of another build outright, so after an upgrade the command in a batch script failed for good.

**Fix.** Such a run is unfinished. A later build moves an unfinished sweep to `earlier-results-N`, where `report` still opens it, and repeats every run.

**Option not taken.** Keeping the finished runs would save their time. Every release so far has changed the rows, so the means would mix two models without a trace.
Repeating one run of each point and comparing digests would prove nothing about the other seeds.
