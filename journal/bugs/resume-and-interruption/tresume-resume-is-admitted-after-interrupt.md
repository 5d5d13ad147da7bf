# An interrupted `resume` denied a generation that the logs had

Found by an independent test of `resume`, by a model.

**Symptom.** An interrupt up to 0.2 s before the admission printed that the run keeps its previous results and options, but release 0.6.0
could not continue it.

**Cause.** The message came from the plan, which learns of a generation after the logs. The supervisor also ran on after the message was chosen.

**Fix.** The coordinator stops its supervisor first, and then compares its `supervisor.log` with the one at its start. It writes that
file before it sends a generation to any host. If the file has changed, the message says that the data was accepted.

**Test.** The project has none, because no setting holds a coordinator between its own write and those of the hosts. The finder's script, which
searches for the delay in 20 interrupts, passes. `interrupted_or_killed_resume_leaves_the_files_of_the_previous_start` covers the unchanged log.
