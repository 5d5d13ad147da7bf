# `resume --bundle` reported a false gap if a host was lost and the results could not be fetched

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** After the loss of a host and then of the run directory, `resume --bundle` exited with 1 for a gap in the records of the moved
nodes. The hosts' copies of the results were damaged or of another build. A backup of a run with an intended violation had the same effect.

**Cause, fix and tests.** The check then begins before the event logs of the moved nodes, as in
[the late `resume`](hosts-late-resume-false-order-violation.md). Those records are now missing data.
