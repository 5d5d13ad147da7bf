# `slotsim fuzz` named no seed when it ran out of memory

**Found by.** An independent test, by a model.

**Symptom.** The command ended with a signal, and nothing said which seed had caused it.

**Cause.** Only a panic was reported. A failed allocation aborts, and the kernel sends SIGKILL, which no handler sees.

**Fix.** A child process runs the seeds, and tells its parent when each starts and ends. If a signal ends the child, the parent reports the
running seeds and exits with 1. The child exits with its parent.

**Test.** `killed_fuzzer_names_its_running_seeds` gets SIGKILL from a limit of CPU time. It was not run without the fix. Under `ulimit -v
62000` the command names seed 51.

**Cost.** One more process, and two writes a seed.
