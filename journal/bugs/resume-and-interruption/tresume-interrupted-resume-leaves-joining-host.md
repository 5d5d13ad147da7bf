# The joining process of an ended `resume` joined under the next one

Found by an independent test of `resume`, by a model.

**Symptom.** Each interrupted `resume --hosts a,b,c` left a process on `c`, and each of them became a host later. With most voters and
every copy of a checkpoint part on `c`, the loss of that machine destroyed the run.

**Cause.** A joining process serves no request, so no release reaches it, and nothing tied its join to the command that had launched it.

**Fix.** The launcher's task and the join request name the coordinator and its last generation. A host that is in a later generation of
another coordinator refuses the join, unless the log already has it, and the process exits. That covers an interrupt, a kill, a refusal
and a takeover. A join that the user has started is not affected.

**Cost.** The process still waits until the next generation or `--linger`, and the interrupted command still waits 10 s for it.
A successor without a launcher does not get a machine whose join was pending.

**Test.** `joining_process_of_a_killed_resume_does_not_join_the_next_one`, which failed with the program from before the fix.
