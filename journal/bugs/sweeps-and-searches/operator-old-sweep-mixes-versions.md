# A sweep of 0.2.0 mixed the runs of two versions

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** After `resume` of its unfinished run, `report` showed a false difference of 45 points.

**Cause.** A sweep without a build id accepted a run of any build.

**Fix.** A run that another build resumed is unfinished in every sweep, and one that another build started is refused.

**Tests.** `sweep_without_a_build_id_leaves_out_a_run_that_a_later_build_resumed`. The finder's script passes.

**Cost.** None.
