# An interrupted search hid its violations

**Found by.** An independent test of research results, by a model.

**Symptom.** After Ctrl-C the search exited with 3 and named no violation, although `trials.csv` listed many.

**Cause.** Any error returned before the violations were looked at, and discarded the finished runs of its batch.

**Fix.** Every finished run of a batch is recorded, and so is an interrupted run that has violated a promise. After any error, a violation
is named and gives exit status 1. A sweep likewise reports a violation in a run that it interrupted.

**Tests.** `violation_outranks_the_interrupt` and `reports_the_violation_of_an_interrupted_run`, each also under a rule without a violation.
The finder's script passes.

**Cost.** None.
